package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// failSeats fails every request for a seat, and returns the seats that were asked for.
func failSeats(f *fabrictest.Fabric, code problem.Code) map[uint32]bool {
	var mu sync.Mutex
	seen := map[uint32]bool{}
	f.Gateway = func(r fabrictest.Request) error {
		mu.Lock()
		defer mu.Unlock()
		seen[r.Seat] = true
		return code
	}
	return seen
}

func TestOneQuestionMeetsAtMostFiveSeats(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		seen := failSeats(f, problem.SeatUnavailable)
		for range 3 {
			p.restart()
			var wg sync.WaitGroup
			for _, c := range []*phone{p, p, newPhone(t, f, p.opts.Storage)} {
				wg.Go(func() {
					if _, err := c.ask("q"); !errors.Is(err, problem.SeatUnavailable) {
						t.Errorf("got %v", err)
					}
				})
			}
			wg.Wait()
		}
		if len(seen) > 5 || p.state().Draws.Budget != 0 {
			t.Fatalf("met %d seats, with %d left in the budget", len(seen), p.state().Draws.Budget)
		}
	})
}

func TestBusySeatsLeaveOneRedraw(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		failSeats(f, problem.Busy)
		p.fail("q", blindlot.Busy)
		p.wantRedraws(3)
	})
}

// The servers see a prepared draw when its bundle is fetched. Whatever they do then, the question starts there.
func TestServersCannotVetoAPreparedDraw(t *testing.T) {
	for name, veto := range map[string]func(*http.Request) (*http.Response, error){
		"by refusing": func(*http.Request) (*http.Response, error) { return fabrictest.Problem(problem.Unavailable), nil },
		"by stalling": hang,
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				until := time.Now().Add(25 * time.Second) // past the draw's 20 s
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					if time.Now().Before(until) {
						return veto(req)
					}
					return nil, nil
				}
				p.prepare()
				seat := p.state().Draws.Held.Seat
				for range 19 {
					time.Sleep(time.Second)
					p.prepare()
				}
				if a := p.answer("q"); a.Seat != seat || p.count(call.Prepared) != 1 {
					t.Fatalf("drew seat %d and used %d", seat, a.Seat)
				}
			})
		})
	}
}

func TestPrepareDrawsNothingDuringAQuestion(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
			write("part")
			<-ctx.Done()
			return nil
		}
		s, err := p.Stream(t.Context(), []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		p.prepare()
		newPhone(t, f, p.opts.Storage).prepare()
		if p.state().Draws.Held != nil {
			t.Fatal("it drew")
		}
	})
}

func TestAlarmSpacesDrawsAcrossRestartsUntilAnAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		failSeats(f, problem.TooLarge) // which ends a question at once
		for i := range 7 {
			within(t, 0, func() { p.fail(fmt.Sprint(i), blindlot.Unavailable) })
		}
		within(t, 0, func() { p.fail("the eighth", blindlot.SteeringSuspected) })
		began := time.Now()
		for i := range 5 {
			p.restart()
			p.fail(fmt.Sprint("spaced", i), blindlot.SteeringSuspected)
		}
		if took := time.Since(began); took != (1+2+4+8+16)*time.Second || p.freeDraws() != 13 {
			t.Errorf("five draws took %v", took)
		}
		within(t, 0, func() { p.fail("its turn is past its deadline", blindlot.SteeringSuspected) })
		failSeats(f, problem.Unavailable)
		p.fail("a wait and then a failure", blindlot.SteeringSuspected)

		f.Gateway = nil
		within(t, 0, func() { p.answer("0") }) // a retry is no new draw
		for i := range 6 {
			within(t, time.Second, func() { p.answer(fmt.Sprint("after", i)) })
		}
		if status, _ := p.Status(); status.SteeringSuspected {
			t.Error("the alarm is still raised")
		}
	})
}

func TestNoSignalRaisesNoAlarm(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		time.Sleep(time.Minute)
		f.Intercept = func(*http.Request) (*http.Response, error) { return nil, errors.New("no route") }
		for i := range 20 {
			p.fail(fmt.Sprint(i), blindlot.Offline)
		}
		// Each draw ahead has set a redraw aside, so they stop while one is left.
		if n := p.count(call.Ahead); n > 3 || p.freeDraws() != 1+n {
			t.Errorf("it made %d draws without a fresh manifest", p.freeDraws()-1)
		}
		f.Intercept = nil
		within(t, 0, func() { p.answer("after") })
		p.wantRedraws(0)
	})
}
