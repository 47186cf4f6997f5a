package scenario

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestTwoDeadSeatsInARowAreLeftWithoutAPause(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Gateway = func(fabrictest.Request) error {
			if p.count(client.Paid) < 2 {
				return problem.SeatUnavailable
			}
			return nil
		}
		within(t, 0, func() { p.answer("q") })
		p.wantRedraws(2)
	})
}

func TestTheLastRedrawsWaitForTheManifestToDropALostZone(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		evicted := time.Now().Add(2500 * time.Millisecond)
		f.Gateway = func(fabrictest.Request) error {
			if time.Now().Before(evicted) {
				return problem.SeatUnavailable
			}
			return nil
		}
		time.AfterFunc(time.Until(evicted), func() { f.SetSeats(manifest.Out, 0, 1, 2, 3, 4, 5) })
		time.AfterFunc(time.Until(evicted)-time.Millisecond, func() {
			if left := p.state().Draws.Budget / draw.Unit; left != 2 {
				t.Errorf("%d redraws were left when the manifest changed", left)
			}
		})
		within(t, 10*time.Second, func() { p.answer("q") })
	})
}

func TestAQuestionWithNoRedrawSoonFindsItsSeatBack(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		for i := range 10 {
			p.emptyBudget()
			back := time.Now().Add(15 * time.Second)
			f.Gateway = func(fabrictest.Request) error {
				if time.Now().Before(back) {
					return problem.SeatUnavailable
				}
				return nil
			}
			within(t, 18*time.Second, func() { p.answer(fmt.Sprint(i)) })
		}
	})
}

// Gateways that have yet to notice still serve a dead seat's bundle, so each such seat costs an attempt.
func TestTheLastAttemptWaitsForTheManifestToDropALostZone(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		evicted := time.Now().Add(2500 * time.Millisecond)
		f.Gateway = func(r fabrictest.Request) error {
			if r.Sealed && time.Now().Before(evicted) {
				return problem.SeatUnavailable
			}
			return nil
		}
		within(t, 3*time.Second, func() { p.answer("q") })
	})
}

// A sender has only two moves for its day. If both fell on a lost zone's seats, it would fail until the day's end.
func TestASendersLastMoveWaitsForTheManifestToDropALostZone(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var (
			dead    sync.Map
			evicted = time.Now().Add(2500 * time.Millisecond)
		)
		f.Gateway = func(r fabrictest.Request) error {
			if time.Now().Before(evicted) {
				dead.Store(r.Seat, nil)
			}
			if _, isDead := dead.Load(r.Seat); isDead {
				return problem.SeatUnavailable
			}
			return nil
		}
		time.AfterFunc(time.Until(evicted), func() {
			for seat := range dead.Range {
				f.SetSeats(manifest.Out, seat.(uint32))
			}
		})
		within(t, 10*time.Second, func() { p.unnamedChat().mustSay("Hi") })
	})
}
