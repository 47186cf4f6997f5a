package platform

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

func TestAFetchThatFailsIsReportedUntilItsReleaseIsNoLongerWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cfg Config
		cfg.DataDir = config.Path(t.TempDir())
		r, m := newReleases(cfg, &api.Client{}, slog.New(slog.DiscardHandler), nil, nil), attest.Measurement{'B'}
		r.image(t.Context(), m)
		time.Sleep(time.Minute) // no other try is under way
		r.forgetFailures(map[attest.Measurement]bool{m: true})
		if fetching, failure := r.fetching(); !fetching || !strings.Contains(failure, "no log replica") {
			t.Errorf("got %v, %q", fetching, failure)
		}
		r.forgetFailures(nil)
		if fetching, failure := r.fetching(); fetching || failure != "" {
			t.Errorf("afterwards got %v, %q", fetching, failure)
		}
	})
}
