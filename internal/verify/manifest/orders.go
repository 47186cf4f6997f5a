package manifest

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

const extensionOrders ExtensionType = 25

// Orders are those of the operator that the controller has acknowledged and not finished. They permit nothing.
// They stand in the manifest because witnesses and archives keep that, so that they outlive the log's disks.
type Orders struct {
	// At is the manifest's own index in the log. A controller of an earlier release copies orders
	// without keeping them true, and At then gives it away.
	At uint64
	// Leaving are the seats that are held out, and still listed.
	Leaving Roster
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
	Except       Roster
}

// Orders returns the zero value if there are none, or if they cannot be read.
func (m *Manifest) Orders() (o Orders) {
	s, r := cryptobyte.String(m.Extension(extensionOrders)), &o.Rollout
	roster := func(into *Roster) (ok bool) {
		var data []byte
		if codec.ReadBytes(&s, &data) {
			*into, ok = decodeRoster(data)
		}
		return ok
	}
	if !s.ReadUint64(&o.At) || !roster(&o.Leaving) {
		return Orders{}
	}
	if s.Empty() {
		return o
	}
	var back uint8
	var start, over, period uint64
	if !s.ReadUint8(&r.Target) || !s.ReadUint8(&r.From) || !s.ReadUint8(&back) ||
		!s.ReadUint64(&start) || !s.ReadUint64(&over) || !s.ReadUint64(&period) || !s.ReadUint64(&r.Waves) || !roster(&r.Except) || !s.Empty() ||
		r.Target == 0 || int(max(r.Target, r.From)) > len(m.Releases) || back > 1 || int64(over|period|r.Waves) < 0 {
		return Orders{}
	}
	r.Back, r.Start, r.Over, r.Period = back == 1, int64(start), time.Duration(over), time.Duration(period)
	return o
}

// SetOrders sets what Orders returns. If there are none, the manifest is as if there had never been any.
func (m *Manifest) SetOrders(o Orders) {
	if o == (Orders{At: o.At}) {
		m.SetExtension(extensionOrders, nil)
		return
	}
	b := cryptobyte.NewBuilder(nil)
	b.AddUint64(o.At)
	codec.AddBytes(b, o.Leaving.encode())
	if r := o.Rollout; r.Target != 0 {
		var back uint8
		if r.Back {
			back = 1
		}
		b.AddBytes([]byte{r.Target, r.From, back})
		for _, n := range []uint64{uint64(r.Start), uint64(r.Over), uint64(r.Period), r.Waves} {
			b.AddUint64(n)
		}
		codec.AddBytes(b, r.Except.encode())
	}
	m.SetExtension(extensionOrders, b.BytesOrPanic())
}
