package transport

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A relay that QUIC reaches must not pay for a second handshake. Once UDP has failed, TCP follows at once.
func TestTCPWaitsForQUICUntilUDPHasFailed(t *testing.T) {
	for name, c := range map[string]struct {
		priority refusal.Priority
		least    time.Duration
	}{
		"a first request": {refusal.New, minGrace},
		"an early copy":   {refusal.Early, refusal.EarlyFor},
	} {
		t.Run(name, func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				party := fronttest.NewParty(t)
				r, p := party.Start(t), newPhone(t, party)
				p.udpBlocked.Store(true)
				view := func() time.Duration {
					began := time.Now()
					p.try(get(t.Context(), r.URL("/v1/view?size=9"), Options{QUIC: true, Priority: c.priority})).want(t, fronttest.View(9))
					return time.Since(began)
				}
				if took := view(); took < c.least {
					t.Errorf("TCP answered after %v", took)
				}
				p.hangUp(1)
				if took := view(); took >= minGrace {
					t.Errorf("once UDP had failed, TCP answered after %v", took)
				}
			})
		})
	}
}
