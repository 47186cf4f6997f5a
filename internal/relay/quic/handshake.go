package quic

import (
	"context"
	"crypto/tls"
	"errors"
	"time"
)

// These bound the handshake bytes of one level that a server and a client take. A client's must hold a chain of certificates.
const maxHelloSize, maxCryptoAhead = 16 << 10, 128 << 10

// opening is the state that only a handshake needs.
type opening struct {
	spaces   [appLevel]space
	deadline Time
	// originalID is where the client's very first packet went. It differs from the connection's firstID if retried is set.
	originalID connID
	retried    bool
	// peerSourceID is that of the peer's first Initial packet, if answered is set.
	peerSourceID connID
	answered     bool
	// missed says that the client has shown that it lacks the server's first datagram.
	missed bool
	// confirmed says that all this can go, once the packet at hand has been read.
	confirmed bool

	// Only a client has these.
	token    []byte
	promised Limits
}

func (l level) tls() tls.QUICEncryptionLevel {
	return [...]tls.QUICEncryptionLevel{tls.QUICEncryptionLevelInitial, tls.QUICEncryptionLevelHandshake, tls.QUICEncryptionLevelApplication}[l]
}

func levelOf(l tls.QUICEncryptionLevel) level {
	return [...]level{
		tls.QUICEncryptionLevelInitial: initialLevel, tls.QUICEncryptionLevelEarly: appLevel,
		tls.QUICEncryptionLevelHandshake: handshakeLevel, tls.QUICEncryptionLevelApplication: appLevel,
	}[l]
}

func (c *Conn) startTLS(t TLS) {
	c.tls = t
	t.SetTransportParameters(c.ownParameters())
	c.drainTLS(t.Start(roomyContext{context.Background()}))
}

// A roomyContext grows the stack of a handshake's goroutine, whose first act is to call Done.
// The stack is cheap to copy then. Left alone, the runtime would copy a deep one twice.
type roomyContext struct{ context.Context } //nolint:containedctx // it is one

func (roomyContext) Done() <-chan struct{} {
	reserveStack(-1)
	return nil
}

//go:noinline
func reserveStack(index int) byte {
	if index < 0 {
		return 0 // The room is in the frame all the same, and has not been cleared.
	}
	var room [12 << 10]byte
	return room[index]
}

func (c *Conn) ownParameters() []byte {
	config, o := &c.e.config, c.opening
	p := config.parameters()
	p.number[idleTimeoutParam] = uint64(config.IdleTimeout.Milliseconds())
	p.number[ackDelayParam] = uint64((config.AckDelay + config.AckSlack).Milliseconds())
	p.number[datagramSizeParam], p.number[idLimitParam] = MaxDatagram, maxPeerIDs
	p.text[sourceIDParam] = c.id.bytes()
	if !c.isClient() {
		p.text[firstIDParam], p.text[noMigrationParam] = o.originalID.bytes(), []byte{}
		p.text[resetTokenParam] = c.e.server.stateless.resetToken(c.id.bytes())
		if o.retried {
			p.text[retryIDParam] = c.firstID.bytes()
		}
	}
	return p.encode()
}

func (c *Conn) takeParameters(encoded []byte) {
	o := c.opening
	p, ok := parseParameters(encoded, c.isClient())
	ok = ok && p.hasID(sourceIDParam, o.peerSourceID)
	if c.isClient() {
		ok = ok && p.hasID(firstIDParam, o.originalID) &&
			(o.retried && p.hasID(retryIDParam, c.firstID) || !o.retried && p.text[retryIDParam] == nil)
	}
	if !ok {
		c.violate(codeParameter, "bad transport parameters")
		return
	}
	for id, least := range o.promised.parameters().number {
		if p.number[id] < least && (id != uniWindowParam || o.promised.UniStreams > 0) {
			c.violate(codeViolation, "lower limits than were promised")
			return
		}
	}
	c.setPeerLimits(&p)
	c.peerAckDelay, c.peerAckShift = p.millis(ackDelayParam), uint8(p.number[ackExponentParam])
	c.datagramSize = int(min(uint64(c.datagramSize), p.number[datagramSizeParam]))
	if idle := p.millis(idleTimeoutParam); idle > 0 {
		c.idleTimeout = min(c.idleTimeout, idle)
	}
	if token := p.text[resetTokenParam]; token != nil {
		c.peerIDs.current.token, c.peerIDs.current.hasToken = [resetTokenSize]byte(token), true
	}
}

func (c *Conn) takeCrypto(l level, f *frame) {
	in, end := &c.space(l).cryptoIn, f.offset+uint64(len(f.data))
	if end > in.next+maxCryptoAhead || !c.isClient() && end > maxHelloSize {
		c.violate(codeCryptoBuffer, "too long a handshake")
		return
	}
	next, ok := in.put(f.offset, f.data)
	if !ok {
		c.violate(codeCryptoBuffer, "too many gaps in the handshake")
	}
	for ; len(next) > 0 && c.ending == nil; next = in.pop() {
		if c.established && !c.isClient() {
			c.violate(codeUnexpectedMessage, "a TLS message after the handshake")
			return
		}
		c.drainTLS(c.tls.HandleData(l.tls(), next))
	}
}

// drainTLS acts on what TLS has to say after a call that returned err.
func (c *Conn) drainTLS(err error) {
	for err == nil && c.ending == nil {
		switch event := c.tls.NextEvent(); event.Kind {
		case tls.QUICNoEvent:
			return
		case tls.QUICErrorEvent:
			err = event.Err
		case tls.QUICSetReadSecret, tls.QUICSetWriteSecret:
			c.setKeys(&event)
		case tls.QUICWriteData:
			c.space(levelOf(event.Level)).cryptoOut.write(event.Data)
		case tls.QUICTransportParameters:
			c.takeParameters(event.Data)
		case tls.QUICRejectedEarlyData:
			c.early, c.usedEarly = nil, false
			c.resendAll(&c.app)
		case tls.QUICHandshakeDone:
			err = c.establish()
		}
	}
	if err != nil {
		code := uint64(codeInternal)
		if alert, ok := errors.AsType[tls.AlertError](err); ok {
			code = codeAlert + uint64(alert)
		}
		c.end(&CloseError{Cause: HandshakeFailed, Code: code, Reason: err.Error()})
	}
}

func (c *Conn) setKeys(event *tls.QUICEvent) {
	s, k := c.space(levelOf(event.Level)), newKeys(event.Suite, newSecret(event.Data))
	switch c.newKeys = true; {
	case event.Level == tls.QUICEncryptionLevelEarly:
		c.early, c.usedEarly = k, true
	case event.Kind == tls.QUICSetReadSecret:
		s.rx = k
	case s != &c.app:
		s.tx = k
	default:
		if s.tx = k; c.isClient() {
			c.early = nil
		}
		c.handler.Ready()
	}
}

func (c *Conn) establish() error {
	if !c.isClient() {
		if err := c.tls.(*tls.QUICConn).SendSessionTicket(tls.QUICSessionTicketOptions{EarlyData: true}); err != nil {
			return err
		}
		s := c.e.server
		s.handshakes--
		s.handshakeSources.remove(&c.handshakePlace)
		s.connSources.add(c, &c.connPlace)
		c.opening.confirmed = true
		c.earlyUntil = c.e.now.Add(min(3*c.probeTimeout(), time.Second))
		c.queue(control{kind: handshakeDoneFrame})
	}
	c.established = true
	c.handler.Established()
	return nil
}

// discard drops the keys and packets of a level of the handshake.
func (c *Conn) discard(l level) {
	s := c.space(l)
	if s.tx == nil {
		return
	}
	for i := range s.flight {
		c.congestion.flying -= s.flight[i].size
	}
	*s, c.backoff = space{}, 0
}

// confirm frees all that the handshake held. A client keeps TLS, for tickets.
func (c *Conn) confirm() {
	c.discard(initialLevel)
	c.discard(handshakeLevel)
	if c.opening = nil; !c.isClient() {
		c.tls = nil
	}
}
