package draw

import (
	"slices"
	"time"
)

const (
	// TieLife is how long a chat keeps its seat after its draw, and an unanswered question after its first failure.
	TieLife = 24 * time.Hour
	// TieIdle is how long a chat keeps its seat without a turn.
	TieIdle = time.Hour
	// MaxQuestions bounds the unanswered questions. At the bound new draws wait, since forgetting would give free ones.
	MaxQuestions = 4096
	// MaxChats bounds the chats that are remembered. At the bound the longest idle one is forgotten.
	MaxChats = 1024
	// MaxMarks bounds the marks of one chat. Those of its first turn stay, and then those of its last turns.
	MaxMarks = 48

	firstTurnMarks = len(openings) + 1
	// witnessLag is how far the phone's clock may run ahead of the witnesses' and still end ties.
	witnessLag = time.Minute
)

// A TieID numbers a device's ties from 1.
type TieID uint64

// A Tie holds a chat, and those of its questions that have no answer, to one seat.
type Tie struct {
	ID TieID
	Pick
	Drawn time.Time // when the chat had its free draw
	Used  time.Time // when a turn last began or ended
	// BarredSince is when the first of an unbroken run of verified manifests barred the seat, or zero.
	BarredSince time.Time
	Marks       []Mark // by which later turns are known, oldest first
	Questions   []Question
}

// A Question is one that is in flight, or that ended without an answer.
type Question struct {
	Digest  Digest
	Started time.Time // zero unless it is in flight, or its process died
	Expiry  time.Time
	Failed  bool // so Expiry counts from its first failure, and no retry moves it
	Counted bool // toward the alarm, which counts a question once however often it is retried
}

// NewestChat returns the chat that is most likely to go on, so that Prepare can refresh its bundle.
func (s *State) NewestChat(now time.Time) (TieID, Pick, bool) {
	for _, tie := range slices.Backward(s.Ties) {
		if len(tie.Marks) > 0 && !tie.chatOver(now) {
			return tie.ID, tie.Pick, true
		}
	}
	return 0, Pick{}, false
}

// match finds the tie that a question belongs to, if any, and says whether as a Retry or a Later turn.
func (s *State) match(c Content) (*Tie, Kind) {
	digest := s.digest(c)
	for i := range s.Ties {
		if s.Ties[i].question(digest) != nil {
			return &s.Ties[i], Retry
		}
	}
	if tie := s.chatOf(c); tie != nil {
		return tie, Later
	}
	return nil, None
}

// chatOf returns the chat that shares the most marks with a question's earlier turns, and of equals the one
// that opened last. Chats often open alike, and each must keep its own seat. Servers have no say in that order.
func (s *State) chatOf(c Content) *Tie {
	var best *Tie
	most := 0
	earlier := s.marks(c.earlier)
	for i := range s.Ties {
		tie := &s.Ties[i]
		shared := tie.shared(earlier)
		if shared > most || shared == most && best != nil && tie.ID > best.ID {
			best, most = tie, shared
		}
	}
	return best
}

// overdue reports whether a match has ended by the phone's clock alone.
func (s *State) overdue(tie *Tie, kind Kind, c Content, now time.Time) bool {
	if kind == Retry {
		return now.After(tie.question(s.digest(c)).Expiry)
	}
	return tie.chatOver(now)
}

// seat records that a question is in flight under a tie.
func (s *State) seat(tie *Tie, kind Kind, c Content, now time.Time) Seating {
	continues := tie.shared(s.marks(c.earlier)) > 0
	if kind == Later {
		// The user has gone on, so the chat's earlier questions are over. A bad seat could otherwise
		// break off its answer to an opening that all chats share, or never end it, and so keep them all.
		tie.Questions = nil
	}
	q := Seating{Pick: tie.Pick, Kind: kind, Tie: tie.ID, Continues: continues, content: c}
	tie = s.remember(q, now)
	tie.question(s.digest(c)).Started = now
	tie.Used = s.latest(now)
	if c.chat {
		// The next turn must find this one even if its stream is still open, or its process has died.
		tie.mark(len(tie.Marks), s.openMark(c))
		s.forgetIdlestChat()
	}
	return q
}

// remember returns a question's tie, which it makes the newest. It puts back the tie or the question
// if they have gone: a question with the same user messages may have been answered meanwhile.
func (s *State) remember(q Seating, now time.Time) *Tie {
	digest := s.digest(q.content)
	i := slices.IndexFunc(s.Ties, func(t Tie) bool { return t.ID == q.Tie })
	if i < 0 {
		s.addTie(q.Tie, q.Pick, now)
	} else {
		tie := s.Ties[i]
		s.Ties = append(slices.Delete(s.Ties, i, i+1), tie)
	}
	tie := &s.Ties[len(s.Ties)-1]
	if tie.question(digest) == nil {
		for i := range s.Ties {
			s.Ties[i].keepQuestions(func(other Question) bool { return other.Digest != digest })
		}
		tie.Questions = append(tie.Questions, Question{Digest: digest, Expiry: s.latest(now).Add(MaxFlight + TieLife)})
	}
	return tie
}

func (s *State) addTie(id TieID, p Pick, now time.Time) *Tie {
	s.Ties = append(s.Ties, Tie{ID: id, Pick: p, Drawn: s.latest(now), Used: s.latest(now)})
	return &s.Ties[len(s.Ties)-1]
}

func (s *State) forgetIdlestChat() {
	chats := 0
	for i := range slices.Backward(s.Ties) {
		if len(s.Ties[i].Marks) == 0 {
			continue
		}
		chats++
		if chats > MaxChats {
			s.Ties[i].Marks = nil
		}
	}
	s.dropEmptyTies()
}

func (s *State) dropEmptyTies() {
	s.Ties = slices.DeleteFunc(s.Ties, func(t Tie) bool { return len(t.Marks) == 0 && len(t.Questions) == 0 })
}

// expire ends old ties. It goes by the witnesses' time as well as the phone's,
// so that a clock that jumps ahead does not turn retries and later turns into new questions.
func (s *State) expire(now, witnessed time.Time) {
	agreed := earliest(now, witnessed.Add(witnessLag))
	s.Clock = s.latest(agreed)
	// No honest time lies this far past the clock, so one that does was written while the phone's was far ahead.
	furthest := s.Clock.Add(MaxFlight)
	for i := range s.Ties {
		tie := &s.Ties[i]
		tie.Drawn = earliest(tie.Drawn, furthest)
		tie.Used = earliest(tie.Used, furthest)
		if tie.chatOver(agreed) {
			tie.Marks = nil
		}
		for j := range tie.Questions {
			q := &tie.Questions[j]
			q.Started = earliest(q.Started, now)
			q.Expiry = earliest(q.Expiry, furthest.Add(MaxFlight+TieLife))
		}
		tie.keepQuestions(func(q Question) bool {
			return !agreed.After(q.Expiry) || agreed.Sub(q.Started) <= MaxFlight
		})
	}
	s.dropEmptyTies()
}

func earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func (t *Tie) chatOver(now time.Time) bool {
	return now.Sub(t.Used) > TieIdle || now.Sub(t.Drawn) > TieLife
}

func (t *Tie) question(d Digest) *Question {
	for i := range t.Questions {
		if t.Questions[i].Digest == d {
			return &t.Questions[i]
		}
	}
	return nil
}

func (t *Tie) keepQuestions(keep func(Question) bool) {
	t.Questions = slices.DeleteFunc(t.Questions, func(q Question) bool { return !keep(q) })
}

func (t *Tie) shared(marks []Mark) int {
	n := 0
	for _, m := range marks {
		if slices.Contains(t.Marks, m) {
			n++
		}
	}
	return n
}

// closeTurn puts the marks of a turn's answer in place of its open mark. It reports whether a later turn has begun.
func (t *Tie) closeTurn(open Mark, answer []Mark) (followed bool) {
	at := slices.Index(t.Marks, open)
	if at < 0 {
		t.mark(len(t.Marks), answer...)
		return false
	}
	t.Marks = slices.Delete(t.Marks, at, at+1)
	followed = at < len(t.Marks)
	t.mark(at, answer...)
	return followed
}

// mark inserts those of the marks that the tie lacks.
func (t *Tie) mark(at int, marks ...Mark) {
	for _, m := range marks {
		if !slices.Contains(t.Marks, m) {
			t.Marks = slices.Insert(t.Marks, at, m)
			at++
		}
	}
	if excess := len(t.Marks) - MaxMarks; excess > 0 {
		t.Marks = slices.Delete(t.Marks, firstTurnMarks, firstTurnMarks+excess)
	}
}

// follow notes what a verified manifest says of the tie's seat.
func (t *Tie) follow(lot Lot, now time.Time) {
	pick, allowed := lot.Follow(t.Pick)
	switch {
	case allowed:
		t.Pick = pick
		t.BarredSince = time.Time{}
	case t.BarredSince.IsZero() || now.Before(t.BarredSince):
		t.BarredSince = now
	}
}
