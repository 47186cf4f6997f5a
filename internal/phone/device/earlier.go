package device

import (
	"slices"

	"larchmere.example/blindlot/internal/phone/draw"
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
	*coder
	*State
	ties []earlierTie
}

func (e *earlier) read() {
	if e.version == 1 {
		e.version1()
	} else {
		e.version2()
		e.additions()
	}
	for _, tie := range e.ties {
		e.migrate(tie)
	}
	if d := &e.Draws; len(d.Others) == 0 {
		d.Debt = uint16(draw.MaxBudget - d.Funds()) // It was counted only once a second pool was in use.
	}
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

func (e *earlier) eachTie(read func(*earlierTie)) {
	for i := range e.ties {
		read(&e.ties[i])
	}
}

func (e *earlier) skip(size int) { e.need(e.in.Skip(size)) }

// version1 reads the first release's record. That knew no chats, so each tie has one request.
// If that was in flight, it failed when the app was updated.
func (e *earlier) version1() {
	d := &e.Draws
	e.fixed(d.Key[:])
	e.trust(&e.Trust)
	number(e.coder, 1, &d.Budget)
	e.need(d.Budget <= draw.MaxBudget)
	e.time(&d.Clock)
	e.alarm(&d.Alarm)
	e.held(&d.PoolState)
	list(e.coder, &e.ties, func(t *earlierTie) {
		t.Drawn, t.Used, t.requests = d.Clock, d.Clock, []earlierRequest{{Tie: draw.Tie{Failed: true}}}
		r := &t.requests[0]
		e.fixed(r.Key[:])
		e.pick(&t.Pick)
		e.time(&r.Expiry)
		e.flags(new(bool))
		e.flags(&r.Counted)
	})
	e.tokens(&e.Wallet)
}

// version2 reads the fields with which every record from version 2 to 7 begins.
func (e *earlier) version2() {
	e.opening(e.State)
	e.alarm(&e.Draws.Alarm)
	e.held(&e.Draws.PoolState)
	number(e.coder, 8, &e.Draws.LastTie)
	list(e.coder, &e.ties, func(t *earlierTie) {
		number(e.coder, 8, &t.ID)
		e.pick(&t.Pick)
		e.times(&t.Drawn, &t.Used, &t.BarredSince)
		list(e.coder, &t.marks, e.mark)
		list(e.coder, &t.requests, func(r *earlierRequest) {
			e.fixed(r.Key[:])
			e.times(&r.Started, &r.Expiry)
			e.flags(&r.Failed)
			e.flags(&r.Counted)
		})
	})
	e.tokens(&e.Wallet)
}

const markSize = len(draw.Mark{})

func (e *earlier) mark(m *draw.Mark) { e.fixed(m[:]) }

// additions reads what versions 3 to 7 have after that.
func (e *earlier) additions() {
	switch e.version {
	case 2:
		return
	case 3:
		number(e.coder, 8, &e.Stamp)
		e.skip(1) // It counted the failures that servers blamed on their load.
	case 7:
		number(e.coder, 4, &e.Wallet.Batches)
	}
	if e.version >= 6 {
		e.eachTie(func(t *earlierTie) { e.time(&t.FailingSince) })
	}
	list(e.coder, &e.Draws.Waits, e.time)
	list(e.coder, new([]draw.Mark), e.mark) // of greetings
	if e.version <= 4 {
		e.eachTie(e.tie3)
	}
	if e.version >= 4 {
		number(e.coder, 8, &e.Stamp)
		e.excess(&e.Draws.PoolState)
	}
	if e.version == 4 { // It has one more mark of each tie, and a flag of each request.
		e.eachTie(func(t *earlierTie) { e.skip(markSize + len(t.requests)) })
	} else if e.version > 4 {
		e.eachTie(e.tie5)
		e.pools()
	}
}

// tie3 skips two marks of the chat's words, and of each request a mark, and a count and a time of its failures.
func (e *earlier) tie3(t *earlierTie) {
	number(e.coder, 1, &t.Moves)
	e.flags(&t.Continued)
	e.skip(2 * markSize)
	for i := range t.requests {
		e.flags(&t.requests[i].settled)
		e.skip(markSize + 1 + 8)
	}
}

// tie5 skips the IDs of two groups of ties, the marks of words, and the flags that served only unnamed chats.
func (e *earlier) tie5(t *earlierTie) {
	e.fixed(t.Key[:])
	e.skip(2 * 8)
	number(e.coder, 1, &t.Moves)
	e.sender(&t.Sender, &t.Continued, &t.Displaced, new(bool))
	e.skip(3 * markSize)
	for i := range t.requests {
		e.skip(markSize)
		e.sender(&t.requests[i].Sender, &t.requests[i].settled, new(bool), new(bool), new(bool))
	}
}

// sender reads some flags and one more, which says that a sender follows.
func (e *earlier) sender(sender *draw.Mark, flags ...*bool) {
	var known bool
	if e.flags(append(flags, &known)...); known {
		e.mark(sender)
	}
}

// pools reads the end of a record: the other pools with each tie's, then the lost regions, then each pool's debt.
// The record stops before any of those three from which on it has nothing to say.
func (e *earlier) pools() {
	var ids []draw.PoolID
	if !e.in.Empty() {
		list(e.coder, &ids, func(id *draw.PoolID) { e.pool(&e.Draws, id) })
		e.eachTie(func(t *earlierTie) { number(e.coder, 8, &t.Pool) })
	}
	if !e.in.Empty() {
		list(e.coder, &e.Lost, e.loss)
	}
	if !e.in.Empty() {
		for _, id := range append(slices.Clip(ids), 0) {
			number(e.coder, 2, &e.Draws.In(id).Debt)
		}
	}
}
