package scenario

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

var incidents = flag.Int("incidents", 3, "how many rollouts, and as many losses of a zone, the same devices live through")

// The same devices, each asking about twice a minute, live through one rollout and one loss of a zone after another.
// The manifest reports a lost zone two seconds late.
func TestSameDevicesLiveThroughRolloutsAndZoneLosses(t *testing.T) {
	const seats, devices, waves = 120, 12, 6
	t.Parallel()
	fabrictest.TokenKey()
	synctest.Test(t, func(t *testing.T) {
		f := fabrictest.New(t, seats)
		f.NoLedger = true
		var down [seats]atomic.Bool
		f.Gateway = func(r fabrictest.Request) error {
			if down[r.Seat].Load() {
				return problem.SeatUnavailable
			}
			return nil
		}
		every := func(n, first int) (some []uint32) {
			for seat := first; seat < seats; seat += n {
				some = append(some, uint32(seat))
			}
			return some
		}
		set := func(some []uint32, isDown bool) {
			for _, seat := range some {
				down[seat].Store(isDown)
			}
		}

		var (
			running, stop = context.WithCancel(t.Context())
			wg            sync.WaitGroup
			phones        []*phone
			asked         atomic.Int64
		)
		for range devices {
			p := newPhone(t, f, blindlot.MemoryStorage())
			phones = append(phones, p)
			wg.Go(func() {
				for running.Err() == nil {
					time.Sleep(rand.N(50 * time.Second))
					p.fillWallet()
					if rand.N(10) < 7 {
						p.Prepare()
						time.Sleep(time.Second + rand.N(14*time.Second))
					}
					if _, err := p.ask(fmt.Sprint(asked.Add(1))); err != nil {
						t.Error(err)
					}
				}
			})
		}
		redraws := func() (n int) {
			for _, p := range phones {
				n += p.count(client.Paid)
			}
			return n
		}

		// A draw from a manifest that is older than the drain may meet a seat that has gone out since.
		vetoes := func() (n int) {
			for _, p := range phones {
				p.mu.Lock()
				for i := 1; i < len(p.draws); i++ {
					if p.draws[i].Kind == client.Paid && p.draws[i-1].Kind == call.Ahead {
						n++
					}
				}
				p.mu.Unlock()
			}
			return n
		}

		for i := range *incidents {
			before := redraws() - vetoes()
			for wave := range waves {
				some := every(waves, wave)
				f.SetSeats(manifest.Draining, some...)
				time.Sleep(timing.PreparedHold + 6*time.Second)
				f.SetSeats(manifest.Out, some...)
				set(some, true)
				time.Sleep(10 * time.Second)
				f.Rekey()
				set(some, false)
				f.SetSeats(manifest.Live, some...)
			}
			if n := redraws() - vetoes() - before; n != 0 {
				t.Errorf("rollout %d cost %d redraws", i, n)
			}
			zone := every(3, i%3)
			set(zone, true)
			time.Sleep(2 * time.Second)
			f.SetSeats(manifest.Out, zone...)
			time.Sleep(2 * time.Minute)
			set(zone, false)
			f.SetSeats(manifest.Live, zone...)
			time.Sleep(2 * time.Minute)
		}
		stop()
		wg.Wait()

		least := draw.MaxBudget
		for _, p := range phones {
			st := p.state()
			if least = min(least, st.Draws.Budget); st.Draws.Alarm.Raised() {
				t.Error("a false alarm")
			}
		}
		t.Logf("%d questions, %d redraws; the least budget at the end is %.1f", asked.Load(), redraws(), float64(least)/draw.Unit)
	})
}
