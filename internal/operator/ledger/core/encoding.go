package core

import (
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/problem"
)

// A version leads every message. A ballot with a mark and a Showing each have their own, as the journal has.
const version, markedVersion, showingVersion = 1, 2, 3

// withIDs is added to the version of a message that has replacements' IDs and runs' numbers. A ballot and a reply have them only if one is not zero.
const withIDs = 8

// shapeShift is where a version has the shape of its shard, so that a server that takes a shard for another shape gets nowhere.
// A list of spends is the same for both, since it follows a Showing.
const shapeShift = 4

func (s Shape) version(v uint8) uint8 { return uint8(s)<<shapeShift | v }

// MaxSpends is the most spends in one message.
const MaxSpends = 1024

// The sizes of the largest messages.
const (
	MaxRequestSize = 128
	MaxReplySize   = 8 << 20
)

var order = binary.BigEndian

// AppendSpends encodes spends for a replica of shard.
func AppendSpends(b []byte, shard uint16, spends []Spend) []byte {
	b = order.AppendUint16(append(b, version), shard)
	for _, s := range spends {
		b = order.AppendUint64(order.AppendUint64(s.Epoch.append(b), s.Seal), s.Digest)
	}
	return b
}

// ParseSpends decodes spends into the room of buf.
func ParseSpends(data []byte, buf []Spend) (shard uint16, spends []Spend, err error) {
	d := message(data)
	d.otherVersion = d.otherVersion || d.shape != Three // a list of spends names no shape
	shard, spends = d.u16(), buf[:0]
	for d.more() && len(spends) < MaxSpends {
		spends = append(spends, Spend{d.epoch(), d.u64(), d.u64()})
	}
	return shard, spends, d.end("list of spends")
}

// Append encodes the ballot.
func (v *Ballot) Append(b []byte) []byte {
	if v.Mark == 0 {
		b = append(b, v.Shape.version(version))
	} else {
		ids := v.idForm()
		b = ids.append(order.AppendUint64(append(b, ids.version(v.Shape, markedVersion)), uint64(v.Mark)), v.Replacement)
		b = ids.append(b, uint32(v.Number))
	}
	for _, run := range v.Runs[:v.Shape.Replicas()] {
		b = order.AppendUint64(b, uint64(run))
	}
	b = appendBool(b, v.Voting)
	for _, verdict := range v.Verdicts {
		b = append(b, byte(verdict))
	}
	return b
}

// Parse decodes a ballot into v.
func (v *Ballot) Parse(data []byte) error {
	d := message(data)
	v.Mark, v.Replacement, v.Number = 0, 0, 0
	if len(data) > 0 && data[0]&^withIDs == d.shape.version(markedVersion) {
		d = messageOf(markedVersion, data)
		v.Mark, v.Replacement, v.Number = Mark(d.u64()), d.id(), RunNumber(d.id())
		d.need(v.Mark != 0 && d.ids == v.idForm())
	}
	v.Shape, v.Runs = d.shape, Runs{}
	for i := range d.shape.Replicas() {
		v.Runs[i] = RunID(d.u64())
	}
	v.Voting, v.Verdicts = d.bool(), v.Verdicts[:0]
	for d.more() && len(v.Verdicts) < MaxSpends {
		v.Verdicts = append(v.Verdicts, Verdict(d.below(uint8(Verdicts))))
	}
	return d.end("ballot")
}

// Append encodes what a spender shows.
func (s *Showing) Append(b []byte) []byte {
	ids := idForm(!s.Brief)
	b = s.append(append(b, ids.version(s.Shape, showingVersion)), ids)
	for _, seen := range s.Shard[:s.Shape.Replicas()] {
		if s.Brief {
			b = order.AppendUint16(b, seen.machine().Generation)
		} else {
			b = seen.append(b, ids)
		}
	}
	return b
}

// Parse decodes that into s.
func (s *Showing) Parse(data []byte) error {
	d := messageOf(showingVersion, data)
	*s = Showing{Sighting: d.sighting(), Shape: d.shape, Brief: !bool(d.ids)}
	for i := range d.shape.Replicas() {
		if s.Brief {
			s.Shard[i].Mark = Mark(d.u16()) << generationShift
		} else {
			s.Shard[i] = d.sighting()
		}
	}
	return d.end("showing")
}

// Append encodes the request, but for the asker's Replacement and Number. The caller sends those beside it, where a peer of the last release ignores them.
func (r *Request) Append(b []byte) []byte {
	b = append(order.AppendUint64(append(b, r.Shape.version(version)), r.ID), byte(r.Step))
	b = order.AppendUint16(order.AppendUint64(b, uint64(r.Run)), r.Machine.Generation)
	return r.Until.append(r.From.append(order.AppendUint64(b, r.Challenge)))
}

// Parse decodes a request into r.
func (r *Request) Parse(data []byte) error {
	d := message(data)
	*r = Request{d.u64(), Step(d.below(uint8(steps))), RunID(d.u64()), d.machine(), d.u64(), d.position(), d.position(), d.shape, 0}
	return d.end("request")
}

// Append encodes the reply.
func (r *Reply) Append(b []byte) []byte {
	ids := r.idForm()
	b = order.AppendUint64(order.AppendUint64(append(b, ids.version(r.Facts.Shape, version)), r.ID), uint64(r.Run))
	b = appendBool(append(r.Machine.append(b, ids), byte(r.Health)), r.Granted)
	b = order.AppendUint16(order.AppendUint64(b, r.Challenge), uint16(len(r.Sizes)))
	for _, size := range r.Sizes {
		b = order.AppendUint32(size.Epoch.append(b), size.Held)
	}
	b = r.Facts.append(b, ids)
	b = appendBool(r.Next.append(r.Head.append(b)), r.Done)
	for _, number := range r.Facts.Numbers[:r.Facts.Shape.Replicas()] {
		b = ids.append(b, uint32(number))
	}
	return appendBatches(b, r.Batches)
}

// Parse decodes a reply into r.
func (r *Reply) Parse(data []byte) error {
	d := messageOf(version, data)
	*r = Reply{d.u64(), RunID(d.u64()), d.machine(), Health(d.below(uint8(healths))), d.bool(), d.u64(), d.sizes(),
		Extract{Facts: d.facts(), Head: d.position(), Next: d.position(), Done: d.bool()}}
	for i := range d.shape.Replicas() {
		r.Facts.Numbers[i] = RunNumber(d.id())
	}
	r.Batches = d.batches(nil)
	d.need(d.ids == r.idForm())
	return d.end("reply")
}

// Append encodes the commit.
func (c *Commit) Append(b []byte) []byte {
	b = order.AppendUint64(b, uint64(c.Mark))
	if s := c.State; s == nil {
		b = append(b, 0)
	} else {
		form, ids := 1+s.Shape, s.idForm()
		if ids {
			form += shapes
		}
		b = appendBool(s.append(append(b, byte(form)), ids), s.Damaged)
		for _, p := range s.Copied[:s.Shape.Replicas()] {
			b = p.append(b)
		}
		b = s.appendAccusation(s.appendSources(b))
	}
	return appendBatches(b, c.Batches)
}

// Parse decodes a commit into c, and into the room of its batches.
func (c *Commit) Parse(data []byte) error {
	d := decoder{s: data}
	*c = Commit{Mark: Mark(d.u64()), Batches: c.Batches}
	if form := d.below(1 + 2*uint8(shapes)); form > 0 {
		d.shape, d.ids = Shape(form-1)%shapes, Shape(form) > shapes
		c.State = &State{Facts: d.facts(), Damaged: d.bool()}
		d.need(d.ids == c.State.idForm())
		for i := range d.shape.Replicas() {
			c.State.Copied[i] = d.position()
		}
		d.sources(c.State)
		d.accusation(c.State)
	}
	c.Batches = d.batches(c.Batches[:0])
	return d.end("commit")
}

func appendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

func (e Epoch) append(b []byte) []byte {
	return order.AppendUint32(append(b, byte(e.Kind)), e.Number)
}

func (p Position) append(b []byte) []byte {
	return order.AppendUint32(order.AppendUint64(order.AppendUint64(b, uint64(p.Run)), p.Segment), p.Offset)
}

func (f Facts) append(b []byte, ids idForm) []byte {
	for _, floor := range f.Floors {
		b = order.AppendUint32(b, floor)
	}
	b = order.AppendUint32(b, f.VoidBelow)
	for i := range f.Shape.Replicas() {
		b = order.AppendUint64(f.Machines[i].append(b, ids), uint64(f.Marks[i]))
	}
	b = order.AppendUint16(b, uint16(len(f.Open)))
	for _, t := range f.Open {
		b = order.AppendUint64(order.AppendUint16(t.Epoch.append(b), t.DigestKey), t.Map)
	}
	return b
}

func appendBatches(b []byte, batches []Batch) []byte {
	for _, batch := range batches {
		b = order.AppendUint32(batch.Epoch.append(b), uint32(len(batch.Digests)))
		b = slices.Grow(b, 8*len(batch.Digests))
		for _, digest := range batch.Digests {
			b = order.AppendUint64(b, digest)
		}
	}
	return b
}

// A decoder gives zeros after its first failure, which end reports.
type decoder struct {
	s                 cryptobyte.String
	bad, otherVersion bool
	shape             Shape
	ids               idForm
}

// message begins one that never has IDs.
func message(data []byte) decoder {
	d := messageOf(version, data)
	d.otherVersion = d.otherVersion || bool(d.ids)
	return d
}

func messageOf(version uint8, data []byte) decoder {
	d := decoder{s: data}
	first := d.u8()
	d.shape, d.ids = Shape(first>>shapeShift)%shapes, first&withIDs != 0
	d.otherVersion = first&^withIDs != d.shape.version(version) && !d.bad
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

func (d *decoder) epoch() Epoch       { return Epoch{Kind(d.below(uint8(kinds))), d.u32()} }
func (d *decoder) position() Position { return Position{RunID(d.u64()), d.u64(), d.u32()} }

func (d *decoder) sizes() (sizes []Size) {
	for n := d.u16(); n > 0 && !d.bad; n-- {
		sizes = append(sizes, Size{d.epoch(), d.u32()})
	}
	return sizes
}

func (d *decoder) facts() Facts {
	f := Facts{Shape: d.shape, Floors: Floors{d.u32(), d.u32()}, VoidBelow: d.u32()}
	for i := range d.shape.Replicas() {
		f.Machines[i], f.Marks[i] = d.machine(), Mark(d.u64())
	}
	for i, n := 0, int(d.u16()); i < n && !d.bad; i++ {
		t := Terms{d.epoch(), d.u16(), d.u64()}
		d.need(!f.Floors.Closed(t.Epoch) && (i == 0 || f.Open[i-1].Epoch.compare(t.Epoch) < 0))
		f.Open = append(f.Open, t)
	}
	return f
}

// batches reads to the end, into the room of an empty list.
func (d *decoder) batches(batches []Batch) []Batch {
	for d.more() {
		e, n := d.epoch(), int(d.u32())
		var raw []byte
		if d.need(n > 0 && n <= len(d.s)/8 && d.s.ReadBytes(&raw, 8*n)); d.bad {
			return nil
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
