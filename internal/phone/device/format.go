package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/codec"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The state record is a version byte, the fields in the order of Marshal, and a CRC-32C of all that.
// Every later version keeps the first byte and the checksum where they are.
const version = 1

var (
	errDamaged = errors.New("the device's state is damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Marshal returns the state record.
func (s *State) Marshal() []byte { return s.appendTo(nil) }

// appendTo writes the state record into an empty buffer, or a new one if that is too small.
func (s *State) appendTo(buf []byte) []byte {
	size := 160 + len(s.Trust.Fleet) + len(s.Trust.Memory) + 34*len(s.Draws.Questions)
	for _, t := range s.Wallet.Tokens {
		size += 8 + len(t.Bytes)
	}
	b := cryptobyte.NewBuilder(slices.Grow(buf, size))
	b.AddUint8(version)
	b.AddBytes(s.Key[:])

	codec.AddBlob(b, []byte(s.Trust.Fleet))
	b.AddUint64(s.Trust.Size)
	codec.AddBlob(b, s.Trust.Memory)

	d := &s.Draws
	b.AddUint8(uint8(d.Budget))
	addTime(b, d.Clock)
	b.AddBytes([]byte{d.Alarm.Run, d.Alarm.Score, d.Alarm.Doublings})
	addTime(b, d.Alarm.LastDraw)
	addBool(b, d.Held != nil)
	if h := d.Held; h != nil {
		addPick(b, h.Pick)
		addTime(b, h.At)
		addBool(b, h.Pinned)
	}
	b.AddUint32(uint32(len(d.Questions)))
	for i := range d.Questions {
		q := &d.Questions[i]
		b.AddBytes(q.Digest[:])
		addPick(b, q.Pick)
		addTime(b, q.Expiry)
		addBool(b, q.InFlight)
		addBool(b, q.Counted)
	}

	b.AddUint16(s.Wallet.Used)
	b.AddUint32(uint32(len(s.Wallet.Tokens)))
	for _, t := range s.Wallet.Tokens {
		b.AddUint32(t.Epoch)
		codec.AddBlob(b, t.Bytes)
	}
	data := b.BytesOrPanic()
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// Parse reads a state record. The result shares memory with data.
func Parse(data []byte) (*State, error) {
	n := len(data) - crc32.Size
	if n < 1 || crc32.Checksum(data[:n], castagnoli) != binary.BigEndian.Uint32(data[n:]) {
		return nil, errDamaged
	}
	if data[0] != version {
		return nil, fmt.Errorf("the device's state has version %d, from a newer app: %w", data[0], problem.UpdateApp)
	}
	in := cryptobyte.String(data[1:n])
	s := new(State)
	var fleet []byte
	if !in.CopyBytes(s.Key[:]) || !codec.ReadBlob(&in, &fleet) || !in.ReadUint64(&s.Trust.Size) ||
		!codec.ReadBlob(&in, &s.Trust.Memory) ||
		!readDraws(&in, &s.Draws) || !readWallet(&in, &s.Wallet) || !in.Empty() {
		return nil, errDamaged
	}
	s.Trust.Fleet = string(fleet)
	return s, nil
}

func readDraws(in *cryptobyte.String, d *draw.State) bool {
	var (
		budget uint8
		held   bool
		count  uint32
	)
	a := &d.Alarm
	if !in.ReadUint8(&budget) || budget > draw.MaxBudget || !readTime(in, &d.Clock) ||
		!in.ReadUint8(&a.Run) || !in.ReadUint8(&a.Score) || !in.ReadUint8(&a.Doublings) || !readTime(in, &a.LastDraw) ||
		!readBool(in, &held) {
		return false
	}
	d.Budget = int(budget)
	if held {
		d.Held = new(draw.Held)
		if !readPick(in, &d.Held.Pick) || !readTime(in, &d.Held.At) || !readBool(in, &d.Held.Pinned) {
			return false
		}
	}
	if !in.ReadUint32(&count) || uint64(count) > uint64(len(*in)/34) {
		return false
	}
	d.Questions = make([]draw.Question, count, count+1)
	for i := range d.Questions {
		q := &d.Questions[i]
		if !in.CopyBytes(q.Digest[:]) || !readPick(in, &q.Pick) || !readTime(in, &q.Expiry) ||
			!readBool(in, &q.InFlight) || !readBool(in, &q.Counted) {
			return false
		}
	}
	return true
}

func readWallet(in *cryptobyte.String, w *Wallet) bool {
	var count uint32
	if !in.ReadUint16(&w.Used) || !in.ReadUint32(&count) || count > maxTokens {
		return false
	}
	w.Tokens = make([]Token, count)
	for i := range w.Tokens {
		if !in.ReadUint32(&w.Tokens[i].Epoch) || !codec.ReadBlob(in, &w.Tokens[i].Bytes) {
			return false
		}
	}
	return true
}

func addPick(b *cryptobyte.Builder, p draw.Pick) {
	b.AddUint32(p.Seat)
	b.AddUint32(p.Live)
}

func readPick(in *cryptobyte.String, p *draw.Pick) bool {
	return in.ReadUint32(&p.Seat) && in.ReadUint32(&p.Live)
}

func addTime(b *cryptobyte.Builder, t time.Time) { b.AddUint64(uint64(t.UnixMilli())) }

func readTime(in *cryptobyte.String, t *time.Time) bool {
	var ms uint64
	ok := in.ReadUint64(&ms)
	*t = time.UnixMilli(int64(ms))
	return ok
}

func addBool(b *cryptobyte.Builder, v bool) {
	var n uint8
	if v {
		n = 1
	}
	b.AddUint8(n)
}

func readBool(in *cryptobyte.String, v *bool) bool {
	var n uint8
	ok := in.ReadUint8(&n)
	*v = n == 1
	return ok && n <= 1
}
