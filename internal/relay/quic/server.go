package quic

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"time"
)

// server is the part of an Endpoint that finds, admits and counts a server's connections.
type server struct {
	e      *Endpoint
	config ServerConfig
	// byID holds each connection under the ID that the server chose, and byFirstID under the one that its client made up.
	// Both keep a closed connection for a while, so that its late packets start nothing.
	byID      map[uint64]*Conn
	byFirstID map[connID]*Conn
	// open counts the connections that have not closed, and handshakes those of them that are not established.
	open, handshakes int
	// These count the same by source, once that is proved.
	connSources, handshakeSources sources

	draining bool
	linger   time.Duration

	stateless stateless
	verdicts  recentVerdicts
	orphans   orphans
}

// NewServer returns an endpoint that accepts connections.
func NewServer(now Time, config ServerConfig, sender Sender) *Endpoint {
	if config.TLS.MinVersion < tls.VersionTLS13 {
		config.TLS = config.TLS.Clone() // its automatic ticket keys, if it uses those, are then its own
		config.TLS.MinVersion = tls.VersionTLS13
	}
	config.MaxConns = cmp.Or(config.MaxConns, 32<<10)
	config.MaxUnvalidated = cmp.Or(config.MaxUnvalidated, 1<<10)
	config.MaxBuffered = cmp.Or(config.MaxBuffered, 256<<20)
	e := newEndpoint(now, config.Config, sender)
	e.server = &server{
		e: e, config: config, stateless: newStateless(e, config.Secret),
		byID: map[uint64]*Conn{}, byFirstID: map[connID]*Conn{},
		connSources: sources{byAddr: map[netip.Addr]*source{}}, handshakeSources: sources{byAddr: map[netip.Addr]*source{}},
	}
	return e
}

// Each connection ID that a server chooses starts with IDMark and then the number of its shard, so that the kernel can
// steer a datagram to its endpoint from any address. The other six bytes are random.
const (
	IDMark    = 0xb1
	MaxShards = 256
)

func (s *server) newID() connID {
	for {
		if n := IDMark<<56 | uint64(s.config.Shard)<<48 | randomUint64()>>16; s.byID[n] == nil {
			return numberedID(n)
		}
	}
}

func (s *server) receive(from Path, datagram []byte) {
	h, ok := parseHeader(datagram, serverIDSize)
	if !ok {
		return
	}
	switch c := s.find(&h); {
	case c != nil:
		c.receive(from, datagram)
	case h.kind == oneRTTPacket:
		s.stateless.reset(from, &h)
	case h.kind == zeroRTTPacket:
		s.orphans.keep(newConnID(h.to), from, datagram)
	case len(datagram) < minDatagram:
	case h.kind == otherVersionPacket:
		s.stateless.negotiate(from, &h)
	case h.kind == initialPacket && len(h.to) >= serverIDSize:
		s.admit(from, &h, datagram)
	}
}

func (s *server) find(h *header) (c *Conn) {
	if h.kind > oneRTTPacket {
		return nil
	}
	if len(h.to) == serverIDSize {
		c = s.byID[binary.BigEndian.Uint64(h.to)]
	}
	if c == nil && h.kind <= zeroRTTPacket {
		c = s.byFirstID[newConnID(h.to)]
	}
	return c
}

// accept starts a connection, unless its first packet is damaged. A client that has had a Retry first used originalID.
func (s *server) accept(a Attempt, h *header, datagram []byte, originalID connID) {
	e, secret := s.e, newInitialSecret(h.to)
	rx := secret.client()
	number, payloadAt := rx.unmask(&e.scratch, h, 0)
	payload, ok := rx.open(&e.scratch, h.packet, payloadAt, number)
	if !ok {
		return
	}
	if full := s.full(); full != nil {
		full.displace()
	}
	c := newConn(e, path{Path: a.Path, validated: a.Validated}, newConnID(h.from))
	c.id, c.firstID = s.newID(), newConnID(h.to)
	o := c.opening
	o.spaces[initialLevel].rx, o.spaces[initialLevel].tx = rx, secret.server()
	o.originalID, o.retried, o.peerSourceID, o.answered = originalID, a.Validated, c.peerIDs.current.id, true
	s.byID[c.id.number()], s.byFirstID[c.firstID] = c, c
	s.open++
	s.handshakes++
	if a.Validated {
		s.connSources.add(c, &c.connPlace)
		s.handshakeSources.add(c, &c.handshakePlace)
	}
	e.stats.Accepted++

	c.handler = s.config.Accept(c)
	c.startTLS(tls.QUICServer(&tls.QUICConfig{TLSConfig: s.config.TLS}))
	c.path.credit(len(datagram))
	in := arrival{from: a.Path, size: len(datagram)}
	c.takePacket(&in, h, number, payload)
	c.takePackets(&in, datagram[len(h.packet):])
	s.orphans.giveTo(c)
}

func (s *server) forget(c *Conn) {
	delete(s.byID, c.id.number())
	delete(s.byFirstID, c.firstID)
}

// enforceBudget closes the connections that hold most, if all together hold too much. It frees a sixteenth of the
// budget more than it must, so that the search is rare.
func (s *server) enforceBudget() {
	excess := s.e.stats.Buffered - s.config.MaxBuffered
	if excess <= 0 {
		return
	}
	excess += s.config.MaxBuffered / 16
	for _, c := range slices.SortedFunc(maps.Values(s.byID), func(a, b *Conn) int { return b.buffered - a.buffered }) {
		c.end(&CloseError{Cause: OverBudget, Code: codeInternal, Reason: "the server is short of memory"})
		if excess -= c.buffered; excess <= 0 {
			return
		}
	}
}

// Len returns how many connections a server has that have not closed.
func (e *Endpoint) Len() int { return e.server.open }

// Drain makes a server refuse new connections, and close each of its own once that has had no stream for linger.
// The wait is for clients that discard, when a connection closes, what they have acknowledged but not read.
func (e *Endpoint) Drain(linger time.Duration) {
	e.server.draining, e.server.linger = true, linger
	for _, c := range e.server.byID {
		c.wake()
	}
}

// Close makes a server refuse new connections, and closes all of its own.
func (e *Endpoint) Close() {
	e.server.draining = true
	for _, c := range e.server.byID {
		c.Close(0, "")
	}
}
