package path

import (
	"testing"

	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A relay could otherwise tell a refusal from a bundle by its size.
func TestRefusalsGrowWithBundlesOnlyWhereHardwareIsDemanded(t *testing.T) {
	for kind, size := range map[evidence.Kind]int{0: exchange.ReplySize, evidence.TDX: exchange.HardwareReplySize} {
		t.Run(kind.String(), func(t *testing.T) {
			world.Simulate(t, world.Config{Gateways: 2, Hardware: kind}, func(t *testing.T, w *world.World) {
				p, used := fabricOf(w).phone(t, entries[0]), world.Mint()
				to := p.recipient()
				p.echoes(to, used)
				_, spent := p.ask(to, used, nil)
				_, missing := p.send(exchange.BundleRequest(7))
				const mostOverhead = 64 // of the outer layer
				a, b := refused(t, spent, problem.TokenSpent, false).sealed, refused(t, missing, problem.SeatUnavailable, true).sealed
				if a != b || a < size || a > size+mostOverhead || len(exchange.BundleReply(to.Bundle())) != size || to.Chip().Kind != kind {
					t.Errorf("refusals have %d and %d bytes, and the chip is %q", a, b, to.Chip())
				}
			})
		})
	}
}
