package transport

import (
	"runtime"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// This rests on quic-go's padding its first datagram to exactly the size that it is given.
func TestARelayReadsThePriorityBeforeTheHandshake(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		for want := range refusal.Begun + 1 {
			for _, o := range []Options{{QUIC: true}, urgent, {Urgent: true, AcceptPush: true}} {
				r, p := party.Start(t), newPhone(t, party)
				r.Starved.Store(true)
				if !o.AcceptPush {
					p.getTicket(r)
				}
				p.tcpHangs.Store(true)
				o.Priority = want
				result := p.try(get(t.Context(), r.URL("/v1/view"), o))
				if got := r.Hello.Load(); got == nil || *got != want {
					t.Errorf("with %+v the relay read %v, and the phone got %v", o, got, result.err)
				}
			}
		}
	})
}

func TestARelayReadsBeforeATCPHandshakeThatWorkHasBegun(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only a relay on Linux does")
	}
	t.Parallel()
	party := fronttest.NewParty(t)
	for stated := range refusal.Begun + 1 {
		r, p := party.Start(t), newPhone(t, party)
		if result := p.try(get(t.Context(), r.URL("/v1/view"), Options{Priority: stated})); result.err != nil {
			t.Fatal(result.err)
		}
		if got := r.BegunOverTCP.Load(); (got != nil && got.String() == "127.0.0.1") != (stated == refusal.Begun) {
			t.Errorf("for %q, the gate was told of begun work from %v", stated, got)
		}
	}
}

func TestARelayKnowsWhoseShareAQUICRequestCountsToward(t *testing.T) {
	t.Parallel()
	party := fronttest.NewParty(t)
	r, p := party.Start(t), newPhone(t, party)
	p.tcpHangs.Store(true)
	result := p.try(get(t.Context(), r.URL("/v1/view"), Options{QUIC: true}))
	if got := r.Source.Load(); got == nil || got.String() != "127.0.0.1" {
		t.Errorf("the gate was told %v, and the phone got %v", got, result.err)
	}
}
