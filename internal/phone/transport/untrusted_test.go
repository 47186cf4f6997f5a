package transport

import (
	"bytes"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/outer"
)

func TestAnUntrustedServerGetsNoRequest(t *testing.T) {
	for name, tc := range map[string]struct {
		options Options
		ticket  bool
	}{
		"over TCP":      {},
		"over QUIC":     {options: urgent},
		"pushed a view": {options: Options{Urgent: true, AcceptPush: true}},
		"as early data": {options: urgent, ticket: true},
	} {
		t.Run(name, func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				party := fronttest.NewParty(t)
				p, impostor := newPhone(t, party), fronttest.NewParty(t).Start(t)
				if tc.ticket {
					p.getTicket(party.Start(t))
				}
				got := p.try(post(t.Context(), impostor.URL(outer.Path), bytes.NewReader([]byte("a request")), tc.options))
				if got.err == nil || len(impostor.Exchanges) > 0 {
					t.Errorf("it got %d requests, and the phone %v", len(impostor.Exchanges), got.err)
				}
			})
		})
	}
}
