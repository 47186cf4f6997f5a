package call

import (
	"container/list"
	"crypto/sha256"
	"strings"
	"time"
	"unicode"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// This file gives each chat a secret for its seat, which salts the model's cache and is never stored.
//
// Nothing but their words tells a sender's unnamed chats apart, and anyone at a shared proxy can give a chat's name.
// So a request gets the secret only if it begins with the chat's last request, byte for byte. It then is the last
// request itself. The requests under one secret thus form one chain, and none can ask the cache about words that it lacks.
//
// A stranger may still guess a whole chat, and would see the cache confirm it. So a secret passes only between requests of one caller.
// Among users whom nothing tells apart, only the owner has seen a long answer that the model chose by chance. Until a request has repeated
// one, each request that could have been a guess at the chat counts as a wrong one, and no other like it gets the chat's (journal/who-gets-the-secret.md).

const (
	// unguessableAnswer is the number of letters from which a sampled answer counts as known to its reader alone.
	unguessableAnswer = 200
	// An answer is compared by its first maxLetters letters, among its first answerBytes.
	maxLetters, answerBytes = 1024, 64 << 10
)

type digest = [sha256.Size]byte

// A Claim is what a request can show, besides its prompt, for being its chat's next.
type Claim struct {
	// Caller covers all that tells the sender from others who share the Device, the chat's name included.
	Caller digest
	// Answers counts the assistant's messages, and LastAnswer is what it said to the last turn that it has answered.
	Answers    int
	LastAnswer string
	// Messages counts all messages, and BeforeAnswer those before the assistant's last.
	Messages, BeforeAnswer int
	// Sampled says that the answer to come is left to chance.
	Sampled bool
}

// A prefix stands for the start of a request's body.
type prefix struct {
	size   int
	digest digest
}

// A turn is what a Device remembers of a chat's last request. It holds none of the words.
type turn struct {
	caller digest
	tie    draw.TieID
	place  *list.Element // in turns.byAge, or nil once the turn is forgotten or has been continued

	seat    uint32
	secret  layout.Secret
	release attested.Measurement // the only one that the secret has been sealed to, or zero
	prompt  prefix
	// history, if there is one, is of that prompt or of an earlier one with which it begins.
	history history
	at      time.Time

	answers, messages int    // as in its Claim
	answer            digest // of what the app has had of its answer, or zero
	// unguessable says that nobody else can know that answer, and private that the prompt holds such a one.
	unguessable, private bool
	// guessedNext says that a wrong guess has since had one more answer than the prompt, and guessedOther that one has had any other number.
	// They are kept apart so that a new chat, or one that has just missed, does not make every other miss.
	guessedNext, guessedOther bool
}

// secretFor returns the chat's secret for an envelope to a release. Each release gets its own, so none outlives a revocation.
func (t *turn) secretFor(release attested.Measurement) layout.Secret {
	if t.release != release {
		t.secret, t.release = layout.NewSecret(), release
	}
	return t.secret
}

func (t *turn) guessedLike(c Claim) *bool {
	if c.Answers == t.answers+1 {
		return &t.guessedNext
	}
	return &t.guessedOther
}

// judge reports whether a request that begins with the turn's prompt may have its secret, and whether only the owner can have sent it.
func (t *turn) judge(c Claim) (continues, private bool) {
	answer, _ := answerDigest(c.LastAnswer)
	repeats := answer == t.answer
	private = t.private || repeats && t.unguessable
	// An opening is the easiest to guess, so its answer must come back however short it is.
	return private || !*t.guessedLike(c) && (repeats || t.answers > 0), private
}

// hear notes what the app has had of a turn's answer. The turn may be nil.
func (t *turn) hear(answer string, sampled bool) {
	if t != nil {
		heard, letters := answerDigest(answer)
		t.answer, t.unguessable = heard, sampled && letters >= unguessableAnswer
	}
}

// answerDigest is the same for an answer as it came and as an app sends it back whole. An app may trim it, drop its
// formatting or its reasoning, or cut it inside a character, so only letters and digits count. It also returns how many.
func answerDigest(answer string) (_ digest, letters int) {
	answer = answer[:min(len(answer), answerBytes)]
	if strings.HasPrefix(strings.TrimSpace(answer), "<think>") {
		_, answer, _ = strings.Cut(answer, "</think>")
	}
	var text []rune
	for _, r := range answer {
		if len(text) == maxLetters {
			break
		}
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			text = append(text, r)
		}
	}
	return sha256.Sum256([]byte(string(text))), len(text)
}

// continueChat gives the question its chat's secret for the present seat, or a new one, and says in s how the body is divided.
func (c *Call) continueChat(s *question.Seating, then step) {
	q, seating := &c.question, c.seat.seating
	if q.Prompt == 0 {
		c.enqueue(then)
		return
	}
	turns, next := &c.device.kept.turns, &turn{caller: q.Caller, tie: seating.Tie, seat: seating.Seat, answers: q.Answers, messages: q.Messages}
	candidates := turns.at(q.Caller, seating)
	var last *turn
	c.enqueue(Compute(func() { last, next.prompt = bestOf(candidates, q) }), step(func(now Time) {
		next.at = now.Wall
		continues := false
		if last != nil && last.place != nil { // Another request may have continued it meanwhile.
			continues, next.private = last.judge(q.Claim)
		}
		if continues {
			next.secret, next.release, next.history = last.secret, last.release, last.history.alive(now)
			turns.forget(last)
		}
		// A stranger's wrong guess can go on from a shorter chat of the stranger's own, and so get that one's secret.
		if !continues || !last.private && next.prompt != last.prompt {
			turns.noteGuess(q.Claim, continues && q.BeforeAnswer == last.messages)
		}
		turns.add(now, next, seating.Daily)
		if c.seat.turn = next; q.Prompt >= minHistory {
			q.Request.Keep = q.Prompt
		}
		c.divide(next.history, s)
		then(now)
	}))
}
