package world_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
)

func TestLeavingACallFreesItsNodeWhileServersComeAndGo(t *testing.T) {
	const away = 1500 * time.Millisecond
	restart := func(w *world.World, s *world.Server) {
		time.Sleep(away)
		s.Start()
		w.Eventually(s.Name+" was ready", s.Ready)
	}
	sound := simnet.Path{Delay: trip / 2}
	for name, replace := range map[string]func(w *world.World, i int){
		"relays stop":   func(w *world.World, i int) { <-w.Relays[i].Stop(); restart(w, w.Relays[i]) },
		"relays crash":  func(w *world.World, i int) { w.Relays[i].Crash(); restart(w, w.Relays[i]) },
		"gateways stop": func(w *world.World, i int) { <-w.Gateways[i].Stop(); restart(w, w.Gateways[i]) },
		"relays fall silent": func(w *world.World, i int) {
			w.Net.SetPath("phone", w.Relays[i].Name, simnet.Path{Cut: true})
			time.Sleep(away)
			w.Net.SetPath("phone", w.Relays[i].Name, sound)
		},
		"nodes hand over": func(w *world.World, i int) {
			w.Node(attest.Seat(i)).HandOver()
			time.Sleep(time.Second)
			w.Node(attest.Seat(i)).Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			world.Simulate(t, world.Config{Relays: 3, Gateways: 3, Seats: 3, Node: `{"slots": 100}`}, func(t *testing.T, w *world.World) {
				w.Net.SetPath("phone", simnet.Any, sound)
				defer keepLeavingCalls(t, w)()
				for i := range 3 {
					time.Sleep(3 * time.Second)
					replace(w, i)
				}
			})
		})
	}
}

// keepLeavingCalls starts five calls a second, and leaves each after 15 ms to 4 s. Its node must stop within a second of that.
func keepLeavingCalls(t *testing.T, w *world.World) (stop func()) {
	var running sync.Map
	w.AnswerWith(func(ctx context.Context, _ attest.Seat, q *node.Question, a node.Answer) error {
		running.Store(string(q.Body), true)
		defer running.Delete(string(q.Body))
		fmt.Fprint(a, "a")
		return sleep.For(ctx, time.Hour)
	})
	c := newClient(t, w)
	call := func(question string, length time.Duration) {
		ctx, leave := context.WithCancel(t.Context())
		time.AfterFunc(length, leave)
		if s, err := c.Stream(ctx, []byte(question)); err == nil {
			<-ctx.Done()
			s.Close()
		} else if ctx.Err() == nil {
			t.Errorf("call %s: %v", question, err)
		}
		time.Sleep(time.Second)
		if _, runs := running.Load(question); runs {
			t.Errorf("call %s still has its node", question)
		}
	}
	var calls sync.WaitGroup
	asking, end := context.WithCancel(t.Context())
	calls.Go(func() {
		for n := 0; sleep.For(asking, 200*time.Millisecond) == nil; n++ {
			calls.Go(func() { call(fmt.Sprint(n), 15*time.Millisecond<<(n%9)) })
		}
	})
	return func() {
		end()
		if calls.Wait(); w.Started() < 20 {
			t.Errorf("only %d calls reached a node", w.Started())
		}
	}
}
