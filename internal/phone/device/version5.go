package device

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
)

// addVersion6 writes the fields that follow those of version 2. Version 5 lacks only each tie's FailingSince.
func addVersion6(b *cryptobyte.Builder, s *State) {
	d := &s.Draws
	for i := range d.Ties {
		addTime(b, d.Ties[i].FailingSince)
	}
	addList(b, d.Waits, func(b *cryptobyte.Builder, t *time.Time) { addTime(b, *t) })
	addList(b, d.Greetings, addMark)
	b.AddUint64(s.Stamp)
	addExcess(b, &d.PoolState)
	for i := range d.Ties {
		addTie5(b, &d.Ties[i])
	}
	addPools(b, d, s.Lost)
}

func addExcess(b *cryptobyte.Builder, p *draw.PoolState) {
	b.AddUint32(p.Excess.Sum)
	addTime(b, p.Excess.Draws)
	addTime(b, p.Excess.Follows)
	if p.Held != nil {
		b.AddUint32(uint32(p.Held.Toll))
	}
}

func readVersion7(in *cryptobyte.String, s *State) bool {
	return readVersion2(in, s) && in.ReadUint32(&s.Wallet.Batches) && readFields6(in, s)
}

func readVersion6(in *cryptobyte.String, s *State) bool {
	return readVersion2(in, s) && readFields6(in, s)
}

func readFields6(in *cryptobyte.String, s *State) bool {
	ok := true
	for i := range s.Draws.Ties {
		ok = ok && readTime(in, &s.Draws.Ties[i].FailingSince)
	}
	return ok && readFields5(in, s)
}

func readVersion5(in *cryptobyte.String, s *State) bool {
	return readVersion2(in, s) && readFields5(in, s)
}

func readFields5(in *cryptobyte.String, s *State) bool {
	d := &s.Draws
	ok := readList(in, &d.Waits, readTime) && readList(in, &d.Greetings, readMark) &&
		in.ReadUint64(&s.Stamp) && readExcess(in, &d.PoolState)
	for i := range d.Ties {
		ok = ok && readTie5(in, &d.Ties[i])
	}
	return ok && readPools(in, d, &s.Lost)
}

func addTie5(b *cryptobyte.Builder, t *draw.Tie) {
	b.AddBytes(t.Name[:])
	b.AddUint64(uint64(t.Group))
	b.AddUint64(uint64(t.Kin))
	b.AddUint8(t.Moves)
	addSender(b, t.Sender, t.Continued, t.Displaced, t.Retried)
	b.AddBytes(t.Last[:])
	b.AddBytes(t.Answer[:])
	b.AddBytes(t.Asked[:])
	for i := range t.Questions {
		q := &t.Questions[i]
		b.AddBytes(q.Setting[:])
		addSender(b, q.Sender, q.Settled, q.Second, q.Shown, q.Replaced)
	}
}

func readTie5(in *cryptobyte.String, t *draw.Tie) bool {
	ok := in.CopyBytes(t.Name[:]) && in.ReadUint64((*uint64)(&t.Group)) && in.ReadUint64((*uint64)(&t.Kin)) && in.ReadUint8(&t.Moves) &&
		readSender(in, &t.Sender, &t.Continued, &t.Displaced, &t.Retried) && readMark(in, &t.Last) && readMark(in, &t.Answer) && readMark(in, &t.Asked)
	for i := range t.Questions {
		q := &t.Questions[i]
		ok = ok && readMark(in, &q.Setting) && readSender(in, &q.Sender, &q.Settled, &q.Second, &q.Shown, &q.Replaced)
	}
	return ok
}

// addSender writes some flags and one more, which says that a sender follows.
func addSender(b *cryptobyte.Builder, sender draw.Mark, flags ...bool) {
	known := sender != draw.Mark{}
	if addFlags(b, append(flags, known)...); known {
		addMark(b, &sender)
	}
}

func readSender(in *cryptobyte.String, sender *draw.Mark, flags ...*bool) bool {
	var known bool
	return readFlags(in, append(flags, &known)...) && (!known || readMark(in, sender))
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
