// Package memo reads and writes the extensions in which the operator keeps records for its own servers and for monitors:
// unfinished orders, retired seats, and a controller that cannot hear the fleet. They permit nothing, and phones skip them.
package memo

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
)

const extensionOrders manifest.ExtensionType = 25

const extensionPoolRollouts manifest.ExtensionType = 27

// Orders are those of the operator that the controller has acknowledged and not finished. They permit nothing.
// They stand in the manifest because witnesses and archives keep that, so that they outlive the log's disks.
type Orders struct {
	// At is the manifest's own index in the log. A controller of an earlier release copies orders
	// without keeping them true, and At then gives it away.
	At uint64
	// Leaving are the seats that are held out, and still listed.
	Leaving manifest.Roster
	// Rollout is zero if none is under way.
	Rollout RolloutOrder
}

// A RolloutOrder is a rollout that runs or is paused.
type RolloutOrder struct {
	// Target and From count from 1 among the manifest's releases. From is where a rollback goes, or 0.
	Target, From uint8
	Back         bool
	Start        int64 // in Unix nanoseconds
	// Over is the time that it was given, and Period the least between two seats' turns.
	Over, Period time.Duration
	Waves        uint64
	Except       manifest.Roster
}

// OrdersOf returns the zero value if there are none, or if they cannot be read.
func OrdersOf(m *manifest.Manifest) (o Orders) {
	s := cryptobyte.String(m.Extension(extensionOrders))
	if !s.ReadUint64(&o.At) || !o.Leaving.Read(&s) || !s.Empty() && !o.Rollout.read(&s, m) || !s.Empty() {
		return Orders{}
	}
	return o
}

// SetOrders sets what Orders returns. If there are none, the manifest is as if there had never been any.
func SetOrders(m *manifest.Manifest, o Orders) {
	if o == (Orders{At: o.At}) && m.Extension(extensionPoolRollouts) == nil {
		m.SetExtension(extensionOrders, nil)
		return
	}
	b := cryptobyte.NewBuilder(nil)
	b.AddUint64(o.At)
	b.AddValue(o.Leaving)
	if o.Rollout.Target != 0 {
		o.Rollout.add(b)
	}
	m.SetExtension(extensionOrders, b.BytesOrPanic())
}

// PoolRollouts returns the rollouts of the pools after the first, by each pool's place in the approval.
// They count only if Orders do. A list that cannot be read is empty.
func PoolRollouts(m *manifest.Manifest) map[int]RolloutOrder {
	rollouts := map[int]RolloutOrder{}
	for s := cryptobyte.String(m.Extension(extensionPoolRollouts)); !s.Empty(); {
		var pool uint8
		var r RolloutOrder
		if !s.ReadUint8(&pool) || !r.read(&s, m) {
			return map[int]RolloutOrder{}
		}
		rollouts[int(pool)] = r
	}
	return rollouts
}

// SetPoolRollouts sets what PoolRollouts returns. SetOrders must follow it.
func SetPoolRollouts(m *manifest.Manifest, rollouts map[int]RolloutOrder) {
	b := cryptobyte.NewBuilder(nil)
	for _, pool := range slices.Sorted(maps.Keys(rollouts)) {
		b.AddUint8(uint8(pool))
		rollouts[pool].add(b)
	}
	m.SetExtension(extensionPoolRollouts, b.BytesOrPanic())
}

func (r RolloutOrder) add(b *cryptobyte.Builder) {
	var back uint8
	if r.Back {
		back = 1
	}
	b.AddBytes([]byte{r.Target, r.From, back})
	for _, n := range []uint64{uint64(r.Start), uint64(r.Over), uint64(r.Period), r.Waves} {
		b.AddUint64(n)
	}
	b.AddValue(r.Except)
}

func (r *RolloutOrder) read(s *cryptobyte.String, m *manifest.Manifest) bool {
	var back uint8
	var start, over, period uint64
	ok := s.ReadUint8(&r.Target) && s.ReadUint8(&r.From) && s.ReadUint8(&back) &&
		s.ReadUint64(&start) && s.ReadUint64(&over) && s.ReadUint64(&period) && s.ReadUint64(&r.Waves) && r.Except.Read(s)
	r.Back, r.Start, r.Over, r.Period = back == 1, int64(start), time.Duration(over), time.Duration(period)
	return ok && r.Target != 0 && int(max(r.Target, r.From)) <= len(m.Releases) && back <= 1 && int64(over|period|r.Waves) >= 0
}
