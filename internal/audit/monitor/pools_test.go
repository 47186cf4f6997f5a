package monitor_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

// newPooledWorld has 100 seats in the pool "chat", on release 0, and 20 in "vision", on release 1. Releases 2 and 3 are their next.
func newPooledWorld(t *testing.T) *world {
	w := newWorld(t, 100)
	for _, name := range []string{"vision", "next chat", "next vision"} {
		w.publish(w.NewRelease(name))
	}
	w.Log.Update(func(m *manifest.Manifest) {
		m.Seats = append(m.Seats, slices.Repeat([]manifest.SeatEntry{{State: manifest.Live, Release: 1}}, 20)...)
		first, r := manifest.FirstSeats(100), m.Releases
		w.ApprovePools(m, pool.Table{Pools: pool.List{
			{Name: "chat", Models: []string{"chat"}, Roster: first, Releases: []attest.Measurement{r[0], r[2]}, LeastLive: 1},
			{Name: "vision", Models: []string{"vision"}, Roster: manifest.FirstSeats(120).Without(first), Releases: []attest.Measurement{r[1], r[3]}, LeastLive: 1},
		}})
	})
	r := w.once()
	if w.wantAlerts(r); r.Live != 120 || len(r.Pools) != 2 || r.Pools[1].Live != 20 || r.Pools[1].Floor != 12 || r.Pools[1].Share() != "5%" {
		t.Fatalf("the pools are %+v", r.Pools)
	}
	return w
}

func TestEachPoolIsJudgedAsAFleet(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*world)
		want   []monitor.Kind
	}{
		"both roll out at once": {func(w *world) {
			for i := range 10 {
				w.wave(10*i, 10*i+10, 0, 2)
				w.wave(100+2*i, 102+2*i, 1, 3)
			}
		}, nil},
		"the small one rolls out alone": {func(w *world) {
			for i := range 10 {
				w.wave(100+2*i, 102+2*i, 1, 3)
			}
			w.once()
			w.wait(time.Hour)
		}, nil},
		"the small one is held at its floor": {func(w *world) { w.set(100, 108, manifest.Out, 0) }, []monitor.Kind{monitor.KindFloor}},
		"it was under its floor for one manifest": {func(w *world) {
			w.set(100, 109, manifest.Out, 0)
			w.set(100, 109, manifest.Live, 1)
		}, []monitor.Kind{monitor.KindFloor}},
		"a seat gets the other pool's release": {func(w *world) { w.wave(0, 1, 0, 1) }, []monitor.Kind{monitor.KindUnapproved}},
		"the pools are left out": {func(w *world) {
			w.Log.Update(func(m *manifest.Manifest) { m.Approval.Annex = nil })
		}, []monitor.Kind{monitor.KindLent, monitor.KindUnapproved, monitor.KindApproval}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPooledWorld(t)
			c.change(w)
			w.wantAlerts(w.once(), c.want...)
		})
	}
}

func TestAChangeOfShiftRaisesNoAlertUnlessSeatsStayAway(t *testing.T) {
	for _, watching := range []bool{true, false} {
		w := newPooledWorld(t)
		midnight := w.now().Truncate(24 * time.Hour).Add(24 * time.Hour)
		until := func(d time.Duration) {
			if w.wait(midnight.Add(d).Sub(w.now())); watching {
				w.wantAlerts(w.once())
			}
		}
		w.Log.Update(func(m *manifest.Manifest) {
			table, _ := pool.TableOf(m.Approval)
			table.Pools[1].Shifts = viewtest.Nights(20, 4)
			w.ApprovePools(m, table)
		})
		pools, _ := pool.All(w.Log.Manifest(), 1)
		sleep := func() {
			w.Log.Update(func(m *manifest.Manifest) {
				for _, seat := range pools[1].Roster.Without(pools[1].At(w.now()).Roster).Seats() {
					m.Seats[seat] = manifest.SeatEntry{}
				}
			})
		}
		until(-10 * time.Minute)
		until(3 * time.Minute)
		sleep()
		until(7*time.Hour + 30*time.Minute)
		w.set(100, 110, manifest.Live, 1)
		w.set(110, 120, manifest.Live, 1)
		until(8 * time.Hour)
		w.wantAlerts(w.once())
		until(24*time.Hour + 3*time.Minute)
		sleep()
		w.wait(8 * time.Hour)
		w.wantAlerts(w.once(), monitor.KindFloor)
	}
}

// storedReport returns what a monitor says from a stored state alone.
func storedReport(t *testing.T, folder string) *monitor.Report {
	w := newWorld(t, 1)
	os.CopyFS(w.dir, os.DirFS(folder))
	var err error
	if w.Root, err = rootfile.Load(filepath.Join(w.dir, "trust-root.json")); err != nil {
		t.Fatal(err)
	}
	m := w.open()
	defer m.Close()
	return m.Report()
}

func TestAStateWithPoolsIsStillRead(t *testing.T) {
	if pools := storedReport(t, "testdata/v3-pools").Pools; len(pools) != 2 || pools[0].Rollout != nil || pools[1].Rollout == nil || pools[1].Live != 20 {
		t.Errorf("the pools are %+v", pools)
	}
}

func TestAChangeToATokenEpochsHomesIsAnAlert(t *testing.T) {
	w := newWorld(t, 10)
	for shard, want := range [][]monitor.Kind{nil, {monitor.KindBadEntry}} {
		w.Log.Update(func(m *manifest.Manifest) {
			next := homes.List{{Shards: []uint16{9}}, {Tag: pool.TagOf("us", "eu"), Shards: []uint16{uint16(shard)}}}
			homes.SetEpochs(m, append(homes.Epochs(m)[:1], homes.Epoch{LedgerEpoch: manifest.LedgerEpoch{Kind: manifest.Tokens, Number: 2}, Homes: next}))
		})
		w.wantAlerts(w.once(), want...)
	}
}
