package record

import (
	"encoding/binary"
	"errors"
	"reflect"
	"time"
)

// types gives each record type its tag, which is its index. New types go at the end.
var types = []func() Record{
	fresh[Run], fresh[Accepted], fresh[Question], fresh[Opened], fresh[Released], fresh[Release],
	fresh[Acknowledged], fresh[Entry], fresh[LogHead], fresh[Leak], fresh[Event], fresh[Refetch],
	fresh[Issued], fresh[Usage], fresh[Trouble], fresh[Breach], fresh[Control], fresh[Host], fresh[Sequel],
}

func fresh[T any, P interface {
	*T
	Record
}]() Record {
	return P(new(T))
}

var tags = func() map[reflect.Type]byte {
	m := make(map[reflect.Type]byte)
	for tag, make := range types {
		m[reflect.TypeOf(make())] = byte(tag)
	}
	return m
}()

var errDamaged = errors.New("a record is damaged")

// Append adds r to dst as a frame: a length of four bytes, a tag, and the fields.
func Append(dst []byte, r Record) []byte {
	c := codec{buf: append(dst, 0, 0, 0, 0, tags[reflect.TypeOf(r)])}
	r.code(&c)
	binary.BigEndian.PutUint32(c.buf[len(dst):], uint32(len(c.buf)-len(dst)-4))
	return c.buf
}

// parse reads a frame that has lost its length.
func parse(frame []byte) (Record, error) {
	if len(frame) == 0 || int(frame[0]) >= len(types) {
		return nil, errDamaged
	}
	r, c := types[frame[0]](), codec{buf: frame[1:], reading: true}
	r.code(&c)
	if c.damaged || len(c.buf) > 0 {
		return nil, errDamaged
	}
	return r, nil
}

// A codec either appends fields to buf or reads them from it, so that each record lists its fields once.
type codec struct {
	buf              []byte
	reading, damaged bool
}

func number[T ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](c *codec, fields ...*T) {
	for _, f := range fields {
		if !c.reading {
			c.buf = binary.AppendVarint(c.buf, int64(*f))
			continue
		}
		v, n := binary.Varint(c.buf)
		c.damaged = c.damaged || n <= 0
		*f, c.buf = T(v), c.buf[max(n, 0):]
	}
}

// count codes the length of something of which each item takes at least a byte.
func (c *codec) count(n int) int {
	number(c, &n)
	if c.reading && (n < 0 || n > len(c.buf)) {
		c.damaged, n = true, 0
	}
	return n
}

func list[T any](c *codec, items *[]T, each func(*T)) {
	if n := c.count(len(*items)); c.reading && n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		each(&(*items)[i])
	}
}

func text[T ~string | ~[]byte](c *codec, fields ...*T) {
	for _, f := range fields {
		if n := c.count(len(*f)); c.reading {
			*f, c.buf = T(string(c.buf[:n])), c.buf[n:]
		} else {
			c.buf = append(c.buf, *f...)
		}
	}
}

// choice codes a small number that is at most last.
func choice[T ~uint8](c *codec, f *T, last T) {
	number(c, f)
	c.damaged = c.damaged || *f > last
}

func (c *codec) digest(f *[32]byte) {
	if !c.reading {
		c.buf = append(c.buf, f[:]...)
		return
	}
	n := copy(f[:], c.buf)
	c.damaged, c.buf = c.damaged || n < len(f), c.buf[n:]
}

func (c *codec) flags(fields ...*bool) {
	var bits uint8
	for i, f := range fields {
		if *f {
			bits |= 1 << i
		}
	}
	number(c, &bits)
	if c.reading {
		for i, f := range fields {
			*f = bits&(1<<i) != 0
		}
	}
}

func (p *Checkpoint) code(c *codec) {
	number(c, &p.Size)
	c.digest(&p.Root)
}

func (r *Run) code(c *codec) {
	start := r.Start.UnixNano()
	if number(c, &start); c.reading {
		r.Start = time.Unix(0, start)
	}
	number(c, &r.Share.Index, &r.Share.Count, &r.Nodes, &r.Floor)
	list(c, &r.Compromised, func(seat *uint32) { number(c, seat) })
}

func (r *Accepted) code(c *codec) {
	number(c, &r.Device)
	number(c, &r.At)
	r.Checkpoint.code(c)
}

func (r *Question) code(c *codec) {
	number(c, &r.ID, &r.Of)
	number(c, &r.Device)
	choice(c, &r.Purpose, OversizeBody)
	choice(c, &r.Result, Hung)
	number(c, &r.State)
	number(c, &r.Habit)
	number(c, &r.Kind, &r.Link, &r.Pool, &r.RequestBytes, &r.NewBytes, &r.Turn, &r.Restarts, &r.Resumes)
	c.flags(&r.Targeted, &r.Prepared, &r.NewConnection, &r.Light, &r.Interrupted, &r.Ticket, &r.Connected, &r.Unnamed)
	number(c, &r.At, &r.Late, &r.End, &r.AddedFirst, &r.TurnFirst)
	text(c, &r.Error)
	number(c, &r.Seat)
	list(c, &r.Chunks, func(d *time.Duration) { number(c, d) })
	list(c, &r.Draws, func(d *Draw) {
		number(c, &d.Seat)
		number(c, &d.LiveSeats)
		c.flags(&d.Paid, &d.Remembered, &d.Prepared, &d.Ahead)
	})
	list(c, &r.Attempts, func(a *Attempt) {
		number(c, &a.At)
		number(c, &a.Seat)
		c.digest(&a.Measurement)
		number(c, &a.Key)
		a.Checkpoint.code(c)
		c.digest(&a.Token)
		number(c, &a.Outcomes)
		c.flags(&a.Started, &a.Unspent, &a.Unsent)
		text(c, &a.Error)
	})
}

func (r *Opened) code(c *codec) {
	number(c, &r.Question)
	number(c, &r.At, &r.Service, &r.InferenceCPU, &r.DrillCPU)
	number(c, &r.Seat, &r.Process)
	number(c, &r.Key)
	number(c, &r.ReadBytes)
	text(c, &r.Release, &r.Request)
	c.digest(&r.Token)
}

func (r *Released) code(c *codec) {
	number(c, &r.Question)
	number(c, &r.At)
	number(c, &r.Seat)
}

func (r *Release) code(c *codec) {
	text(c, &r.Name)
	c.digest(&r.Measurement)
}

func (r *Acknowledged) code(c *codec) {
	number(c, &r.At)
	number(c, &r.Index)
	c.digest(&r.Measurement)
}

func (r *Entry) code(c *codec) {
	number(c, &r.Index)
	text(c, &r.Data)
}

func (r *LogHead) code(c *codec) { r.Checkpoint.code(c) }

func (r *Leak) code(c *codec) { text(c, &r.Where) }

func (r *Event) code(c *codec) {
	number(c, &r.Index)
	number(c, &r.At, &r.Done)
	text(c, &r.Target, &r.Error)
}

func (r *Refetch) code(c *codec) {
	number(c, &r.At, &r.Wait)
	number(c, &r.Bytes)
	text(c, &r.Error)
}

func (r *Issued) code(c *codec) {
	number(c, &r.At)
	number(c, &r.Tokens)
}

func (r *Usage) code(c *codec) {
	number(c, &r.Second)
	text(c, &r.Role)
	number(c, &r.CPU)
	number(c, &r.Memory)
}

func (r *Breach) code(c *codec) { text(c, (*string)(&r.Promise), &r.What) }

func (r *Sequel) code(c *codec) {
	r.Checkpoint.code(c)
	text(c, &r.Manifest)
}

func (r *Trouble) code(c *codec) { text(c, &r.What) }

func (r *Control) code(c *codec) {
	number(c, &r.At, &r.Wait)
	number(c, &r.Trips)
	c.flags(&r.Failed)
}

func (r *Host) code(c *codec) {
	text(c, &r.Name)
	text(c, &r.Roles)
	number(c, &r.Span, &r.Total, &r.Idle, &r.Stolen, &r.Kernel, &r.Disk, &r.Queued)
	number(c, &r.Packets)
}
