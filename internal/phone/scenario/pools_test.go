package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A poolOf has a release of its own, and the seats that follow the last pool's. Commas part its models.
type poolOf struct {
	name, models string
	seats        int
}

var chatAndVision = []poolOf{{"chat", "chat,small-talk", 10}, {"vision", "vision", 10}}

func simulatePools(t *testing.T, pools []poolOf, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	seats := 0
	for _, p := range pools {
		seats += p.seats
	}
	simulateChats(t, seats, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Root.MinLiveSeats = 1
		p.restart()
		divide(f, pools)
		test(t, p, f)
	})
}

func divide(f *fabrictest.Fabric, pools []poolOf) {
	f.Log.Update(func(m *manifest.Manifest) {
		var table pool.Table
		first := 0
		for i, p := range pools {
			if i > 0 {
				m.Releases = append(m.Releases, f.NewRelease(p.name).Measurement())
			}
			roster := manifest.FirstSeats(first + p.seats).Without(manifest.FirstSeats(first))
			for _, seat := range roster.Seats() {
				m.Seats[seat].Release = uint8(i)
			}
			table.Pools = append(table.Pools, pool.Pool{Name: p.name, Models: strings.Split(p.models, ","), Roster: roster, Releases: m.Releases[i : i+1], LeastLive: 1})
			first += p.seats
		}
		f.ApprovePools(m, table)
	})
}

func seatsFrom(first, end uint32) (seats []uint32) {
	for seat := first; seat < end; seat++ {
		seats = append(seats, seat)
	}
	return seats
}

func (p *phone) askModel(model, question string) (*blindlot.Answer, error) {
	ctx, cancel := context.WithTimeout(blindlot.WithModel(p.t.Context(), model), 30*time.Second)
	defer cancel()
	defer p.settle()
	return p.Ask(ctx, []byte(question))
}

// answerFrom asks the model that has a pool's name, and wants that pool to answer.
func (p *phone) answerFrom(pool, question string) *blindlot.Answer {
	p.t.Helper()
	p.fillWallet()
	a, err := p.askModel(pool, question)
	if err != nil || a.Pool != pool {
		p.t.Fatalf("asking %s: %+v, %v", pool, a, err)
	}
	return a
}

func TestAChatKeepsOneSeatForEachPoolThatItUses(t *testing.T) {
	simulatePools(t, []poolOf{{"chat", "chat,small-talk", 500}, {"vision", "vision", 100}}, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		c, seats := p.chat(), map[string]uint32{}
		for turn, model := range []string{"chat", "vision", "small-talk", "vision", "", "vision"} {
			want, live := "chat", 500
			if model == "vision" {
				want, live = "vision", 100
			}
			c.options = message{"model": model}
			d := c.mustSay(fmt.Sprint("this is what the user says in turn ", turn))
			if before, met := seats[want]; d.Pool != want || d.LiveSeats != live || (d.Seat >= 500) != (want == "vision") || met && d.Seat != before {
				t.Fatalf("turn %d, for %q, went to seat %d, one of %d in pool %q, after %v", turn, model, d.Seat, d.LiveSeats, d.Pool, seats)
			}
			seats[want] = d.Seat
			p.settle()
			p.restart()
			time.Sleep(time.Minute)
		}
		if p.wantRedraws(0); p.freeDraws() != 2 {
			t.Errorf("the chat made %d draws", p.freeDraws())
		}
	})
}

func TestAnUnknownModelIsRefusedBeforeAnythingIsSent(t *testing.T) {
	simulatePools(t, chatAndVision, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Gateway = func(fabrictest.Request) error {
			t.Error("a gateway was asked for a seat")
			return nil
		}
		for range 10 {
			within(t, time.Second, func() {
				if _, err := p.askModel("gpt", "hello"); !errors.Is(err, blindlot.UnknownModel) || !strings.Contains(err.Error(), "chat, small-talk, vision") {
					t.Fatal(err)
				}
			})
			time.Sleep(3 * time.Second)
		}
		if st := p.state(); len(p.draws) > 0 || st.Draws.Alarmed() || len(st.Wallet.Tokens) < 12 {
			t.Errorf("that made %d draws, and left %d tokens", len(p.draws), len(st.Wallet.Tokens))
		}
		if names, err := p.Models(t.Context()); err != nil || !slices.Equal(names, []string{"chat", "small-talk", "vision"}) {
			t.Errorf("the models are %q, %v", names, err)
		}
	})
}

func TestAPoolFailsOnlyItsOwnQuestions(t *testing.T) {
	refuse := func(err error) func(*fabrictest.Fabric) {
		return func(f *fabrictest.Fabric) {
			f.Gateway = func(r fabrictest.Request) error {
				if r.Seat < 10 {
					return err
				}
				return nil
			}
		}
	}
	for name, c := range map[string]struct {
		harm func(*fabrictest.Fabric)
		want blindlot.Code
	}{
		"under its floor": {func(f *fabrictest.Fabric) { f.SetSeats(manifest.Out, seatsFrom(0, 5)...) }, blindlot.FleetTooSmall},
		"dead":            {refuse(problem.SeatUnavailable), blindlot.Unavailable},
		"full":            {refuse(problem.Busy), blindlot.Busy},
	} {
		t.Run(name, func(t *testing.T) {
			simulatePools(t, chatAndVision, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				open := p.chat()
				open.mustSay("before")
				p.settle()
				c.harm(f)
				time.Sleep(3 * time.Minute)
				p.paths()
				if _, err := open.say("after"); !errors.Is(err, c.want) {
					t.Errorf("an open chat's turn ended with %v", err)
				}
				if p.settle(); len(p.requests) > 100 {
					t.Errorf("it made %d requests", len(p.requests))
				}
				for n := range 12 {
					p.fillWallet()
					if _, err := p.askModel("chat", fmt.Sprint(n)); err == nil || n < 5 && !errors.Is(err, c.want) {
						t.Fatalf("question %d ended with %v", n, err)
					}
				}
				within(t, time.Second, func() {
					for n := range 5 {
						p.answerFrom("vision", fmt.Sprint(n))
					}
				})
			})
		})
	}
}

func TestChatsCarryOnInASecondPoolOfTheSameModel(t *testing.T) {
	simulatePools(t, []poolOf{{"east", "chat", 10}, {"west", "chat", 10}}, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		open := p.chat()
		before := open.mustSay("before")
		p.settle()
		f.SetSeats(manifest.Out, seatsFrom(0, 10)...)
		time.Sleep(3 * time.Minute)
		if after := open.mustSay("after"); before.Pool != "east" || after.Pool != "west" {
			t.Errorf("the chat went from %s to %s", before.Pool, after.Pool)
		}
		for n := range 150 {
			p.fillWallet()
			if a, err := p.askModel("chat", fmt.Sprint(n)); err != nil || a.Pool != "west" {
				t.Fatalf("question %d: %+v, %v", n, a, err)
			}
		}
		p.wantRedraws(1)
	})
}

// If phones drew from both pools, all 40 questions would go to the first once in 2⁴⁰ runs.
func TestKnownIssueASecondPoolOfTheSameModelStaysIdle(t *testing.T) {
	simulatePools(t, []poolOf{{"east", "chat", 10}, {"west", "chat", 10}}, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		answered := map[string]int{}
		for n := range 40 {
			p.fillWallet()
			a, err := p.askModel("chat", fmt.Sprint(n))
			if err != nil {
				t.Fatalf("question %d: %v", n, err)
			}
			answered[a.Pool]++
		}
		known.Issue(t, answered["west"] == 0, "two sound pools of one size answered %v", answered)
	})
}

func TestAChatKeepsItsSeatWhenTheFleetGainsPools(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Log.Update(func(m *manifest.Manifest) {
			f.Approve(m, func(a *manifest.Approval) { a.Roster = manifest.FirstSeats(15) })
		})
		c := p.chat()
		c.options = message{"model": "chat"}
		before := c.mustSay("before")
		p.settle()
		divide(f, []poolOf{{"chat", "chat", 15}, {"vision", "vision", 5}})
		time.Sleep(3 * time.Minute)
		if after := c.mustSay("after"); after.Seat != before.Seat || before.Pool != "" || after.Pool != "chat" {
			t.Errorf("the chat went from %+v to %+v", before, after)
		}
		cfg, _ := blindlot.ParseConfig(f.Config())
		if err := p.answerFrom("vision", "a photo").Receipt.Verify(cfg); err != nil {
			t.Error(err)
		}
		p.wantRedraws(0)
	})
}

func TestPrepareGoesByTheModelOfTheLastChat(t *testing.T) {
	simulatePools(t, chatAndVision, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		for n := range 2 {
			c := p.chat()
			c.options = message{"model": "vision"}
			c.mustSay(fmt.Sprint("chat ", n))
			p.settle()
			p.prepare()
		}
		if n := p.count(call.Prepared); n != 1 {
			t.Errorf("%d chats took a prepared draw", n)
		}
	})
}
