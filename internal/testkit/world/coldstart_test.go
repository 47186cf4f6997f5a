package world_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
)

// All nodes are down for 20 s and return over 24 s, while the manifest lists them and phones keep asking.
func TestASlowColdStartCostsPhonesNoRedraws(t *testing.T) {
	world.Simulate(t, world.Config{Relays: 2, Gateways: 2, Seats: 8}, func(t *testing.T, w *world.World) {
		c := newClient(t, w)
		ask := func(words string) error {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			_, err := c.Ask(ctx, []byte(words))
			return err
		}
		if err := ask("before"); err != nil {
			t.Fatal(err)
		}
		nodes := w.Nodes()
		for _, n := range nodes {
			n.Crash()
		}
		var all sync.WaitGroup
		for at := time.Second; at < 40*time.Second; at += 8 * time.Second {
			all.Go(func() {
				time.Sleep(at)
				began := time.Now()
				if err := ask(fmt.Sprint(at)); at > 15*time.Second && (!errors.Is(err, blindlot.Busy) || time.Since(began) > 2*time.Second) {
					t.Errorf("a question at %v took %v: %v", at, time.Since(began), err)
				}
			})
		}
		time.Sleep(20 * time.Second)
		for _, n := range nodes {
			time.Sleep(3 * time.Second)
			n.Start()
		}
		time.Sleep(10 * time.Second)
		all.Wait()
		if err := ask("after"); err != nil {
			t.Error(err)
		}
		if status, err := c.Status(); err != nil || status.Redraws != 4 {
			t.Errorf("%d redraws are left: %v", status.Redraws, err)
		}
	})
}

// The region's gateways take the loss for a cold start, and blame no seat. No manifest closes the pool here.
func TestLeavingARegionWhoseNodesHaveAllDiedCostsOneRedraw(t *testing.T) {
	world.Simulate(t, world.Config{Regions: []world.Region{{"eu", 8}, {"us", 8}}}, func(t *testing.T, w *world.World) {
		c := newClientOn(t, w, "phone", "eu", "us")
		if a, err := c.Ask(t.Context(), []byte("before")); err != nil || a.Pool != "eu" {
			t.Fatalf("%+v, %v", a, err)
		}
		for seat := range attest.Seat(8) {
			w.Node(seat).Crash()
		}
		time.Sleep(time.Second)
		if a, err := c.Ask(t.Context(), []byte("during")); err != nil || a.Pool != "us" || a.Draws != 2 {
			t.Errorf("%+v, %v", a, err)
		}
	})
}
