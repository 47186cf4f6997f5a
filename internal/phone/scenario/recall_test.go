package scenario

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// namedCalls ask for the named answer of each kind of question.
var namedCalls = map[string]func(context.Context, *phone) error{
	"a lone question": func(ctx context.Context, p *phone) error {
		return second(p.Ask(blindlot.WithAnswer(ctx, "a"), []byte("q")))
	},
	"a named chat": func(ctx context.Context, p *phone) error { return postNamed(blindlot.WithChat(ctx, "chat"), p) },
	"a sender":     postNamed,
}

func postNamed(ctx context.Context, p *phone) error {
	req, _ := http.NewRequestWithContext(blindlot.WithAnswer(ctx, "a"), http.MethodPost, chat.Path, bytes.NewReader(chatOf("", "q")))
	return drain(p.RoundTrip(req))
}

func TestNoRefusalOfARecallWinsAFreeDraw(t *testing.T) {
	for kind, ask := range namedCalls {
		for _, lie := range []problem.Code{problem.NotHeld, problem.SeatUnavailable, problem.Busy} {
			t.Run(fmt.Sprint(kind, ", ", lie), func(t *testing.T) {
				simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
					f.Gateway = func(r fabrictest.Request) error {
						if r.Resume {
							return lie
						}
						return nil
					}
					for range 8 {
						p.fillWallet()
						_ = ask(t.Context(), p)
						p.settle()
					}
					seats := map[uint32]bool{}
					for _, s := range p.seals {
						seats[s.Seat] = true
					}
					if paid := p.count(client.Paid); p.freeDraws() != 1 || len(seats) > 1+paid {
						t.Errorf("it was sealed to %d seats, after %d free draws and %d paid ones", len(seats), p.freeDraws(), paid)
					}
				})
			})
		}
	}
}

func TestARecallPinsThePreparedDraw(t *testing.T) {
	for kind, ask := range namedCalls {
		for _, lost := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", lost: ", lost), func(t *testing.T) {
				simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
					if err := ask(t.Context(), p); err != nil {
						t.Fatal(err)
					}
					if p.settle(); lost {
						f.Restart()
					}
					p.prepare()
					prepared := p.state().Draws.Held.Seat
					if err := ask(t.Context(), p); err != nil {
						t.Fatal(err)
					}
					time.Sleep(time.Minute)
					if got := p.chat().mustSay("a new chat").Seat; got != prepared {
						t.Errorf("the draw was of seat %d, and the next chat went to %d", prepared, got)
					}
				})
			})
		}
	}
}

// The first process has a young view and a token, so only the relays' refusal or silence makes it wait.
func TestEachCallThatWaitsPinsAnotherProcesssDraw(t *testing.T) {
	for name, wait := range map[string]func(*testing.T, *phone){
		"a question that waits for admission": func(t *testing.T, p *phone) {
			p.answerChat("first")
			p.change(func(st *device.State) { st.Overloaded = time.Now() })
			_ = p.Refresh(t.Context())
			p.intercept(hang)
			go func() { _, _ = p.chat().say("held") }()
		},
		"a sender's first request, once its second has ended": func(_ *testing.T, p *phone) {
			_ = p.sendAs("", says("user", "first"))
			p.intercept(hang)
			go func() { _ = p.sendAs("", says("user", "an answer")) }()
			synctest.Wait()
			p.intercept(nil)
			_ = p.sendAs("", says("user", "a title"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				wait(t, p)
				synctest.Wait()
				other := newPhone(t, f, p.opts.Storage)
				other.opts.Transport = transportFunc(f.Serve)
				other.restart()
				other.prepare()
				if held := p.state().Draws.Held; held != nil && !held.Pinned {
					t.Errorf("the servers can outwait the draw %+v", held)
				}
				time.Sleep(time.Minute)
			})
		})
	}
}

func (p *phone) answerChat(text string) {
	p.chat().mustSay(text)
	p.settle()
}

// The pool shrinks between Prepare and the question. The relays show a view from before that, or from after.
func TestTheAgeOfAViewDoesNotDecideADrawAtAChangeOfShift(t *testing.T) {
	for _, oldView := range []bool{false, true} {
		t.Run(fmt.Sprint("an old view: ", oldView), func(t *testing.T) {
			simulateNight(t, func(t *testing.T, p *phone, f *fabrictest.Fabric, n night) {
				n.sleepUntil(-20*time.Minute - 5*time.Second)
				p.fillWallet()
				p.answerFrom("chat", "first")
				for st := p.state(); st.Draws.Held == nil || n.has(st.Draws.Held.Seat); st = p.state() {
					p.change(func(st *device.State) { st.Draws.Held = nil })
					p.prepare()
				}
				if oldView {
					showView(f, f.Log.View(f.Log.Size(), 1, time.Now()))
				}
				time.Sleep(10 * time.Second)
				if p.answerFrom("chat", "second"); p.count(call.Prepared) > 0 {
					t.Error("the question took a draw that a newer view would have dropped")
				}
				p.wantRedraws(0)
			})
		})
	}
}

// pauseSeats has gateways refuse every request for a while, as they do when a node stands still.
func pauseSeats(p *phone, after, length time.Duration) {
	from := time.Now().Add(after)
	p.rewire(func() {
		p.fabric.Gateway = func(fabrictest.Request) error {
			if since := time.Since(from); since >= 0 && since < length {
				return problem.SeatUnavailable
			}
			return nil
		}
	})
}

func TestAnAnswerThatTheAppHasNoneOfOutlivesAPauseOfItsNode(t *testing.T) {
	for _, state := range []string{"under way", "with no chunk yet", "an earlier call's"} {
		t.Run(state, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.Engine = numbering(10, 1)
				p.prepare()
				name, lasts := "", 2*time.Second
				if state == "an earlier call's" {
					name = "a"
					askNamed(t, p.Client, name, "q", "1111111111")
					p.settle()
					p.restart()
					pauseSeats(p, 0, timing.LongestPause)
				} else {
					if state == "with no chunk yet" {
						lasts = 100 * time.Millisecond
					}
					pauseSeats(p, lasts, timing.LongestPause)
					p.intercept(cutFirstMessage(f, lasts, state == "under way"))
				}
				askNamed(t, p.Client, name, "q", "1111111111")
				p.wantRedraws(0)
			})
		})
	}
}

// cutFirstMessage lets the first message reach its node, and breaks its connection after a while. Until then the reply passes, or does not.
func cutFirstMessage(f *fabrictest.Fabric, after time.Duration, passes bool) transportFunc {
	var messages atomic.Int32
	return func(req *http.Request) (*http.Response, error) {
		if !isMessage(req) || messages.Add(1) > 1 {
			return nil, nil
		}
		ctx, cancel := context.WithCancel(req.Context())
		time.AfterFunc(after, cancel)
		resp, err := f.Serve(req.WithContext(ctx))
		if passes || err != nil {
			return resp, err
		}
		defer resp.Body.Close()
		return hang(req.WithContext(ctx))
	}
}

// The signal goes just after the envelope has left. Whatever is sent until it returns is lost, as after a change of address.
func TestAnAnswerWithNoChunkYetOutlivesALossOfSignal(t *testing.T) {
	for _, loss := range []time.Duration{3 * time.Second, 4500 * time.Millisecond, timing.LongestPause} {
		t.Run(loss.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				preparedOverLink(p, f)
				f.Engine = numbering(15, 1)
				first, back := cutFirstMessage(f, time.Millisecond, false), time.Now().Add(loss)
				overLink(f, func(req *http.Request) (*http.Response, error) {
					if _, _ = first(req); time.Now().Before(back) {
						return hang(req)
					}
					return nil, nil
				})
				askNamed(t, p.Client, "", "q", strings.Repeat("1", 15))
			})
		})
	}
}

func TestOneGatewaysWordEndsNoRecall(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = numbering(1, 1)
		var resumes atomic.Int32
		f.Gateway = func(r fabrictest.Request) error {
			if r.Resume && resumes.Add(1) == 1 {
				return problem.NotHeld
			}
			return nil
		}
		askNamed(t, p.Client, "a", "q", "1")
		if a := askNamed(t, p.Client, "a", "q", "1"); a.Attempts != 0 || f.Spent() != 1 {
			t.Errorf("the recall made %d attempts", a.Attempts)
		}
	})
}

// An app whose deadline is shorter than the wait for a paused node must still get away from a dead one.
func TestARetryWithAShortDeadlineLeavesADeadSeat(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		dead := askNamed(t, p.Client, "a", "q", "q").Seat
		p.rewire(func() {
			f.Gateway = func(r fabrictest.Request) error {
				if r.Seat == dead {
					return problem.SeatUnavailable
				}
				return nil
			}
		})
		var err error
		for range 2 {
			ctx, cancel := context.WithTimeout(blindlot.WithAnswer(t.Context(), "a"), 5*time.Second)
			_, err = p.Ask(ctx, []byte("q"))
			cancel()
			p.settle()
		}
		if p.wantRedraws(1); err != nil {
			t.Error(err)
		}
	})
}

func TestARecallThatHearsNothingGivesUpAsAnyCallDoes(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		askNamed(t, p.Client, "a", "q", "q")
		p.intercept(hang)
		within(t, 31*time.Second, func() {
			if _, err := p.Ask(blindlot.WithAnswer(t.Context(), "a"), []byte("q")); err == nil {
				t.Error("the call was answered")
			}
		})
	})
}

func TestALargeNamedAnswerIsReadAgainOrCostsOneToken(t *testing.T) {
	for size, runs := range map[int]int{15 << 19: 1, 12 << 20: 2} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.Engine = numbering(1, size)
				askNamed(t, p.Client, "a", "q", strings.Repeat("1", size))
				p.restart()
				if askNamed(t, p.Client, "a", "q", strings.Repeat(fmt.Sprint(runs), size)); f.Spent() != runs {
					t.Errorf("it took %d tokens", f.Spent())
				}
			})
		})
	}
}

// The node's limit on fetching an answer again says "overloaded" for some seconds.
func TestReadingAnAnswerOftenLosesNoRegion(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		const size = 2 << 20
		f.Engine = numbering(1, size)
		for range 4 {
			askNamed(t, p.Client, "a", "q", strings.Repeat("1", size))
			p.restart()
		}
		if lost := p.state().Lost; len(lost) > 0 {
			t.Errorf("the device has lost %v", lost)
		}
	})
}

func TestARecallWithAShortDeadlineLeavesALostRegion(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		first := askNamed(t, p.Client, "a", "q", "q")
		p.failRegion(0, hang)
		p.answer("a new question")
		p.failRegion(0, func(req *http.Request) (*http.Response, error) { // These signs would make it slow to find the region lost anew.
			heartbeat(req, 1000)
			return hang(req)
		})
		ctx, cancel := context.WithTimeout(blindlot.WithAnswer(t.Context(), "a"), 5*time.Second)
		defer cancel()
		if a, err := p.Ask(ctx, []byte("q")); err != nil || a.Pool == first.Pool {
			t.Errorf("got %+v and %v", a, err)
		}
	})
}

// The first copy goes to a dead relay. The seat's own word that it is busy shows that it holds no answer.
func TestASilentCopyDoesNotKeepAQuestionAtABusySeat(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.prepare()
		busy := p.state().Draws.Held.Seat
		f.Gateway = func(r fabrictest.Request) error {
			if r.Seat == busy {
				return problem.Busy
			}
			return nil
		}
		var messages atomic.Int32
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if isMessage(req) && messages.Add(1) == 1 && receive(req) == nil {
				return hang(req)
			}
			return nil, nil
		})
		within(t, time.Second, func() { p.answer("q") })
	})
}
