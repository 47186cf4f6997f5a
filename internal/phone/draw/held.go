package draw

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// othersFlight is how long a question that may belong to a dead process keeps Prepare from drawing.
	othersFlight = 2 * time.Minute
)

// Held is a draw that Prepare made and no question has taken yet.
type Held struct {
	Pick
	Toll Toll // which is paid only if a question takes the draw
	At   time.Time
	// Pinned keeps the draw past timing.PreparedHold. It is set when the app waits for the servers meanwhile: they have
	// seen the draw, and by stalling could otherwise choose whether the next question is in time for it.
	Pinned bool
}

// CanPrepare reports whether Prepare might draw for a pool now.
func (s *State) CanPrepare(pool PoolID, now time.Time) bool {
	s.dropExpiredHolds(now)
	return s.In(pool).Held == nil && !s.inFlightSince(now.Add(-othersFlight))
}

// Prepare makes and holds a draw for the next new question of a lot's pool, unless one is held for it,
// a question is in flight, or new draws are being spaced or refused.
func (s *State) Prepare(lot Lot, now, witnessed time.Time) (Pick, bool) {
	s.expire(now, witnessed)
	own := s.In(lot.Pool())
	if !s.CanPrepare(lot.Pool(), now) || own.Alarm.wait(now) > 0 || !own.Excess.mayDraw(tollOf(lot), false, now) {
		return Pick{}, false
	}
	s.dropOldWaits(now)
	stalled := len(s.Waits) > 0 || s.inFlightSince(now.Add(-MaxFlight))
	own.Held = &Held{Pick: s.draw(lot, lot.Pool(), now), Toll: tollOf(lot), At: now, Pinned: stalled}
	return own.Held.Pick, true
}

// Pin keeps any draw that was still held at the time given, at which the app began to wait for the servers.
func (s *State) Pin(since time.Time) {
	for _, p := range s.pools() {
		p.pin(since)
	}
}

// pinOthers is Pin for a question that cannot take the draws which are held for other pools.
func (s *State) pinOthers(own PoolID, since time.Time) {
	for id, p := range s.pools() {
		if id != own {
			p.pin(since)
		}
	}
}

func (p *PoolState) pin(since time.Time) {
	if p.Held != nil && since.Sub(p.Held.At) <= timing.PreparedHold {
		p.Held.Pinned = true
	}
}

// Await records that the app has begun a call that waits for the servers, for at most limit.
// It pins the held draw, and any that Prepare makes before EndWait is given the time that Await returns.
func (s *State) Await(now time.Time, limit time.Duration) time.Time {
	s.Pin(now)
	s.dropOldWaits(now)
	until := now.Add(limit).Truncate(time.Millisecond) // as it is stored
	s.Waits = append(s.Waits, until)
	return until
}

// EndWait records the end of a wait.
func (s *State) EndWait(until time.Time) {
	if i := slices.IndexFunc(s.Waits, until.Equal); i >= 0 {
		s.Waits = slices.Delete(s.Waits, i, i+1)
	}
}

// dropOldWaits forgets the waits of processes that have died.
func (s *State) dropOldWaits(now time.Time) {
	s.Waits = slices.DeleteFunc(s.Waits, func(until time.Time) bool {
		return now.After(until) || until.Sub(now) > 2*MaxFlight
	})
}

// KeepHeld keeps a step of the wall clock from ending a held draw. age is the time
// since Prepare drew p, by a clock that does not step.
func (s *State) KeepHeld(p Pick, age time.Duration, now time.Time) {
	if h := s.In(p.Pool).Held; h != nil && h.Seat == p.Seat && age <= timing.PreparedHold && now.Sub(h.At) > timing.PreparedHold {
		h.At = now.Add(-age)
	}
}

// NeedingView returns the question as one that Claim gives no held draw, and no sender's seat. That is for a seat whose shift has
// changed by the phone's clock. Once it has a fresh view, the caller drops that draw or calls FollowShift, before Begin.
func (c Content) NeedingView() Content {
	c.needsView = true
	return c
}

// mayTakeHeld reports whether a draw is held that a new question can pay for. Prepare has looked only at
// the pool's own account, so a sender's must still have room for the toll, and must not be spacing its draws.
func (s *State) mayTakeHeld(c Content, now time.Time) bool {
	held := s.In(c.pool).Held
	if held == nil || !c.Daily() {
		return held != nil
	}
	own := s.In(c.account())
	return own.Excess.mayDraw(held.Toll, true, now) && own.Alarm.wait(now) == 0
}

func (s *State) takeHeld(r route, c Content, now time.Time) Seating {
	own := s.In(c.pool)
	held := own.Held
	if own.Held = nil; c.Daily() {
		s.In(c.account()).Alarm.drew(now)
	}
	return s.open(r, held.Pick, held.Toll, Prepared, c, now)
}

// dropUnpinnedHold is for a later turn. A pinned draw stays: the servers have seen it, and by answering or failing
// the user since then they may have chosen whether the chat goes on.
func (p *PoolState) dropUnpinnedHold() {
	if p.Held != nil && !p.Held.Pinned {
		p.Held = nil
	}
}

func (s *State) dropExpiredHolds(now time.Time) {
	for _, p := range s.pools() {
		switch h := p.Held; {
		case h == nil:
		case now.Before(h.At): // the clock went back
			h.At = now
		case !h.Pinned && now.Sub(h.At) > timing.PreparedHold:
			p.Held = nil
		}
	}
}

// inFlightSince reports whether a question that started after the time given has not ended.
func (s *State) inFlightSince(since time.Time) bool {
	return s.first(func(t *Tie) bool { return t.Started.After(since) }) != nil
}
