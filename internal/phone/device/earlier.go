package device

import (
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/codec"
)

// This file reads the states of versions 1 to 7. There one tie held a chat together with its unanswered requests,
// and marks of an unnamed chat's words. Those chats are dropped, so one that is open meets its sender's seat next.

type earlierTie struct {
	draw.Tie // its Key is the chat's name, or zero
	marks    []draw.Mark
	requests []earlierRequest
}

type earlierRequest struct {
	draw.Tie // with only what is the request's own
	settled  bool
}

// An earlier is a state that is being read. Each of its methods reads one stretch of the record.
type earlier struct {
	*State
	in   *cryptobyte.String
	ties []earlierTie
}

func readEarlier(in *cryptobyte.String, s *State, stored byte) (ok bool) {
	e := &earlier{State: s, in: in}
	switch stored {
	case 1:
		ok = e.version1()
	case 2:
		ok = e.version2()
	case 3: // The byte counted the failures that servers blamed on their load.
		ok = e.version2() && in.ReadUint64(&s.Stamp) && in.Skip(1) && e.waits() && e.eachTie(readTie3)
	case 4:
		ok = e.version2() && e.waits() && e.eachTie(readTie3) && e.excess() && e.eachTie(skipTie4)
	default:
		ok = e.version2() && (stored < 7 || in.ReadUint32(&s.Wallet.Batches)) && (stored < 6 || e.eachTie(readTie6)) &&
			e.waits() && e.excess() && e.eachTie(readTie5) && e.pools()
	}
	for _, tie := range e.ties {
		e.migrate(tie)
	}
	if d := &s.Draws; len(d.Others) == 0 {
		d.Debt = uint16(draw.MaxBudget - d.Funds()) // It was counted only once a second pool was in use.
	}
	return ok
}

// migrate adds the ties that take an earlier one's place: one for its chat if that is named, and one for each request.
func (e *earlier) migrate(old earlierTie) {
	d, chat := &e.Draws, old.Tie
	named := chat.Key != draw.Digest{}
	if !named && len(old.marks) > 0 {
		return
	}
	for _, r := range old.requests {
		d.LastTie++
		request := r.Tie
		request.ID, request.Pick, request.Moves, request.Claimed = d.LastTie, chat.Pick, chat.Moves, named
		request.Drawn, request.Used, request.BarredSince, request.FailingSince = chat.Drawn, chat.Used, chat.BarredSince, chat.FailingSince
		d.Ties = append(d.Ties, &request)
		chat.Request, chat.Asked, chat.Sender, chat.Owed = request.ID, request.Key, request.Sender, chat.Owed || !r.settled
	}
	if named {
		chat.Of = draw.OfChat
		d.Ties = append(d.Ties, &chat)
	}
}

func (e *earlier) eachTie(read func(*cryptobyte.String, *earlierTie) bool) bool {
	for i := range e.ties {
		if !read(e.in, &e.ties[i]) {
			return false
		}
	}
	return true
}

// version1 reads the first release's record. That knew no chats and no seat's release,
// and held only tokens of keys that had been in force.
func (e *earlier) version1() bool {
	in, d := e.in, &e.Draws
	var budget uint8
	ok := in.CopyBytes(d.Key[:]) && readTrust(in, &e.Trust) && in.ReadUint8(&budget) && budget <= draw.MaxBudget &&
		readTime(in, &d.Clock) && readAlarm(in, &d.Alarm) && readHeld(in, &d.Held, readPick1) &&
		readList(in, &e.ties, readTie1) && in.ReadUint16(&e.Wallet.Used) && readList(in, &e.Wallet.Tokens, readToken1)
	d.Budget = int(budget)
	for i := range e.ties {
		e.ties[i].Drawn, e.ties[i].Used = d.Clock, d.Clock
	}
	return ok
}

func readPick1(in *cryptobyte.String, p *draw.Pick) bool {
	return in.ReadUint32(&p.Seat) && in.ReadUint32(&p.Live)
}

// readTie1 reads a tie of one request. If that was in flight, it failed when the app was updated.
func readTie1(in *cryptobyte.String, t *earlierTie) bool {
	t.requests = []earlierRequest{{Tie: draw.Tie{Failed: true}}}
	r := &t.requests[0]
	return in.CopyBytes(r.Key[:]) && readPick1(in, &t.Pick) && readTime(in, &r.Expiry) && readFlags(in, new(bool)) && readFlags(in, &r.Counted)
}

func readToken1(in *cryptobyte.String, t *Token) bool {
	return in.ReadUint32(&t.Epoch) && codec.ReadBlob(in, &t.Bytes)
}

// version2 reads the fields with which every record up to version 7 begins.
func (e *earlier) version2() bool {
	in, d := e.in, &e.Draws
	return readTrust(in, &e.Trust) && readTime(in, &e.Trust.Fetched) && readTime(in, &e.Overloaded) &&
		readBudget(in, d) && readAlarm(in, &d.Alarm) && readHeld(in, &d.Held, readPick) &&
		in.ReadUint64((*uint64)(&d.LastTie)) && readList(in, &e.ties, readTie2) && readTokens(in, &e.Wallet)
}

func readTie2(in *cryptobyte.String, t *earlierTie) bool {
	return in.ReadUint64((*uint64)(&t.ID)) && readPick(in, &t.Pick) &&
		readTime(in, &t.Drawn) && readTime(in, &t.Used) && readTime(in, &t.BarredSince) && readList(in, &t.marks, readMark) &&
		readList(in, &t.requests, func(in *cryptobyte.String, r *earlierRequest) bool {
			return in.CopyBytes(r.Key[:]) && readTime(in, &r.Started) && readTime(in, &r.Expiry) && readFlags(in, &r.Failed) && readFlags(in, &r.Counted)
		})
}

// waits reads the waits, and skips the marks of greetings that follow them.
func (e *earlier) waits() bool {
	return readList(e.in, &e.Draws.Waits, readTime) && readList(e.in, new([]draw.Mark), readMark)
}

func (e *earlier) excess() bool {
	return e.in.ReadUint64(&e.Stamp) && readExcess(e.in, &e.Draws.PoolState)
}

const markSize = len(draw.Mark{})

// readTie3 skips two marks of the chat's words, and of each request a mark, and a count and a time of its failures.
func readTie3(in *cryptobyte.String, t *earlierTie) bool {
	ok := in.ReadUint8(&t.Moves) && readFlags(in, &t.Continued) && in.Skip(2*markSize)
	for i := range t.requests {
		r := &t.requests[i]
		ok = ok && readFlags(in, &r.settled) && in.Skip(markSize+1) && readTime(in, new(time.Time))
	}
	return ok
}

// skipTie4 skips one more mark, and a flag of each request.
func skipTie4(in *cryptobyte.String, t *earlierTie) bool { return in.Skip(markSize + len(t.requests)) }

// readTie5 skips the IDs of two groups of ties, the marks of words, and the flags that served only unnamed chats.
func readTie5(in *cryptobyte.String, t *earlierTie) bool {
	var unused bool
	ok := in.CopyBytes(t.Key[:]) && in.Skip(2*8) && in.ReadUint8(&t.Moves) &&
		readSender(in, &t.Sender, &t.Continued, &t.Displaced, &unused) && in.Skip(3*markSize)
	for i := range t.requests {
		r := &t.requests[i]
		ok = ok && in.Skip(markSize) && readSender(in, &r.Sender, &r.settled, &unused, &unused, &unused)
	}
	return ok
}

// readSender reads some flags and one more, which says that a sender follows.
func readSender(in *cryptobyte.String, sender *draw.Mark, flags ...*bool) bool {
	var known bool
	return readFlags(in, append(flags, &known)...) && (!known || readMark(in, sender))
}

func readTie6(in *cryptobyte.String, t *earlierTie) bool { return readTime(in, &t.FailingSince) }

// pools reads the end of a record: the other pools with each tie's, then the lost regions, then each pool's debt.
// The record stops before any of those three from which on it has nothing to say.
func (e *earlier) pools() bool {
	in, d := e.in, &e.Draws
	var ids []draw.PoolID
	ok := in.Empty() || readList(in, &ids, func(in *cryptobyte.String, id *draw.PoolID) bool { return readPool(in, d, id) }) &&
		e.eachTie(func(in *cryptobyte.String, t *earlierTie) bool { return in.ReadUint64((*uint64)(&t.Pool)) })
	ok = ok && (in.Empty() || readList(in, &e.Lost, readLoss))
	hasDebts := !in.Empty()
	for _, id := range append(slices.Clip(ids), 0) {
		ok = ok && (!hasDebts || in.ReadUint16(&d.In(id).Debt))
	}
	return ok
}
