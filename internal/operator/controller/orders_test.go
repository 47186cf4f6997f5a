package controller

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

func (b *bench) seats(action api.SeatAction, guard api.Guard, seats ...attest.Seat) error {
	_, err := b.setSeats(httptest.NewRequest(http.MethodPost, "/", nil), api.SeatOrder{Action: action, Seats: seats, Guard: guard})
	return err
}

// By its own state each of these orders needs no write. Its successor's state may differ.
func TestAReplacedLeaderAnswersNoOrder(t *testing.T) {
	for name, order := range map[string]func(*bench) error{
		"one that changes nothing": func(b *bench) error { return b.seats(api.In, api.Guard{}, 3) },
		"a preview":                func(b *bench) error { return b.seats(api.Retire, api.Guard{Preview: true}, 3) },
		"one that it would refuse": func(b *bench) error { return b.seats(api.Out, api.Guard{}, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, 10, time.Now)
				term := b.term.(*memoryTerm)
				term.replaced.Store(true)
				if err := order(b); !errors.Is(err, problem.Unavailable) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestTheFloorIsKeptByTheOrderAndNotByItsPreview(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now)
		preview, keep := api.Guard{Preview: true, KeepFloor: true}, api.Guard{KeepFloor: true}
		if err := errors.Join(b.seats(api.Retire, preview, 0, 1, 2), b.seats(api.Retire, preview, 3, 4, 5), b.seats(api.Retire, keep, 0, 1, 2)); err != nil {
			t.Fatal(err)
		}
		if err := b.seats(api.Retire, keep, 3, 4, 5); !errors.Is(err, problem.Conflict) || b.describe().Live != 7 {
			t.Errorf("got %v, and %d seats are live", err, b.describe().Live)
		}
		// An order that went under the floor may be repeated with any guard.
		if err := errors.Join(b.seats(api.Retire, api.Guard{}, 3, 4, 5), b.seats(api.Retire, keep, 3, 4, 5)); err != nil {
			t.Error(err)
		}
	})
}

func TestAFirstApprovalThatRaisesTheFloorOverTheLiveSeatsIsGuarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now, func(m *manifest.Manifest) { m.Approval = nil })
		approve := func(seats int) error {
			a := b.signers.SignApproval(manifest.Approval{
				Serial: 1, Expiry: time.Now().Add(time.Hour).Truncate(time.Second), Roster: manifest.FirstSeats(seats), Releases: []attest.Measurement{b.release},
			})
			_, err := b.approve(httptest.NewRequest(http.MethodPost, "/", nil), api.ApprovalOrder{Approval: a, Guard: api.Guard{KeepFloor: true}})
			return err
		}
		if err := approve(20); !errors.Is(err, problem.Conflict) {
			t.Errorf("a floor of 12: %v", err)
		}
		if err := approve(15); err != nil {
			t.Errorf("a floor of 9: %v", err)
		}
	})
}

func (b *bench) succeed(change func(*trustroot.Root)) error {
	b.signers.Succeed(b.signers.Root, change)
	entries, _ := b.signers.Log.Contents()
	_, err := b.publishRoot(httptest.NewRequest(http.MethodPost, "/", nil), entries[len(entries)-2])
	return err
}

func TestATrustRootsFloorMustBeMetBySeatsThatAreWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 9, time.Now)
		for range 10 { // two platforms have died
			b.beat(0, 7, true, api.Orders{})
			time.Sleep(api.LeastInterval)
		}
		if err := b.succeed(func(next *trustroot.Root) { next.MinLiveSeats = 8 }); !errors.Is(err, problem.Conflict) {
			t.Errorf("a floor of 8: %v", err)
		}
		if err := b.succeed(func(next *trustroot.Root) { next.MinLiveSeats = 7 }); err != nil {
			t.Errorf("a floor of 7: %v", err)
		}
	})
}

func TestASeatThatCannotQuoteUnderAStricterRootGoesOut(t *testing.T) {
	for name, c := range map[string]struct {
		change      func(*trustroot.Root)
		silentAfter time.Duration
		live        int
	}{
		"a higher quorum":            {func(r *trustroot.Root) { r.WitnessQuorum++ }, 0, 8},
		"a higher quorum, just now":  {func(r *trustroot.Root) { r.WitnessQuorum++ }, time.Second, 8},
		"a higher quorum, long ago":  {func(r *trustroot.Root) { r.WitnessQuorum++ }, time.Minute, 9},
		"a root that voids no quote": {func(r *trustroot.Root) { r.MinLiveSeats-- }, 0, 9},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, 9, time.Now)
			hear := func(platforms int, d time.Duration) {
				for range d / api.LeastInterval {
					b.beat(0, platforms, true, api.Orders{})
					b.watch.mu.Lock()
					b.watch.table.Report(time.Now(), health.Gateway{Name: "gateway"}, api.Report{Reached: manifest.FirstSeats(9)})
					b.watch.mu.Unlock()
					time.Sleep(api.LeastInterval)
				}
			}
			hear(9, 5*time.Second)
			if err := b.succeed(c.change); err != nil {
				t.Fatal(err)
			}
			hear(9, c.silentAfter)
			if hear(8, 5*time.Second); b.describe().Live != c.live {
				t.Errorf("%s: %d seats are live, want %d", name, b.describe().Live, c.live)
			}
			if hear(9, time.Minute); b.describe().Live != 9 {
				t.Errorf("%s: the seat stays out, though its platform is back", name)
			}
		})
	}
}

func TestALateCopyOfAnOrderChangesNothingUnderAnyLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now)
		give := func(b *bench, id string, action api.SeatAction, seats ...attest.Seat) (api.Effect, error) {
			r := httptest.NewRequest(http.MethodPost, "/", nil)
			r.Header.Set("Blindlot-Order", id)
			return b.setSeats(r, api.SeatOrder{Action: action, Seats: seats, Guard: api.Guard{KeepFloor: true}})
		}
		_, refusal := give(b, "refused", api.Retire, 10)
		first, err := give(b, "in", api.In, 0)
		_, laterErr := give(b, "out", api.Out, 0)
		_, addErr := give(b, "add", api.Add, 10)
		if err := errors.Join(err, laterErr, addErr); err != nil || refusal == nil {
			t.Fatal(err, refusal)
		}
		stored, _ := parseFleet(b.term.State())
		for _, leader := range []*bench{b, benchOn(t, b.signers, stored, time.Now, b.state.Load().manifest)} {
			if again, err := give(leader, "in", api.In, 0); err != nil || !reflect.DeepEqual(again, first) {
				t.Errorf("the copy got %+v and %v, and the order %+v", again, err, first)
			}
			if _, err := give(leader, "refused", api.Retire, 10); err == nil || err.Error() != refusal.Error() {
				t.Errorf("the copy of an order that was refused got %v", err)
			}
			if hold := leader.state.Load().fleet.Seats[0].Hold; hold != api.Out {
				t.Errorf("the seat that was ordered out is now held as %q", hold)
			}
		}
	})
}

func TestATrustRootThatHasBeenSucceededIsNotSaidToBeInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 9, time.Now)
		var logged [][]byte
		for root := b.signers.Root; len(logged) < 2; {
			root = b.signers.Succeed(root, func(next *trustroot.Root) { next.MinLiveSeats-- })
			entries, _ := b.signers.Log.Contents()
			logged = append(logged, entries[len(entries)-2])
		}
		publish := func(i int) error {
			_, err := b.publishRoot(httptest.NewRequest(http.MethodPost, "/", nil), logged[i])
			return err
		}
		if err := errors.Join(publish(0), publish(0), publish(1), publish(1)); err != nil {
			t.Fatal(err)
		}
		if err := publish(0); !errors.Is(err, problem.Conflict) {
			t.Errorf("got %v", err)
		}
	})
}

func TestRevokingAgainMovesNoPool(t *testing.T) {
	revoked, next := attest.Measurement{1}, attest.Measurement{2}
	m := &manifest.Manifest{Approval: new(manifest.Approval)}
	var table pool.Table
	for seat, name := range []string{"a", "b"} {
		table.Pools = append(table.Pools, pool.Pool{
			Name: name, Models: []string{name}, Roster: manifest.NewRoster(attest.Seat(seat)), Releases: []attest.Measurement{revoked, next}, LeastLive: 1,
		})
	}
	d := &draft{state: &state{fleet: &plan.Fleet{Releases: []plan.Release{{Measurement: revoked}, {Measurement: next}}, Seats: make([]plan.Seat, 2)}}}
	if err := errors.Join(drafting.FillPools(table, m.Approval), d.fleet.Approve(m, 1)); err != nil {
		t.Fatal(err)
	}
	for running, want := range map[plan.ReleaseID][]string{1: {"a", "b"}, 2: nil} {
		d.fleet.Seats = []plan.Seat{{Release: running}, {Release: running}}
		if got := d.poolsRunning(api.Revocation{Release: revoked, Then: next}); !slices.Equal(got, want) {
			t.Errorf("with seats on release %d, it rolls out in %q", running, got)
		}
	}
}
