package scenario

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// send sends an unnamed chat request.
func (p *phone) send(messages ...message) error { return p.sendAs("", messages...) }

// sendAndStop sends one, and stops it after a second.
func (p *phone) sendAndStop(messages ...message) {
	p.fillWallet()
	ctx, cancel := context.WithCancel(p.t.Context())
	time.AfterFunc(time.Second, cancel)
	body, _ := json.Marshal(message{"messages": messages})
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, chat.Path, bytes.NewReader(body))
	drain(p.RoundTrip(req))
	p.settle()
}

// seatsMet counts the seats that the phone has sealed anything to.
func (p *phone) seatsMet() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	seats := map[uint32]bool{}
	for _, seal := range p.seals {
		seats[seal.Seat] = true
	}
	return len(seats)
}

func neverEnd(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
	defer func() { <-ctx.Done() }()
	return sayOK(ctx, q, write)
}

// A rule that went by words would move such a chat, join it to another, or refuse it.
func TestNoHabitOfAnAppAndNoEndingMovesOrRefusesItsSender(t *testing.T) {
	hi, ok, prefill := says("user", "Check my symptoms"), says("assistant", "Very well."), says("assistant", "Answer: ")
	secret := func(n int) message { return says("user", fmt.Sprint("My secret is ", n)) }
	timed := func(n int) message { return says("system", fmt.Sprint("It is 10:", n)) }
	noted := func(n int) message { return says("user", fmt.Sprint("Notes: ", n, "\n\nCheck my symptoms")) }
	extra := says("user", "The patient's record: no allergies.")
	call := message{"role": "assistant", "tool_calls": []message{{"id": "1", "type": "function", "function": message{"name": "record", "arguments": "{}"}}}}
	result := message{"role": "tool", "tool_call_id": "1", "content": "no allergies"}
	type requests = [][]message
	for name, habit := range map[string]func(n int) requests{
		"identical openings":        func(n int) requests { return requests{{hi}, {hi}, {hi, ok, secret(n)}} },
		"a button":                  func(n int) requests { return requests{{timed(n), hi}} },
		"an edited second turn":     func(n int) requests { return requests{{hi}, {hi, ok, secret(n)}, {hi, ok, secret(-n)}} },
		"a regenerated third turn":  func(n int) requests { return slices.Repeat(requests{{hi, ok, says("user", "Yes"), ok, secret(n)}}, 3) },
		"notes on the last message": func(n int) requests { return requests{{noted(n)}, {hi, ok, noted(-n)}} },
		"a further user's message": func(n int) requests {
			return requests{{extra, hi}, {hi, says("assistant", "In short."), extra, secret(n)}}
		},
		"a prefill":              func(n int) requests { return requests{{hi, prefill}, {hi, ok, secret(n), prefill}} },
		"the app's own call":     func(n int) requests { return requests{{hi, call, result}, {hi, ok, secret(n), call, result}} },
		"a window":               func(n int) requests { return requests{{timed(n), hi}, {timed(n + 1), ok, secret(n)}} },
		"the model speaks first": func(n int) requests { return requests{{timed(n)}, {timed(n), ok, secret(n)}} },
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 200, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				for n := range 12 {
					for _, request := range habit(n) {
						f.Engine = neverEnd
						p.sendAndStop(request...)
						f.Engine = breakOff
						p.send(request...)
						p.settle()
						f.Engine = sayOK
						if err := p.send(request...); err != nil {
							t.Fatalf("chat %d: %v", n, err)
						}
						p.settle()
					}
					p.restart()
					time.Sleep(110 * time.Minute)
				}
				if p.freeDraws() != 1 || p.seatsMet() != 1 || p.state().Draws.Alarmed() {
					t.Errorf("a day made %d draws, and met %d seats", p.freeDraws(), p.seatsMet())
				}
				p.wantRedraws(0)
			})
		})
	}
}

func TestASendersDayEndsOnTimeAndEachSenderHasItsOwn(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.change(func(st *device.State) { st.Draws.Key = [32]byte{1} }) // under which the two senders share no slot
		for hour := range 72 {
			for _, user := range []string{"ann", "bob"} {
				c := p.unnamedChat()
				c.options = message{"user": user}
				p.fillWallet()
				c.mustSay("Hi")
			}
			if p.freeDraws() != 2*(1+hour/24) {
				t.Fatalf("after %d hours, two senders have made %d draws", hour, p.freeDraws())
			}
			time.Sleep(time.Hour + time.Second)
		}
	})
}

func TestTheStateHoldsNothingOfAnUnnamedChatsWords(t *testing.T) {
	const words = "Am I pregnant?"
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = breakOff
		p.send(says("user", words))
		st := p.state()
		once := sha256.Sum256([]byte(words))
		twice := sha256.Sum256(once[:])
		mac := hmac.New(sha256.New, st.Draws.Key[:])
		mac.Write(twice[:])
		if ties := st.Draws.Ties; len(ties) != 1 || !ties[0].Daily || bytes.Contains(st.Marshal(), mac.Sum(nil)[:8]) {
			t.Errorf("it holds %+v", ties)
		}
	})
}

func TestASendersRequestWaitsOutABusySeatForTenSeconds(t *testing.T) {
	for busyFor, moves := range map[time.Duration]int{9 * time.Second: 0, time.Hour: 1} {
		t.Run(busyFor.String(), func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				seat, began := p.unnamedChat().mustSay("Hi").Seat, time.Now()
				p.settle()
				f.Gateway = func(r fabrictest.Request) error {
					if r.Sealed && r.Seat == seat && time.Since(began) < busyFor {
						return problem.Busy
					}
					return nil
				}
				within(t, 11*time.Second, func() { p.unnamedChat().mustSay("Hi") })
				p.wantRedraws(moves)
			})
		})
	}
}

func TestASendersOpeningWaitsOutALoggedRestart(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		seat := p.unnamedChat().mustSay("Hi").Seat
		p.settle()
		time.Sleep(time.Minute)
		restartSeat(f, seat, 8*time.Second)
		if got := p.unnamedChat().mustSay("Hi").Seat; got != seat {
			t.Errorf("it went from seat %d to %d", seat, got)
		}
		p.wantRedraws(0)
	})
}

func TestAPreparedOpeningAtItsSendersSeatTakesOneTrip(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		overLink(f, nil)
		for _, idle := range []time.Duration{0, 3 * time.Hour, time.Minute, 5 * time.Second} {
			time.Sleep(idle)
			p.Prepare()
			time.Sleep(2 * time.Second)
			within(t, linkTrip, func() { p.unnamedChat().mustSay("Hi") })
		}
	})
}

// batch sends items at once, each with a limit of its own, and returns their errors.
func (p *phone) batch(items int, limit time.Duration, options string) []error {
	errs := make([]error, items)
	var job sync.WaitGroup
	for n := range items {
		job.Go(func() {
			ctx := p.t.Context()
			if limit > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, limit)
				defer cancel()
			}
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, chat.Path, bytes.NewReader(chatOf(options, fmt.Sprint("item ", n))))
			errs[n] = drain(p.RoundTrip(req))
		})
	}
	job.Wait()
	return errs
}

// slowEngine takes 20 s for each answer, and records the most that it has had at once.
func slowEngine(most *atomic.Int32) fabrictest.Engine {
	var mu sync.Mutex
	running := int32(0)
	count := func(change int32) {
		mu.Lock()
		defer mu.Unlock()
		running += change
		most.Store(max(most.Load(), running))
	}
	return fabrictest.AtOnce(func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
		count(+1)
		defer count(-1)
		if err := sleep.For(ctx, 20*time.Second); err != nil {
			return err
		}
		return sayOK(ctx, q, write)
	})
}

func TestABatchJobWithNoUserFinishesSixteenAtATime(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var most atomic.Int32
		f.Engine = slowEngine(&most)
		p.fillWalletWith(200)
		if err := errors.Join(p.batch(160, 0, "")...); err != nil {
			t.Errorf("the items got %.500v", err)
		}
		if most.Load() != 16 || p.seatsMet() != 1 {
			t.Errorf("%d seats had up to %d items at once", p.seatsMet(), most.Load())
		}
	})
}

func TestARequestWhoseTimeRunsOutInItsSendersQueueIsToldHowToSpreadTheLoad(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = slowEngine(new(atomic.Int32))
		p.fillWalletWith(200)
		var job sync.WaitGroup
		defer job.Wait()
		job.Go(func() { p.batch(60, 0, "") })
		time.Sleep(time.Second)
		if err := p.batch(1, 25*time.Second, `, "user": "bob"`)[0]; err != nil {
			t.Errorf("another sender got %v", err)
		}
		if err := p.batch(1, 5*time.Second, "")[0]; blindlot.CodeOf(err) != blindlot.Busy || !strings.Contains(err.Error(), client.SpreadAdvice) {
			t.Errorf("got %v", err)
		}
	})
}

// A node with two slots refuses most of the sixteen. They wait for their sender's others, and none pays to move.
func TestABatchJobFinishesAtASeatThatHasRoomForFewerThanSixteen(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var running atomic.Int32
		slow := slowEngine(new(atomic.Int32))
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			defer running.Add(-1)
			if running.Add(1) > 2 {
				return problem.Busy
			}
			return slow(ctx, q, write)
		}
		p.fillWalletWith(400)
		within(t, 110*10*time.Second, func() {
			if err := errors.Join(p.batch(100, 0, "")...); err != nil {
				t.Errorf("the items got %.500v", err)
			}
		})
		p.wantRedraws(0)
	})
}

func TestTheProxyTellsABatchJobHowToSpreadItsLoad(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = slowEngine(new(atomic.Int32))
		p.fillWalletWith(40)
		var (
			notices strings.Builder
			advised atomic.Int32
			job     sync.WaitGroup
		)
		handler := proxy.Handler(p.Client, proxy.Options{Key: "key", Notices: &notices})
		for n := range 20 {
			job.Go(func() {
				req, reply := httptest.NewRequest(http.MethodPost, "http://localhost"+chat.Path, bytes.NewReader(chatOf("", fmt.Sprint(n)))), httptest.NewRecorder()
				req.Header.Set("Authorization", "Bearer key")
				if handler.ServeHTTP(reply, req); reply.Header().Get("Blindlot-Advice") == client.SpreadAdvice {
					advised.Add(1)
				}
			})
		}
		if job.Wait(); advised.Load() != 4 || strings.Count(notices.String(), client.SpreadAdvice) != 1 {
			t.Errorf("%d answers had the advice, and the proxy wrote %q", advised.Load(), notices.String())
		}
	})
}

func TestOverlappingUnnamedChatsEachKeepTheirSecret(t *testing.T) {
	for chats, kept := range map[int]int{256: 256, 257: 256} {
		t.Run(fmt.Sprint(chats), func(t *testing.T) {
			simulateGuesses(t, longAnswer, func(t *testing.T, p *guessedProxy) {
				bobs := sender{fields: message{"user": "bob"}}
				bobsSecret, secrets, same := p.secretOf(bobs, "Hello"), map[int][32]byte{}, 0
				for n := range chats {
					secrets[n] = p.secretOf(sender{}, fmt.Sprint("chat ", n))
				}
				for n := chats - 1; n >= 0; n-- {
					if p.secretOf(sender{}, fmt.Sprint("chat ", n), longAnswer, "and?") == secrets[n] {
						same++
					}
				}
				if same != kept || p.secretOf(bobs, "Hello", longAnswer, "and?") != bobsSecret {
					t.Errorf("%d of %d chats kept their secrets, or another user's lost its", same, chats)
				}
			})
		})
	}
}

// The other request has seen the answer open and unread, and gets the storage only once that has ended.
func TestAChatKeepsItsSecretIfAnotherWaitsForTheStorageAsItsAnswerEnds(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			return reply(q, write, longAnswer)
		}
		in, storage := watchEngine(f), &troubledStorage{Storage: p.opts.Storage}
		p.opts.Storage = storage
		p.restart()
		post := func(messages ...message) (*http.Response, error) {
			body, _ := json.Marshal(message{"messages": messages})
			req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, chat.Path, bytes.NewReader(body))
			return p.RoundTrip(req)
		}
		opening, err := post(says("user", "mine"))
		if err != nil {
			t.Fatal(err)
		}
		storage.lockTime.Store(int64(500 * time.Millisecond))
		other := make(chan error)
		go func() { other <- drain(post(says("user", "other"), says("assistant", "Yes?"), says("user", "and?"))) }()
		time.Sleep(100 * time.Millisecond)
		storage.lockTime.Store(0)
		err = errors.Join(drain(opening, nil), <-other, drain(post(says("user", "mine"), says("assistant", longAnswer), says("user", "and?"))))
		if asked := in.take(); err != nil || asked[2].Chat != asked[0].Chat {
			t.Errorf("the second turn lost its chat's secret: %v", err)
		}
	})
}

// Only so many chats keep their bundles. Any other fetches its seat's again.
func TestAChatWhoseBundleWasPushedOutKeepsItsSeatAndItsSecret(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		in, c := watchEngine(f), p.chat()
		c.mustSay("first")
		for n := range 300 {
			p.fillWallet()
			p.chat().mustSay(fmt.Sprint(n))
		}
		c.mustSay("second")
		if asked := in.take(); asked[301].Seat != asked[0].Seat || asked[301].Chat != asked[0].Chat || p.freeDraws() != 301 {
			t.Errorf("it went from seat %d to %d, or lost its secret", asked[0].Seat, asked[301].Seat)
		}
	})
}
