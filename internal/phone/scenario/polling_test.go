package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// poll asks for a named answer as an app that allows each call so long, and starts anew for each. It returns the answer, or "" if none came in time.
func poll(p *phone, each, inAll time.Duration) string {
	for began := time.Now(); time.Since(began) < inAll; p.restart() {
		ctx, cancel := context.WithTimeout(blindlot.WithAnswer(p.t.Context(), "a"), each)
		a, err := p.Ask(ctx, []byte("q"))
		cancel()
		if p.settle(); err == nil {
			return string(a.Body)
		}
	}
	return ""
}

// Each pause begins in the middle of one call or another, and most outlast it.
func TestAPolledAnswerOutlivesPausesOfItsNode(t *testing.T) {
	const pieces, between = 40, 14 * time.Second
	for _, each := range []time.Duration{2 * time.Second, 5 * time.Second, 9 * time.Second} {
		for _, first := range []time.Duration{4500 * time.Millisecond, 5500 * time.Millisecond, 9500 * time.Millisecond} {
			t.Run(fmt.Sprintf("calls of %v, and a pause after %v", each, first), func(t *testing.T) {
				simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
					f.Engine = numbering(pieces, 1)
					p.prepare()
					from := time.Now().Add(first)
					p.rewire(func() {
						f.Gateway = func(fabrictest.Request) error {
							if since := time.Since(from); since >= 0 && since%between < timing.LongestPause {
								return problem.SeatUnavailable
							}
							return nil
						}
					})
					if got := poll(p, each, 2*time.Minute); got != strings.Repeat("1", pieces) || f.Spent() != 1 {
						t.Errorf("got %q, for %d tokens", got, f.Spent())
					}
					p.wantRedraws(0)
				})
			})
		}
	}
}

func TestTheWaitForADeadSeatAddsUpOverShortCalls(t *testing.T) {
	for _, each := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second, 7 * time.Second} {
		t.Run(each.String(), func(t *testing.T) {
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
				began := time.Now()
				if got := poll(p, each, timing.ReaderWait+each); got != "q" || time.Since(began) < timing.ReaderWait {
					t.Errorf("got %q after %v", got, time.Since(began))
				}
				p.wantRedraws(1)
			})
		})
	}
}
