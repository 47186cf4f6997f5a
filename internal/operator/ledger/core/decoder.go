package core

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A decoder gives zeros after its first failure, which end reports.
type decoder struct {
	s                 cryptobyte.String
	bad, otherVersion bool
	shape             Shape
	version           uint8
	form
}

// message begins one that has any of these versions.
func message(data []byte, versions ...uint8) decoder {
	d := decoder{s: data}
	first := d.u8()
	d.shape = Shape(first>>shapeShift) % shapes
	d.version = first ^ d.shape.version(0)
	d.form = form{ids: d.version&withIDs != 0, living: d.version&^withIDs == livingVersion}
	d.otherVersion = !slices.Contains(versions, d.version) && !d.bad
	return d
}

func (d *decoder) end(what string) error {
	switch {
	case d.otherVersion:
		return problem.New(problem.UpdateApp, "ledger %s of an unknown version", what)
	case d.bad || !d.s.Empty():
		return problem.New(problem.Malformed, "malformed ledger %s", what)
	}
	return nil
}

func (d *decoder) need(ok bool)    { d.bad = d.bad || !ok }
func (d *decoder) more() bool      { return !d.bad && !d.s.Empty() }
func (d *decoder) u8() (v uint8)   { d.need(d.s.ReadUint8(&v)); return v }
func (d *decoder) u16() (v uint16) { d.need(d.s.ReadUint16(&v)); return v }
func (d *decoder) u32() (v uint32) { d.need(d.s.ReadUint32(&v)); return v }
func (d *decoder) u64() (v uint64) { d.need(d.s.ReadUint64(&v)); return v }
func (d *decoder) bool() bool      { return d.below(2) == 1 }

func (d *decoder) below(limit uint8) uint8 {
	v := d.u8()
	d.need(v < limit)
	return v % limit
}

// epoch reads one of any kind up to last.
func (d *decoder) epoch(last Kind) Epoch { return Epoch{Kind(d.below(uint8(last) + 1)), d.u32()} }
func (d *decoder) position() Position    { return Position{d.u64(), d.u64(), d.u32()} }
func (d *decoder) machine() Machine      { return Machine{d.u16(), d.id()} }

func (d *decoder) id() (id uint32) {
	if d.ids {
		id = d.u32()
	}
	return id
}

func (d *decoder) vector() (v lives.Vector) {
	for i := range d.shape.Replicas() {
		v[i] = lives.Run{Generation: d.u16(), Number: d.u32(), ID: d.u64()}
	}
	return v
}

func (d *decoder) state() *State {
	s := &State{Facts: d.facts(), Damaged: d.bool()}
	for i := range d.shape.Replicas() {
		s.Copied[i] = d.position()
	}
	if d.living {
		for i := range s.Withdrawn {
			s.Withdrawn[i] = RunID(d.u64())
		}
		if d.bool() {
			s.Seal = &founding.Seal{Life: d.u32(), Vector: d.vector()}
		}
	}
	return s
}

func (d *decoder) sizes() (sizes []Size) {
	for n := d.u16(); n > 0 && !d.bad; n-- {
		sizes = append(sizes, Size{d.epoch(Quota), d.u32()})
	}
	return sizes
}

func (d *decoder) facts() Facts {
	f := Facts{Shape: d.shape, Floors: Floors{d.u32(), d.u32()}, Life: d.u32()}
	if d.need(!d.living || f.Life > 0); !d.living {
		f.Life = 0 // release 3c689641 has the floor of its last void there, which Floors covers
	}
	for i := range d.shape.Replicas() {
		if f.Machines[i] = d.machine(); !d.living {
			f.Marks[i] = Mark(d.u64())
		}
	}
	for i, n := 0, int(d.u16()); i < n && !d.bad; i++ {
		t := Terms{d.epoch(Quota), d.u16(), d.u64()}
		d.need(!f.Floors.Closed(t.Epoch) && (i == 0 || f.Open[i-1].Epoch.compare(t.Epoch) < 0))
		f.Open = append(f.Open, t)
	}
	return f
}

// batches reads to the end, into the room of an empty list.
func (d *decoder) batches(batches []Batch) []Batch {
	for d.more() {
		e, n := d.epoch(Claims), int(d.u32())
		var raw []byte
		if d.need(n > 0 && (e.Kind != Claims || n%2 == 0) && n <= len(d.s)/8 && d.s.ReadBytes(&raw, 8*n)); d.bad {
			return nil
		}
		if e == ownerEpoch {
			continue // release 3c689641 stores notes on old disks there
		}
		batches = slices.Grow(batches, 1)[:len(batches)+1]
		last := &batches[len(batches)-1]
		digests := slices.Grow(last.Digests[:0], n)[:n]
		for i := range digests {
			digests[i] = order.Uint64(raw[8*i:])
		}
		*last = Batch{e, digests}
	}
	return batches
}
