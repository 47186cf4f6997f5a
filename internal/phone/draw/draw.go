// Package draw decides which seat a question goes to.
//
// It guarantees that n new chats make at most 8 + n·33/32 draws whatever the servers do, and that
// nothing a server does after it has seen a draw decides whether that draw is used. A question
// that is not a chat request counts as a chat of one turn, and a sender's day of unnamed chat requests as one chat.
// The bound holds for those days by themselves, and for all other chats by themselves.
//
// A tie holds a chat to its seat. It follows what the app did and was told, never what merely reached the phone:
// servers that could end it behind the app's back would win a draw, and a seat that could prolong it would keep its victim.
//
// The package has no I/O and no clock. The caller passes the time and the randomness, and must store
// a changed State durably, under a lock, before it sends anything that names a seat.
// docs/protocol/client.md gives the rules in words.
package draw

import (
	"slices"
	"time"
)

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
	Daily   bool     // it is a sender's seat for the day
	// Rostered is a time of the shift that it was drawn from, or last checked against. Only a sender's tie and a held draw store it.
	Rostered time.Time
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
	// Waits holds, for each call that is waiting for the servers, the time by which it must end.
	Waits []time.Time
	// Ties are in the order of their last use. Shelved says that the caller keeps older ones apart, as Recall describes.
	Ties    []*Tie
	Shelved bool
	LastTie TieID
	// Clock is the latest time that both the phone and the witnesses had reached. It never goes back.
	Clock time.Time

	// These last for one change of the state. crowded says that the shelf has no room for more ties of the
	// question that Recall was given. ended holds the ties that have ended, and of which the shelf has a copy.
	crowded bool
	ended   []*Tie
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
	Later                // not drawn: that of the chat's earlier turns, or of the sender's earlier requests
)

// A Seating is a question's hold on its seat. The zero Seating has Kind None.
type Seating struct {
	Pick
	Kind Kind
	// Tie is the same for all turns of one named chat, and for all requests of a sender's day.
	Tie TieID
	// Continues reports that the question is a later turn of a named chat, whether or not it is also a retry.
	Continues bool
	// Crowded, with Kind None, reports that the device has no room to remember another chat of the question's sender.
	Crowded bool
	// Warned reports that the question is no retry, and took its seat while that pool's alarm was wary.
	Warned bool
	// FailingSince is its tie's. Before End the caller replaces it with when the question began to wait for a seat that is still out of reach, or zero.
	FailingSince time.Time
	Moves        uint8 // that its tie has paid for
	// Heard is for the caller to set before End, if the seat has sent part of an answer.
	Heard bool

	content Content
	request TieID // the request's own tie
}

// Claim gives a question the seat that is already its own: that of its chat or its sender, that of an identical
// unanswered question, or else the held draw. The caller must claim the moment that a question
// is asked, before anything that a server could delay. After Kind None it calls DrawAhead or Begin.
func (s *State) Claim(c Content, now time.Time) Seating {
	s.dropExpiredHolds(now)
	s.pinOthers(c.pool, now)
	r := s.route(c)
	switch {
	case c.recalls != nil:
		s.Pin(now)
		return s.retake(r, c, now)
	case r.step == openChat:
		if c.needsView || s.refuses(r, c) || !s.mayTakeHeld(c, now) {
			return Seating{}
		}
		return s.takeHeld(r, c, now)
	case r.step == retry || r.step == share || s.overdue(r, now):
		// The servers caused this retry, or could have ended this tie with a newer view. Neither may rid them of the held draw.
		s.Pin(now)
	default:
		// The servers have a say in whether a later turn makes a draw of its own, so none may take the held draw.
		s.In(c.pool).dropUnpinnedHold()
	}
	// A draw needs a manifest. And the phone's clock may have jumped, so Begin decides by the witnesses' whether a tie is over.
	if r.step == drawOwn || s.overdue(r, now) || s.refuses(r, c) || c.Daily() && c.needsView {
		return Seating{}
	}
	return s.take(r, c, now)
}

// overdue reports whether the tie that decides a route has ended by the phone's clock alone.
func (s *State) overdue(r route, now time.Time) bool {
	if request := s.requestOf(r.tie); r.step == retry && request != nil {
		return request.over(now)
	}
	return r.tie.over(now)
}

// refuses reports whether a request needs room for a new tie, and has none. A sender's tie always has room.
func (s *State) refuses(r route, c Content) bool {
	return s.crowded && !c.Daily() && (r.step == openChat || r.step == share)
}

// DrawAhead makes a new question's free draw from the last manifest that the phone verified, which the caller
// has found recent and full enough. It sets one redraw aside until Verified is called, and needs one more,
// because the fresh view may veto the draw. It returns Kind None if the question must wait for a view.
func (s *State) DrawAhead(c Content, last Lot, now time.Time) Seating {
	c.pool = last.Pool()
	r := s.route(c)
	if r.step != openChat || s.refuses(r, c) || s.In(c.pool).Held != nil || s.Budget < 2*Unit || s.In(c.account()).Alarm.wait(now) > 0 {
		return Seating{}
	}
	s.Budget -= Unit
	s.Aside++
	return s.open(r, s.draw(last, c.account(), now), tollOf(last), Ahead, c, now)
}

// Begin gives a question its first seat, from a manifest that was just verified and that the witnesses
// cosigned at the time given. If the question is being spaced, it returns Kind None and how long to wait.
// If the Excess has no room for a draw from that manifest, or the device none for another tie,
// it returns Kind None and no wait.
func (s *State) Begin(c Content, lot Lot, now, witnessed time.Time) (Seating, time.Duration) {
	s.expire(now, witnessed)
	c.pool = lot.Pool()
	r, own := s.route(c), s.In(c.account())
	if r.step == openChat && !s.refuses(r, c) && s.mayTakeHeld(c, now) && s.In(c.pool).Held.Pinned {
		return s.takeHeld(r, c, now), 0
	}
	// Any draw that is still held was made while this question waited for the servers. They chose when the
	// manifest came, so this question may not have it, and they will choose when it ends, so the draw is pinned.
	s.Pin(now)
	switch {
	case s.refuses(r, c):
		return Seating{Crowded: true}, 0
	case r.step != openChat && r.step != drawOwn:
		return s.take(r, c, now), 0
	case !own.Excess.mayDraw(tollOf(lot), c.Daily(), now):
		return Seating{}, 0
	}
	if wait := own.Alarm.wait(now); wait > 0 {
		return Seating{}, wait
	}
	pick := s.draw(lot, c.account(), now)
	if r.step == openChat {
		return s.open(r, pick, tollOf(lot), Free, c, now), 0
	}
	s.earn(c.pool, tollOf(lot), now)
	r.tie.reseat(pick, r.tie.Moves) // It keeps its Moves, since it may have met those seats.
	r.tie.Drawn = s.latest(now)
	q := s.seat(r, Later, c, now)
	q.Kind = Free
	return q, 0
}

// Verified must be called for every view that the phone verifies, consistency proof included. It gives back what
// draws ahead have set aside, notes the seats that the manifest bars, and forgets what has expired.
func (s *State) Verified(m Manifest, now, witnessed time.Time) {
	s.Budget += s.Aside * Unit
	s.Aside = 0
	s.expire(now, witnessed)
	for _, tie := range s.Ties {
		s.follow(tie, m, now)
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

// earn accounts for one free draw. Nothing else earns budget.
func (s *State) earn(account PoolID, toll Toll, now time.Time) {
	own := s.In(account)
	own.Excess.pay(toll, account.isSenders(), now)
	own.Debt -= min(own.Debt, 1)
	s.Budget = min(s.Budget+1, MaxBudget-s.Aside*Unit)
}

func (s *State) draw(lot Lot, account PoolID, now time.Time) Pick {
	s.In(account).Alarm.drew(now)
	return lot.Pick()
}

func (s *State) latest(now time.Time) time.Time {
	return slices.MaxFunc([]time.Time{now, s.Clock}, time.Time.Compare)
}
