package scenario

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

var victimChats = flag.Int("victim-chats", 250, "how many chats the victim of each attack holds")

type message = map[string]any

// A conversation is a chat as an app keeps it.
type conversation struct {
	phone    *phone
	name     string // or empty, for one that goes to its sender's seat
	messages []message
	options  message
	timeout  time.Duration
}

// chat returns a conversation with a name of its own.
func (p *phone) chat() *conversation {
	return &conversation{phone: p, name: rand.Text(), timeout: 30 * time.Second}
}

func (p *phone) unnamedChat() *conversation {
	return &conversation{phone: p, timeout: 30 * time.Second}
}

func (c *conversation) context() context.Context {
	return blindlot.WithChat(c.phone.t.Context(), c.name)
}

func (c *conversation) request(content any) []byte {
	request := message{"messages": append(c.messages, message{"role": "user", "content": content})}
	for name, value := range c.options {
		request[name] = value
	}
	body, _ := json.Marshal(request)
	return body
}

// say asks one turn. The app keeps the turn, and whatever came of its answer, even after an error.
func (c *conversation) say(content any) (details blindlot.Details, err error) {
	ctx, cancel := context.WithTimeout(c.context(), c.timeout)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, chat.Path, bytes.NewReader(c.request(content)))
	c.messages = append(c.messages, message{"role": "user", "content": content})
	resp, err := c.phone.RoundTrip(req)
	if err != nil {
		return details, err
	}
	defer resp.Body.Close()
	transcript := chat.NewTranscript(resp.Header.Get("Content-Type"))
	_, err = io.Copy(transcript, resp.Body)
	c.messages = append(c.messages, message{"role": "assistant", "content": transcript.Text()})
	details, _ = blindlot.DetailsOf(resp)
	return details, err
}

func (c *conversation) mustSay(content any) blindlot.Details {
	c.phone.t.Helper()
	details, err := c.say(content)
	if err != nil {
		c.phone.t.Fatalf("turn %d: %v", len(c.messages)/2, err)
	}
	return details
}

// reply streams one event of a chat's answer.
func reply(q *fabrictest.Question, write fabrictest.Writer, text string) error {
	q.Reply.Header = bhttp.Fields{{Name: "content-type", Value: chat.StreamType}}
	return write(fmt.Sprintf("data: {\"choices\":[{\"index\":0,\"delta\":{\"content\":%q}}]}\n\n", text))
}

// sayOK gives every turn the same answer, which is the hardest case for telling chats apart.
func sayOK(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
	return reply(q, write, "Very well.")
}

// simulateChats is simulateFleet with nodes that chat, no limit on attempts, and tokens that cost nothing.
func simulateChats(t *testing.T, seats int, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	simulateFleet(t, seats, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = fabrictest.AtOnce(sayOK)
		f.NoLedger = true
		p.opts.MaxAttempts = 0
		p.restart()
		p.fillWallet()
		test(t, p, f)
	})
}

// Each turn carries all earlier turns, so the first message is shown to every seat that the chat meets.
func TestAConversationMeetsOneSeat(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		const chats, turns = 12, 20
		for i := range chats {
			c := p.chat()
			seat := c.mustSay(fmt.Sprint("diagnosis ", i)).Seat
			for turn := 1; turn < turns; turn++ {
				p.fillWallet()
				time.Sleep([]time.Duration{time.Second, time.Minute, 20 * time.Minute}[turn%3])
				switch turn % 5 {
				case 0:
					p.restart()
				case 1:
					p.prepare()
				case 2:
					c.messages = c.messages[max(0, len(c.messages)-4):] // a sliding window
				}
				if got := c.mustSay(fmt.Sprint("turn ", turn)).Seat; got != seat {
					t.Fatalf("turn %d of chat %d went to seat %d, not %d", turn, i, got, seat)
				}
			}
		}
		if p.freeDraws() != chats {
			t.Errorf("%d chats made %d draws", chats, p.freeDraws())
		}
		p.wantRedraws(0)
	})
}

func TestRoundTripsOfALaterTurn(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		overLink(f, nil)
		c := p.chat()
		c.mustSay("first")
		for _, tc := range []struct {
			idle  time.Duration
			trips time.Duration
		}{{time.Second, 1}, {20 * time.Second, 1}, {90 * time.Second, 1}, {90 * time.Second, 1}, {3 * time.Minute, 2}, {50 * time.Minute, 3}} {
			time.Sleep(tc.idle)
			within(t, tc.trips*linkTrip, func() { c.mustSay(fmt.Sprint("after ", tc.idle)) })
		}
		time.Sleep(50 * time.Minute)
		p.Prepare()
		time.Sleep(time.Second)
		within(t, linkTrip, func() { c.mustSay("prepared") })
		p.restart()
		time.Sleep(time.Minute)
		within(t, 2*linkTrip, func() { c.mustSay("after a restart") })
		p.wantRedraws(0)
	})
}

func TestABundleServesOneChatOnly(t *testing.T) {
	for naming, open := range map[string]func(*phone) *conversation{"named": (*phone).chat, "unnamed": (*phone).unnamedChat} {
		t.Run(naming, func(t *testing.T) {
			simulateChats(t, 1, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var bundles atomic.Int32
				f.Gateway = func(r fabrictest.Request) error {
					if !r.Sealed {
						bundles.Add(1)
					}
					return nil
				}
				for i := range 3 {
					c := open(p)
					c.mustSay(fmt.Sprint("chat ", i))
					c.mustSay("and then")
				}
				if bundles.Load() != 3 {
					t.Errorf("three chats on one seat fetched %d bundles", bundles.Load())
				}
			})
		})
	}
}

// The gateway is hostile, and goes on serving the revoked release.
func TestNoTurnPassesAnHonestRelayAfterARevocation(t *testing.T) {
	for name, stock := range map[string]bool{"Blindlot's relays": false, "stock relays": true} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.Stock = stock
				c := p.chat()
				c.mustSay("before")
				revoked, next := f.Release.Measurement(), f.NewRelease("fixed")
				f.Log.Append(next, f.Log.Manifest())
				f.Log.Update(func(m *manifest.Manifest) {
					m.Releases = []attest.Measurement{next.Measurement()}
					f.Approve(m)
				})
				forge(f, func(q *attest.Quote) { q.Measurement = revoked })
				time.Sleep(26 * time.Second)
				if _, err := c.say("after"); err == nil || f.Started() != 1 {
					t.Errorf("the turn ran on the revoked release: %v", err)
				}
			})
		})
	}
}

func TestTheSameWordsWinNoFreeDraw(t *testing.T) {
	for name, vary := range map[string]func(*conversation, int){
		"another seed or stream flag": func(c *conversation, i int) { c.options = message{"seed": i, "stream": i%2 == 0} },
		"eleven minutes later":        func(*conversation, int) { time.Sleep(11 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				seen := failSeats(f, problem.TooLarge)
				for i := range 7 {
					c := p.chat()
					vary(c, i)
					c.say("my symptoms")
				}
				synctest.Wait()
				if len(seen) != 1 {
					t.Errorf("seven tries met %d seats", len(seen))
				}
			})
		})
	}
}

// An attack runs every server and holds a tenth of the seats. It is given a request for a seat that it does not hold.
type attack struct {
	gateway func(f *fabrictest.Fabric, r fabrictest.Request, turn int) error
	// honestCut and heldCut keep an answer's end from the phone, at seats that the attacker does not hold and at its own.
	honestCut, heldCut bool
}

// Every chat opens with "Hi" and gets the same answer. Its second turn holds the secret.
// For a larger sample: go test -run VictimsChats -victim-chats 20000 -timeout 0 -v ./internal/phone/scenario
func TestAVictimsChatsKeepTheirFairShare(t *testing.T) {
	const seats, held = 40, 4
	bar := func(f *fabrictest.Fabric, seat uint32) error {
		f.Log.Update(func(m *manifest.Manifest) {
			for i := range m.Seats {
				m.Seats[i].State = manifest.Live
			}
			m.Seats[seat].State = manifest.Out
		})
		return problem.SeatUnavailable
	}
	for name, a := range map[string]attack{
		"vetoes, busy and stalls": {gateway: func(f *fabrictest.Fabric, r fabrictest.Request, turn int) error {
			switch turn % 4 {
			case 0:
				return bar(f, r.Seat)
			case 1:
				return problem.Busy
			case 2:
				return problem.SeatUnavailable
			default:
				time.Sleep(2 * time.Second)
				return problem.Unavailable
			}
		}},
		"withhold each last chunk":     {honestCut: true},
		"break off the answer to 'Hi'": {heldCut: true},
		"bar the seat in one manifest after another": {gateway: func(f *fabrictest.Fabric, r fabrictest.Request, _ int) error {
			return bar(f, r.Seat)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, seats, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var turn, exposed atomic.Int32
				var read atomic.Bool
				f.Gateway = func(r fabrictest.Request) error {
					if a.gateway == nil || r.Seat < held || r.Cancel {
						return nil
					}
					return a.gateway(f, r, int(turn.Load()))
				}
				f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
					secret := bytes.Contains(q.Body, []byte("secret"))
					if q.Seat < held && secret && !read.Swap(true) {
						exposed.Add(1)
					}
					err := sayOK(ctx, q, write)
					if q.Seat < held && a.heldCut && !secret || q.Seat >= held && a.honestCut {
						<-ctx.Done()
					}
					return err
				}
				n := *victimChats
				for i := range n {
					read.Store(false)
					c := p.chat()
					c.timeout = time.Second
					for _, words := range []string{"Hi", fmt.Sprint("secret ", i), "and then?"} {
						time.Sleep(4 * time.Minute) // three of these outlast the wait before an overdraft
						turn.Add(1)
						p.fillWallet()
						c.say(words)
					}
					synctest.Wait()
					p.requests = nil
				}
				draws := p.freeDraws() + p.count(client.Paid)
				// One seat is out at a time, and never the attacker's.
				fair := float64(held) / (seats - 1)
				most := binomialQuantile(n, 1.1*fair, 1-1e-6)
				t.Logf("%d chats made %d draws, and %d were read: %.2f times the fair share", n, draws, exposed.Load(), float64(exposed.Load())/float64(n)/fair)
				if draws > 8+33*n/32 || draws < n || int(exposed.Load()) > most {
					t.Errorf("want at most %d draws, and %d read", 8+33*n/32, most)
				}
			})
		})
	}
}

func loseSeats(f *fabrictest.Fabric, seats ...uint32) {
	f.SetSeats(manifest.Out, seats...)
	f.Gateway = func(r fabrictest.Request) error {
		if slices.Contains(seats, r.Seat) {
			return problem.SeatUnavailable
		}
		return nil
	}
}

func TestAChatWithNoBudgetIsNotStrandedByALostSeat(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		c := p.chat()
		lost := c.mustSay("before").Seat
		p.emptyBudget()
		loseSeats(f, lost)
		began := time.Now()
		for turn := 0; ; turn++ {
			time.Sleep(time.Minute)
			p.fillWallet()
			details, err := c.say(fmt.Sprint("turn ", turn))
			waited := time.Since(began)
			if err == nil && (waited < 10*time.Minute || details.Seat == lost) || waited > 14*time.Minute {
				t.Fatalf("after %v: seat %d, %v", waited, details.Seat, err)
			}
			if err == nil {
				break
			}
			// A new chat is a free draw all the while.
			p.chat().mustSay(fmt.Sprint("a new chat ", turn))
		}
		if p.count(client.Paid) != 1 || p.state().Draws.Budget >= 0 {
			t.Errorf("%d moves left a budget of %d", p.count(client.Paid), p.state().Draws.Budget)
		}
	})
}

func TestAProxyWithAHundredChatsStartsNewOnesAfterAZonesLoss(t *testing.T) {
	simulateChats(t, 90, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var chats []*conversation
		for i := range 100 {
			p.fillWallet()
			chats = append(chats, p.chat())
			chats[i].mustSay(fmt.Sprint("chat ", i))
		}
		var zone []uint32
		for seat := range uint32(30) {
			zone = append(zone, 3*seat)
		}
		loseSeats(f, zone...)
		time.Sleep(30 * time.Second)

		var turns sync.WaitGroup
		var stranded atomic.Int32
		for _, c := range chats {
			turns.Go(func() {
				if _, err := c.say("and then?"); err != nil {
					stranded.Add(1)
				}
			})
		}
		turns.Wait()
		if n := stranded.Load(); n == 0 || n > 60 || p.count(client.Paid) != 4 {
			t.Fatalf("%d chats are stranded, and %d have moved", n, p.count(client.Paid))
		}
		// The failures have raised the alarm, which spaces the first few.
		within(t, 30*time.Second, func() {
			for i := range 100 {
				p.chat().mustSay(fmt.Sprint("new chat ", i))
			}
		})
	})
}

func TestAChatsPhotoGoesUpWhileTheUserTypes(t *testing.T) {
	picture := message{"type": "image_url", "image_url": message{"url": "data:image/png;base64," + noisyPNG(300)}}
	content := func(text string) []message { return []message{{"type": "text", "text": text}, picture} }
	for name, earlier := range map[string]int{"a new chat": 0, "a later turn": 1} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				c := p.chat()
				for range earlier {
					c.mustSay("hello")
				}
				var got []byte
				f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
					got = q.Body
					return fabrictest.AtOnce(sayOK)(ctx, q, write)
				}
				overUplink(f, 100_000)
				p.PrepareChatContext(c.context(), c.request(content("What")))
				time.Sleep(8 * time.Second)
				within(t, 3*linkTrip, func() { c.mustSay(content("What is this rash?")) })
				if len(got) < 300_000 || !strings.Contains(string(got), "this rash") {
					t.Errorf("the node got %d bytes", len(got))
				}
			})
		})
	}
}
