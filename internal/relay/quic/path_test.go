package quic

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

var elsewhere = netip.MustParseAddrPort("[2001:db8::1]:9")

func TestAChangeOfAddressCostsOneRoundTrip(t *testing.T) {
	s := newSim(t, nil)
	client, server := s.connect()
	client.host.addr = elsewhere
	if took := client.roundTrip(5000); took != 2*trip || server.Path().Remote != elsewhere {
		t.Errorf("it took %v, and the path is %v", took, server.Path())
	}
}

func TestANewPathMustCarryAFullDatagram(t *testing.T) {
	for _, carries := range []bool{true, false} {
		s := newSim(t, nil)
		client, server := s.connect()
		client.host.addr = elsewhere
		full := 0
		s.fate = func(d *flying) []time.Duration {
			if d.to == elsewhere && len(d.data) >= minDatagram {
				if full++; !carries {
					return nil
				}
			}
			return perfect(d)
		}
		client.roundTrip(10)
		s.run(20 * time.Second)
		if ended := server.Err(); full == 0 || carries == (ended != nil && ended.Code == codeNoViablePath) {
			t.Errorf("carries %v: %d full datagrams went there, and the connection ended with %v", carries, full, ended)
		}
	}
}

func TestAClientCannotTurnAnAnswerOnAThirdParty(t *testing.T) {
	s := newSim(t, nil)
	client, server, refill := endless(s)
	got := 0
	s.fate = func(d *flying) []time.Duration {
		if d.to == elsewhere {
			got += len(d.data)
		}
		return nil
	}
	challenges := bytes.Repeat(appendZeros(wire(pathChallengeFrame), 8), 3)
	spoofed := client.forge(appLevel, 0, append(challenges, byte(pingFrame)))
	s.server.Receive(Path{Remote: elsewhere}, spoofed)
	// The client sees the challenge on its true path, and answers that one in the victim's name.
	server.takeResponse(server.migration.oldChallenge)
	for range 3000 {
		refill()
	}
	if got == 0 || got > 3*len(spoofed) || server.Path().Remote == elsewhere || server.migration != nil {
		t.Errorf("the victim got %d bytes for %d", got, len(spoofed))
	}
}

func TestACopyRacedFromAnotherAddressCostsAtMostTwoRoundTrips(t *testing.T) {
	s := newSim(t, nil)
	client, server := s.connect()
	s.fate = func(d *flying) []time.Duration {
		s.after(ms, func() { s.deliver(&flying{elsewhere, d.to, d.data}) })
		s.fate = perfect
		return perfect(d)
	}
	if took := client.roundTrip(100); took > 2*trip || server.Path().Remote == elsewhere {
		t.Errorf("it took %v, and the path is %v", took, server.Path())
	}
}
