package call

import (
	"context"
	"time"
)

// A Watcher is told what a client does. It returns nothing, so it cannot change that.
//
// Every field is optional. The functions run on the client's goroutines, with the values of the context of the call
// that caused them, and must return quickly. Those of one question run one at a time. One Watcher may serve many clients.
type Watcher struct {
	// View reports each checkpoint that the client accepts. It runs under the storage's lock.
	View func(ctx context.Context, v View)
	// Draw reports each seat that a question comes to hold, before anything is sent there for it.
	// A draw made by Prepare is reported only once a question takes it.
	Draw func(ctx context.Context, d Draw)
	// Seal reports each attempt, before it is sent. An attempt is one envelope with one token,
	// however many messages carry it.
	Seal func(ctx context.Context, s Seal)
	// Message reports each message of an attempt as it is sent: the first, each hedge and each resume.
	Message func(ctx context.Context, m Message)
	// Outcome reports the end of each attempt, exactly once, and before the question's next Seal.
	Outcome func(ctx context.Context, o Outcome)
}

// A View is a verified checkpoint with its manifest.
type View struct {
	Size      uint64
	Root      [32]byte
	LiveSeats int
	Source    string // the URL of the relay or other server that sent it
	Raw       []byte // as received; not to be changed
}

// DrawKind says how a question came by a seat.
type DrawKind uint8

// The ways to come by a seat. The first four are draws.
const (
	Free       DrawKind = iota // the question's one free draw
	Prepared                   // the same, made by Prepare
	Ahead                      // the same, made from the last manifest while a fresh one is fetched
	Paid                       // a redraw, paid from the budget
	Remembered                 // no draw: a retry starts at its earlier seat
	LaterTurn                  // no draw: a turn starts at its conversation's seat
)

// A Draw is a question coming to hold a seat.
type Draw struct {
	Kind      DrawKind
	Seat      uint32
	LiveSeats int // in the manifest that the seat was drawn from
}

// A Seal is one attempt.
type Seal struct {
	Attempt     int // from 1, within one call
	Seat        uint32
	Measurement [32]byte
	KeyID       [8]byte
	Size        uint64   // of the checkpoint that the seat was verified under
	Root        [32]byte // of that checkpoint
	LiveSeats   int
	Token       []byte   // in its wire form
	TokenDigest [32]byte // SHA-256 of what the issuer signed, as the node sees it
	At          time.Time
}

// A Message is one request that asks a seat for an answer.
type Message struct {
	Relay string
	// Envelope is set if it carries the question and the token, as every message does until the answer's first chunk.
	Envelope bool
	// Guarded is set if the relay may forward it only if it vouches for the view that it was sealed under.
	Guarded bool
	// Unsent is how much of the body the question does not mean to send, since the node has kept it from an earlier turn.
	Unsent int
}

// An Outcome is the end of an attempt.
type Outcome struct {
	Seal Seal
	// Started is set if a chunk of the answer came during this attempt. That shows that this token was accepted,
	// or else an earlier one that the question sent to the same seat.
	Started bool
	// Unspent is set if every message of the attempt was refused with the word that no spend of the token was tried.
	Unspent bool
	// Unsent is set if the token has not left the device, in this attempt or an earlier one. It may then go back to the wallet.
	Unsent bool
	// Err is nil if the answer came whole.
	Err error
}

func (c *Call) notify(event any) { c.notices = append(c.notices, event) }

// Tell passes on to a Watcher what has happened since the last Tell.
func (c *Call) Tell(ctx context.Context, w *Watcher) {
	for _, notice := range c.notices {
		tell(ctx, w.View, notice)
		tell(ctx, w.Draw, notice)
		tell(ctx, w.Seal, notice)
		tell(ctx, w.Message, notice)
		tell(ctx, w.Outcome, notice)
	}
	clear(c.notices)
	c.notices = c.notices[:0]
}

func tell[T any](ctx context.Context, to func(context.Context, T), notice any) {
	if event, ok := notice.(T); ok && to != nil {
		to(ctx, event)
	}
}
