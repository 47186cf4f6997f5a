package transport

import (
	"crypto/tls"
	"crypto/x509"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/timing"
)

// maxTickets leaves some for a hedge, and for the relays of other parties.
const maxTickets = 8

// A Ticket lets a request leave in a QUIC connection's first flight.
// It is offered only to a server that the certificate of its issuer also names.
type Ticket struct {
	session *tls.ClientSessionState
	issuer  *x509.Certificate
	issued  time.Time
	from    netip.Addr // the device's own address then, if it is known
	// udpWorks carries what its Transport knew of the network to one that adopts it.
	udpWorks bool
}

// ticketFor returns the index of the newest ticket for a host, or -1. It drops those that have expired. It needs t.mu.
func (t *Transport) ticketFor(host string) int {
	now := t.now()
	t.tickets = slices.DeleteFunc(t.tickets, func(k *Ticket) bool { return now.Sub(k.issued).Abs() >= timing.TicketLife })
	for i, k := range slices.Backward(t.tickets) {
		if k.issuer.VerifyHostname(host) == nil {
			return i
		}
	}
	return -1
}

func (t *Transport) hasTicket(host string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.ticketFor(host) >= 0
}

// takeTicket removes and returns the newest ticket for a host, or nil. It needs t.mu.
func (t *Transport) takeTicket(host string) *Ticket {
	i := t.ticketFor(host)
	if i < 0 {
		return nil
	}
	ticket := t.tickets[i]
	t.tickets = slices.Delete(t.tickets, i, i+1)
	return ticket
}

// stillHere returns ticket if the device has the address that it had then. Otherwise the network has changed, though
// the app has not said so, and every ticket from that address goes.
func (t *Transport) stillHere(ticket *Ticket, c *Conn) *Ticket {
	if ticket == nil || ticket.from == c.localAddr() {
		return ticket
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tickets = slices.DeleteFunc(t.tickets, func(k *Ticket) bool { return k.from == ticket.from })
	return nil
}

// A sessions is the [tls.ClientSessionCache] of one connection.
type sessions struct {
	conn   *Conn
	offer  *Ticket // nil for a full handshake
	issuer atomic.Pointer[x509.Certificate]
	// issued is set by the first ticket, and any other is ignored,
	// so that one server cannot push out the tickets of the rest.
	issued atomic.Bool
}

// tlsConfig returns the settings of one connection, which offers a ticket if it is given one, and keeps the next.
func (s *sessions) tlsConfig(t *Transport, c *Conn, host string, offer *Ticket) *tls.Config {
	s.conn = c
	s.offer = offer
	config := tlsConfig(t.config.Roots)
	config.ServerName = host
	config.ClientSessionCache = s
	config.VerifyConnection = func(state tls.ConnectionState) error {
		s.issuer.Store(state.PeerCertificates[0])
		return nil
	}
	return config
}

func (s *sessions) Get(string) (*tls.ClientSessionState, bool) {
	if s.offer == nil {
		return nil, false
	}
	return s.offer.session, true
}

func (s *sessions) Put(_ string, session *tls.ClientSessionState) {
	label, state, err := session.ResumptionState()
	if err != nil || !handshake.IsTicket(label) || s.issued.Swap(true) {
		return
	}
	handshake.AllowEarlyDataAtPhone(state)
	session, err = tls.NewResumptionState(label, state)
	t := s.conn.owner.Load()
	if err != nil || t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.conn.owner.Load() == t { // the network may have changed meanwhile
		t.tickets = append(t.tickets, &Ticket{session: session, issuer: s.issuer.Load(), issued: t.now(), from: s.conn.localAddr()})
		t.tickets = slices.Delete(t.tickets, 0, max(len(t.tickets)-maxTickets, 0))
	}
}
