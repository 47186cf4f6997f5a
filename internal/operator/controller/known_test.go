package controller

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// A phone that drew the seat just before the order pays a redraw. Development fleets, tests and drills need such drains.
func TestKnownIssueAShortDrainTakesOutASeatThatAPhoneStillHolds(t *testing.T) {
	known.Simulate(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now)
		synctest.Wait()
		b.cfg.Controller.Drain = config.Duration(3 * time.Second)
		if _, err := b.setSeats(httptest.NewRequest(http.MethodPost, "/", nil), api.SeatOrder{Action: api.Out, Seats: []attest.Seat{3}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(timing.PreparedHold)
		state := b.describe().NotLive[3]
		known.Issue(t, state == api.HeldOut, "while a phone may still hold its draw, the seat is %q", state)
	})
}

// A replica that missed the folder with a later region's new zone leads, after the seats there were approved.
func TestKnownIssueAnOldConfigPutsAPoolsSeatInAnotherRegion(t *testing.T) {
	old := Policy{Regions: []Region{{Name: "eu", Zones: []string{"a"}}, {Name: "us", Zones: []string{"b"}}}}
	atlas := old.atlas(twoPools().Pools)
	known.Issue(t, atlas.Zones["new"] != atlas.Pools["us"], "a seat of region %q is judged by the gateways of region %q", atlas.Pools["us"], old.regionOf("new").Name)
}
