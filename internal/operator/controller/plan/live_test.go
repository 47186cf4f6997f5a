package plan

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestALostZoneIsOutInASecond(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*world){
		"three gateways":  func(*world) {},
		"two gateways":    func(w *world) { w.gateways = w.gateways[:2]; w.run(time.Minute) },
		"with its leader": func(w *world) { w.elect(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2000)
			prepare(w)
			w.setZone(0, true)
			if took := w.until("the zone is out", func() bool { return w.live() == 1333 }); took > time.Second || w.manifests > 2 {
				t.Errorf("took %v and %d manifests", took, w.manifests)
			}
			w.setZone(0, false)
			w.run(3 * time.Second)
			w.wantAllOn(releaseA)
		})
	}
}

func TestALeaderThatHearsTooLittleEvictsNobody(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *world, on bool){
		"nothing": func(w *world, on bool) { w.deaf = on },
		"no platform": func(w *world, on bool) {
			for i := range w.machines {
				w.machines[i].mute = on
			}
		},
		"no gateway": func(w *world, on bool) {
			for i := range w.gateways {
				w.gateways[i].dead = on
			}
		},
		"one gateway, which misses a zone": func(w *world, on bool) {
			w.gateways[0].blind[1], w.gateways[1].dead, w.gateways[2].dead = false, on, on
			w.run(time.Second)
			w.gateways[0].blind[1] = on
			w.run(5 * time.Second)
			w.gateways[0].blind[1] = false
		},
	} {
		for _, lasts := range []time.Duration{2250 * time.Millisecond, 5 * time.Minute} {
			for _, elected := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " for ", lasts, ", new ", elected), func(t *testing.T) {
					w := newWorld(t, 200)
					if elected {
						w.elect(0)
						w.step()
					}
					fault(w, true)
					w.run(lasts)
					fault(w, false)
					w.run(time.Minute)
					if w.manifests > 0 {
						t.Errorf("it logged %d manifests, with as few as %d seats live", w.manifests, w.leastLive)
					}
				})
			}
		}
	}
}

func TestMostGatewaysMustAgree(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.gateways[0].blind = [3]bool{false, true, true} // it reaches under half, and does not count
	w.gateways[1].blind[1] = true
	w.run(time.Minute)
	w.wantLive(30)
	w.gateways[2].blind[1] = true
	w.run(time.Second)
	w.wantLive(20)
}

func TestASeatThatGatewaysCannotReachGoesOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100)
	w.machines[5].expired = true
	w.run(time.Second)
	w.wantLive(99)
	if w.run(time.Hour); w.manifests != 1 {
		t.Errorf("%d manifests", w.manifests)
	}
}

// Gateways of the first release send no reports.
func TestWithoutReportsHeartbeatsDecide(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.gateways = nil
	w.elect(0)
	w.run(3 * time.Second)
	w.setZone(0, true)
	w.run(2500 * time.Millisecond)
	w.wantLive(20)
	w.setZone(0, false)
	w.deaf = true
	w.run(time.Minute)
	w.deaf = false
	w.rollout(api.Rollout{Release: releaseB})
	w.await(api.Done)
	w.run(time.Second)
	w.wantAllOn(releaseB)
}

func TestAPlatformSpeaksOnlyForItsOwnSeats(t *testing.T) {
	t.Parallel()
	now := time.Unix(1_800_000_000, 0)
	claim := func(table *health.Table, from health.Platform) {
		table.Heartbeat(now, from, api.Heartbeat{Seats: []api.SeatHealth{{Seat: 0, Addr: from.Name}, {Seat: 1, Addr: from.Name}, {Seat: 9}}})
	}
	only := func(n uint32) func(uint32) bool { return func(seat uint32) bool { return seat == n } }
	table := health.New(now)
	table.Judge(now, []bool{true, true})
	claim(table, health.Platform{Name: "unlisted"})
	claim(table, health.Platform{Name: "zero", Serves: only(0)})
	claim(table, health.Platform{Name: "one", Serves: only(1)})
	now = now.Add(time.Hour)
	claim(table, health.Platform{Name: "unlisted"})
	claim(table, health.Platform{Name: "retired", Serves: only(7)})
	if got := table.Places(); len(got) != 2 || got[0].Addr != "zero" || got[1].Addr != "one" {
		t.Errorf("the directory is %+v", got)
	}
}

func TestACrashLoopDoesNotFillTheLog(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{tick, 1250 * time.Millisecond, 3 * time.Second, 9 * time.Second, 20 * time.Second, 70 * time.Second} {
		t.Run(fmt.Sprint(lasts), func(t *testing.T) {
			w := newWorld(t, 20)
			w.down, w.machines[3].lasts = tick, lasts
			w.run(90 * time.Second)
			w.elect(-24 * time.Hour)
			if w.run(90 * time.Second); w.manifests > 16 {
				t.Errorf("%d manifests in three minutes", w.manifests)
			}
			t.Log(w.manifests, "manifests in three minutes")
			w.run(time.Hour)
			w.machines[3].lasts = 0
			w.step()
			if took := w.until("the seat is back", func() bool { return w.live() == 20 }); took > 100*time.Second {
				t.Errorf("back after %v", took)
			}
		})
	}
}

func TestAMachineOfFlappingSeatsDoesNotFillTheLog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2000)
	w.down = tick
	for i := range 8 {
		w.machines[i].lasts = 1250 * time.Millisecond
		w.step()
	}
	if w.run(2 * time.Minute); w.manifests > 8 {
		t.Errorf("%d manifests in two minutes", w.manifests)
	}
}

func TestEachHourOfServiceHalvesTheWait(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5)
	w.fleet.Seats[0].Strikes, w.fleet.Seats[0].Since = maxStrikes, w.fleet.Clock
	w.run(2*time.Hour + time.Second)
	if got := w.fleet.Seats[0].Backoff(); got != 16*time.Second || w.manifests > 0 {
		t.Errorf("the wait is %v, after %d manifests", got, w.manifests)
	}
}

func TestDeadSeatsStayListedAtTheFloor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.setZone(0, true)
	w.run(time.Second)
	w.wantLive(20)
	w.setZone(1, true)
	w.run(15 * time.Second)
	w.wantLive(18)
}

func TestAFleetThatRestartsWholeStaysListed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	for i := range w.machines {
		w.machines[i].upAt = w.now.Add(time.Second + time.Duration(i)*tick)
	}
	w.elect(0)
	if w.run(time.Minute); w.manifests > 0 {
		t.Errorf("it logged %d manifests, with as few as %d seats live", w.manifests, w.leastLive)
	}
}

func TestOnlyTheRosterIsLive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	w.fleet.Approval = &manifest.Approval{Roster: manifest.FirstSeats(15), Releases: []attest.Measurement{releaseA, releaseB}}
	w.limits.Floor = 9
	w.step()
	w.wantLive(15)
	if err := w.fleet.StartRollout(api.Rollout{Release: releaseC}, w.clock(), w.picture, w.limits); err == nil {
		t.Error("a release that is not approved was rolled out")
	}
	w.rollout(api.Rollout{Release: releaseB})
	w.await(api.Done)
	w.wantLive(15)
	w.fleet.Approval, w.limits.Floor = &manifest.Approval{Roster: manifest.FirstSeats(20), Releases: []attest.Measurement{releaseB}}, 16
	w.step()
	w.wantAllOn(releaseB)
}

func TestSeatOrders(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	set := func(action api.SeatAction, seats ...attest.Seat) error {
		f := w.fleet.Clone()
		err := f.SetSeats(api.SeatOrder{Action: action, Seats: seats}, w.picture, w.limits.Floor)
		if err == nil {
			w.fleet = f
		}
		return err
	}
	w.machines = append(w.machines, machine{})
	if err := errors.Join(set(api.Add, 10), set(api.Add, 10), set(api.Out, 1), set(api.Retire, 2)); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute)
	w.wantLive(9)
	for name, err := range map[string]error{
		"reuse": set(api.In, 2), "add again": set(api.Add, 2), "gap": set(api.Add, 12), "floor": set(api.Out, 3, 4, 5, 6),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	if err := set(api.In, 1); err != nil || w.undrained > 0 {
		t.Fatal(err, w.undrained)
	}
	w.run(time.Second)
	w.wantLive(10)
}
