package core

import (
	"encoding/binary"
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// A version leads every message. A ballot of life 0, a greeting, and a reply outside life 0 each have their own.
const version, markedVersion, greetingVersion, livingVersion = 1, 2, 3, 4

// withIDs is added to the version of a message that has the IDs of replacements.
const withIDs = 8

// shapeShift is where a version has the shape of its shard, so that a server that takes a shard for another shape gets nowhere.
// A list of spends is the same for both, since it follows a greeting.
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
	d := message(data, version)
	d.otherVersion = d.otherVersion || d.shape != Three // a list of spends names no shape
	shard, spends = d.u16(), buf[:0]
	for d.more() && len(spends) < MaxSpends {
		spends = append(spends, Spend{d.epoch(Quota), d.u64(), d.u64()})
	}
	return shard, spends, d.end("list of spends")
}

// Greeting returns the first message of a spender's link. Release 3c689641 has marks where this has zeros.
func Greeting(shape Shape) []byte {
	const sightingSize = 24
	return append([]byte{shape.version(greetingVersion + withIDs)}, make([]byte, (1+shape.Replicas())*sightingSize)...)
}

// ParseGreeting returns the shape that a spender takes the shard for.
func ParseGreeting(data []byte) (Shape, error) {
	d := message(data, greetingVersion+withIDs)
	d.need(d.s.Skip(len(Greeting(d.shape)) - 1))
	return d.shape, d.end("greeting")
}

// Append encodes the ballot.
func (v *Ballot) Append(b []byte) []byte {
	switch {
	case v.Mark == 0:
		b = append(b, v.Shape.version(version))
	case v.Replacement == 0:
		b = order.AppendUint64(append(b, v.Shape.version(markedVersion)), uint64(v.Mark))
	default:
		b = order.AppendUint64(append(b, v.Shape.version(markedVersion+withIDs)), uint64(v.Mark))
		b = order.AppendUint32(order.AppendUint32(b, v.Replacement), 0)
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
	d := message(data, version, markedVersion, markedVersion+withIDs)
	*v = Ballot{Shape: d.shape, Verdicts: v.Verdicts[:0]}
	if d.version != version {
		v.Mark, v.Replacement = Mark(d.u64()), d.id()
		d.id() // the run's number in 3c689641
		d.need(v.Mark != 0)
	}
	for i := range d.shape.Replicas() {
		v.Runs[i] = RunID(d.u64())
	}
	v.Voting = d.bool()
	for d.more() && len(v.Verdicts) < MaxSpends {
		v.Verdicts = append(v.Verdicts, Verdict(d.below(uint8(Verdicts))))
	}
	return d.end("ballot")
}

// Append encodes the request, but for the asker's Life, Replacement and Number. The caller sends those beside it, as release 3c689641 expects.
func (r *Request) Append(b []byte) []byte {
	b = append(order.AppendUint64(append(b, r.Shape.version(version)), r.ID), byte(r.Step))
	b = order.AppendUint16(order.AppendUint64(b, uint64(r.Run)), r.Machine.Generation)
	return r.Until.append(r.From.append(order.AppendUint64(b, r.Challenge)))
}

// Parse decodes a request into r.
func (r *Request) Parse(data []byte) error {
	d := message(data, version)
	*r = Request{
		Shape: d.shape, ID: d.u64(), Step: Step(d.below(uint8(steps))), Run: RunID(d.u64()), Machine: d.machine(),
		Challenge: d.u64(), From: d.position(), Until: d.position(),
	}
	return d.end("request")
}

// These say whether a replica grants. Release 3c689641 gives its disk's health there, which may also be 0 for "not yet known".
const grantsByte, refusesByte = 1, 2

// Append encodes the reply.
func (r *Reply) Append(b []byte) []byte {
	shape, form := r.Facts.Shape, r.Facts.form()
	form.ids = form.ids || r.Machine.Replacement != 0
	v, grants := uint8(version), byte(refusesByte)
	if form.living {
		v = livingVersion
	}
	if form.ids {
		v += withIDs
	}
	if r.Grants {
		grants = grantsByte
	}
	b = order.AppendUint64(order.AppendUint64(append(b, shape.version(v)), r.ID), uint64(r.Run))
	b = appendBool(append(r.Machine.append(b, form), grants), r.Granted)
	b = order.AppendUint16(order.AppendUint64(b, r.Challenge), uint16(len(r.Sizes)))
	for _, size := range r.Sizes {
		b = order.AppendUint32(size.Epoch.append(b), size.Held)
	}
	b = appendBool(r.Next.append(r.Head.append(r.Facts.append(b, form))), r.Done)
	if form.living {
		b = appendVector(b, r.Vector[:shape.Replicas()])
	} else if form.ids {
		b = append(b, make([]byte, 4*shape.Replicas())...) // the runs' numbers in 3c689641
	}
	return appendBatches(b, r.Batches)
}

// Parse decodes a reply into r.
func (r *Reply) Parse(data []byte) error {
	d := message(data, version, version+withIDs, livingVersion+withIDs)
	*r = Reply{
		ID: d.u64(), Run: RunID(d.u64()), Machine: d.machine(), Grants: d.below(refusesByte+1) != refusesByte, Granted: d.bool(),
		Challenge: d.u64(), Sizes: d.sizes(), Facts: d.facts(), Head: d.position(), Next: d.position(), Done: d.bool(),
	}
	if d.living {
		r.Vector = d.vector()
	} else if d.ids {
		d.need(d.s.Skip(4 * d.shape.Replicas()))
	}
	r.Batches = d.batches(nil)
	return d.end("reply")
}

// A form says which fields a reply or a stored state has.
type form struct {
	// ids says that machines have their IDs, and living that the life is above 0. Release 3c689641 reads neither such a reply nor such a journal.
	ids, living bool
}

func (f Facts) form() form {
	hasID := slices.ContainsFunc(f.Machines[:], func(m Machine) bool { return m.Replacement != 0 })
	return form{ids: hasID || f.Life > 0, living: f.Life > 0}
}

// storedForms has the forms of a state in the order of their bytes in a commit. Each has one for every shape, from 1 on.
var storedForms = []form{{}, {ids: true}, {ids: true, living: true}}

// Append encodes the commit.
func (c *Commit) Append(b []byte) []byte {
	b = order.AppendUint64(b, uint64(c.Mark))
	s := c.State
	if s == nil {
		return appendBatches(append(b, 0), c.Batches)
	}
	form := s.form()
	b = append(b, byte(1+slices.Index(storedForms, form)*int(shapes)+int(s.Shape)))
	b = appendBool(s.append(b, form), s.Damaged)
	for _, p := range s.Copied[:s.Shape.Replicas()] {
		b = p.append(b)
	}
	if form.living {
		for _, id := range s.Withdrawn {
			b = order.AppendUint64(b, uint64(id))
		}
		if b = appendBool(b, s.Seal != nil); s.Seal != nil {
			b = appendVector(order.AppendUint32(b, s.Seal.Life), s.Seal.Vector[:s.Shape.Replicas()])
		}
	}
	return appendBatches(b, c.Batches)
}

// Parse decodes a commit into c, and into the room of its batches.
func (c *Commit) Parse(data []byte) error {
	d := decoder{s: data}
	*c = Commit{Mark: Mark(d.u64()), Batches: c.Batches}
	if n := d.below(1 + uint8(len(storedForms))*uint8(shapes)); n > 0 {
		d.shape, d.form = Shape(n-1)%shapes, storedForms[Shape(n-1)/shapes]
		c.State = d.state()
	}
	c.Batches = d.batches(c.Batches[:0])
	return d.end("commit")
}

func (m Machine) append(b []byte, f form) []byte {
	if b = order.AppendUint16(b, m.Generation); f.ids {
		b = order.AppendUint32(b, m.Replacement)
	}
	return b
}

func appendVector(b []byte, runs []lives.Run) []byte {
	for _, run := range runs {
		b = order.AppendUint64(order.AppendUint32(order.AppendUint16(b, run.Generation), run.Number), run.ID)
	}
	return b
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
	return order.AppendUint32(order.AppendUint64(order.AppendUint64(b, p.Writer), p.Segment), p.Offset)
}

func (f Facts) append(b []byte, form form) []byte {
	for _, floor := range f.Floors {
		b = order.AppendUint32(b, floor)
	}
	b = order.AppendUint32(b, f.Life)
	for i := range f.Shape.Replicas() {
		if b = f.Machines[i].append(b, form); !form.living {
			b = order.AppendUint64(b, uint64(f.Marks[i]))
		}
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
