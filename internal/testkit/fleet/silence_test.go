package fleet_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

// Each phone has a connection and a view that is 10 s old, so a question takes two round trips of 60 ms. The phones ask in the first
// second of each fault. Whatever repeats a request for them, each is answered for one token and no redraw.
func TestASilentServerOrLinkCostsAPhoneOnlyRoundTrips(t *testing.T) {
	faults := []struct {
		name  string
		begin func(f *fleet.Fleet, phones []*fleet.Phone) (end func())
		limit time.Duration
	}{
		{"a paused relay", func(f *fleet.Fleet, _ []*fleet.Phone) func() { return f.Machines(mtls.Relay)[0].Pause() }, 400 * time.Millisecond},
		{"a paused gateway", func(f *fleet.Fleet, _ []*fleet.Phone) func() { return f.Machines(mtls.Gateway)[0].Pause() }, 400 * time.Millisecond},
		{"a crashed relay", func(f *fleet.Fleet, _ []*fleet.Phone) func() {
			f.Machines(mtls.Relay)[0].Kill()
			return f.Machines(mtls.Relay)[0].Start
		}, 400 * time.Millisecond},
		{"a network that begins to drop UDP", func(f *fleet.Fleet, phones []*fleet.Phone) func() {
			for _, p := range phones {
				for _, relay := range f.Machines(mtls.Relay) {
					f.Net.SetPath(p.Name, relay.Name, simnet.Path{Delay: 30 * time.Millisecond, NoUDP: true})
				}
			}
			return func() {}
		}, 800 * time.Millisecond},
	}
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		phones := make([]*fleet.Phone, 18)
		for i := range phones {
			phones[i] = f.NewPhone(fleet.PhoneOptions{})
		}
		askAll := func() []time.Duration {
			var asking sync.WaitGroup
			took := make([]time.Duration, len(phones))
			for i, p := range phones {
				asking.Go(func() {
					time.Sleep(time.Duration(i) * 50 * time.Millisecond)
					began := time.Now()
					if a, err := p.AskNew(""); err != nil || a.Attempts != 1 || a.Draws != 1 {
						f.T.Errorf("%s: %+v, %v", p.Name, a, err)
					}
					took[i] = time.Since(began)
				})
			}
			asking.Wait()
			slices.Sort(took)
			return took
		}
		askAll()
		for _, fault := range faults {
			time.Sleep(10 * time.Second)
			for _, p := range phones {
				f.Must(p.Refill(f.T.Context()))
				p.NetworkChanged() // so that the phones spread over the relays again
			}
			askAll()
			time.Sleep(10 * time.Second)
			end := fault.begin(f, phones)
			took := askAll()
			end()
			if f.T.Logf("%s: the median was %v, and the longest %v", fault.name, took[len(took)/2], took[len(took)-1]); took[len(took)-1] > fault.limit {
				f.T.Errorf("the limit is %v", fault.limit)
			}
		}
	})
}
