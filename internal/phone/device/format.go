package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/codec"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The state record is a version byte, the fields in the order of appendTo, and a CRC-32C of all that.
// A page of the shelf has a list of ties in place of those fields.
// Every later version keeps the first byte and the checksum where they are.
const version = 8

var (
	errDamaged = errors.New("the device's state is damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Marshal returns the state record.
func (s *State) Marshal() []byte { return s.appendTo(nil) }

// appendTo writes the state record into an empty buffer, or a new one if that is too small.
func (s *State) appendTo(buf []byte) []byte {
	return frame(buf, func(b *cryptobyte.Builder) {
		codec.AddBlob(b, []byte(s.Trust.Fleet))
		b.AddUint64(s.Trust.Size)
		codec.AddBlob(b, s.Trust.Memory)
		addTime(b, s.Trust.Fetched)
		addTime(b, s.Overloaded)
		addDraws(b, &s.Draws)
		b.AddUint16(s.Wallet.Used)
		addList(b, s.Wallet.Tokens, addToken)
		b.AddUint32(s.Wallet.Batches)
		b.AddUint64(s.Stamp)
		addList(b, s.Lost, func(b *cryptobyte.Builder, l *Loss) {
			codec.AddText(b, l.Region)
			addTime(b, l.Tried)
		})
	})
}

func frame(buf []byte, addFields func(*cryptobyte.Builder)) []byte {
	b := cryptobyte.NewBuilder(buf)
	b.AddUint8(version)
	addFields(b)
	data := b.BytesOrPanic()
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// unframe checks a record, and has readFields read all that lies between its version and its checksum.
func unframe(data []byte, readFields func(in *cryptobyte.String, stored byte) bool) error {
	n := len(data) - crc32.Size
	if n < 1 || crc32.Checksum(data[:n], castagnoli) != binary.BigEndian.Uint32(data[n:]) {
		return errDamaged
	}
	if data[0] == 0 || data[0] > version {
		return fmt.Errorf("the device's state has version %d, from a newer app: %w", data[0], problem.UpdateApp)
	}
	if in := cryptobyte.String(data[1:n]); !readFields(&in, data[0]) || !in.Empty() {
		return errDamaged
	}
	return nil
}

// Parse reads a state record of any released version. The result shares memory with data.
func Parse(data []byte) (*State, error) {
	s := new(State)
	err := unframe(data, func(in *cryptobyte.String, stored byte) bool {
		if stored < version {
			return readEarlier(in, s, stored)
		}
		return readTrust(in, &s.Trust) && readTime(in, &s.Trust.Fetched) && readTime(in, &s.Overloaded) && readDraws(in, &s.Draws) &&
			readTokens(in, &s.Wallet) && in.ReadUint32(&s.Wallet.Batches) && in.ReadUint64(&s.Stamp) && readList(in, &s.Lost, readLoss)
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

func readTokens(in *cryptobyte.String, w *Wallet) bool {
	return in.ReadUint16(&w.Used) && readList(in, &w.Tokens, readToken)
}

func readLoss(in *cryptobyte.String, l *Loss) bool {
	return codec.ReadText(in, &l.Region) && readTime(in, &l.Tried)
}

func readTrust(in *cryptobyte.String, t *Trust) bool {
	var fleet []byte
	ok := codec.ReadBlob(in, &fleet) && in.ReadUint64(&t.Size) && codec.ReadBlob(in, &t.Memory)
	t.Fleet = string(fleet)
	return ok
}

func addDraws(b *cryptobyte.Builder, d *draw.State) {
	b.AddBytes(d.Key[:])
	b.AddUint16(uint16(d.Budget))
	b.AddUint8(uint8(d.Aside))
	addTime(b, d.Clock)
	b.AddUint64(uint64(d.LastTie))
	addFlags(b, d.Shelved)
	addList(b, d.Ties, addTie)
	addList(b, d.Waits, func(b *cryptobyte.Builder, t *time.Time) { addTime(b, *t) })
	addList(b, usedPools(d), func(b *cryptobyte.Builder, id *draw.PoolID) {
		p := d.In(*id)
		b.AddUint64(uint64(*id))
		addHeld(b, p.Held)
		addExcess(b, p)
		addAlarm(b, p.Alarm)
		if b.AddUint16(p.Debt); p.Held != nil {
			addTime(b, p.Held.Rostered)
		}
	})
}

// usedPools returns the first pool, and then in order the others whose state is worth storing.
func usedPools(d *draw.State) []draw.PoolID {
	unused := func(id draw.PoolID) bool { return *d.Others[id] == draw.PoolState{} }
	return append([]draw.PoolID{0}, slices.DeleteFunc(slices.Sorted(maps.Keys(d.Others)), unused)...)
}

func addHeld(b *cryptobyte.Builder, h *draw.Held) {
	addFlags(b, h != nil)
	if h != nil {
		addPick(b, h.Pick)
		addTime(b, h.At)
		addFlags(b, h.Pinned)
	}
}

func readDraws(in *cryptobyte.String, d *draw.State) bool {
	var pools []draw.PoolID
	return readBudget(in, d) && in.ReadUint64((*uint64)(&d.LastTie)) && readFlags(in, &d.Shelved) &&
		readList(in, &d.Ties, readTie) && readList(in, &d.Waits, readTime) &&
		readList(in, &pools, func(in *cryptobyte.String, id *draw.PoolID) bool {
			return readPool(in, d, id) && in.ReadUint16(&d.In(*id).Debt) && (d.In(*id).Held == nil || readTime(in, &d.In(*id).Held.Rostered))
		}) && slices.Equal(pools, usedPools(d))
}

func readPool(in *cryptobyte.String, d *draw.State, id *draw.PoolID) bool {
	if !in.ReadUint64((*uint64)(id)) {
		return false
	}
	p := d.In(*id)
	ok := readHeld(in, &p.Held, readPick) && readExcess(in, p) && readAlarm(in, &p.Alarm)
	if p.Held != nil {
		p.Held.Pool = *id
	}
	return ok
}

func addExcess(b *cryptobyte.Builder, p *draw.PoolState) {
	b.AddUint32(p.Excess.Sum)
	addTime(b, p.Excess.Draws)
	addTime(b, p.Excess.Follows)
	if p.Held != nil {
		b.AddUint32(uint32(p.Held.Toll))
	}
}

func readExcess(in *cryptobyte.String, p *draw.PoolState) bool {
	ok := in.ReadUint32(&p.Excess.Sum) && readTime(in, &p.Excess.Draws) && readTime(in, &p.Excess.Follows)
	if p.Held != nil {
		var cost uint32
		ok = ok && in.ReadUint32(&cost)
		p.Held.Toll = draw.Toll(cost)
	}
	return ok
}

// readBudget reads the key, the budget and the clock.
func readBudget(in *cryptobyte.String, d *draw.State) bool {
	var budget uint16
	var aside uint8
	if !in.CopyBytes(d.Key[:]) || !in.ReadUint16(&budget) || !in.ReadUint8(&aside) {
		return false
	}
	d.Budget = int(int16(budget))
	d.Aside = int(aside)
	return d.Budget >= draw.MinBudget && d.Budget+d.Aside*draw.Unit <= draw.MaxBudget && readTime(in, &d.Clock)
}

func addAlarm(b *cryptobyte.Builder, a draw.Alarm) {
	b.AddBytes([]byte{a.Run, a.Score, a.Doublings})
	addTime(b, a.LastDraw)
}

func readAlarm(in *cryptobyte.String, a *draw.Alarm) bool {
	return in.ReadUint8(&a.Run) && in.ReadUint8(&a.Score) && in.ReadUint8(&a.Doublings) && readTime(in, &a.LastDraw)
}

func readHeld(in *cryptobyte.String, held **draw.Held, readPick func(*cryptobyte.String, *draw.Pick) bool) bool {
	var present bool
	if !readFlags(in, &present) {
		return false
	}
	if !present {
		return true
	}
	h := new(draw.Held)
	*held = h
	return readPick(in, &h.Pick) && readTime(in, &h.At) && readFlags(in, &h.Pinned)
}

func addTie(b *cryptobyte.Builder, tie **draw.Tie) {
	t := *tie
	b.AddUint64(uint64(t.ID))
	b.AddUint8(uint8(t.Of))
	b.AddBytes(t.Key[:])
	b.AddBytes(t.Sender[:])
	addPick(b, t.Pick)
	b.AddUint64(uint64(t.Pool))
	b.AddUint8(t.Moves)
	for _, at := range timesOf(t) {
		addTime(b, *at)
	}
	addFlags(b, t.Counted, t.Shelved, t.Failed, t.Claimed, t.Owed, t.Continued, t.Displaced)
	if t.Of == draw.OfChat {
		b.AddUint64(uint64(t.Request))
		b.AddBytes(t.Asked[:])
	}
}

// timesOf lists the times that are stored of a tie. The last depends on its subject.
func timesOf(t *draw.Tie) [6]*time.Time {
	last := &t.Expiry
	if t.Of == draw.OfSender {
		last = &t.Rostered
	}
	return [...]*time.Time{&t.Drawn, &t.Used, &t.Started, &t.BarredSince, &t.FailingSince, last}
}

func readTie(in *cryptobyte.String, tie **draw.Tie) bool {
	t := new(draw.Tie)
	ok := in.ReadUint64((*uint64)(&t.ID)) && in.ReadUint8((*uint8)(&t.Of)) && t.Of <= draw.OfSender && in.CopyBytes(t.Key[:]) &&
		readMark(in, &t.Sender) && readPick(in, &t.Pick) && in.ReadUint64((*uint64)(&t.Pool)) && in.ReadUint8(&t.Moves)
	for _, at := range timesOf(t) {
		ok = ok && readTime(in, at)
	}
	*tie, t.Daily = t, t.Of == draw.OfSender
	return ok && readFlags(in, &t.Counted, &t.Shelved, &t.Failed, &t.Claimed, &t.Owed, &t.Continued, &t.Displaced) &&
		(t.Of != draw.OfChat || in.ReadUint64((*uint64)(&t.Request)) && in.CopyBytes(t.Asked[:]))
}

func readMark(in *cryptobyte.String, m *draw.Mark) bool { return in.CopyBytes(m[:]) }

func addToken(b *cryptobyte.Builder, t *Token) {
	b.AddUint32(t.Epoch)
	b.AddUint32(uint32(len(t.Bytes)))
	b.AddBytes(t.Bytes)
	addFlags(b, t.Reserved, t.Doubted)
}

func readToken(in *cryptobyte.String, t *Token) bool {
	return in.ReadUint32(&t.Epoch) && codec.ReadBlob(in, &t.Bytes) && readFlags(in, &t.Reserved, &t.Doubted)
}

func addList[T any](b *cryptobyte.Builder, items []T, add func(*cryptobyte.Builder, *T)) {
	b.AddUint32(uint32(len(items)))
	for i := range items {
		add(b, &items[i])
	}
}

func readList[T any](in *cryptobyte.String, items *[]T, read func(*cryptobyte.String, *T) bool) bool {
	const leastItemSize = 8
	var count uint32
	if !in.ReadUint32(&count) || uint64(count) > uint64(len(*in)/leastItemSize) {
		return false
	}
	if count > 0 {
		*items = make([]T, count)
	}
	for i := range *items {
		if !read(in, &(*items)[i]) {
			return false
		}
	}
	return true
}

func addPick(b *cryptobyte.Builder, p draw.Pick) {
	b.AddUint32(p.Seat)
	b.AddUint32(p.Live)
	b.AddBytes(p.Release[:])
}

func readPick(in *cryptobyte.String, p *draw.Pick) bool {
	return in.ReadUint32(&p.Seat) && in.ReadUint32(&p.Live) && in.CopyBytes(p.Release[:])
}

func addTime(b *cryptobyte.Builder, t time.Time) { b.AddUint64(uint64(t.UnixMilli())) }

func readTime(in *cryptobyte.String, t *time.Time) bool {
	var ms uint64
	ok := in.ReadUint64(&ms)
	*t = time.UnixMilli(int64(ms))
	if t.IsZero() {
		*t = time.Time{}
	}
	return ok
}

// addFlags writes up to eight flags in one byte, the first in its lowest bit.
func addFlags(b *cryptobyte.Builder, flags ...bool) {
	var bits uint8
	for i, flag := range flags {
		if flag {
			bits |= 1 << i
		}
	}
	b.AddUint8(bits)
}

func readFlags(in *cryptobyte.String, flags ...*bool) bool {
	var bits uint8
	ok := in.ReadUint8(&bits)
	for i, flag := range flags {
		*flag = bits>>i&1 == 1
	}
	return ok && bits>>len(flags) == 0
}
