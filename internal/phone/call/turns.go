package call

import (
	"container/list"
	"crypto/sha256"
	"slices"

	"larchmere.example/blindlot/internal/phone/draw"
)

// A turn that is forgotten costs its chat the model's cache and the node's copy of its history, once. It never costs a seat.
const (
	// maxTurns bounds the turns that a Device remembers.
	maxTurns = 1 << 18
	// maxCallersTurns bounds those of one caller, whose unnamed chats have one each.
	maxCallersTurns = 256
)

// turns holds the last request of each open chat.
type turns struct {
	byCaller map[digest][]*turn // oldest first
	byAge    list.List          // of *turn, oldest first
}

// add remembers a request. That of a named chat replaces the chat's last. It forgets the turns that have gone idle, or are too many.
func (ts *turns) add(now Time, t *turn, unnamed bool) {
	for _, old := range slices.Clone(ts.byCaller[t.caller]) {
		if !unnamed && old.tie == t.tie || len(ts.byCaller[t.caller]) >= maxCallersTurns {
			ts.forget(old)
		}
	}
	t.place = ts.byAge.PushBack(t)
	put(&ts.byCaller, t.caller, append(ts.byCaller[t.caller], t))
	for {
		oldest := ts.byAge.Front().Value.(*turn)
		if ts.byAge.Len() <= maxTurns && now.Wall.Sub(oldest.at) <= draw.TieIdle {
			return
		}
		ts.forget(oldest)
	}
}

func (ts *turns) forget(t *turn) {
	ts.byAge.Remove(t.place)
	t.place = nil
	ts.byCaller[t.caller] = slices.DeleteFunc(ts.byCaller[t.caller], func(other *turn) bool { return other == t })
	if len(ts.byCaller[t.caller]) == 0 {
		delete(ts.byCaller, t.caller)
	}
}

// noteGuess follows a request that may have been a guess at any of its caller's chats. If it is the next turn
// of one, with its only new answer first, then it can have matched only chats that hold as many answers as it does.
func (ts *turns) noteGuess(c Claim, isNextTurn bool) {
	for _, t := range ts.byCaller[c.Caller] {
		*t.guessedLike(c) = *t.guessedLike(c) || !isNextTurn || t.answers == c.Answers
	}
}

// A candidate is a turn that a request may continue, with the parts of it that may be read while other calls have the Device.
type candidate struct {
	turn   *turn
	prompt prefix
	answer digest
}

// at returns a caller's turns at a seat, shortest first, and of equals the oldest.
func (ts *turns) at(caller digest, s draw.Seating) (found []candidate) {
	for _, t := range ts.byCaller[caller] {
		if t.tie == s.Tie && t.seat == s.Seat {
			found = append(found, candidate{t, t.prompt, t.answer})
		}
	}
	slices.SortStableFunc(found, func(a, b candidate) int { return a.prompt.size - b.prompt.size })
	return found
}

// bestOf returns the turn with the longest prompt that a question begins with, or nil. Of equals it takes the newest whose answer
// the question repeats, or else the newest. It also returns the question's own prompt, which it hashes in the same pass.
func bestOf(candidates []candidate, q *Question) (best *turn, own prefix) {
	h, done := sha256.New(), 0
	upTo := func(size int) prefix {
		h.Write(q.Request.Body[done:size])
		done = size
		return prefix{size, digest(h.Sum(nil))}
	}
	answer, _ := answerDigest(q.LastAnswer)
	var chosen candidate
	for _, c := range candidates {
		if c.prompt.size > q.Prompt || upTo(c.prompt.size) != c.prompt {
			continue
		}
		if c.prompt.size > chosen.prompt.size || c.answer == answer || chosen.answer != answer {
			chosen = c
		}
	}
	return chosen.turn, upTo(q.Prompt)
}
