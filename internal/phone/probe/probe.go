// Package probe lets a test harness watch a client and lend it tokens.
//
// It is internal, so no app can set it. A hook observes, or supplies a token:
// none can skip a check or influence a draw.
package probe

import (
	"context"
	"time"
)

// Hooks are all optional. They run on the client's goroutines, possibly several at once,
// with the values of the context given to the call that caused them.
// One Hooks may serve many clients.
type Hooks struct {
	// Lend is asked for a token before the issuer is, whenever the wallet has none.
	// The token must be under one of the token-key epochs given, the last of which is the current one.
	Lend func(ctx context.Context, epochs []uint32) (Token, bool)
	// Surplus takes each batch from the issuer, less the one token that a question is waiting for.
	// While it is set, the client does not refill ahead of need.
	Surplus func(ctx context.Context, tokens []Token)
	// Batch, if not zero, is the number of tokens to ask the issuer for at a time.
	Batch int
	// NearRelay, if it is among the trust root's relays, is where the client starts, in place of a random one.
	NearRelay string

	// RoundTrip is asked while the client has measured none. It gives what a client that had been kept
	// since its device's last question would remember, or 0.
	RoundTrip func(ctx context.Context) time.Duration

	// View reports each checkpoint that the client accepts. It runs under the storage's lock.
	View func(ctx context.Context, v View)
	// Draw reports each seat that a question comes to hold, before anything is sent there for it.
	// A draw made by Prepare is reported only once a question takes it.
	Draw func(ctx context.Context, d Draw)
	// Seal reports each sealed attempt, before it is sent.
	Seal func(ctx context.Context, s Seal)
	// Outcome reports the end of each attempt that Seal reported, exactly once.
	Outcome func(ctx context.Context, o Outcome)
}

// Remember returns the round trip that a client remembers, once it has measured another.
// That rises at once and falls slowly, so a doubt that proved wrong makes the next one later.
func Remember(usual, measured time.Duration) time.Duration {
	return max(measured, (3*usual+measured)/4, 1)
}

// A Token is a Privacy Pass token in its wire form, and the epoch of the key that signed it.
type Token struct {
	Epoch uint32
	Bytes []byte
}

// A Checkpoint names one state of the log.
type Checkpoint struct {
	Size uint64
	Root [32]byte
}

// A View is a verified checkpoint with its manifest.
type View struct {
	Checkpoint Checkpoint
	LiveSeats  int
	Relay      string
	Raw        []byte // as received; not to be changed
}

// DrawKind says how a question came by a seat.
type DrawKind uint8

// The ways to come by a seat. All but Remembered are draws.
const (
	Free       DrawKind = iota // the question's one free draw
	Prepared                   // the same, made ahead by Prepare
	Paid                       // a redraw, paid from the budget
	Remembered                 // no draw: a retry starts at its earlier seat
)

// A Draw is a question coming to hold a seat.
type Draw struct {
	Kind      DrawKind
	Seat      uint32
	LiveSeats int // in the manifest that the seat was drawn from
}

// A Seal is one sealed attempt.
type Seal struct {
	Attempt     int // from 1, within one call
	Seat        uint32
	Measurement [32]byte
	KeyID       [8]byte
	Checkpoint  Checkpoint
	LiveSeats   int
	Relay       string
	Token       Token
	TokenDigest [32]byte // SHA-256 of what the issuer signed, as the node sees it
	At          time.Time
}

// An Outcome is the end of a sealed attempt.
type Outcome struct {
	Seal Seal
	// Started is set once an authenticated byte came from the node, which shows that the token was accepted.
	Started bool
	// Unspent is set if the gateway said that it never tried to spend the token.
	Unspent bool
	// Err is nil if the answer came whole.
	Err error
}

type attemptsKey struct{}

// LimitAttempts overrides the client's MaxAttempts for calls made with the returned context.
func LimitAttempts(ctx context.Context, n int) context.Context {
	return context.WithValue(ctx, attemptsKey{}, n)
}

// Attempts returns the limit set by LimitAttempts, or else fallback.
func Attempts(ctx context.Context, fallback int) int {
	if n, ok := ctx.Value(attemptsKey{}).(int); ok {
		return n
	}
	return fallback
}
