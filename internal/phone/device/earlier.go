package device

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/codec"
)

// readVersion1 reads the first release's record. That knew no chats and no seat's release,
// and held only tokens of keys that had been in force.
func readVersion1(in *cryptobyte.String, s *State) bool {
	d := &s.Draws
	var budget uint8
	ok := in.CopyBytes(d.Key[:]) && readTrust(in, &s.Trust) && in.ReadUint8(&budget) && budget <= draw.MaxBudget &&
		readTime(in, &d.Clock) && readAlarm(in, &d.Alarm) && readHeld(in, &d.Held, readPick1) &&
		readList(in, &d.Ties, readQuestion1) && in.ReadUint16(&s.Wallet.Used) && readList(in, &s.Wallet.Tokens, readToken1)
	d.Budget = int(budget)
	for i := range d.Ties {
		d.LastTie++
		d.Ties[i].ID = d.LastTie
		d.Ties[i].Drawn = d.Clock
		d.Ties[i].Used = d.Clock
	}
	return ok
}

func readPick1(in *cryptobyte.String, p *draw.Pick) bool {
	return in.ReadUint32(&p.Seat) && in.ReadUint32(&p.Live)
}

// readQuestion1 makes a tie of one question. If that was in flight, it failed when the app was updated.
func readQuestion1(in *cryptobyte.String, t *draw.Tie) bool {
	q := draw.Question{Failed: true}
	var inFlight bool
	ok := in.CopyBytes(q.Digest[:]) && readPick1(in, &t.Pick) && readTime(in, &q.Expiry) &&
		readFlags(in, &inFlight) && readFlags(in, &q.Counted)
	t.Questions = []draw.Question{q}
	return ok
}

func readToken1(in *cryptobyte.String, t *Token) bool {
	return in.ReadUint32(&t.Epoch) && codec.ReadBlob(in, &t.Bytes)
}

// readVersion3 skips a count of the failures that servers blamed on their load.
func readVersion3(in *cryptobyte.String, s *State) bool {
	return readVersion2(in, s) && in.ReadUint64(&s.Stamp) && in.Skip(1) && readChats(in, s)
}

func readChats(in *cryptobyte.String, s *State) bool {
	ok := readList(in, &s.Draws.Waits, readTime) && readList(in, &s.Draws.Greetings, readMark)
	for i := range s.Draws.Ties {
		ok = ok && readTie3(in, &s.Draws.Ties[i])
	}
	return ok
}

// readTie3 keeps, of a count of a question's failures in different settings and the time of the last, only that a seat was shown it.
func readTie3(in *cryptobyte.String, t *draw.Tie) bool {
	ok := in.ReadUint8(&t.Moves) && readFlags(in, &t.Continued) && in.CopyBytes(t.Last[:]) && in.CopyBytes(t.Answer[:])
	for i := range t.Questions {
		q := &t.Questions[i]
		var settings uint8
		ok = ok && readFlags(in, &q.Settled) && in.CopyBytes(q.Setting[:]) && in.ReadUint8(&settings) && readTime(in, new(time.Time))
		q.Shown = settings > 0
	}
	return ok
}

func readVersion4(in *cryptobyte.String, s *State) bool {
	d := &s.Draws
	ok := readVersion2(in, s) && readChats(in, s) && in.ReadUint64(&s.Stamp) && readExcess(in, &d.PoolState)
	for i := range d.Ties {
		tie := &d.Ties[i]
		ok = ok && readMark(in, &tie.Asked)
		for j := range tie.Questions {
			ok = ok && readFlags(in, &tie.Questions[j].Second)
		}
	}
	return ok
}

func readExcess(in *cryptobyte.String, d *draw.PoolState) bool {
	ok := in.ReadUint32(&d.Excess.Sum) && readTime(in, &d.Excess.Draws) && readTime(in, &d.Excess.Follows)
	if d.Held != nil {
		var cost uint32
		ok = ok && in.ReadUint32(&cost)
		d.Held.Toll = draw.Toll(cost)
	}
	return ok
}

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
