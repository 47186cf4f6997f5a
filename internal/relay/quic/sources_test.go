package quic

import (
	"fmt"
	"net/netip"
	"testing"
	"time"
)

func (s *sim) dialFrom(format string, args ...any) *peer {
	client := s.dial()
	client.host.addr = netip.AddrPortFrom(netip.MustParseAddr(fmt.Sprintf(format, args...)), client.host.addr.Port())
	s.run(5 * trip)
	return client
}

func (s *sim) displaced() (n int) {
	for _, p := range s.accepted {
		if p.err != nil && p.err.Cause == Displaced {
			n++
		}
	}
	return n
}

func TestOneSourceMayFillAServerButKeepsNobodyOut(t *testing.T) {
	for _, hog := range []string{"203.0.113.1%.0s", "2001:db8:1:%s::1"} {
		s := newSim(t, func(c *ServerConfig) { c.MaxConns = 10 })
		for i := range 10 {
			s.dialFrom(hog, fmt.Sprint(i)).start().Write([]byte("never ended"))
		}
		for i := range 9 {
			s.dialFrom("198.51.100.%d", i).roundTrip(10)
			s.dialFrom(hog, "ff").awaitCode(CodeRefused)
		}
		s.dialFrom("198.51.100.99").awaitCode(CodeRefused) // each now holds one
		if s.displaced() != 9 || s.server.Len() != 10 {
			t.Errorf("%d were displaced, and %d are left", s.displaced(), s.server.Len())
		}
		s.checkEmpty()
	}
}

func TestPhonesBehindOneAddressLoseTheirIdleConnectionsFirst(t *testing.T) {
	s := newSim(t, func(c *ServerConfig) { c.MaxConns = 12 })
	var answers []*tap
	for i := range 12 {
		if client := s.dialFrom("203.0.113.1"); i%2 == 0 {
			answers = append(answers, client.start())
			answers[i/2].Write([]byte("open"))
		}
	}
	for i := range 6 {
		s.dialFrom("198.51.100.%d", i).roundTrip(10)
	}
	for _, answer := range answers {
		if answer.peer.err != nil {
			t.Error(answer.peer.err)
		}
	}
}

func TestAForgedAddressDisplacesNobody(t *testing.T) {
	s := newSim(t, func(c *ServerConfig) { c.MaxConns = 3 })
	for range 3 {
		s.connect()
	}
	s.fate = func(d *flying) []time.Duration {
		if d.from == serverAddr {
			return nil
		}
		return perfect(d)
	}
	if s.dialFrom("203.0.113.1"); s.displaced() != 0 || s.server.stats.Retried == 0 {
		t.Errorf("%d were displaced: %+v", s.displaced(), s.server.stats)
	}
}

func TestHandshakesThatOneSourceNeverEndsKeepNobodyOut(t *testing.T) {
	s, hog := newSim(t, func(c *ServerConfig) { c.MaxUnvalidated = 2 }), netip.MustParseAddr("203.0.113.1")
	s.fate = func(d *flying) []time.Duration {
		if h, _ := parseHeader(d.data, serverIDSize); d.to.Addr() == hog && h.kind != retryPacket {
			return nil
		}
		return perfect(d)
	}
	for range 9 {
		s.dialFrom("%v", hog)
	}
	if s.dialFrom("198.51.100.1").roundTrip(10); s.displaced() != 1 || s.server.Len() != 8 {
		t.Errorf("%d were displaced, and %d are left", s.displaced(), s.server.Len())
	}
}
