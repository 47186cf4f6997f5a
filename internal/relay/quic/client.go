package quic

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// maxToken bounds a Retry's token, which must leave room for the hello in each Initial packet.
const maxToken = 512

// Dial returns a connection that is being opened, on an endpoint of its own. Nothing leaves until that is flushed.
func Dial(now Time, to Path, config ClientConfig, sender Sender, handler ConnHandler) *Conn {
	return dial(connID{}, now, to, config, sender, handler)
}

// DialShared is Dial for a client that shares its socket with others, as in a load generator.
// The server puts id in each datagram, where [Recipient] finds it.
func DialShared(id uint64, now Time, config ClientConfig, sender Sender, handler ConnHandler) *Conn {
	return dial(numberedID(id), now, Path{}, config, sender, handler)
}

// Recipient returns the id in a server's datagram to a client of [DialShared], or 0 if it has none.
// A stateless reset has a random one, and ends with its connection's ResetToken.
func Recipient(datagram []byte) (id uint64) {
	if h, ok := parseHeader(datagram, serverIDSize); ok && len(h.to) == serverIDSize {
		return binary.BigEndian.Uint64(h.to)
	}
	return 0
}

// ResetToken returns what the server's stateless reset would end with. It is known once the connection is established.
func (c *Conn) ResetToken() [resetTokenSize]byte { return c.peerIDs.current.token }

func dial(own connID, now Time, to Path, config ClientConfig, sender Sender, handler ConnHandler) *Conn {
	e, id := newEndpoint(now, config.Config, sender), numberedID(randomUint64())
	c := newConn(e, path{Path: to, validated: true}, id)
	e.client, c.handler, c.id = c, handler, own
	c.opening.originalID, c.opening.promised = id, config.Promised
	c.sendHelloTo(id)
	c.setPeerLimits(new(config.Promised.parameters()))
	c.startTLS(config.TLS)
	return c
}

func (c *Conn) sendHelloTo(id connID) {
	s, secret := c.space(initialLevel), newInitialSecret(id.bytes())
	s.rx, s.tx = secret.server(), secret.client()
	c.firstID, c.peerIDs.current.id = id, id
}

// awaitsFirstReply reports whether this is a client that has heard nothing from its server.
func (c *Conn) awaitsFirstReply() bool {
	return c.isClient() && c.opening != nil && !c.opening.answered && !c.opening.retried
}

func (c *Conn) takeRetry(h *header) {
	tagAt := len(h.packet) - tagSize
	if !c.awaitsFirstReply() || len(h.token) > maxToken || newConnID(h.from) == c.firstID ||
		!bytes.Equal(h.packet[tagAt:], retryTag(c.firstID.bytes(), h.packet[:tagAt])) {
		return
	}
	c.opening.retried, c.opening.token = true, bytes.Clone(h.token)
	c.sendHelloTo(newConnID(h.from))
	c.resendAll(c.space(initialLevel))
	c.resendAll(&c.app)
	c.backoff = 0
}

func (c *Conn) takeVersions(h *header) {
	if !c.awaitsFirstReply() || !bytes.Equal(h.from, c.firstID.bytes()) {
		return
	}
	for version := range slices.Chunk(h.packet[h.numberAt:], 4) {
		if len(version) < 4 || binary.BigEndian.Uint32(version) == version1 {
			return
		}
	}
	c.end(&CloseError{Cause: NoCommonVersion})
}
