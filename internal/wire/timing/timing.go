// Package timing holds the durations that two programs must agree on. A duration that only one program
// uses stays in that program's package, and one that only servers read is in package servertiming.
//
// Phones keep their values for years, so a server may change one of these only in the direction that
// keeps every inequality in this package's test true for released phones too.
package timing

import "time"

// The ages that a view may have for each use. The phone counts them from its fetch.
const (
	// ViewLag is how far a relay's view may be behind the log. A phone doubts a view whose relay reports that age.
	ViewLag = 2 * time.Second
	// DrawAge is for a draw or a move.
	DrawAge = 5 * time.Second
	// SealAge is for sending an envelope.
	SealAge = 25 * time.Second
	// GuardedAge replaces SealAge for a later turn whose relay vouches for the view. It counts from the cosignatures.
	GuardedAge = 2 * time.Minute
)

// Seats that leave the manifest, by plan or by failure.
const (
	// PreparedHold is how long a phone keeps a prepared draw for its next question.
	PreparedHold = 20 * time.Second
	// Restart is how long a rollout gives a seat to get ready, unless the fleet sets another time. A chat waits that long for it.
	Restart = 2 * time.Minute
	// Switch is the same for a seat whose next node has loaded already, which usually takes under a second. A new question waits that long for it.
	Switch = 4 * time.Second
	// Eviction is about how long a dead seat takes to leave the manifest that a phone sees.
	Eviction = 3 * time.Second
)

// NewTokenKey is the longest that the fleet takes to bring a token key into use whose epoch leaves out a stopped shard of the ledger.
const NewTokenKey = 20 * time.Second

// An answer in flight.
const (
	// NodeHeartbeat is the longest that a node leaves a reader without a chunk, once it has
	// the whole message. The chunk holds only padding if there is nothing to say.
	NodeHeartbeat = 300 * time.Millisecond
	// RelayHeartbeat is the time between the signs of life that a relay sends until a reply begins.
	RelayHeartbeat = 250 * time.Millisecond
	// LongestPause is the longest pause of a phone's link that breaks no answer.
	LongestPause = 6 * time.Second
	// EvictedWait is the least that a phone waits for an open answer whose seat has left the manifest.
	EvictedWait = 6500 * time.Millisecond
	// ReaderWait is how long an unfinished answer goes on without a reader.
	ReaderWait = 8 * time.Second
	// MaxLinger is the longest that a question may ask for in place of that, and of Retention.
	MaxLinger = 2 * time.Minute
	// NamedLife is how long a named answer goes on without a reader, and is kept whole after its end.
	NamedLife = 10 * time.Minute
	// Retention is how long a node keeps a part, or an answer that has ended. It may drop an unpaid part or an answer that was read sooner.
	Retention = time.Minute
	// PartLife is how long a phone counts on a node to have the part that it uploaded.
	PartLife = 40 * time.Second
)

// RequestGap is the time in which a phone allows itself one more request for a question, once their burst is used up.
const RequestGap = 250 * time.Millisecond

// Connections between phones and relays.
const (
	// PhoneIdleQUIC is how long a phone keeps an idle QUIC connection. It sends nothing meanwhile, nor at the end.
	PhoneIdleQUIC = 25 * time.Second
	// PhoneIdleTCP is how long a phone keeps an idle TCP connection.
	PhoneIdleTCP = 30 * time.Second
	// TicketLife is how long after its issue a TLS ticket may be used, once.
	TicketLife = 30 * time.Minute
)
