// Package draw decides which seat a question goes to.
//
// It guarantees that n new chats make at most 8 + n·33/32 draws whatever the servers do, and that
// nothing a server does after it has seen a draw decides whether that draw is used. A question
// that is not part of a chat counts as a chat of one turn.
//
// A tie holds a chat to its seat. It follows what the app did and was told, never what merely reached the phone:
// servers that could end it behind the app's back would win a draw, and a seat that could prolong it would keep its victim.
//
// The package has no I/O and no clock. The caller passes the time and the randomness, and must store
// a changed State durably, under a lock, before it sends anything that names a seat.
// docs/protocol/client.md gives the rules in words.
package draw

import "time"

const (
	// Unit is the price of one redraw. Each new chat earns 1.
	Unit = 32
	// MaxBudget is what a new device starts with, and the most that it can hold.
	MaxBudget = 4 * Unit
	// MinBudget is how far moves from seats that have long been barred or failing may overdraw the budget.
	MinBudget = -4 * Unit
	// OverdraftAfter is how long every verified manifest must have barred a seat, or every try there have failed, before a move may overdraw.
	OverdraftAfter = 10 * time.Minute
	// MaxFlight is the longest that the caller may let a question run.
	MaxFlight = 30 * time.Minute
)

// A Pick is a drawn seat.
type Pick struct {
	Seat    uint32
	Live    uint32   // the number of seats that it was drawn from
	Release [32]byte // the measurement that the seat had to run at the draw, or a later one that it has moved to
	Pool    PoolID   // the first choice of the request that it was drawn for
}

// A Lot is the seats of one verified manifest that a request draws from: those of the first of its pools that meets its floor.
type Lot interface {
	Manifest
	// Pool is the request's first choice.
	Pool() PoolID
	// Live is the number of seats that can be drawn. It is at least 1.
	Live() int
	// Roster is the number of seats that the app team has put in service, in this pool or in the first choice, whichever is more.
	Roster() int
	// Pick returns one of the live seats, uniformly, with the phone's own randomness.
	Pick() Pick
}

// A Manifest says what has become of seats that were drawn.
type Manifest interface {
	// Scarce reports whether under half of the live seats in p's pool run p's release.
	Scarce(p Pick) bool
	// Follow returns p with the release that its seat must run now. It returns false if the manifest
	// bars the seat: it is out, or its release has changed to one that is earlier in the approval,
	// or to one that is Scarce while Excess.MayFollow was false.
	Follow(p Pick) (Pick, bool)
}

// State is all that a device remembers about its draws. The zero State has an empty budget.
type State struct {
	// Key makes the digests of this device's questions useless to anyone who lacks its state.
	Key [32]byte
	// Budget is in 1/Unit of a redraw. MinBudget ≤ Budget, and Budget + Aside·Unit ≤ MaxBudget.
	Budget int
	// Aside counts the redraws that draws ahead of the view have taken out of Budget until a view is verified.
	Aside int
	// PoolState is the first pool's, and Others has that of any other that was used.
	PoolState
	Others map[PoolID]*PoolState
	// Waits holds, for each call that is waiting for the servers and has no seat, the time by which it must end.
	Waits []time.Time
	// Ties are in the order of their last use. No two have one ID, or one Name.
	Ties    []Tie
	LastTie TieID
	// Greetings mark the assistant's words with which the app has opened new chats, oldest first.
	Greetings []Mark
	// Clock is the latest time that both the phone and the witnesses had reached. It never goes back.
	Clock time.Time
}

// Kind says how a question came by its first seat.
type Kind uint8

// The ways to come by a first seat.
const (
	None     Kind = iota // it has none yet
	Free                 // drawn now
	Ahead                // drawn now, from the last manifest
	Prepared             // drawn by Prepare
	Retry                // not drawn: that of an identical unanswered question
	Later                // not drawn: that of the chat's earlier turns
)

// A Seating is a question's hold on its seat. The zero Seating has Kind None.
type Seating struct {
	Pick
	Kind Kind
	// Tie is the same for all turns of one chat. A retry that may be another chat's request gets a new one.
	Tie TieID
	// Continues reports that the question is a later turn, whether or not it is also a retry.
	Continues bool
	// Moved reports that the tie has just paid to leave a seat which may not be sent this question.
	Moved bool
	// Ambiguous, with Kind None, reports that the question must pay for such a move and cannot yet.
	Ambiguous bool
	// Shown is for the caller to set before End, if the question was sealed to any seat.
	Shown bool

	content Content
	moves   uint8 // the tie's
	// overlaps says that an identical request was in flight at the same seat. Only that one counts toward the alarm.
	overlaps bool
}

// Claim gives a question the seat that is already its own: that of its chat, that of an identical
// unanswered question, or else the held draw. The caller must claim the moment that a question
// is asked, before anything that a server could delay. After Kind None it calls DrawAhead or Begin.
func (s *State) Claim(c Content, now time.Time) Seating {
	s.dropExpiredHolds(now)
	s.pinOthers(c.pool, now)
	r := s.route(c)
	switch r.step {
	case openChat:
		if s.In(c.pool).Held == nil || c.needsView {
			return Seating{}
		}
		return s.takeHeld(c, now)
	case retry, share, payToOpen:
		// The servers caused this retry, so it must not let them outwait the held draw.
		s.Pin(now)
	case goOn, drawOwn, payToGoOn:
		// The servers have a say in which of these a later turn is, so none of them may take the held draw.
		s.In(c.pool).dropUnpinnedHold()
	}
	if r.step >= drawOwn || r.overdue(now) {
		// A draw needs a manifest. And the phone's clock may have jumped, so Begin decides by the witnesses'.
		return Seating{}
	}
	return s.take(r, c, now)
}

// DrawAhead makes a new question's free draw from the last manifest that the phone verified, which the caller
// has found recent and full enough. It sets one redraw aside until Verified is called, and needs one more,
// because the fresh view may veto the draw. It returns Kind None if the question must wait for a view.
func (s *State) DrawAhead(c Content, last Lot, now time.Time) Seating {
	c.pool = last.Pool()
	if s.route(c).step != openChat || s.In(c.pool).Held != nil || s.Budget < 2*Unit || s.wait(c.pool, now) > 0 {
		return Seating{}
	}
	s.Budget -= Unit
	s.Aside++
	return s.open(s.draw(last, now), tollOf(last), Ahead, c, now)
}

// Begin gives a question its first seat, from a manifest that was just verified and that the witnesses
// cosigned at the time given. If the question is being spaced, it returns Kind None and how long to wait.
// If the Excess has no room for a draw from that manifest, it returns Kind None and no wait.
func (s *State) Begin(c Content, lot Lot, now, witnessed time.Time) (Seating, time.Duration) {
	s.expire(now, witnessed)
	c.pool = lot.Pool()
	r, own := s.route(c), s.In(c.pool)
	if r.step == openChat && own.Held != nil && own.Held.Pinned {
		return s.takeHeld(c, now), 0
	}
	// Any draw that is still held was made while this question waited for the servers. They chose when the
	// manifest came, so this question may not have it, and they will choose when it ends, so the draw is pinned.
	s.Pin(now)
	switch r.step {
	case retry, goOn, share:
		return s.take(r, c, now), 0
	case payToGoOn, payToOpen:
		if !own.Excess.mayMove(lot) {
			return Seating{}, 0
		}
		return s.pay(r, c, lot, now)
	case openChat, drawOwn:
	}
	if !own.Excess.mayDraw(lot, now) {
		return Seating{}, 0
	}
	if wait := s.wait(c.pool, now); wait > 0 {
		return Seating{}, wait
	}
	if r.step == openChat {
		return s.open(s.draw(lot, now), tollOf(lot), Free, c, now), 0
	}
	s.earn(c.pool, tollOf(lot), now)
	r.tie.reseat(s.draw(lot, now))
	r.tie.Drawn = s.latest(now)
	r.tie.Kin = 0 // It keeps its Moves, since it may have met those seats.
	q := s.seat(r.tie, Later, c, now)
	q.Kind = Free
	return q, 0
}

// Verified must be called for every view that the phone verifies, consistency proof included. It gives back what
// draws ahead have set aside, notes the seats that the manifest bars, and forgets what has expired.
func (s *State) Verified(m Manifest, now, witnessed time.Time) {
	s.Budget += s.Aside * Unit
	s.Aside = 0
	s.expire(now, witnessed)
	for i := range s.Ties {
		s.follow(&s.Ties[i], m, now)
	}
	for _, p := range s.pools() {
		if p.Held != nil {
			p.Held.Pick, _ = p.Excess.follow(p.Held.Pick, m, now)
		}
	}
}

// Restored is for a state that may be older than the device's last, and so may hold redraws that have been spent.
func (s *State) Restored() {
	s.Budget = min(s.Budget, 0)
	s.Aside = 0
}

// Funds is the budget together with what has been set aside from it. Only a paid move or a restore lowers it.
func (s *State) Funds() int { return s.Budget + s.Aside*Unit }

// Move takes a question away from the seat that failed it, and its chat with it. If another question of the chat,
// or an identical one, has already paid to move, this one follows for nothing. Otherwise it pays for a redraw, provided that the given
// number of redraws stays in the budget, or that the seat has been barred or failing for long enough to overdraw it.
// Other questions earn budget too, so the chat must also be within its own MaxMoves.
// The question has not moved if it returns the same seat and false.
func (s *State) Move(q Seating, lot Lot, reserve int, now time.Time) (moved Seating, paid bool) {
	tie := s.remember(q, now)
	s.follow(tie, lot, now)
	if tie.Seat != q.Seat {
		q.Pick = tie.Pick
		q.moves = tie.Moves
		return q, false
	}
	if tie.FailingSince.IsZero() || now.Before(tie.FailingSince) {
		tie.FailingSince = now
	}
	longBarred := !tie.BarredSince.IsZero() && now.Sub(tie.BarredSince) >= OverdraftAfter
	// Servers can fail a victim unseen, so that never shows a chat to more seats than it could have paid for.
	longFailing := now.Sub(tie.FailingSince) >= OverdraftAfter && tie.Moves < MaxMoves
	allowed := s.mayPay(tie, reserve) || (longBarred || longFailing) && s.mayOverdraw(tie)
	if !allowed || !s.redraw(tie, lot) {
		return q, false
	}
	for _, other := range s.group(tie.Group) {
		other.reseat(tie.Pick)
		other.Moves = tie.Moves
	}
	q.Pick = tie.Pick
	q.moves = tie.Moves
	return q, true
}

func (s *State) mayPay(tie *Tie, reserve int) bool {
	return s.budgetOf(tie) >= (1+reserve)*Unit && tie.Moves < MaxMoves
}

// mayOverdraw reports whether a tie may move once it has waited for OverdraftAfter.
func (s *State) mayOverdraw(tie *Tie) bool {
	return s.budgetOf(tie)-Unit >= MinBudget && tie.Moves < 2*MaxMoves
}

func (s *State) budgetOf(tie *Tie) int { return min(s.Budget, MaxBudget-int(s.In(tie.Pool).Debt)) }

// redraw pays to move a tie, unless there is no other seat, or the Excess has no room for so small a pool.
func (s *State) redraw(tie *Tie, lot Lot) bool {
	excess := &s.In(lot.Pool()).Excess
	if !excess.mayMove(lot) {
		return false
	}
	// A seat that is barred for its release may be drawn again, as any other: that draw is paid for and uniform.
	barred := !tie.BarredSince.IsZero()
	pick := lot.Pick()
	for pick.Seat == tie.Seat && !barred {
		if lot.Live() == 1 {
			return false
		}
		pick = lot.Pick()
	}
	excess.Sum += tollOf(lot).beyondFloor()
	if len(s.Others) > 0 {
		s.In(tie.Pool).Debt += Unit
	}
	s.Budget -= Unit
	tie.reseat(pick)
	tie.Moves++
	for i := range s.Ties {
		if kin := &s.Ties[i]; kin.Kin != 0 && kin.Kin == tie.Kin {
			kin.Moves = max(kin.Moves, tie.Moves)
		}
	}
	return true
}

// earn accounts for a chat's one free draw. Nothing else earns budget.
func (s *State) earn(pool PoolID, toll Toll, now time.Time) {
	own := s.In(pool)
	own.Excess.pay(toll, now)
	own.Debt -= min(own.Debt, 1)
	s.Budget = min(s.Budget+1, MaxBudget-s.Aside*Unit)
}

// open ties a new chat to its draw.
func (s *State) open(p Pick, toll Toll, kind Kind, c Content, now time.Time) Seating {
	s.earn(c.pool, toll, now)
	s.LastTie++
	s.noteGreeting(c)
	return s.seat(s.addTie(s.LastTie, p, now), kind, c, now)
}

func (s *State) draw(lot Lot, now time.Time) Pick {
	s.In(lot.Pool()).Alarm.drew(now)
	return lot.Pick()
}

// wait is how long until a pool's next free draw may be made.
func (s *State) wait(pool PoolID, now time.Time) time.Duration {
	unanswered := 0
	for i := range s.Ties {
		if s.Ties[i].Pool == pool {
			unanswered += s.Ties[i].unanswered()
		}
	}
	if unanswered >= MaxQuestions {
		return maxSpacing
	}
	return s.In(pool).Alarm.wait(now)
}

func (s *State) latest(now time.Time) time.Time {
	if now.Before(s.Clock) {
		return s.Clock
	}
	return now
}
