package call

import (
	"crypto/sha256"
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// This file gives each chat a secret for its seat, which salts the model's cache and is never stored.
//
// Package draw only guesses which chat a request belongs to, and anyone at a shared proxy can give a chat's name.
// So a request gets the secret only if it begins with the chat's last request, byte for byte. It then is the last
// request itself. The requests under one secret thus form one chain, and none can ask the cache about words that it lacks.
//
// A stranger may still guess a whole chat, and would see the cache confirm it. So a secret passes only between requests of one caller.
// Among users whom nothing tells apart, only the owner has seen a long answer that the model chose by chance. Until a request has repeated
// one, each request that gets no secret counts as a wrong guess, and no other like it gets the chat's (journal/who-gets-the-secret.md).

// unguessableAnswer is the number of letters from which a sampled answer counts as known to its reader alone.
const unguessableAnswer = 200

type digest = [sha256.Size]byte

// A Claim is what a request can show, besides its prompt, for being its chat's next.
type Claim struct {
	// Caller covers all that tells the sender from others who share the Device, the chat's name included.
	Caller digest
	// Answers counts the assistant's messages, and LastAnswer is what it said to the last turn that it has answered.
	Answers    int
	LastAnswer string
	// Sampled says that the answer to come is left to chance.
	Sampled bool
}

// A prefix stands for the start of a request's body.
type prefix struct {
	size   int
	digest digest
}

// hashPrefixes returns the body's prefixes of the given sizes, in one pass. One that is out of order or too long is left zero.
func hashPrefixes(body []byte, sizes ...int) []prefix {
	prefixes, h, done := make([]prefix, len(sizes)), sha256.New(), 0
	for i, size := range sizes {
		if size < done || size > len(body) {
			continue
		}
		h.Write(body[done:size])
		prefixes[i].size, done = size, size
		h.Sum(prefixes[i].digest[:0])
	}
	return prefixes
}

// A turn is what a Device remembers of a chat's last request. It holds none of the words.
type turn struct {
	seat   uint32
	secret layout.Secret
	prompt prefix
	// history, if there is one, is of that prompt or of an earlier one with which it begins.
	history history
	at      time.Time

	answers int    // as in its Claim
	answer  digest // of what the app has had of its answer, or zero
	// unguessable says that nobody else can know that answer, and private that the prompt holds such a one.
	unguessable, private bool
	// guessedNext says that a wrong guess has since had one more answer than the prompt, and guessedOther that one has had any other number.
	// They are kept apart so that a new chat, or one that has just missed, does not make every other miss.
	guessedNext, guessedOther bool
}

// A turnKey names a chat as one caller has it.
type turnKey struct {
	tie    draw.TieID
	caller digest
}

func (t *turn) guessedLike(c Claim) *bool {
	if c.Answers == t.answers+1 {
		return &t.guessedNext
	}
	return &t.guessedOther
}

// judge reports whether a request that begins with the turn's prompt may have its secret, and whether only the owner can have sent it.
func (t *turn) judge(c Claim) (continues, private bool) {
	answer, _ := draw.AnswerDigest(c.LastAnswer)
	repeats := answer == t.answer
	private = t.private || repeats && t.unguessable
	// An opening is the easiest to guess, so its answer must come back however short it is.
	return private || !*t.guessedLike(c) && (repeats || t.answers > 0), private
}

// hear notes what the app has had of a turn's answer. The turn may be nil.
func (t *turn) hear(answer string, sampled bool) {
	if t != nil {
		heard, letters := draw.AnswerDigest(answer)
		t.answer, t.unguessable = heard, sampled && letters >= unguessableAnswer
	}
}

// continueChat gives the question its chat's secret for the present seat, or a new one, and says in s how the body is divided.
func (c *Call) continueChat(s *question.Seating, then step) {
	q, seating := &c.question, c.seat.seating
	if q.Prompt == 0 {
		c.enqueue(then)
		return
	}
	kept, key := &c.device.kept, turnKey{seating.Tie, q.Caller}
	last, next := kept.turns[key], &turn{seat: seating.Seat, answers: q.Answers}
	var before turn
	if last != nil && last.seat == next.seat {
		before = *last
	}
	var own []prefix
	c.enqueue(Compute(func() {
		own = hashPrefixes(q.Request.Body[:q.Prompt], before.prompt.size, q.Prompt)
	}), step(func(now Time) {
		next.secret, next.prompt, next.at = layout.NewSecret(), own[1], now.Wall
		continues := false
		// Another request may have become the chat's last meanwhile.
		if own[0] == before.prompt && kept.turns[key] == last {
			continues, next.private = last.judge(q.Claim)
		}
		if continues {
			next.secret, next.history = before.secret, before.history.alive(now)
		} else {
			kept.noteGuess(q.Claim)
		}
		kept.keepTurn(now, key, next)
		c.seat.turn, q.Request.Chat = next, next.secret
		if q.Prompt >= minHistory {
			q.Request.Keep = q.Prompt
		}
		c.divide(next.history, s)
		then(now)
	}))
}
