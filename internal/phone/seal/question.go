// Package seal is the phone's end of the inner layer. It seals a question to a node,
// makes the messages that ask for the answer, and opens the answer's chunks, in order,
// from however many connections they come. It does no I/O and reads no clock.
//
// Question.Seal takes only a *view.Recipient, which verification alone can make, and
// nothing else here lets a node open anything.
//
// A caller makes one Question for each seat that it tries, and then:
//
//  1. calls Seal, and sends Ask's Message, each message in a new outer layer;
//  2. feeds a 200 reply to that message's Opener, and each Chunk to Take;
//  3. after silence or a broken connection sends Ask's Message again, which leaves out
//     the envelope and the token once a chunk has been taken;
//  4. acts on a refusal only if Believes says so.
//
// These refusals each need a step of their own:
//
//	token-spent   Call Seal with another token, and Ask. The question still runs once.
//	stale-key     Call Seal with the new bundle's recipient, and Ask.
//	replayed      The node has seen the counter, as from a copy. Ask again.
//	not-held      The node has lost or stopped the answer. If the app has read none of it,
//	              call Restart, and Seal with another token.
//	part-missing  The node holds the question, but not its Part or History. Send those, and Ask.
//	              To give up on them, call Restart, and Seal without them with another token.
package seal

import (
	"bytes"
	"crypto/hpke"
	"errors"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

var errOtherSeat = errors.New("seal: the recipient is not the question's seat")

// A Question is one question at one seat. It is for one goroutine.
type Question struct {
	seat   attested.Seat
	secret layout.Secret
	handle layout.Handle
	sealed *sealed // nil before Seal, and once a chunk has been taken

	counter uint32 // of the newest message
	offset  uint32 // the number of chunks taken
	nonce   layout.Nonce
}

// An Encapsulator is HPKE's setup of a sender.
type Encapsulator func(publicKey, info []byte) (enc []byte, context layout.Exporter, err error)

// sealed is an envelope, and the token that it is bound to.
type sealed struct {
	envelope []byte
	token    token.Token
}

// NewQuestion draws the secret of a question to a seat.
func NewQuestion(seat attested.Seat) *Question { return TakeUp(seat, layout.NewSecret(), 0) }

// TakeUp returns a question whose Secret an earlier call has stored. Its messages count on from counter.
func TakeUp(seat attested.Seat, secret layout.Secret, counter uint32) *Question {
	return &Question{seat: seat, secret: secret, handle: secret.Handle(), counter: counter}
}

// Secret returns what TakeUp needs. Whoever has it can read the answer.
func (q *Question) Secret() (secret layout.Secret, counter uint32) { return q.secret, q.counter }

// A Request is what the node's engine is asked.
type Request struct {
	Head *framed.Request
	Body []byte
	// Part, if set, has been sent ahead or is on its way. The envelope then leaves its
	// bytes out. It is ignored if it is for another seat, or if Body does not hold it.
	Part *Part
	// Chat is the secret of the question's chat for this seat, or zero.
	Chat layout.Secret
	// Keep asks the node to keep this much of the start of Body, for the chat's next turn.
	Keep int
	// History, if set, is left out as Part is, and is ignored if it is for another seat or Body does not start with it.
	History *History
	// Encapsulate is nil, but for a load generator whose questions need no secrecy. A question is only as secret as it makes it.
	Encapsulate Encapsulator
}

// Seal makes the envelope that later messages carry, in place of any earlier one. It
// checks the recipient again at the time now. It keeps none of r's memory, and
// reports whether the envelope needs r.Part.
func (q *Question) Seal(to *view.Recipient, t token.Token, r Request, now time.Time) (needsPart bool, err error) {
	publicKey, err := to.Key(now)
	if err != nil {
		return false, err
	}
	if to.Seat() != q.seat {
		return false, errOtherSeat
	}
	if len(r.Body) > layout.MaxQuestion {
		return false, layout.ErrTooLarge
	}
	header := layout.Header{Version: layout.V2, Seat: q.seat, KeyID: to.KeyID()}
	if r.Encapsulate == nil {
		r.Encapsulate = encapsulate
	}
	enc, context, err := r.Encapsulate(publicKey, header.Info(t.Digest()))
	if err != nil {
		return false, problem.New(problem.Malformed, "seat %d's key is unusable: %v", q.seat, err)
	}
	cipher, _, err := layout.RequestCipher(context)
	if err != nil {
		return false, err
	}
	plaintext, needsPart := q.plaintext(r)
	whole, err := layout.AppendRequestChunks(append(header.Append(nil), enc...), cipher, plaintext...)
	if err != nil {
		return false, err
	}
	q.sealed = &sealed{whole, t}
	return needsPart, nil
}

func encapsulate(publicKey, info []byte) (enc []byte, context layout.Exporter, err error) {
	kem, kdf, aead := layout.Suite()
	key, err := kem.NewPublicKey(publicKey)
	if err != nil {
		return nil, nil, err
	}
	return hpke.NewSender(key, kdf, aead, info)
}

// noTrailers ends a binary HTTP request of known length.
var noTrailers = []byte{0}

// plaintext returns the pieces of what the envelope holds.
func (q *Question) plaintext(r Request) (pieces [][]byte, needsPart bool) {
	turn := layout.Turn{Chat: r.Chat, Keep: uint32(r.Keep)}
	before, after := r.Body, []byte(nil)
	if h := r.History; h != nil && h.seat == q.seat && bytes.HasPrefix(before, h.content) {
		before, turn.History, turn.HistoryParts = before[len(h.content):], h.kept, len(h.Parts)
		for _, part := range h.Parts {
			turn.Parts = append(turn.Parts, part.key)
		}
	}
	if r.Part != nil && r.Part.seat == q.seat {
		before, after, needsPart = bytes.Cut(before, r.Part.content)
	}
	if needsPart {
		key := r.Part.key
		key.At = uint32(len(before))
		turn.Parts = append(turn.Parts, key)
	}
	preamble, head := layout.Preamble{Secret: q.secret}, *r.Head
	if len(turn.Parts) > 0 {
		preamble.Part, turn.Parts = turn.Parts[0], turn.Parts[1:]
	}
	head.Header = turn.AppendFields(slices.Clip(head.Header))
	return [][]byte{head.AppendHead(preamble.Append(nil), len(before)+len(after)), before, after, noTrailers}, needsPart
}

// Ask returns the next message. It carries the envelope and its token if Seal has been
// called and no chunk has been taken. A patient question will not move to another seat,
// and may join a long queue.
func (q *Question) Ask(patient bool) *Message { return q.message(layout.KindRead, patient, q.sealed) }

// Resume is Ask without the envelope and the token, as for a seat that a view has barred.
func (q *Question) Resume() *Message { return q.message(layout.KindRead, false, nil) }

// Cancel returns the message that stops the answer. Its reply is always a refusal.
func (q *Question) Cancel() *Message { return q.message(layout.KindCancel, false, nil) }

func (q *Question) message(kind layout.Kind, patient bool, s *sealed) *Message {
	q.counter++
	m := &Message{Counter: q.counter, Offset: q.offset, Paying: s != nil, secret: &q.secret}
	r := layout.Resume{
		Kind: kind, Seat: q.seat, Patient: patient,
		Handle: q.handle, Counter: q.counter, Offset: q.offset, Nonce: q.nonce,
	}
	r.Proof = q.secret.Proof(r)
	if s == nil {
		m.Pieces = newRequest(asks.MessageRequest(nil), r.Append(nil), nil)
	} else {
		m.Pieces = newRequest(asks.MessageRequest(&s.token), r.Append(nil), s.envelope)
	}
	return m
}

// Take reports whether c is the answer's next chunk, whose content the caller must then
// use. It refuses a chunk that it has taken, and any of another answer than its first.
func (q *Question) Take(c Chunk) bool {
	if c.Index != q.offset || (q.offset > 0 && c.Nonce != q.nonce) {
		return false
	}
	q.offset++
	q.nonce, q.sealed = c.Nonce, nil
	return true
}

// Believes reports whether a refusal of m says something about the present: m is the
// newest message, and no chunk has been taken since it was made.
func (q *Question) Believes(m *Message) bool {
	return q.Made(m) && m.Counter == q.counter && m.Offset == q.offset
}

// Made reports whether m is one of the question's messages, and not one under an earlier secret.
func (q *Question) Made(m *Message) bool { return m.secret == &q.secret }

// Restart forgets the chunks that were taken, so that the next answer is taken from its
// start. The caller must have passed none of their content on.
func (q *Question) Restart() { q.offset, q.nonce = 0, layout.Nonce{} }

// A History is the start of a question's body, of which a node has kept its own copy. It never changes.
type History struct {
	// Parts hold the same bytes under fresh keys. The envelope names them, and they are sent only if the node has lost its copy.
	Parts []*Part

	seat    attested.Seat
	kept    layout.Secret
	content []byte
}

// NewHistory seals content, which the caller must not change. kept is the key of the node's copy.
func NewHistory(seat attested.Seat, kept layout.Secret, content []byte) *History {
	h := &History{seat: seat, kept: kept, content: content}
	for stretch := range slices.Chunk(content, layout.MaxPart) {
		part, _ := NewPart(seat, stretch) // It fails only over layout.MaxPart.
		h.Parts = append(h.Parts, part)
	}
	return h
}

// HistorySizes returns the size of the content of each of the Parts of a History.
func HistorySizes(size int) (sizes []int) {
	for ; size > 0; size -= layout.MaxPart {
		sizes = append(sizes, min(size, layout.MaxPart))
	}
	return sizes
}
