package lean

import (
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"hash"
	"math/rand/v2"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// The types of handshake messages, and of extensions.
const (
	clientHello, serverHello, newSessionTicket, encryptedExtensions, finished = 1, 2, 4, 8, 20

	extGroups, extSignatures, extALPN, extPadding, extPSK, extEarlyData = 10, 13, 16, 21, 41, 42
	extVersions, extPSKModes, extKeyShare, extQUIC                      = 43, 45, 51, 57
)

var errHandshake = errors.New("the server's handshake is wrong")

// generators holds each group's generator, which is the public key of the private key 1. The shared
// secret is then the server's own share, so the phone computes nothing, and the server all that it always does.
var generators = map[tls.CurveID][]byte{
	tls.X25519:    append([]byte{9}, make([]byte, 31)...),
	tls.CurveP256: slices.Concat([]byte{4}, elliptic.P256().Params().Gx.Bytes(), elliptic.P256().Params().Gy.Bytes()),
}

// A ticket lets a request leave in a QUIC connection's first flight.
type ticket struct {
	label []byte
	key   secret
}

// A greeting says what a hello offers.
type greeting struct {
	begun  bool // it states that priority, over TCP
	group  tls.CurveID
	ticket *ticket
	// quic holds the transport parameters, if the handshake is QUIC's.
	quic    []byte
	padding int
}

// A level is a stage of the handshake, with keys of its own.
type level int

const (
	initialLevel level = iota
	handshakeLevel
	applicationLevel
)

// A carrier is the connection under a handshake.
type carrier interface {
	// setKeys starts a level. At the last, reply is the phone's Finished message, which belongs to the level before.
	setKeys(l level, phone, server *secret, reply []byte)
	gotTicket(*ticket)
}

// A session is the phone's side of a TLS 1.3 handshake. It has no secrecy, and believes any certificate.
type session struct {
	transcript    hash.Hash
	stage         secret
	phone, server secret // for the handshake's traffic
	resumption    secret
	level         level
	// earlyTaken says that the server has accepted the early data.
	earlyTaken       bool
	serverParameters []byte // QUIC's
	partial          []byte // of a message
}

var withoutTicket = secret(MAC(nil, make([]byte, len(secret{}))))

func appendSized(b, content []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(content))), content...)
}

func appendExtension(b []byte, kind byte, content ...byte) []byte {
	return appendSized(append(b, 0, kind), content)
}

// hello starts the handshake. With a ticket it also returns the secret of the early data.
func (s *session) hello(g greeting) (message []byte, early secret) {
	b := append(make([]byte, 0, 512+g.padding), clientHello, 0, 0, 0, 3, 3)
	for range 4 {
		b = binary.BigEndian.AppendUint64(b, rand.Uint64())
	}
	b = append(b, 0, 0, 2, 0x13, 1, 1, 0, 0, 0) // no session ID, one cipher suite, no compression, and room for a length
	extensions := len(b)
	b = appendExtension(b, extVersions, 2, 3, 4)
	b = appendExtension(b, extGroups, 0, 2, 0, byte(g.group))
	b = appendExtension(b, extSignatures, 0, 8, 4, 3, 5, 3, 8, 7, 8, 4) // ECDSA, Ed25519 and RSA
	protocols := append([]byte{byte(len(handshake.Protocol))}, handshake.Protocol...)
	if g.begun {
		protocols = append(append(protocols, byte(len(refusal.BegunProtocol))), refusal.BegunProtocol...)
	}
	b = appendExtension(b, extALPN, appendSized(nil, protocols)...)
	b = appendExtension(b, extPSKModes, 1, 1)
	b = appendExtension(b, extKeyShare, appendSized(nil, appendSized([]byte{0, byte(g.group)}, generators[g.group]))...)
	if g.quic != nil {
		b = appendExtension(b, extQUIC, g.quic...)
		b = appendExtension(b, extPadding, make([]byte, g.padding)...)
	}
	const age, binders = 4, 2 + 1 + len(secret{})
	if g.ticket != nil {
		offer := appendSized(nil, append(appendSized(nil, g.ticket.label), make([]byte, age)...))
		offer = appendSized(offer, append([]byte{byte(len(secret{}))}, emptyHash[:]...))
		b = appendExtension(appendExtension(b, extEarlyData), extPSK, offer...)
	}
	binary.BigEndian.PutUint16(b[2:], uint16(len(b)-4))
	binary.BigEndian.PutUint16(b[extensions-2:], uint16(len(b)-extensions))

	s.stage = withoutTicket
	if g.ticket != nil {
		s.stage = MAC(nil, g.ticket.key[:])
		key := s.stage.derive("res binder", emptyHash)
		binder := key.finished(sha256.Sum256(b[:len(b)-binders]))
		copy(b[len(b)-len(binder):], binder[:])
		early = s.stage.derive("c e traffic", sha256.Sum256(b))
	}
	s.transcript = sha256.New()
	s.transcript.Write(b)
	return b, early
}

func (s *session) hash() (sum secret) {
	s.transcript.Sum(sum[:0])
	return sum
}

// take reads the next of the server's handshake bytes.
func (s *session) take(p []byte, c carrier) error {
	if len(s.partial) > 0 {
		p = append(s.partial, p...)
	}
	for {
		var kind uint8
		var body cryptobyte.String
		rest := cryptobyte.String(p)
		if !rest.ReadUint8(&kind) || !rest.ReadUint24LengthPrefixed(&body) {
			s.partial = slices.Clone(p)
			return nil
		}
		if !s.takeMessage(kind, body, p[:len(p)-len(rest)], c) {
			return errHandshake
		}
		p = rest
	}
}

func (s *session) takeMessage(kind uint8, body cryptobyte.String, whole []byte, c carrier) (ok bool) {
	if s.level == applicationLevel {
		return kind == newSessionTicket && s.takeTicket(body, c)
	}
	if kind == finished {
		want := s.server.finished(s.hash())
		if s.level != handshakeLevel || string(body) != string(want[:]) {
			return false
		}
	}
	s.transcript.Write(whole)
	switch kind {
	case serverHello:
		return s.level == initialLevel && s.takeHello(body, c)
	case encryptedExtensions:
		_, s.earlyTaken = extension(body, extEarlyData)
		parameters, _ := extension(body, extQUIC)
		s.serverParameters = slices.Clone(parameters)
	case finished:
		s.finish(c)
	}
	return true
}

func (s *session) takeHello(body cryptobyte.String, c carrier) (ok bool) {
	const beforeExtensions, beforeShare = 2 + 32 + 1 + 2 + 1, 2 + 2
	if !body.Skip(beforeExtensions) {
		return false
	}
	share, _ := extension(body, extKeyShare)
	switch len(share) - beforeShare {
	case len(generators[tls.X25519]):
		share = share[beforeShare:]
	case len(generators[tls.CurveP256]):
		share = share[beforeShare+1:][:len(secret{})]
	default:
		return false
	}
	if _, resumed := extension(body, extPSK); !resumed {
		s.stage = withoutTicket
	}
	s.stage, s.level = s.stage.next(share), handshakeLevel
	sum := s.hash()
	s.phone, s.server = s.stage.derive("c hs traffic", sum), s.stage.derive("s hs traffic", sum)
	c.setKeys(handshakeLevel, &s.phone, &s.server, nil)
	return true
}

func (s *session) finish(c carrier) {
	sum := s.hash()
	proof := s.phone.finished(sum)
	reply := append([]byte{finished, 0, 0, byte(len(proof))}, proof[:]...)
	s.transcript.Write(reply)
	s.stage, s.level = s.stage.next(make([]byte, len(secret{}))), applicationLevel
	s.phone, s.server = s.stage.derive("c ap traffic", sum), s.stage.derive("s ap traffic", sum)
	s.resumption, s.transcript = s.stage.derive("res master", s.hash()), nil
	c.setKeys(applicationLevel, &s.phone, &s.server, reply)
}

func (s *session) takeTicket(body cryptobyte.String, c carrier) (ok bool) {
	const lifetimeAndAge = 8
	var nonce, label cryptobyte.String
	if !body.Skip(lifetimeAndAge) || !body.ReadUint8LengthPrefixed(&nonce) || !body.ReadUint16LengthPrefixed(&label) {
		return false
	}
	if handshake.IsTicket(label) {
		c.gotTicket(&ticket{label: slices.Clone(label), key: s.resumption.expand("resumption", nonce, len(secret{}))})
	}
	return true
}

// extension finds one in a list of them.
func extension(message cryptobyte.String, wanted uint16) (content cryptobyte.String, found bool) {
	var list cryptobyte.String
	var kind uint16
	message.ReadUint16LengthPrefixed(&list) // a failure leaves it empty
	for list.ReadUint16(&kind) && list.ReadUint16LengthPrefixed(&content) {
		if kind == wanted {
			return content, true
		}
	}
	return nil, false
}
