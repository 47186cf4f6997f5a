package plan

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// Each step of the world checks its manifest with checkRests.
func TestRestsKeepToTheirLimitsInAnyMixOfFaultsAndOrders(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, r := newRoomy(t), rand.New(rand.NewPCG(seed, 0))
			some := func(most int) (seats []attest.Seat) {
				for range 1 + r.IntN(most) {
					seats = append(seats, attest.Seat(r.IntN(150)))
				}
				return seats
			}
			if seed%2 == 1 {
				w.approve(func(t *pool.Table) { t.Pools[0].Shifts = viewtest.Nights(100, 50) })
				w.jump(w.now.Truncate(24 * time.Hour).Add(24*time.Hour - time.Duration(r.IntN(300))*time.Second))
			}
			w.setLate(30, seatsFrom(3, 9).Seats()...)
			w.setLate(30, 31, 32)
			rested := false
			for range 25 {
				w.run(time.Duration(1+r.IntN(20)) * time.Second)
				rested = rested || w.fleet.RestingSeats().Len() > 0
				switch r.IntN(8) {
				case 0:
					w.dead = manifest.NewRoster(some(6)...)
				case 1:
					w.dead, w.unreached = manifest.Roster{}, manifest.Roster{}
				case 2:
					w.elect()
				case 3:
					w.unreached = manifest.NewRoster(some(4)...)
				case 4:
					w.setLate(100*r.IntN(2), some(2)...)
				case 5:
					// An order that the floor does not allow is refused, which is as good a story.
					_ = w.fleet.OrderSeats(api.SeatOrder{Action: []api.SeatAction{api.Out, api.In}[r.IntN(2)], Seats: some(2)}, w.picture)
				case 6:
					for part := range w.fleet.Each() {
						if part.Pool.Name == "large" {
							_ = part.StartRollout(api.Rollout{Release: []attest.Measurement{releaseA, releaseB}[r.IntN(2)]}, w.now, part.Picture(w.picture), limitsOf(part))
						}
					}
				}
			}
			if !rested {
				t.Error("no seat ever rested")
			}
		})
	}
}
