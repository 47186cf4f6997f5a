package memo

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

const extensionOrders manifest.ExtensionType = 34

// Orders are all those of the operator that are in force. They stand in the manifest because witnesses
// and archives keep that, so that they outlive the log's disks.
type Orders struct {
	// At is the manifest's own index in the log. A controller of an earlier release copies orders
	// without keeping them true, and At then gives it away.
	At uint64
	// Held are the seats that the operator holds out.
	Held manifest.Roster
	// Pools are in the approval's order.
	Pools []PoolOrders
}

// A Release counts from 1 among all the release entries of the log, revoked ones too. Zero is no release.
type Release uint32

// PoolOrders say what each seat of a pool is to run, whether the manifest lists it or not.
type PoolOrders struct {
	// Release is for each seat that no exception names, unless a rollout that is under way moves it.
	Release    Release
	Exceptions []Exception
	// Unsettled says that the pool may have had rollouts of which the controller has no record.
	Unsettled bool
	// Undrawn seats are in no roster, and run this pool's releases. The first pool lists none, and has all the rest.
	Undrawn manifest.Roster
	// Rollout is the latest one, or zero.
	Rollout RolloutOrder
}

// An Exception gives some seats another release than their pool's.
type Exception struct {
	Release Release
	Seats   manifest.Roster
}

// An Outcome says whether a rollout has ended, and how.
type Outcome uint8

// A rollout that is paused is UnderWay.
const (
	UnderWay Outcome = iota
	Done
	Halted
)

// A RolloutOrder is a rollout as the operator ordered it.
type RolloutOrder struct {
	// From is where a rollback goes, or zero.
	Target, From Release
	Outcome      Outcome
	Back, Force  bool
	Start        int64 // in Unix nanoseconds
	// Over is the time that it was given, and Period the least between two seats' turns.
	Over, Period time.Duration
	Waves        uint64
	Except       manifest.Roster
}

// OrdersOf returns the zero value if m has none, or if they cannot be read.
func OrdersOf(m *manifest.Manifest) (o Orders) {
	s := cryptobyte.String(m.Extension(extensionOrders))
	if !s.ReadUint64(&o.At) || !o.Held.Read(&s) || !codec.ReadList(&s, &o.Pools, readPool) || !s.Empty() {
		return Orders{}
	}
	return o
}

// SetOrders sets what OrdersOf returns, in place of any Unfinished.
func SetOrders(m *manifest.Manifest, o Orders) {
	b := cryptobyte.NewBuilder(nil)
	b.AddUint64(o.At)
	b.AddValue(o.Held)
	codec.AddList(b, o.Pools, addPool)
	m.SetExtension(extensionOrders, b.BytesOrPanic())
	m.SetExtension(extensionUnfinished, nil)
	m.SetExtension(extensionPoolRollouts, nil)
}

func addPool(b *cryptobyte.Builder, p PoolOrders) {
	b.AddUint32(uint32(p.Release))
	codec.AddList(b, p.Exceptions, func(b *cryptobyte.Builder, e Exception) {
		b.AddUint32(uint32(e.Release))
		b.AddValue(e.Seats)
	})
	addFlag(b, p.Unsettled)
	b.AddValue(p.Undrawn)
	r := p.Rollout
	if b.AddUint32(uint32(r.Target)); r.Target == 0 {
		return
	}
	b.AddUint32(uint32(r.From))
	b.AddUint8(uint8(r.Outcome))
	addFlag(b, r.Force)
	addFlag(b, r.Back)
	for _, n := range []uint64{uint64(r.Start), uint64(r.Over), uint64(r.Period), r.Waves} {
		b.AddUint64(n)
	}
	b.AddValue(r.Except)
}

func readPool(s *cryptobyte.String, p *PoolOrders) bool {
	r := &p.Rollout
	return p.Release.read(s) &&
		codec.ReadList(s, &p.Exceptions, func(s *cryptobyte.String, e *Exception) bool { return e.Release.read(s) && e.Seats.Read(s) }) &&
		readFlag(s, &p.Unsettled) && p.Undrawn.Read(s) && r.Target.read(s) &&
		(r.Target == 0 || r.From.read(s) && s.ReadUint8((*uint8)(&r.Outcome)) && r.Outcome <= Halted && readFlag(s, &r.Force) && r.readTerms(s))
}

// readTerms reads the fields that Orders and Unfinished encode alike.
func (r *RolloutOrder) readTerms(s *cryptobyte.String) bool {
	var start, over, period uint64
	ok := readFlag(s, &r.Back) && s.ReadUint64(&start) && s.ReadUint64(&over) && s.ReadUint64(&period) && s.ReadUint64(&r.Waves) && r.Except.Read(s)
	r.Start, r.Over, r.Period = int64(start), time.Duration(over), time.Duration(period)
	return ok && int64(over|period|r.Waves) >= 0
}

func (r *Release) read(s *cryptobyte.String) bool { return s.ReadUint32((*uint32)(r)) }

func addFlag(b *cryptobyte.Builder, flag bool) {
	if flag {
		b.AddUint8(1)
	} else {
		b.AddUint8(0)
	}
}

func readFlag(s *cryptobyte.String, flag *bool) bool {
	var n uint8
	ok := s.ReadUint8(&n)
	*flag = n == 1
	return ok && n <= 1
}
