package question

import "time"

// A Cause says what went wrong, and so what the question does about it.
type Cause uint8

// The causes. Those from Seat on are about the question's seat or token,
// and only a refusal inside Oblivious HTTP or the device's own checks may give them.
const (
	Final      Cause = iota // nothing that another try could mend
	Outdated                // the request's end says nothing about the present
	Offline                 // no reply came, which may be the phone's own loss of signal
	Path                    // a relay, a gateway or the ledger failed
	Overloaded              // one of them has no room
	Untrusted               // the view cannot be trusted
	OldView                 // the view is older than the gateway's key or the seat's quote
	Unguarded               // the relay does not vouch for the view, and forwarded nothing

	Seat        // the seat is out of reach, or its bundle is bad
	Busy        // the seat has no room
	StaleKey    // the seat has a new key
	Token       // the token was refused
	Shard       // the token's shard of the ledger is down, and there are others
	NotHeld     // the seat does not have the answer
	PartMissing // the seat has the question, and waits for its part
	Engine      // the seat opened the question and failed on it
	Nameless    // the seat's answer does not show which release has written it
)

// A Fault is the failure of an action or a request.
type Fault struct {
	Cause Cause
	// Err is what the app is told if the question goes no further.
	Err error
	// Lasting says that waiting seldom mends this: there is no signal, or something cannot be trusted.
	Lasting bool
	// RetryAfter is how long an overloaded server asked the device to stay away.
	RetryAfter time.Duration
	// Reset says that the connection was reset before its handshake: by a relay in a deep overload, or a dead one's balancer.
	Reset bool
	// NoRoute says that the phone's system had no route to the server, or no address for it. Unreached says that no issuer replied.
	NoRoute, Unreached bool
	// Starting says that a gateway had no bundle and blamed no seat, as in a cold start of the fleet.
	Starting bool
	// ByGateway says that a gateway refused a message inside Oblivious HTTP, and Spent that it may have spent the token before.
	ByGateway, Spent bool
	// Replaced says that the request's connection proved useless, and not its server. ByTCP adds that the network is unfit for QUIC.
	Replaced, ByTCP bool
	// Expired says that the token's key has ended, which the question's view may not show yet.
	Expired bool
	// Earlier says that the question's view has a later key in use than the token's. Superseded adds that this key may be the one that cures the fault.
	Earlier, Superseded bool
	// LastToken says that another token would cost a visit to the issuers, which only a new key is worth.
	LastToken bool
	// Outage says that the relay has no gateway in order, or the gateway no ledger. It may hold back a draw, and excuses none.
	Outage bool
	// Behind says that the server's view is cosigned, and older than the device's.
	Behind bool
	// Bundle is the seat's new one, for StaleKey.
	Bundle []byte
}
