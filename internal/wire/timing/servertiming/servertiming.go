// Package servertiming holds those durations of package timing that no phone's code reads, so that phones do not link them.
// Phones count on them all the same, by the inequalities in that package's test.
package servertiming

import (
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

// The durations that only servers keep.
const (
	// GuardAge is the oldest that a relay's own cosignatures may be when it vouches for a phone's view.
	// The operator could otherwise hide a withdrawal by cutting the relay off from the log.
	GuardAge = timing.SealAge
	// UnconfirmedAge is the least age that a server reports for a view that it read from its disk.
	UnconfirmedAge = 3 * time.Second
	// Drain is how long a rollout marks a seat as draining before it takes the seat out, unless the fleet sets another time.
	Drain = 28 * time.Second
	// GatewayReport is the longest time between a gateway's reports of the seats that it reaches.
	GatewayReport = 250 * time.Millisecond
	// SlowLate is the least lateness of a node's pacing for which its seat may rest. The node then goes on measuring while it is idle.
	SlowLate = 10 * time.Millisecond
	// LeastLate is the least that a node reports, so that the reports of sound machines never change.
	LeastLate = SlowLate / 4
	// PhoneSilence is how long a relay keeps a phone that acknowledges nothing.
	PhoneSilence = 2 * time.Second
	// LateReaderWait is the least that a node keeps an answer after sending its end, however full it is, and even if it has vacated its seat.
	LateReaderWait = 10 * time.Second
	// ResumeGap is the time in which a node allows one more resume, once their burst is used up.
	ResumeGap = 200 * time.Millisecond
	// RelayIdleQUIC is how long a relay keeps a QUIC connection on which nothing has come.
	RelayIdleQUIC = 30 * time.Second
	// RelayIdleTCP is how long a relay keeps an idle TCP connection.
	RelayIdleTCP = 2 * time.Minute
)
