package plan

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
)

// writeAsEarlierRelease replaces a manifest's orders with the unfinished ones, as dd575e06 logs them.
func writeAsEarlierRelease(m *manifest.Manifest, f *Fleet) {
	var first, others cryptobyte.Builder
	orders := memo.OrdersOf(m)
	first.AddUint64(orders.At)
	first.AddValue(manifest.NewRoster(slices.DeleteFunc(orders.Held.Seats(), func(seat attest.Seat) bool {
		return f.Seats[seat].State == manifest.Out && (f.approved == nil || f.approved[f.approved.Of(seat)].Shifts == nil)
	})...))
	place := func(r memo.Release) byte { return byte(1 + slices.Index(m.Releases, f.Measurement(ReleaseID(r)))) }
	for pool, p := range orders.Pools {
		b, r := &first, p.Rollout
		if r.Target == 0 || r.Outcome != memo.UnderWay {
			continue
		}
		if pool > 0 {
			b = &others
			b.AddUint8(uint8(pool))
		}
		b.AddBytes([]byte{place(r.Target), place(r.From), map[bool]byte{true: 1}[r.Back]})
		for _, n := range []uint64{uint64(r.Start), uint64(r.Over), uint64(r.Period), r.Waves} {
			b.AddUint64(n)
		}
		b.AddValue(r.Except)
	}
	m.SetExtension(34, nil)
	m.SetExtension(25, first.BytesOrPanic())
	m.SetExtension(27, others.BytesOrPanic())
}

// fromEachArchive plays a test of restores on today's log, and on that of an earlier release.
func fromEachArchive(t *testing.T, test func(t *testing.T, newWorld func(seats int) *world)) {
	t.Parallel()
	for name, earlier := range map[string]bool{"today's": false, "an earlier one": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(seats int) *world {
				w := newSlowWorld(t, seats)
				w.earlierLog = earlier
				return w
			})
		})
	}
}

func TestARestoreAtNightKeepsARollback(t *testing.T) {
	t.Parallel()
	for _, earlier := range []bool{false, true} {
		w := newNightly(t, time.Hour)
		w.earlierLog = earlier
		w.roll("large", api.Rollout{Release: releaseB})
		w.run(3 * time.Minute)
		w.want(0, releaseB, 30)
		w.jump(w.now.Add(2 * time.Hour))
		w.scale(10*time.Second, manifest.Roster{})
		w.roll("large", api.Rollout{Release: releaseA, Back: true})
		w.scale(2*time.Minute, manifest.Roster{})
		var inferred bool
		if w.fleet, inferred = w.history.Recover(); inferred != earlier {
			t.Errorf("inferred is %v", inferred)
		}
		w.jump(w.now.Add(8 * time.Hour))
		w.scale(10*time.Second, manifest.Roster{})
		w.want(0, releaseA, 30)
	}
}
