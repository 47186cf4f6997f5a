package monitor_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// lateSeats returns a fleet of 100 seats that has moved to release 1 while seats 9 and 96 to 99 were out, and has just published release 2.
func lateSeats(t *testing.T) *world {
	w := newWorld(t, 100)
	w.rotate(0, 72*time.Hour, 1)
	w.publish(w.NewRelease("second"))
	w.set(9, 10, manifest.Out, 0)
	w.set(96, 100, manifest.Out, 0)
	w.wave(0, 9, 0, 1)
	for seat := 10; seat < 96; seat += 10 {
		w.wave(seat, min(seat+10, 96), 0, 1)
	}
	w.publish(w.NewRelease("third"))
	w.once()
	return w
}

// Each history has a signed trial, an unsigned loan, both or neither. Late seats return between any two of its steps.
func TestEveryUnsignedLoanAlertsAndNoSignedOneDoes(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := lateSeats(t), rand.New(rand.NewPCG(seed, 0))
			tried, lent, signedLate := seed&1 != 0, seed&2 != 0, seed&4 != 0
			var steps []func()
			running := uint8(2)
			if tried {
				steps = []func(){func() { w.try(w.Root.RootThreshold) }, func() { w.wave(0, 9, 1, 2) }}
				if signedLate {
					slices.Reverse(steps)
				}
				steps = append(steps, func() { w.set(9, 10, manifest.Live, 2) })
				if random.IntN(2) == 0 {
					running = 3
					steps = append(steps, func() { w.publish(w.NewRelease("fix")); w.try(w.Root.RootThreshold); w.wave(0, 10, 2, 3) })
				}
			}
			if back := random.IntN(3); tried && !lent && back > 0 {
				if running == 3 && back == 2 {
					steps, running = append(steps, func() { w.wave(0, 10, 3, 2) }), 2
				}
				steps = append(steps, func() { w.wave(0, 10, running, 1) })
			}
			if lent {
				steps = slices.Insert(steps, random.IntN(len(steps)+1), func() { w.wave(50, 52, 1, 2) })
			}
			for seat := 96; seat < 100; seat++ {
				steps = slices.Insert(steps, random.IntN(len(steps)+1), func() { w.set(seat, seat+1, manifest.Live, 1) })
			}
			for _, step := range steps {
				if step(); random.IntN(3) == 0 {
					w.once()
				}
			}
			w.once()
			w.wait(11 * time.Minute)
			if lent {
				w.wantAlerts(w.once(), monitor.KindLent)
			} else {
				w.wantAlerts(w.once())
			}
		})
	}
}

func TestATrialThatDipsTheFleetMayStillEnd(t *testing.T) {
	w := newWorld(t, 30)
	w.rotate(0, 72*time.Hour, 1)
	w.publish(w.NewRelease("second"))
	w.once()
	w.try(w.Root.RootThreshold)
	w.wave(0, 10, 0, 1)
	w.wave(0, 10, 1, 0)
	w.wantAlerts(w.once())
}

func TestATrialsSeatsHideNoLoanOfALaterRelease(t *testing.T) {
	for lent := 10; lent < 14; lent++ {
		w := newWorld(t, 14)
		w.rotate(0, 72*time.Hour, 1)
		w.publish(w.NewRelease("second"))
		w.publish(w.NewRelease("third"))
		w.once()
		w.tryRelease(1, w.Root.RootThreshold)
		for seat := range lent + 1 {
			w.wave(seat, seat+1, 0, uint8(1+seat/10))
		}
		w.once()
		w.wait(11 * time.Minute)
		w.wantAlerts(w.once(), monitor.KindLent)
	}
}

func TestAPoolMayFollowATrialOfMostOfItsSeats(t *testing.T) {
	w := newWorld(t, 14)
	w.rotate(0, 72*time.Hour, 1)
	w.publish(w.NewRelease("second"))
	w.once()
	w.try(w.Root.RootThreshold)
	for seat := range 14 {
		w.wave(seat, seat+1, 0, 1)
	}
	w.once()
	w.wait(11 * time.Minute)
	w.wantAlerts(w.once())
}

func TestAReleaseThatThePoolPassedOverIsLentToNoSeat(t *testing.T) {
	w := newWorld(t, 100)
	w.rotate(0, 72*time.Hour, 1)
	w.publish(w.NewRelease("second"))
	w.publish(w.NewRelease("third"))
	for seat := 0; seat < 99; seat += 11 {
		w.wave(seat, seat+11, 0, 2)
	}
	w.wantAlerts(w.once())
	w.wave(99, 100, 0, 1)
	w.wantAlerts(w.once(), monitor.KindLent)
}
