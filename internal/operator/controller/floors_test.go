package controller

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

// liveBench leads a fleet whose seats are all live, from the last manifest of its log.
func liveBench(t *testing.T, f *viewtest.Fleet) *bench {
	m := f.Log.Manifest()
	return benchOn(t, f, liveFleet(m), time.Now, m)
}

// hearGuests has gateways reach nine seats for some seconds, while the platforms of the first ones report these guests.
func (b *bench) hearGuests(guests ...*api.Guest) {
	for range 5 * time.Second / api.LeastInterval {
		b.watch.mu.Lock()
		for seat, guest := range guests {
			told := api.SeatHealth{Seat: attest.Seat(seat), Running: b.release, Ready: true, Guest: guest}
			b.watch.table.Heartbeat(time.Now(), health.Platform{Name: fmt.Sprint(seat)}, api.Heartbeat{Seats: []api.SeatHealth{told}})
		}
		b.watch.table.Report(time.Now(), health.Gateway{Name: "gateway"}, api.Report{Reached: manifest.FirstSeats(9)})
		b.watch.mu.Unlock()
		time.Sleep(api.LeastInterval)
	}
}

// withChips returns nine enrolled seats, and a guest that just meets their approval's terms.
func withChips() (*viewtest.Fleet, *api.Guest) {
	f := viewtest.NewFleet(9, time.Now())
	f.DemandHardware(evidence.SEVSNP)
	f.Log.Update(func(m *manifest.Manifest) {
		var value cryptobyte.Builder
		value.AddValue(manifest.FirstSeats(9))
		m.SetExtension(extensionEnrolled, value.BytesOrPanic())
	})
	terms := simvendor.Public().Terms(f.Machine(0))
	return f, &api.Guest{Kind: evidence.SEVSNP, Product: terms.Floors[0].Product, Image: terms.Images[0].Image, Patch: terms.Floors[0].Patch}
}

func TestATrustRootsFloorMustHoldAtNightToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(12 * time.Hour) // until noon
		f := viewtest.NewFleet(9, time.Now())
		f.Root.Shifts, f.Root.MinLiveSeats = true, 3
		p := pool.Pool{Name: "chat", Models: []string{"a"}, Roster: manifest.FirstSeats(9), Releases: f.Log.Manifest().Releases, LeastLive: 1, Shifts: viewtest.Nights(9, 6)}
		f.Log.Update(func(m *manifest.Manifest) { f.ApprovePools(m, pool.Table{Pools: pool.List{p}}) })
		b := liveBench(t, f)
		b.hearGuests(make([]*api.Guest, 9)...)
		tonight := b.state.Load().fleet.Approved()[0].At(time.Now().Add(14 * time.Hour)).Roster
		if err := b.seats(api.Retire, api.Guard{}, tonight.Seats()[0]); err != nil {
			t.Fatal(err)
		}
		if err := b.succeed(func(next *trustroot.Root) { next.MinLiveSeats = 6 }); !errors.Is(err, problem.Conflict) {
			t.Errorf("a floor of 6: %v", err)
		}
		if err := b.succeed(func(next *trustroot.Root) { next.MinLiveSeats = 5 }); err != nil {
			t.Errorf("a floor of 5: %v", err)
		}
	})
}

func TestARootThatDemandsHardwareNeedsEnoughFitSeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, fit := withChips()
		f.Root.Hardware = false
		b, unfit := liveBench(t, f), *fit
		unfit.Image[0]++
		b.hearGuests(slices.Concat(slices.Repeat([]*api.Guest{fit}, 5), slices.Repeat([]*api.Guest{&unfit}, 4))...)
		if err := b.succeed(func(next *trustroot.Root) { next.Hardware = true }); err == nil || !strings.Contains(err.Error(), "seats 5-8") {
			t.Errorf("with five fit seats of nine: %v", err)
		}
		b.hearGuests(append(slices.Repeat([]*api.Guest{fit}, 8), &unfit)...)
		if err := b.succeed(func(next *trustroot.Root) { next.Hardware = true }); err != nil {
			t.Errorf("with eight: %v", err)
		}
	})
}

func TestASilentSeatGoesOutWhenThePatchFloorRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, guest := withChips()
		b, guests := liveBench(t, f), slices.Repeat([]*api.Guest{guest}, 9)
		b.hearGuests(guests...)
		approve := func(m simvendor.Machine, live int) {
			f.ApproveHardware(simvendor.Public().Terms(m))
			if _, err := b.approve(httptest.NewRequest(http.MethodPost, "/", nil), api.ApprovalOrder{Approval: f.Log.Manifest().Approval}); err != nil {
				t.Fatal(err)
			}
			if b.hearGuests(guests[:8]...); b.describe().Live != live {
				t.Errorf("%d seats are live, want %d", b.describe().Live, live)
			}
		}
		patched := f.Machine(0)
		approve(patched, 9)
		patched.Patch++
		approve(patched, 8)
	})
}
