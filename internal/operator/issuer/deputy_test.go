package issuer

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// behindADeputy keeps the fixture's manifest, and has a real mirror say whether that is current.
type behindADeputy struct {
	*fixture
	source logged
}

func (b behindADeputy) refresh(ctx context.Context) error { return b.source.refresh(ctx) }

// The phone has seen key 3 come into use. With the log in reach it gets all eight tokens, from the day's quota.
func TestKnownIssueALaggingDeputyMakesTheNewKeyPassForAComingOne(t *testing.T) {
	t.Parallel()
	before, party, dir := viewtest.NewFleet(10, time.Now()), mtlstest.New(t), t.TempDir()
	deputy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Blindlot-Vouched-Ms", "10000")
		before.Log.Handler(time.Now).ServeHTTP(w, r)
	}))
	deputy.TLS, deputy.EnableHTTP2 = party.Identity(mtls.Issuer, "deputy").ServerConfig(), true
	deputy.StartTLS()
	defer deputy.Close()
	root, id, env := filepath.Join(dir, "root.json"), party.Identity(mtls.Issuer, "issuer"), serve.NewEnv("issuer")
	env.Log = slog.New(slog.DiscardHandler)
	must(0, configfile.Save(root, before.Root))
	log := must(mirror.New(mirror.Config{
		TrustRoot: config.Path(root),
		Logs:      []serve.Endpoint{{Name: "log", Addr: mtlstest.FreeAddr(t)}},
		Deputies:  []serve.Endpoint{{Name: "deputy", Addr: deputy.Listener.Addr().String()}},
	}, id, config.Path(dir), env))
	ring := must(keys.OpenRing(keys.Token, keys.RingConfig{DataDir: config.Path(dir), ID: id, Manifests: keys.Mirrored(log), Log: env.Log}))

	f := newFixture(t, 100)
	f.seen, f.keys = manifestAt(2, 3), behindADeputy{f, logged{log: log, ring: ring}}
	_, n, err := f.obtain(3, 8)
	// The mirror turns to a deputy only once the log has been silent for a while.
	for deadline := time.Now().Add(time.Minute); errors.Is(err, problem.Unavailable) && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
		_, n, err = f.obtain(3, 8)
	}
	known.Issue(t, err == nil && n < 8, "%d of 8 tokens, as from the reserve, and the error %v", n, err)
}
