package world_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

// inTwoPools plays a story with a pool "large" of so many seats, and a pool "small" of one. Each answers to its name.
func inTwoPools(t *testing.T, large int, story func(*testing.T, *world.World)) {
	inTwoTappedPools(t, large, nil, story)
}

// inTwoTappedPools also has a tap between the relays and the gateways.
func inTwoTappedPools(t *testing.T, large int, tap world.Tap, story func(*testing.T, *world.World)) {
	world.Simulate(t, world.Config{Relays: 2, Gateways: 2, Seats: large + 1, Node: `{"slots": 1, "queue": 2}`, GatewayTap: tap}, func(t *testing.T, w *world.World) {
		w.Root.MinLiveSeats = 1
		w.Log.Update(func(m *manifest.Manifest) {
			first := manifest.FirstSeats(large)
			w.ApprovePools(m, pool.Table{Pools: pool.List{
				{Name: "large", Models: []string{"large"}, Roster: first, Releases: m.Releases, LeastLive: 1},
				{Name: "small", Models: []string{"small"}, Roster: manifest.NewRoster(attest.Seat(large)), Releases: m.Releases, LeastLive: 1},
			}})
		})
		time.Sleep(2 * time.Second)
		story(t, w)
	})
}

func askPool(t *testing.T, c *blindlot.Client, model string) (took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	began := time.Now()
	_, err = c.Ask(blindlot.WithModel(ctx, model), fmt.Append(nil, began))
	return time.Since(began), err
}

// wantOnlyTheLargeRefused has a new phone ask both pools.
func wantOnlyTheLargeRefused(t *testing.T, w *world.World) {
	c := newClientOn(t, w, "newcomer")
	for range 10 {
		if took, err := askPool(t, c, "large"); blindlot.CodeOf(err) != blindlot.Busy || took > 2*time.Second {
			t.Fatalf("the large pool's question ended after %v with %v", took, err)
		}
		time.Sleep(time.Second / 4)
		if _, err := askPool(t, c, "small"); err != nil {
			t.Fatalf("the small pool's question: %v", err)
		}
	}
	if status, err := c.Status(); err != nil || status.Redraws != 4 {
		t.Errorf("%d redraws are left: %v", status.Redraws, err)
	}
}

func TestAFullPoolRefusesOnlyItsOwnQuestionsAndBeforeTheirDraws(t *testing.T) {
	inTwoPools(t, 3, func(t *testing.T, w *world.World) {
		w.AnswerWith(func(ctx context.Context, seat attest.Seat, q *node.Question, a node.Answer) error {
			if seat < 3 {
				return errors.Join(sleep.For(ctx, 25*time.Second), a.Finish(q.Body))
			}
			return a.Finish(q.Body)
		})
		var crowd sync.WaitGroup
		ctx, leave := context.WithCancel(t.Context())
		for i := range 12 {
			c := newClientOn(t, w, fmt.Sprint("phone", i))
			for j := range 3 {
				crowd.Go(func() { c.Ask(ctx, fmt.Append(nil, j)) })
			}
		}
		time.Sleep(14 * time.Second)
		wantOnlyTheLargeRefused(t, w)
		leave()
		crowd.Wait()
	})
}

func TestADeadPoolRefusesOnlyItsOwnQuestionsAndBeforeTheirDraws(t *testing.T) {
	inTwoPools(t, 8, func(t *testing.T, w *world.World) {
		regular := newClient(t, w)
		if _, err := askPool(t, regular, "large"); err != nil {
			t.Fatal(err)
		}
		for seat := range attest.Seat(8) {
			w.Node(seat).Crash()
		}
		time.Sleep(12 * time.Second)
		if took, err := askPool(t, regular, "large"); blindlot.CodeOf(err) != blindlot.Busy || took > 2*time.Second {
			t.Errorf("a question that drew ahead ended after %v with %v", took, err)
		}
		wantOnlyTheLargeRefused(t, w)
	})
}

func TestARequestForRoomDoesNotShowItsPool(t *testing.T) {
	var key atomic.Pointer[ohttp.PrivateKey]
	requests := make(chan string, 100)
	overhear := func(e *world.Exchange) {
		defer e.Pass()
		sealed, _ := e.Request(world.Whole)
		opener := ohttp.NewRequestOpener(func(uint8) *ohttp.PrivateKey { return key.Load() }, ohttp.Mode(sealed[0]))
		if plain, _ := opener.Append(nil, slices.Clone(sealed[1:]), true); strings.Contains(string(plain), exchange.RoomPath) {
			requests <- string(plain)
		}
	}
	inTwoTappedPools(t, 8, overhear, func(t *testing.T, w *world.World) {
		key.Store(w.GatewayKey)
		for seat := range attest.Seat(8) {
			w.Node(seat).Crash()
		}
		time.Sleep(12 * time.Second)
		seen := map[string]bool{}
		for _, model := range []string{"large", "small"} {
			if _, err := askPool(t, newClientOn(t, w, model), model); len(requests) == 0 {
				t.Fatalf("the %s pool's question asked for no room, and ended with %v", model, err)
			}
			for len(requests) > 0 {
				seen[<-requests] = true
			}
		}
		if len(seen) != 1 {
			t.Errorf("the gateways saw %d different requests", len(seen))
		}
	})
}

func TestASmallDeadPoolCostsNoRedraw(t *testing.T) {
	inTwoPools(t, 3, func(t *testing.T, w *world.World) {
		for seat := range attest.Seat(3) {
			w.Node(seat).Crash()
		}
		time.Sleep(time.Second)
		c := newClient(t, w)
		_, err := askPool(t, c, "large")
		if status, _ := c.Status(); blindlot.CodeOf(err) != blindlot.Unavailable || status.Redraws != 4 {
			t.Errorf("%d redraws are left, after %v", status.Redraws, err)
		}
	})
}

func TestRefreshWorksWithEveryNodeDown(t *testing.T) {
	world.Simulate(t, world.Config{Relays: 2, Gateways: 2, Seats: 8}, func(t *testing.T, w *world.World) {
		for _, n := range w.Nodes() {
			n.Crash()
		}
		time.Sleep(15 * time.Second)
		if err := newClient(t, w).Refresh(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

func TestADeadPoolSendsOnlyItsOwnQuestionsToAnotherRegion(t *testing.T) {
	world.Simulate(t, world.Config{Regions: []world.Region{{"eu", 9}, {"us", 2}}}, func(t *testing.T, w *world.World) {
		w.Log.Update(func(m *manifest.Manifest) {
			in := func(model, region string, roster manifest.Roster) pool.Pool {
				return pool.Pool{Name: model + "-" + region, Models: []string{model}, Region: region, Roster: roster, Releases: m.Releases, LeastLive: 1}
			}
			w.ApprovePools(m, pool.Table{Pools: pool.List{
				in("large", "eu", manifest.FirstSeats(8)), in("small", "eu", manifest.NewRoster(8)),
				in("large", "us", manifest.NewRoster(9)), in("small", "us", manifest.NewRoster(10)),
			}})
		})
		for seat := range attest.Seat(8) {
			w.Node(seat).Crash()
		}
		time.Sleep(15 * time.Second)
		c := newClientOn(t, w, "phone", "eu", "us")
		for _, want := range []string{"large-us", "small-eu"} {
			model, _, _ := strings.Cut(want, "-")
			if a, err := c.Ask(blindlot.WithModel(t.Context(), model), []byte(want)); err != nil || a.Pool != want {
				t.Errorf("want an answer from %s, got %+v, %v", want, a, err)
			}
		}
	})
}
