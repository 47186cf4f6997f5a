package admit

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// A signer is an issuer with one queue, whose Gate learns of its wait a tick late.
type signer struct {
	*rig
	capacity float64 // a second
	queue    time.Duration
	dice     *rand.Rand
}

func simulateSigner(t *testing.T, capacity float64, test func(*testing.T, *signer)) {
	synctest.Test(t, func(t *testing.T) {
		s := &signer{rig: newRig(), capacity: capacity, dice: rand.New(rand.NewPCG(1, 2))}
		s.Path = nil
		test(t, s)
	})
}

type outcome struct {
	refused int
	busy    float64 // share of the time
	longest time.Duration
}

// play offers Poisson arrivals at a multiple of the capacity.
func (s *signer) play(load float64, length time.Duration) (o outcome) {
	service := time.Duration(float64(time.Second) / s.capacity)
	for range length / Tick {
		for left := Tick; ; {
			gap := min(time.Duration(s.dice.ExpFloat64()*float64(service)/load), left)
			o.busy += min(gap, s.queue).Seconds() / length.Seconds()
			s.queue, left = max(s.queue-gap, 0), left-gap
			if time.Sleep(gap); left == 0 {
				break
			}
			if _, ok := s.Read(netip.Addr{}, refusal.Unstated, false); ok {
				s.queue += service
			} else {
				o.refused++
			}
		}
		s.step(Reading{})
		s.further, o.longest = s.queue, max(o.longest, s.queue)
	}
	return o
}

func TestOverloadKeepsAnIssuerBusyAndItsQueueShort(t *testing.T) {
	for _, capacity := range []float64{200, 1000} {
		for _, load := range []float64{1.2, 2, 4, 20} {
			simulateSigner(t, capacity, func(t *testing.T, s *signer) {
				s.play(0.5, time.Second)
				s.play(load, 15*time.Second)
				if o := s.play(load, 20*time.Second); o.busy < 0.95 || o.longest > 4*longestTurn || load >= 2 && !s.book.closed() {
					t.Errorf("%v times %v a second: %+v", load, capacity, o)
				}
				s.play(0.7, time.Second)
				if o := s.play(0.7, 5*time.Second); o.refused > int(capacity/50) {
					t.Errorf("after %v times %v a second: %+v", load, capacity, o)
				}
				if s.play(0.5, 5*time.Second); s.fresh.limiting {
					t.Errorf("after %v times %v a second, it is still limiting", load, capacity)
				}
			})
		}
	}
}

func TestBurstsAndStallsAreNotOverload(t *testing.T) {
	simulateSigner(t, 1000, func(t *testing.T, s *signer) {
		for range 100 {
			refused := s.play(0.6, time.Second).refused + s.play(3, 100*time.Millisecond).refused + s.play(0.6, time.Second).refused
			s.queue += 150 * time.Millisecond
			if refused += s.play(0.6, time.Second).refused; refused > 0 {
				t.Fatalf("%d were refused", refused)
			}
		}
	})
}

func TestAGateAdmitsAtItsCeilingAndForgetsIt(t *testing.T) {
	simulateSigner(t, 1000, func(t *testing.T, s *signer) {
		ceiling := 300.0
		s.Ceiling = func() float64 { return ceiling }
		s.play(0.6, time.Second)
		if o := s.play(0.6, 10*time.Second); o.busy < 0.28 || o.busy > 0.32 {
			t.Errorf("under a ceiling of 0.3 of its capacity: %+v", o)
		}
		ceiling = 0
		s.play(0.6, 2*time.Second)
		if o := s.play(0.6, 5*time.Second); o.refused > 0 {
			t.Errorf("two seconds after the ceiling's end: %+v", o)
		}
	})
}
