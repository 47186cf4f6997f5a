package gateway

import (
	"testing"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The node's platform has lost the log, so the node runs on.
func TestNoQuestionStartsOnARevokedReleaseOrARetiredSeat(t *testing.T) {
	for name, c := range map[string]struct {
		revoked, retired, gatewayBehind, refused bool
	}{
		"revoked":                    {revoked: true, refused: true},
		"retired":                    {retired: true, refused: true},
		"merely out":                 {},
		"a release not yet heard of": {revoked: true, gatewayBehind: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "", func(w *world) {
				earlier := w.phone("before")
				running := earlier.ask()
				earlier.read(running)
				running.hangUp()

				m, size := w.fleet.Log.Manifest(), w.fleet.Log.Size()+1
				m.Seats = []manifest.SeatEntry{{}}
				if c.revoked {
					m.Releases = []attest.Measurement{{1}}
				}
				if c.retired {
					m.LastWithdrawal = size - 1
				}
				if c.gatewayBehind {
					size -= 2
				}
				w.locked(func() { w.logged, w.logSize = m, size })

				p := w.phone("after")
				if c.refused {
					p.refused(p.ask(), problem.SeatUnavailable)
					w.expectInferences(1)
				} else {
					p.ask()
					w.expectInferences(2)
				}
				earlier.finish(earlier.ask(), "1")
			})
		})
	}
}

func TestAGatewayTellsHowMuchOfTheLogItHasSeen(t *testing.T) {
	simulate(t, "", func(w *world) {
		w.locked(func() { w.logged, w.logSize = new(manifest.Manifest), 77 })
		asked, bundle := w.post(exchange.LogSizeRequest(), nil), w.post(exchange.BundleRequest(0), nil)
		if size, err := exchange.ParseLogSize(asked.content); err != nil || size != 77 || asked.size != bundle.size {
			t.Errorf("got %d and %v, in %d bytes where a bundle has %d", size, err, asked.size, bundle.size)
		}
	})
}
