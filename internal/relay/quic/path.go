package quic

import (
	"encoding/binary"
	"math"
	"time"
)

// amplification is how many bytes may go to an address for each that came from it, until its owner has answered.
const amplification = 3

// A path is a Path, and what may be sent on it.
type path struct {
	Path
	validated bool
	allowance int // until then
}

func (p *path) credit(received int) {
	if !p.validated {
		p.allowance += amplification * received
	}
}

func (p *path) room() int {
	if p.validated {
		return math.MaxInt
	}
	return p.allowance
}

// send is the only way out for a connection's datagrams. It drops one for which there is no room.
func (p *path) send(e *Endpoint, datagram []byte) {
	if len(datagram) > p.room() {
		return
	}
	if !p.validated {
		p.allowance -= len(datagram)
	}
	e.send(p.Path, datagram)
}

// minMigrationTime is the least that a peer gets to prove a new address, whose round trip is not known.
const minMigrationTime = time.Second

// A migration checks a client's new address (RFC 9000, section 9). Meanwhile only challenges and responses are sent.
// The connection stays on its old path if the check fails, or if a later packet comes from there.
type migration struct {
	to path
	// Each path has its own challenge, so that an answer to the old path's proves nothing of the new.
	challenge, oldChallenge uint64
	tries                   int
	next, deadline          Time
	short                   bool // some challenge did not fill a datagram, for want of an allowance
}

// sizeCheckTries is how many full challenges may go unanswered before a path is given up.
const sizeCheckTries = 4

// A sizeCheck shows that the connection's path carries full datagrams, after a short challenge proved only its address
// (RFC 9000, section 8.2.1). Other packets flow meanwhile.
type sizeCheck struct {
	challenge uint64
	tries     int
	next      Time
}

// pathOf returns nil for a path that the connection does not use.
func (c *Conn) pathOf(p Path) *path {
	switch {
	case p == c.path.Path:
		return &c.path
	case c.migration != nil && p == c.migration.to.Path:
		return &c.migration.to
	default:
		return nil
	}
}

// follow takes note of where the peer's latest packet came from.
func (c *Conn) follow(in *arrival) {
	switch c.pathOf(in.from) {
	case &c.path:
		c.migration = nil
	case nil:
		c.migration = &migration{
			to: path{Path: in.from}, challenge: randomUint64(), oldChallenge: randomUint64(),
			next: c.e.now, deadline: c.e.now.Add(max(3*c.probeTimeout(), minMigrationTime)),
		}
		c.migration.to.credit(in.size)
	}
}

// challenge asks on both paths if that is due, and returns when it next will be. If somebody else has raced a copy of
// the peer's packet from another address, the peer's acknowledgement on the old path ends the migration.
func (c *Conn) challenge() Time {
	m := c.migration
	if now := c.e.now; now >= m.next {
		budget := m.to.room() / 2
		m.short = m.short || budget < minDatagram
		c.sendPathFrame(&m.to, pathChallengeFrame, m.challenge, budget)
		c.sendPathFrame(&c.path, pathChallengeFrame, m.oldChallenge, c.path.room())
		m.next, c.unheard = now.Add(c.probeTimeout()<<m.tries), min(c.unheard, now)
		m.tries++
	}
	return min(m.next, m.deadline)
}

// checkSize sends a full challenge if one is due, and returns when the next will be.
func (c *Conn) checkSize() Time {
	s := c.sizeCheck
	if s == nil {
		return Never
	}
	if now := c.e.now; now >= s.next {
		c.sendPathFrame(&c.path, pathChallengeFrame, s.challenge, minDatagram)
		s.next = now.Add(c.probeTimeout() << s.tries)
		s.tries++
	}
	return s.next
}

// sendPathFrame sends a challenge or a response by itself. It fills a datagram if budget bytes allow one.
func (c *Conn) sendPathFrame(to *path, kind frameType, value uint64, budget int) {
	d, size := c.newDraft(appLevel), 0
	if budget >= minDatagram {
		size = minDatagram
	}
	buffer := borrowBuffer()
	defer buffer.giveBack()
	b := binary.BigEndian.AppendUint64(append(c.startPacket(buffer[:0], &d), byte(kind)), value)
	c.sendPackets(to, d.appendTagRoom(b), []draft{d}, size)
}

// answerChallenge replies on the path by which the challenge came.
func (c *Conn) answerChallenge(in *arrival, value uint64) {
	to := c.pathOf(in.from)
	if to == nil {
		to = &path{Path: in.from}
		to.credit(in.size)
	}
	c.sendPathFrame(to, pathResponseFrame, value, to.room())
}

func (c *Conn) takeResponse(value uint64) {
	if c.sizeCheck != nil && value == c.sizeCheck.challenge {
		c.sizeCheck = nil
	}
	m := c.migration
	if m == nil || value != m.challenge {
		return
	}
	c.resendAll(&c.app) // it went to the old address
	if m.to.Remote.Addr() != c.path.Remote.Addr() {
		c.rtt, c.congestion = newRTTEstimate(), newCongestion()
	}
	c.path, c.migration, c.backoff = path{Path: m.to.Path, validated: true}, nil, 0
	if c.sizeCheck = nil; m.short {
		c.sizeCheck = &sizeCheck{challenge: randomUint64(), next: c.e.now}
	}
	c.e.stats.Migrations++
}
