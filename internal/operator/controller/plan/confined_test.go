package plan

import (
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

func TestATrialKeepsToItsSeatsWhileThePoolGrows(t *testing.T) {
	for name, steps := range map[string]string{
		"added during it": "order add approve", "added before it": "add order approve",
		"with a new leader": "order elect add elect approve", "with a restore": "order add restore approve", "and ordered again": "order add approve order",
	} {
		t.Run(name, func(t *testing.T) {
			w, added := newPooled(t), seatsFrom(40, 80)
			do := map[string]func(){
				"order": func() {
					w.roll("large", api.Rollout{Release: releaseB, Over: config.Duration(2 * time.Minute), Except: seatsFrom(2, 30).Seats()})
				},
				"add": func() {
					w.check(w.fleet.OrderSeats(api.SeatOrder{Action: api.Add, Pool: "large", Seats: added.Seats()}, w.picture))
				},
				"approve": func() { w.approve(func(t *pool.Table) { t.Pools[0].Roster = t.Pools[0].Roster.With(added) }) },
				"elect":   w.elect,
				"restore": func() { w.fleet, _ = w.history.Recover(); w.elect() },
			}
			for step := range strings.FieldsSeq(steps) {
				do[step]()
				w.run(5 * time.Second)
			}
			w.run(4 * time.Minute)
			onTrial := w.fleet.count(func(s Seat) bool { return s.Release == w.fleet.Find(releaseB) })
			if onTrial != 2 || w.fleet.Current != w.fleet.Find(releaseA) || w.fleet.Rollout.Phase != api.Done {
				t.Errorf("%d seats run the trial's release, the pool's is %d, and the trial is %+v", onTrial, w.fleet.Current, w.fleet.Rollout)
			}
		})
	}
}

func TestAnAddedSeatJoinsARolloutThatExceptsAFew(t *testing.T) {
	w := newPooled(t)
	w.roll("large", api.Rollout{Release: releaseB, Except: seatsFrom(0, 2).Seats()})
	w.check(w.fleet.OrderSeats(api.SeatOrder{Action: api.Add, Pool: "large", Seats: seatsFrom(40, 41).Seats()}, w.picture))
	if w.run(3 * time.Minute); w.nodes[40].Running != releaseB {
		t.Errorf("the seat runs %v", w.nodes[40].Running)
	}
}

func TestATrialOfSeatsThatAreOffShiftBeginsInTheMorning(t *testing.T) {
	w := newNightly(t, -time.Hour)
	w.scale(time.Minute, manifest.Roster{})
	tried := manifest.NewRoster(w.dead.Seats()[:2]...)
	w.roll("large", api.Rollout{Release: releaseB, Except: seatsFrom(0, 30).Without(tried).Seats()})
	if w.scale(time.Minute, manifest.Roster{}); w.fleet.Rollout.Phase != api.Done {
		t.Errorf("the trial is %+v", w.fleet.Rollout)
	}
	w.dead = manifest.Roster{}
	w.jump(w.now.Add(8 * time.Hour))
	w.run(time.Minute)
	for _, seat := range seatsFrom(0, 30).Seats() {
		if (w.nodes[seat].Running == releaseB) != tried.Has(seat) || !w.fleet.Seats[seat].live() {
			t.Errorf("seat %d is %+v", seat, w.fleet.Seats[seat])
		}
	}
}

func TestARolloutWaitsForAnExpiredApproval(t *testing.T) {
	w := newPooled(t)
	w.manifest.Approval.Expiry = w.now.Add(7 * time.Second) // just after the first seats have drained
	w.check(w.fleet.Approve(w.manifest, 1))
	w.roll("large", api.Rollout{Release: releaseB})
	w.bad = releaseB // Platforms refuse to launch it.
	if w.run(3 * time.Minute); w.fleet.Rollout.Phase != api.Paused || w.fleet.Parts()[0].Progress().Restarting == 0 {
		t.Errorf("under an expired approval, the rollout is %+v", w.fleet.Parts()[0].Progress())
	}
	w.approve(func(*pool.Table) {})
	w.run(5 * time.Second)
	w.bad = attest.Measurement{}
	w.run(3 * time.Minute)
	w.want(0, releaseB, 30)
}
