package check

import (
	"slices"
	"time"
	"unique"

	"larchmere.example/blindlot/drill/record"
)

// A question is what must be kept of one until the nodes' notes have been read.
type question struct {
	first, count uint32 // its part of checker.attempts
	seat         uint32 // that its answer names
	purpose      record.Purpose
	answered     bool
	// resent says that the client sent it more than once, within one call.
	resent bool
}

type attempt struct {
	token       token
	measurement unique.Handle[digest]
	key         uint64
	seat        uint32
	started     bool
	// unsent is the phone's last word on the attempt's token in this question: that it never left, and may serve another.
	unsent bool
	opened uint8
}

// A token is half of a token's digest, which is still too long to collide by chance.
type token [16]byte

func tokenOf(d digest) token { return token(d[:]) }

// anonymous is all that a node may be told of a drill's question or chat besides its body.
var anonymous = []string{"POST /v1/ask\r\n", "POST /v1/chat/completions\r\nContent-Type: application/json\r\n"}

func (c *checker) attemptsOf(q question) []attempt { return c.attempts[q.first:][:q.count] }

// asked checks how a question ended, and keeps its attempts.
func (c *checker) asked(q *record.Question) {
	if _, twice := c.questions[q.ID]; twice {
		c.broke(WrongAnswers, "question %d ended twice", q.ID)
	}
	switch q.Result {
	case record.Wrong:
		c.broke(WrongAnswers, "question %d got bytes that are not its answer", q.ID)
	case record.Truncated:
		c.broke(WrongAnswers, "the answer to question %d was cut short without an error", q.ID)
	case record.Hung:
		c.broke(NoOutcome, "question %d got neither an answer nor an error", q.ID)
	case record.Answered:
		if n := len(q.Attempts); n == 0 {
			c.broke(Fallbacks, "question %d was answered without being sealed", q.ID)
		} else if last := q.Attempts[n-1]; last.Seat != q.Seat || !last.Started {
			c.broke(WrongAnswers, "question %d was answered by seat %d, and not in reply to its last attempt, at seat %d", q.ID, q.Seat, last.Seat)
		}
	default:
	}

	c.questions[q.ID] = question{
		first: uint32(len(c.attempts)), count: uint32(len(q.Attempts)), seat: q.Seat,
		purpose: q.Purpose, answered: q.Result == record.Answered && len(q.Attempts) > 0,
		resent: q.Restarts == 0 && len(q.Attempts) > 1,
	}
	for i, a := range q.Attempts {
		switch {
		case a.Outcomes == 0:
			c.broke(NoOutcome, "attempt %d of question %d never ended", i+1, q.ID)
		case a.Outcomes > 1:
			c.broke(WrongAnswers, "attempt %d of question %d ended %d times", i+1, q.ID, a.Outcomes)
		case a.Error == "" && i < len(q.Attempts)-1:
			c.broke(WrongAnswers, "question %d was sent again after a whole answer", q.ID)
		}
		if slices.ContainsFunc(q.Attempts[:i], func(b record.Attempt) bool { return b.Token == a.Token && b.Started }) {
			c.broke(MarkedDevices, "question %d sealed again with a token that it knew to be spent", q.ID)
		}
		// After an earlier attempt at the same seat, it may have been that one's token that started the answer.
		again := slices.ContainsFunc(q.Attempts[:i], func(b record.Attempt) bool { return b.Seat == a.Seat })
		unsent := false
		for _, b := range q.Attempts[i:] {
			if b.Token == a.Token {
				unsent = b.Unsent
			}
		}
		if unsent && slices.ContainsFunc(q.Attempts, func(b record.Attempt) bool { return b.Token == a.Token && !b.Unsent }) && q.Purpose == record.Ordinary {
			c.broke(MarkedDevices, "question %d took a token for unsent that it had sent before", q.ID)
		}
		c.attempts = append(c.attempts, attempt{
			token: tokenOf(a.Token), measurement: unique.Make(a.Measurement), key: a.Key, seat: a.Seat, started: a.Started && !again, unsent: unsent,
		})
	}
}

// opened matches a node's note with the attempt that was sealed to it.
func (c *checker) opened(r *record.Opened) {
	c.notes++
	if !slices.Contains(anonymous, r.Request) {
		c.broke(MarkedDevices, "seat %d was told %q with question %d", r.Seat, r.Request, r.Question)
	}
	c.ran(r)
	// A phone that has lost a reply seals again with the same token, perhaps to the seat's next release. The key tells which was opened.
	attempts := c.attemptsOf(c.questions[r.Question])
	paid := func(a attempt) bool { return a.seat == r.Seat && a.token == tokenOf(r.Token) }
	for i, a := range slices.Backward(attempts) {
		if !paid(a) || a.key != r.Key {
			continue
		}
		const enough = 100
		if attempts[i].opened = min(a.opened+1, enough); a.measurement.Value() != c.releases[r.Release] {
			c.broke(UnverifiedSeals, "question %d was sealed to %.6x, and opened at seat %d by release %s", r.Question, a.measurement.Value(), r.Seat, r.Release)
		}
		return
	}
	if slices.ContainsFunc(attempts, paid) {
		c.broke(UnverifiedSeals, "seat %d opened question %d with a key that its phone did not verify", r.Seat, r.Question)
	} else {
		c.broke(Fallbacks, "seat %d opened question %d, which was never sealed to that seat with that token", r.Seat, r.Question)
	}
}

// A runKey names a question at one seat, and a run is its inference there.
type (
	runKey struct {
		question record.ID
		seat     uint32
	}
	run struct {
		process uint32
		ends    time.Duration
	}
)

// ran checks that no node started a question that it was still answering.
func (c *checker) ran(r *record.Opened) {
	if !c.questions[r.Question].resent {
		return
	}
	key := runKey{r.Question, r.Seat}
	if last, ok := c.runs[key]; ok && last.process == r.Process && r.At < last.ends {
		c.broke(RanTwice, "seat %d started question %d again while it was answering it", r.Seat, r.Question)
	}
	c.runs[key] = run{r.Process, r.At + r.Service}
}

func (c *checker) released(r *record.Released) {
	key := runKey{r.Question, r.Seat}
	if last, ok := c.runs[key]; ok {
		c.runs[key] = run{last.process, r.At}
	}
}

// A use is what has been seen so far of one token.
type use struct{ sentBy, acceptedFor record.ID }

// judgeQuestions counts each token's uses. A token was accepted if a node opened a question with
// it, or if a phone heard from the node.
func (c *checker) judgeQuestions() {
	uses := make(map[token]use, len(c.attempts))
	for id, q := range c.questions {
		attempts := c.attemptsOf(q)
		if c.noted && q.answered && !slices.ContainsFunc(attempts, func(a attempt) bool { return a.seat == attempts[len(attempts)-1].seat && a.opened > 0 }) {
			c.broke(MissingEvidence, "seat %d answered question %d, and has no note of it", q.seat, id)
		}
		for _, a := range attempts {
			u := uses[a.token]
			switch {
			case q.purpose != record.Ordinary: // Bad requests are given used tokens on purpose.
			case a.unsent && a.opened > 0:
				// Only the phone knows what it has sent, so the nodes check its word each time, whether or not the token is used again.
				// A way round its gate then shows with the first question that gets through.
				c.broke(MarkedDevices, "seat %d opened question %d, whose phone says that the token never left", a.seat, id)
			case !a.unsent:
				if u.sentBy != 0 && u.sentBy != id {
					c.broke(MarkedDevices, "questions %d and %d were sent with the same token", u.sentBy, id)
				}
				u.sentBy = id
			}
			if a.started || a.opened > 0 {
				c.tokenAccepted(id, q, a, u.acceptedFor)
				u.acceptedFor = id
			}
			uses[a.token] = u
		}
	}
}

func (c *checker) tokenAccepted(id record.ID, q question, a attempt, before record.ID) {
	switch {
	case q.purpose == record.InvalidToken || q.purpose == record.ExpiredToken:
		c.broke(BadTokensAccepted, "question %d (%s) reached seat %d", id, q.purpose, a.seat)
	case before != 0:
		c.broke(AcceptedTwice, "one token was accepted for question %d and for question %d", before, id)
	case a.opened > 1:
		c.broke(AcceptedTwice, "seat %d opened one attempt of question %d %d times", a.seat, id, a.opened)
	}
}
