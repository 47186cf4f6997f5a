package draw

import (
	"cmp"
	"slices"
	"time"
)

const (
	// TieLife is how long a chat keeps its seat after its draw, and an unanswered question after its first failure.
	TieLife = 24 * time.Hour
	// TieIdle is how long a chat keeps its seat without a turn.
	TieIdle = time.Hour
	// MaxQuestions bounds a pool's unanswered questions. At the bound new draws wait, since forgetting would give free ones.
	MaxQuestions = 4096
	// VerdictLife is how long a request keeps its seat after a node has refused it, or answered it with nothing.
	// That outlasts an SDK's retries.
	VerdictLife = 10 * time.Minute
	// MaxChats bounds the chats that are remembered, and likewise the verdicts. It is twice an account's default
	// quota for a day. At the bound the longest idle chat is forgotten, first among those that have had only one turn.
	MaxChats = 4096
	// MaxMarks bounds the marks of one chat. Those of its first turn stay, and then those of its last turns.
	MaxMarks = 96
	// MaxMoves is how often one chat may pay to move. It may do so as often again from seats that have long been barred.
	MaxMoves = MaxBudget / Unit

	firstTurnMarks = 2 + maxPieces + len(openings) + 1 + 3 // the last three are those of markOpening
	// witnessLag is how far the phone's clock may run ahead of the witnesses' and still end ties.
	witnessLag = time.Minute
)

// A TieID numbers a device's ties from 1.
type TieID uint64

// A Tie holds a chat, and those of its questions that have no answer, to one seat.
type Tie struct {
	ID TieID
	// Name is the digest of the app's name for the chat, or zero. A named chat has no marks.
	Name Digest
	Pick
	Sharing
	// Kin is the same for ties that may all be one chat's, or zero. They count their Moves together.
	Kin   TieID
	Drawn time.Time // when the chat had its free draw
	Used  time.Time // when a turn last began or ended
	// BarredSince is when the first of an unbroken run of verified manifests barred the seat, or zero.
	BarredSince time.Time
	// FailingSince is when a question first wanted to leave the seat and could not, since the seat last answered, or zero.
	FailingSince time.Time
	Moves        uint8  // that the chat has paid for
	Continued    bool   // it has had a later turn
	Marks        []Mark // by which later turns are known, oldest first
	Sender       Mark   // of an unnamed chat
	// Last is the mark of the newest turn's user message, and Answer that of the newest answer alone. Either may be zero.
	Last, Answer Mark
	// Asked is the last Answer that came back in a request. It counts while a question is unanswered,
	// since the app may drop an answer that the servers cut.
	Asked     Mark
	Questions []Question
}

// A Question is one that is in flight, or that ended without the app having its answer.
type Question struct {
	// Digest covers the user's messages of an unnamed chat's request, and Setting its other messages.
	// For any other request Digest covers everything. A zero Setting, as older states may have, stands for any.
	Digest  Digest
	Setting Mark
	Sender  Mark
	Started time.Time // zero unless it is in flight, or its process died
	Expiry  time.Time
	Failed  bool // so Expiry counts from its first failure, and no retry moves it
	Counted bool // toward the alarm, which counts a question once however often it is retried
	Settled bool // it last ended as Settled
	Second  bool // it goes on from its chat's opening, which other chats may share
	Shown   bool // a seat may have read it
	// Replaced says that a request with the same user's words has paid for a draw, so the next one need not.
	Replaced bool
}

func (q *Question) inFlight() bool { return !q.Started.IsZero() }

// failed reports whether a question has ended with neither an answer nor a verdict.
func (q *Question) failed() bool { return !q.inFlight() && !q.Settled }

// NewestChat returns the pool's chat that is most likely to go on, so that Prepare can refresh its bundle.
func (s *State) NewestChat(pool PoolID, now time.Time) (TieID, Pick, bool) {
	for _, tie := range slices.Backward(s.Ties) {
		if tie.Pool == pool && tie.isChat() && !tie.chatOver(now) {
			return tie.ID, tie.Pick, true
		}
	}
	return 0, Pick{}, false
}

// isSecond reports whether a request goes on from the turn that its chat first went on from.
func (s *State) isSecond(tie *Tie, c Content) bool {
	return len(c.earlier) > 0 && slices.Contains(tie.Marks, s.mark(c.earlier[c.newest()].passedHash()))
}

// seat records that a question is in flight under a tie.
func (s *State) seat(tie *Tie, kind Kind, c Content, now time.Time) Seating {
	continues := kind == Later || tie.named() && tie.Continued || s.continuedBy(tie, c)
	digest := s.digest(c)
	if c.chat && !tie.Continued {
		s.markOpening(tie, kind, c)
	}
	if kind == Later {
		// The user has gone on, so the chat's earlier questions are over. A bad seat could otherwise
		// break off its answer to an opening that all chats share, or never end it, and so keep them all.
		tie.keepQuestions(func(q Question) bool { return q.Digest == digest && !q.Settled })
		tie.Continued = true
		s.endSharing(tie)
		if c.chat && slices.Contains(s.answerMarks(c), tie.Answer) {
			tie.Asked = tie.Answer
		}
	}
	if c.named() {
		tie.Name = s.marker()(c.name)
	}
	q := Seating{Pick: tie.Pick, Kind: kind, Tie: tie.ID, Continues: continues, content: c, moves: tie.Moves}
	tie = s.remember(q, now)
	question := tie.question(digest)
	// One that was in flight may belong to a process that died before it could say so.
	question.Shown = question.Shown || question.inFlight()
	question.Started, question.Setting, question.Second, question.Replaced = now, s.setting(c), s.isSecond(tie, c), false
	tie.Used = s.latest(now)
	if c.chat {
		// The next turn must find this one even if its stream is still open, or its process has died.
		tie.mark(len(tie.Marks), s.marks(append(slices.Clip(c.words), openHash(c.last)))...)
		tie.Last = s.mark(messageHash(c.last))
	}
	if tie.isChat() {
		s.forgetIdlestChat()
	}
	return q
}

// markOpening records what tells a chat from others that open with the same words:
// its system messages, and then its first turn as the app has kept it. No seat has a say in the first.
func (s *State) markOpening(tie *Tie, kind Kind, c Content) {
	if kind != Later {
		tie.mark(len(tie.Marks), s.mark(c.system))
		return
	}
	// A tool's result is a later turn too, but the answer that it belongs to is not whole yet.
	if turn := c.earlier[c.newest()]; turn.message != messageHash(c.last) {
		tie.mark(len(tie.Marks), s.mark(turn.passedHash()), s.mark(turn.keptHash()))
	}
}

// remember returns a question's tie, which it makes the newest. It puts back the tie or the question
// if they have gone: an identical question may have been answered meanwhile.
func (s *State) remember(q Seating, now time.Time) *Tie {
	digest := s.digest(q.content)
	i := slices.IndexFunc(s.Ties, func(t Tie) bool { return t.ID == q.Tie })
	if i < 0 {
		s.addTie(q.Tie, q.Pick, now).Moves = q.moves
	} else {
		tie := s.Ties[i]
		s.Ties = append(slices.Delete(s.Ties, i, i+1), tie)
	}
	tie := &s.Ties[len(s.Ties)-1]
	if tie.question(digest) == nil {
		s.addQuestion(tie, q.content, now)
	}
	sender := s.sender(q.content)
	if tie.question(digest).Sender = sender; q.content.chat {
		tie.Sender = sender
	}
	return tie
}

func (s *State) addQuestion(tie *Tie, c Content, now time.Time) *Question {
	tie.Questions = append(tie.Questions, Question{Digest: s.digest(c), Setting: s.setting(c), Expiry: s.latest(now).Add(MaxFlight + TieLife)})
	return &tie.Questions[len(tie.Questions)-1]
}

func (s *State) addTie(id TieID, p Pick, now time.Time) *Tie {
	s.Ties = append(s.Ties, Tie{ID: id, Pick: p, Drawn: s.latest(now), Used: s.latest(now)})
	return &s.Ties[len(s.Ties)-1]
}

// forgetIdlestChat keeps the chats within MaxChats. The newest tie is the one in use, and always stays.
func (s *State) forgetIdlestChat() {
	chats, idlest := 1, -1
	for i := range len(s.Ties) - 1 {
		tie := &s.Ties[i]
		if !tie.isChat() {
			continue
		}
		chats++
		if idlest < 0 || s.Ties[idlest].Continued && !tie.Continued {
			idlest = i
		}
	}
	if chats > MaxChats {
		s.Ties[idlest].forgetChat()
		s.dropEmptyTies()
	}
}

// forgetOldVerdicts keeps the verdicts within MaxChats.
func (s *State) forgetOldVerdicts() {
	verdicts := 0
	for i := range slices.Backward(s.Ties) {
		s.Ties[i].keepQuestions(func(q Question) bool {
			if q.Settled {
				verdicts++
			}
			return !q.Settled || verdicts <= MaxChats
		})
	}
	s.dropEmptyTies()
}

func (s *State) dropEmptyTies() {
	s.Ties = slices.DeleteFunc(s.Ties, func(t Tie) bool { return !t.isChat() && len(t.Questions) == 0 })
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
		for j := range tie.Questions {
			q := &tie.Questions[j]
			q.Started = earliest(q.Started, now)
			q.Expiry = earliest(q.Expiry, furthest.Add(MaxFlight+TieLife))
		}
		tie.keepQuestions(func(q Question) bool {
			return !agreed.After(q.Expiry) || agreed.Sub(q.Started) <= MaxFlight
		})
		if tie.chatOver(agreed) {
			tie.forgetChat()
		}
	}
	s.dropEmptyTies()
}

func earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// kin returns the tie's Kin, and starts one if it has none.
func (t *Tie) kin() TieID {
	t.Kin = cmp.Or(t.Kin, t.ID)
	return t.Kin
}

func (t *Tie) reseat(p Pick) { t.Pick, t.BarredSince, t.FailingSince = p, time.Time{}, time.Time{} }

func (t *Tie) named() bool { return t.Name != Digest{} }

// isChat reports whether a later turn could find the tie.
func (t *Tie) isChat() bool { return t.named() || len(t.Marks) > 0 }

func (t *Tie) idle(now time.Time) bool { return now.Sub(t.Used) > TieIdle }

// chatOver reports whether a chat has lost its seat. One that is owed an answer does not go idle,
// or the servers could win it a new draw by an hour's denial.
func (t *Tie) chatOver(now time.Time) bool {
	return t.idle(now) && t.unanswered() == 0 || now.Sub(t.Drawn) > TieLife
}

func (t *Tie) forgetChat() {
	t.Name, t.Marks = Digest{}, nil
	t.Last, t.Answer, t.Asked = Mark{}, Mark{}, Mark{}
}

// unanswered counts the questions that have had neither an answer nor a verdict.
func (t *Tie) unanswered() int {
	n := 0
	for _, q := range t.Questions {
		if !q.Settled {
			n++
		}
	}
	return n
}

func (t *Tie) question(d Digest) *Question {
	return t.first(func(q Question) bool { return q.Digest == d })
}

// second returns the chat's second turn if that has had no answer.
func (t *Tie) second() *Question { return t.first(func(q Question) bool { return q.Second }) }

func (t *Tie) first(test func(Question) bool) *Question {
	if i := slices.IndexFunc(t.Questions, test); i >= 0 {
		return &t.Questions[i]
	}
	return nil
}

func (t *Tie) keepQuestions(keep func(Question) bool) {
	t.Questions = slices.DeleteFunc(t.Questions, func(q Question) bool { return !keep(q) })
}

// closeTurn puts the marks of a turn's answer in place of its open mark.
func (t *Tie) closeTurn(open Mark, answer []Mark) {
	at := slices.Index(t.Marks, open)
	if at < 0 {
		at = len(t.Marks)
	} else {
		t.Marks = slices.Delete(t.Marks, at, at+1)
	}
	t.mark(at, answer...)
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

// follow notes what a verified manifest says of a tie's seat.
func (s *State) follow(t *Tie, m Manifest, now time.Time) {
	pick, allowed := s.In(t.Pool).Excess.follow(t.Pick, m, now)
	switch {
	case allowed:
		t.Pick = pick
		t.BarredSince = time.Time{}
	case t.BarredSince.IsZero() || now.Before(t.BarredSince):
		t.BarredSince = now
	}
}
