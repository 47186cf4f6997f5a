package quic

import (
	"slices"
	"sync"
)

// An Endpoint is the connections of one socket: all of a server's, or a client's only one.
type Endpoint struct {
	config    Config
	sender    Sender
	now       Time
	timers    timerHeap
	dirty     []*Conn // to be flushed
	postponed []*Conn // to be flushed after Resume, oldest first
	stats     Stats

	// Exactly one of these is set.
	server *server
	client *Conn

	updateAfter uint64 // tests lower it
	scratch     scratch
	prefetcher  prefetcher
}

// Stats count what an endpoint has done.
type Stats struct {
	// These are the verdicts on attempts, the endpoint's own included.
	Accepted, Ignored, Retried, Refused uint64
	// These count datagrams.
	Sent, Received uint64
	// Lost counts the packets that were given up, and Probes the times that an acknowledgement was overdue.
	Lost, Probes uint64
	// Resets counts the stateless resets that were sent, and Migrations the new addresses that peers proved.
	Resets, Migrations uint64
	// Buffered is the bytes that now count toward MaxBuffered.
	Buffered int
}

func newEndpoint(now Time, config Config, sender Sender) *Endpoint {
	return &Endpoint{config: config.withDefaults(), sender: sender, now: now, updateAfter: updateAfter}
}

// Advance sets the time for the calls that follow.
func (e *Endpoint) Advance(now Time) { e.now = max(e.now, now) }

// Now returns the time of the last Advance.
func (e *Endpoint) Now() Time { return e.now }

// Stats returns the counts so far.
func (e *Endpoint) Stats() Stats { return e.stats }

// Receive takes one datagram, and may overwrite it. Most replies wait for Flush.
func (e *Endpoint) Receive(from Path, datagram []byte) {
	switch e.stats.Received++; {
	case len(datagram) > MaxDatagram:
	case e.server != nil:
		e.server.receive(from, datagram)
	case from == e.client.path.Path:
		e.client.receive(from, datagram)
	}
}

// Flush fires the timers that are due and sends all that may be sent. It returns when it must next be called,
// unless a datagram comes or a connection, stream or timer is used before then.
func (e *Endpoint) Flush() Time {
	if e.fireTimers(); e.server != nil {
		e.prefetchWritten()
	}
	for i := 0; i < len(e.dirty); i++ { // handlers may add to it
		e.dirty[i].flush()
		if i == len(e.dirty)-1 && e.server != nil {
			e.server.enforceBudget()
		}
	}
	clear(e.dirty)
	e.dirty = e.dirty[:0]
	return e.timers.next()
}

// Postpone keeps the connections that have been used since the last Flush out of the next, unless they are hurried or are used again.
// That lets an owner send a burst of writes in parts. It must call Resume and Flush until none is Postponed.
func (e *Endpoint) Postpone() {
	e.dirty = slices.DeleteFunc(e.dirty, func(c *Conn) bool {
		if slices.ContainsFunc(c.streams.open, func(s *Stream) bool { return s.hurried }) {
			return false
		}
		if c.dirty = false; !c.postponed {
			c.postponed, e.postponed = true, append(e.postponed, c)
		}
		return true
	})
}

// Resume gives the next Flush the n connections that were postponed first, or an eighth of all if that is more.
func (e *Endpoint) Resume(n int) {
	n = min(max(n, len(e.postponed)/8), len(e.postponed))
	for _, c := range e.postponed[:n] {
		c.postponed = false
		c.wake()
	}
	e.postponed = slices.Delete(e.postponed, 0, n)
}

// Postponed reports whether any connection awaits Resume.
func (e *Endpoint) Postponed() bool { return len(e.postponed) > 0 }

// A datagramBuffer is where a datagram is built. They are pooled, since each client has an endpoint of its own.
type datagramBuffer [MaxDatagram]byte

var datagramBuffers = sync.Pool{New: func() any { return new(datagramBuffer) }}

func borrowBuffer() *datagramBuffer { return datagramBuffers.Get().(*datagramBuffer) }
func (b *datagramBuffer) giveBack() { datagramBuffers.Put(b) }

func (e *Endpoint) send(to Path, datagram []byte) {
	e.stats.Sent++
	e.sender.Send(to, datagram)
}
