package question

import (
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// An Action is something for the driver to do. Each says which of the Machine's methods reports its outcome.
// Draw, Move, Admit and Seal may instead be answered with Failed.
type Action interface{ action() }

// Draw asks for the question's free draw, from the present view. Report Seated, or Spaced.
type Draw struct{}

// Move asks to pay for another seat, provided that the budget then still holds Reserve redraws. Report Seated, Stuck or Postpone.
type Move struct{ Reserve int }

// Admit asks to verify a bundle for the question's seat. Report Admitted.
type Admit struct{ Bundle []byte }

// TakeToken asks for a token in place of any that the question had. Report GotToken or NoToken, now or later.
type TakeToken struct {
	// Newest asks for the wallet's newest, since its oldest has been refused.
	Newest bool
	// FromIssuer asks for one from an issuer, since the wallet's have all been refused and this is the last try.
	FromIssuer bool
}

// Seal asks to verify the recipient under the present view, and to seal a new envelope to it. Report Sealed.
type Seal struct {
	// WithPart leaves the part's bytes out of the envelope, and WithHistory those of the history.
	WithPart, WithHistory bool
}

// Restart asks to forget what has come of the answer, none of which has reached the app.
type Restart struct {
	// NewSecret is set if the node still holds that answer and would only send it again, or the Gate is Revoked.
	NewSecret bool
}

// Settle says that other servers have no better view than the doubtful one, which must now count as sound.
type Settle struct {
	// Unconfirmed says that too few of them answered, so the view counts as sound only until it lags.
	Unconfirmed bool
}

// An ID names one request of a call. IDs rise from 1.
type ID int

// A Need is what a request is for.
type Need uint8

// The needs.
const (
	ViewOnly Need = iota
	Bundle
	Part    // to store a stretch of the body at the seat, ahead of its key
	Message // to start or resume the answer
	Issuer  // for tokens or their keys, which goes to an issuer in place of a relay
	Opinion // a gateway's word that the log is no longer than the view, which fails if it is
	Room    // a gateway's word that the question's pool has room, which fails as Overloaded if it has none
)

// Send asks to start a request. Report Sent at once. Later report Dialed for a new TCP connection, Heard for each sign of life,
// Viewed or BadView
// for a view, Chunk for each chunk of an answer, and last one of Replied, Failed and Answered.
type Send struct {
	ID   ID
	Need Need
	// History says which part of the history to send, from 1. Zero is for the question's own part.
	History int
	// Relay last served this question, if it is not empty, and should be used again.
	Relay string
	// Avoid lists the servers that have failed this question, the longest ago first. The driver must not keep it.
	Avoid []string
	// Fresh asks for a new connection, and that no idle one be used again, since the last went silent.
	Fresh bool
	// QUIC lets the request go over UDP. Urgent adds that the user is waiting, so a round trip is worth a ticket.
	QUIC, Urgent bool
	// Ack asks the server for a sign of life as soon as it has the request. A stock relay is asked for none.
	Ack bool
	// Priority tells an overloaded relay what the refusal of a connection would cost, and ViewPriority that of any view or early copy.
	Priority, ViewPriority refusal.Priority

	// WithView asks for the relay's view too, and AcceptUnproven says that one without a proof will do.
	WithView, AcceptUnproven bool
	// Guard lets the relay forward the message only if it vouches for the question's view.
	Guard bool
	// Bare leaves the envelope and the token out of a message.
	Bare bool
	// Patient says that the question would rather join a long queue than move.
	Patient bool
}

// Drop asks to abort a request. Report nothing more of it.
type Drop struct{ ID ID }

// Wait asks to call Next again after the next report, or at Until if that is not zero.
type Wait struct {
	Until      time.Time
	BackingOff bool
}

// Done ends the call. Err is nil if it has reached its goal.
type Done struct{ Err error }

func (Draw) action()      {}
func (Move) action()      {}
func (Admit) action()     {}
func (TakeToken) action() {}
func (Seal) action()      {}
func (Restart) action()   {}
func (Settle) action()    {}
func (Send) action()      {}
func (Drop) action()      {}
func (Wait) action()      {}
func (Done) action()      {}
