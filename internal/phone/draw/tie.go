package draw

import (
	"slices"
	"time"
)

const (
	// TieLife is how long a chat or a sender keeps its seat after its draw, and an unanswered request after its first failure.
	TieLife = 24 * time.Hour
	// TieIdle is how long a named chat keeps its seat without a turn.
	TieIdle = time.Hour
	// VerdictLife is how long a request keeps its seat after a node has refused it, or answered it with nothing.
	// That outlasts an SDK's retries.
	VerdictLife = 10 * time.Minute
	// MaxMoves is how often one chat may pay to move. It may do so as often again from seats that have long been barred.
	MaxMoves = MaxBudget / Unit
	// MaxDailyMoves is how often a sender's tie may pay to move, overdraft included.
	MaxDailyMoves = 2

	// strandedAfter outlasts the eviction of a seat that is still there.
	strandedAfter = 15 * time.Second
	// witnessLag is how far the phone's clock may run ahead of the witnesses' and still end ties.
	witnessLag = time.Minute
)

// A TieID numbers a device's ties from 1.
type TieID uint64

// A Subject is what a tie holds to its seat.
type Subject uint8

// The subjects. A request of a named chat has two ties, its chat's and its own. An unnamed chat request has only its sender's.
const (
	OfRequest Subject = iota // a request that is in flight or ended without an answer, and any identical one of its sender
	OfChat                   // a named chat
	OfSender                 // all unnamed chat requests of the senders in one slot
)

// A Tie holds its subject to one seat.
type Tie struct {
	ID  TieID
	Of  Subject
	Key Digest // of the request's messages, the chat's name or the sender's slot
	// Sender is the request's, or that of the chat's last request. A sender's own tie has none.
	Sender Mark
	Pick
	Moves uint8     // that it has paid for
	Drawn time.Time // when it had its free draw
	Used  time.Time // when a request last began or ended
	// Started is when its last request began. It is zero once a request has ended, and stays if the process has died.
	Started time.Time
	// BarredSince is when the first of an unbroken run of verified manifests barred the seat, or zero.
	BarredSince time.Time
	// FailingSince is when a request first wanted to leave the seat and could not, or waited there in vain for its answer, since the seat last answered, or zero.
	FailingSince time.Time
	// Counted says that a request's or a sender's failure has counted toward the alarm, which no retry does again.
	Counted bool
	// Shelved says that the shelf holds an older copy, which must go when the tie ends.
	Shelved bool

	// These are a request's.
	Expiry  time.Time
	Failed  bool // so Expiry counts from its first failure, and no retry moves it
	Claimed bool // its draw belongs to a named chat, so any other chat that shares it is Displaced

	// These are a chat's. Request and Asked are the ID and the Key of its last request's tie, or zero once that is answered.
	Request   TieID
	Asked     Digest
	Owed      bool // that request has had neither an answer nor a verdict
	Continued bool // the chat has had a later turn
	Displaced bool // it shares another's draw, so its next turn must go to a draw of its own
}

// NewestChat returns the seat in a pool that is most likely to get another turn, so that Prepare can refresh its bundle.
func (s *State) NewestChat(pool PoolID, now time.Time) (TieID, Pick, bool) {
	for _, tie := range slices.Backward(s.Ties) {
		if tie.Pool == pool && tie.Of != OfRequest && !tie.over(now) {
			return tie.ID, tie.Pick, true
		}
	}
	return 0, Pick{}, false
}

// find returns the tie of a chat or a sender in a pool, or nil.
func (s *State) find(key Digest, pool PoolID) *Tie {
	return s.first(func(t *Tie) bool { return t.Key == key && t.Of != OfRequest && t.Pool == pool })
}

// exactly returns a tie that was found before, or nil if it has ended.
func (s *State) exactly(key Digest, id TieID) *Tie {
	return s.first(func(t *Tie) bool { return t.ID == id && t.Key == key })
}

func (s *State) first(test func(*Tie) bool) *Tie {
	if i := slices.IndexFunc(s.Ties, test); i >= 0 {
		return s.Ties[i]
	}
	return nil
}

// add gives a new tie its ID, unless it has one, and its times.
func (s *State) add(t Tie, now time.Time) *Tie {
	if t.ID == 0 {
		s.LastTie++
		t.ID = s.LastTie
	}
	if t.Used = s.latest(now); t.Drawn.IsZero() {
		t.Drawn = t.Used
	}
	if t.Of == OfRequest {
		t.Expiry = t.Used.Add(MaxFlight + TieLife)
	}
	s.Ties = append(s.Ties, &t)
	return &t
}

// use makes a tie the newest, and records when its request began, or with the zero time that it has ended.
func (s *State) use(t *Tie, started, now time.Time) {
	t.Started, t.Used = started, s.latest(now)
	s.Ties = append(slices.DeleteFunc(s.Ties, func(other *Tie) bool { return other == t }), t)
}

// drop ends the ties that pass a test.
func (s *State) drop(test func(*Tie) bool) {
	s.Ties = slices.DeleteFunc(s.Ties, func(t *Tie) bool {
		ends := test(t)
		if ends && t.Shelved {
			s.ended = append(s.ended, t)
		}
		return ends
	})
}

// expire ends old ties. It goes by the witnesses' time as well as the phone's,
// so that a clock that jumps ahead does not turn retries and later turns into new questions.
func (s *State) expire(now, witnessed time.Time) {
	agreed := earliest(now, witnessed.Add(witnessLag))
	s.Clock = s.latest(agreed)
	s.drop(func(t *Tie) bool {
		t.Started = earliest(t.Started, now)
		t.clamp(s.Clock)
		return t.over(agreed)
	})
}

// clamp corrects times that were written while the phone's clock was far ahead. No honest time lies so far past the agreed one.
func (t *Tie) clamp(clock time.Time) {
	furthest := clock.Add(MaxFlight)
	t.Drawn, t.Used, t.Rostered = earliest(t.Drawn, furthest), earliest(t.Used, furthest), earliest(t.Rostered, furthest)
	t.Expiry = earliest(t.Expiry, furthest.Add(MaxFlight+TieLife))
}

// over reports whether a tie has run out. A chat that is owed an answer does not go idle,
// or the servers could win it a new draw by an hour's denial. Nothing but its draw's time ends a sender's tie.
func (t *Tie) over(now time.Time) bool {
	if t.Of == OfRequest {
		return now.After(t.Expiry) && !t.inFlight(now)
	}
	return now.Sub(t.Drawn) > TieLife || t.Of == OfChat && !t.Owed && now.Sub(t.Used) > TieIdle
}

func (t *Tie) inFlight(now time.Time) bool {
	return !t.Started.IsZero() && now.Sub(t.Started) <= MaxFlight
}

func earliest(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }

// fail notes that the tie's seat has been failing since a time, unless an earlier one is on record.
func (t *Tie) fail(since time.Time) {
	if t.FailingSince.IsZero() || since.Before(t.FailingSince) {
		t.FailingSince = since
	}
}

func (t *Tie) reseat(p Pick, moves uint8) {
	p.Daily = t.Of == OfSender
	t.Pick, t.Moves, t.BarredSince, t.FailingSince = p, moves, time.Time{}, time.Time{}
}

// movesWith reports whether two ties hold one request: they are its own, or those of chats that have asked it.
func (t *Tie) movesWith(other *Tie) bool {
	request := func(t *Tie) (Digest, TieID) {
		if t.Request != 0 {
			return t.Asked, t.Request
		}
		return t.Key, t.ID
	}
	key, id := request(t)
	otherKey, otherID := request(other)
	return key == otherKey && id == otherID
}

// follow notes what a verified manifest says of a tie's seat.
func (s *State) follow(t *Tie, m Manifest, now time.Time) {
	pick, allowed := s.In(t.Account()).Excess.follow(t.Pick, m, now)
	switch {
	case allowed:
		t.Pick = pick
		t.BarredSince = time.Time{}
	case t.BarredSince.IsZero() || now.Before(t.BarredSince):
		t.BarredSince = now
	}
}
