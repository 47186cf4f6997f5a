package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/codec"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The state record is a version byte, the fields in the order of appendTo, and a CRC-32C of all that.
// Every later version keeps the first byte and the checksum where they are.
const version = 7

var (
	errDamaged = errors.New("the device's state is damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Marshal returns the state record.
func (s *State) Marshal() []byte { return s.appendTo(nil) }

// appendTo writes the state record into an empty buffer, or a new one if that is too small.
func (s *State) appendTo(buf []byte) []byte {
	b := cryptobyte.NewBuilder(buf)
	b.AddUint8(version)
	codec.AddBlob(b, []byte(s.Trust.Fleet))
	b.AddUint64(s.Trust.Size)
	codec.AddBlob(b, s.Trust.Memory)
	addTime(b, s.Trust.Fetched)
	addTime(b, s.Overloaded)
	addDraws(b, &s.Draws)
	b.AddUint16(s.Wallet.Used)
	addList(b, s.Wallet.Tokens, addToken)
	b.AddUint32(s.Wallet.Batches)
	addVersion6(b, s)
	data := b.BytesOrPanic()
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// Parse reads a state record of any released version. The result shares memory with data.
func Parse(data []byte) (*State, error) {
	n := len(data) - crc32.Size
	if n < 1 || crc32.Checksum(data[:n], castagnoli) != binary.BigEndian.Uint32(data[n:]) {
		return nil, errDamaged
	}
	read, known := map[byte]func(*cryptobyte.String, *State) bool{
		1: readVersion1, 2: readVersion2, 3: readVersion3, 4: readVersion4, 5: readVersion5, 6: readVersion6, version: readVersion7,
	}[data[0]]
	if !known {
		return nil, fmt.Errorf("the device's state has version %d, from a newer app: %w", data[0], problem.UpdateApp)
	}
	in := cryptobyte.String(data[1:n])
	s := new(State)
	if !read(&in, s) || !in.Empty() {
		return nil, errDamaged
	}
	return s, nil
}

func readVersion2(in *cryptobyte.String, s *State) bool {
	return readTrust(in, &s.Trust) && readTime(in, &s.Trust.Fetched) && readTime(in, &s.Overloaded) &&
		readDraws(in, &s.Draws) && in.ReadUint16(&s.Wallet.Used) && readList(in, &s.Wallet.Tokens, readToken)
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
	addAlarm(b, d.Alarm)
	addHeld(b, d.Held)
	b.AddUint64(uint64(d.LastTie))
	addList(b, d.Ties, addTie)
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
	var budget uint16
	var aside uint8
	if !in.CopyBytes(d.Key[:]) || !in.ReadUint16(&budget) || !in.ReadUint8(&aside) {
		return false
	}
	d.Budget = int(int16(budget))
	d.Aside = int(aside)
	return d.Budget >= draw.MinBudget && d.Budget+d.Aside*draw.Unit <= draw.MaxBudget &&
		readTime(in, &d.Clock) && readAlarm(in, &d.Alarm) && readHeld(in, &d.Held, readPick) &&
		in.ReadUint64((*uint64)(&d.LastTie)) && readList(in, &d.Ties, readTie)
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

func addTie(b *cryptobyte.Builder, t *draw.Tie) {
	b.AddUint64(uint64(t.ID))
	addPick(b, t.Pick)
	addTime(b, t.Drawn)
	addTime(b, t.Used)
	addTime(b, t.BarredSince)
	addList(b, t.Marks, addMark)
	addList(b, t.Questions, addQuestion)
}

func readTie(in *cryptobyte.String, t *draw.Tie) bool {
	return in.ReadUint64((*uint64)(&t.ID)) && readPick(in, &t.Pick) &&
		readTime(in, &t.Drawn) && readTime(in, &t.Used) && readTime(in, &t.BarredSince) &&
		readList(in, &t.Marks, readMark) &&
		readList(in, &t.Questions, readQuestion)
}

func addMark(b *cryptobyte.Builder, m *draw.Mark) { b.AddBytes(m[:]) }

func readMark(in *cryptobyte.String, m *draw.Mark) bool { return in.CopyBytes(m[:]) }

func addQuestion(b *cryptobyte.Builder, q *draw.Question) {
	b.AddBytes(q.Digest[:])
	addTime(b, q.Started)
	addTime(b, q.Expiry)
	addFlags(b, q.Failed)
	addFlags(b, q.Counted)
}

func readQuestion(in *cryptobyte.String, q *draw.Question) bool {
	return in.CopyBytes(q.Digest[:]) && readTime(in, &q.Started) && readTime(in, &q.Expiry) &&
		readFlags(in, &q.Failed) && readFlags(in, &q.Counted)
}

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
