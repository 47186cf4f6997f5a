package world_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// An openAnswer is one that the phone has begun to read.
type openAnswer struct {
	*world.World
	node *world.Node
}

// meanwhile plays a story from the first second of an answer that lasts so long, and checks that the answer is whole and ran once.
func meanwhile(t *testing.T, lasts time.Duration, story func(openAnswer)) {
	world.Simulate(t, world.Config{Relays: 2, Gateways: 2, Seats: 4}, func(t *testing.T, w *world.World) {
		const every = 100 * time.Millisecond
		seats := make(chan attest.Seat, 8)
		var want strings.Builder
		for i := range int(lasts / every) {
			fmt.Fprintln(&want, i)
		}
		w.AnswerWith(func(ctx context.Context, seat attest.Seat, _ *node.Question, a node.Answer) error {
			seats <- seat
			for line := range strings.Lines(want.String()) {
				fmt.Fprint(a, line)
				if err := sleep.For(ctx, every); err != nil {
					return err
				}
			}
			return nil
		})
		w.Net.SetPath("phone", simnet.Any, simnet.Path{Delay: phoneDelay})
		s, err := newClient(t, w).Stream(t.Context(), []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		time.Sleep(time.Second)
		story(openAnswer{w, w.Node(<-seats)})
		if got, err := io.ReadAll(s); string(got) != want.String() || err != nil || w.Started() != 1 {
			t.Errorf("got %d of %d bytes from %d inferences: %v", len(got), want.Len(), w.Started(), err)
		}
	})
}

func (a openAnswer) cut(machine string, d time.Duration) {
	a.Net.SetPath(machine, simnet.Any, simnet.Path{Cut: true})
	time.Sleep(d)
	a.Net.SetPath(machine, simnet.Any, simnet.Path{})
}

// shortFaults each last at most timing.LongestPause.
var shortFaults = map[string]func(openAnswer){
	"its machine is cut off for 3 s": func(a openAnswer) { a.cut(a.node.Name, 3*time.Second) },
	"its machine is cut off for 6 s": func(a openAnswer) { a.cut(a.node.Name, timing.LongestPause) },
	"the phone is cut off for 6 s":   func(a openAnswer) { a.cut("phone", timing.LongestPause) },
	"its links are reset": func(a openAnswer) {
		for _, g := range a.Gateways {
			a.Net.Reset(g.Name, a.node.Name)
		}
	},
	"every gateway restarts": func(a openAnswer) {
		for _, g := range a.Gateways {
			g.Crash()
		}
		time.Sleep(3 * time.Second)
		for _, g := range a.Gateways {
			g.Start()
		}
	},
}

// The node is told to stop 2 s into the story. With overlap it leaves its seat at once, and goes on answering.
// Without, it leaves 2 s later when its answer ends, so the faults that begin before then leave it with an unread end.
func TestAnAnswerOutlivesEachShortFaultAtEachStepOfARollout(t *testing.T) {
	const ms = time.Millisecond
	for name, rollout := range map[string]struct {
		overlap      bool
		answer, load time.Duration
		steps        []time.Duration
	}{
		"overlap":    {true, 15 * time.Second, 0, []time.Duration{0, 1900 * ms, 2020 * ms, 2100 * ms, 4 * time.Second}},
		"quick load": {false, 5 * time.Second, time.Second, []time.Duration{0, 1900 * ms, 2500 * ms, 3800 * ms}},
		"slow load":  {false, 5 * time.Second, 30 * time.Second, []time.Duration{0, 1900 * ms, 2500 * ms, 3800 * ms}},
	} {
		for fault, strike := range shortFaults {
			for _, step := range rollout.steps {
				t.Run(fmt.Sprint(name, "/", fault, "/", step), func(t *testing.T) {
					meanwhile(t, rollout.answer, func(a openAnswer) {
						over := make(chan struct{})
						time.AfterFunc(step, func() {
							defer close(over)
							strike(a)
						})
						if time.Sleep(2 * time.Second); rollout.overlap {
							a.node.HandOver()
						} else {
							a.SetSeats(manifest.Out, uint32(a.node.Seat))
							a.node.Stop()
						}
						for !a.node.Health().Left {
							time.Sleep(10 * ms)
						}
						a.node.Lend()
						time.Sleep(rollout.load)
						a.node.Start()
						<-over
					})
				})
			}
		}
	}
}

func TestAResumeNeedsNoLedger(t *testing.T) {
	for fault, strike := range shortFaults {
		t.Run(fault, func(t *testing.T) {
			meanwhile(t, 20*time.Second, func(a openAnswer) {
				a.Ledger.Crash()
				time.Sleep(3 * time.Second)
				strike(a)
			})
		})
	}
}

func TestASecondBetweenTwoCutsIsEnoughToResume(t *testing.T) {
	for cut := 4 * time.Second; cut < 5*time.Second; cut += 200 * time.Millisecond {
		t.Run(cut.String(), func(t *testing.T) {
			meanwhile(t, 20*time.Second, func(a openAnswer) {
				time.AfterFunc(2*time.Second, func() { a.SetSeats(manifest.Out, uint32(a.node.Seat)) })
				for range 2 {
					a.cut(a.node.Name, cut)
					time.Sleep(time.Second)
				}
			})
		})
	}
}
