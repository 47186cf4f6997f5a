package gateway

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The deputy may have missed the same rotation as the gateway, and the phone would give up a good token.
func TestADeputysWordDoesNotShowThatAKeyIsRetired(t *testing.T) {
	fleet, party := viewtest.NewFleet(10, time.Now()), mtlstest.New(t)
	deputy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Blindlot-Vouched-Ms", "10000")
		fleet.Log.Handler(time.Now).ServeHTTP(w, r)
	}))
	deputy.TLS, deputy.EnableHTTP2 = party.Identity(mtls.Issuer, "issuer").ServerConfig(), true
	deputy.StartTLS()
	defer deputy.Close()
	follow := mirror.Config{
		TrustRoot: config.Path(filepath.Join(t.TempDir(), "root.json")),
		Logs:      []serve.Endpoint{{Name: "log", Addr: mtlstest.FreeAddr(t)}},
		Deputies:  []serve.Endpoint{{Name: "issuer", Addr: deputy.Listener.Addr().String()}},
	}
	if err := configfile.Save(string(follow.TrustRoot), fleet.Root); err != nil {
		t.Fatal(err)
	}
	var cfg Config
	cfg.DataDir = config.Path(t.TempDir())
	id, env := party.Identity(mtls.Gateway, "gateway"), serve.NewEnv("gateway")
	env.Log = slog.New(slog.DiscardHandler)
	log, err := mirror.New(follow, id, cfg.DataDir, env)
	if err != nil {
		t.Fatal(err)
	}
	k, err := openKeys(cfg, id, log, env)
	if err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); log.Refresh(t.Context()) != nil; {
		if time.Now().After(deadline) {
			t.Fatal("the mirror never heard the deputy")
		}
	}
	if k.catchUp() {
		t.Error("the gateway takes the deputy's manifest for the newest")
	}
}

func TestALostKeyIsCalledExpiredOnlyOnceTheNextIsLogged(t *testing.T) {
	key := tokenKey{epoch: &manifest.LedgerEpoch{Kind: manifest.Tokens, Number: 7}}
	for inUse, want := range map[uint32]error{7: problem.LedgerUnavailable, 8: problem.TokenExpired} {
		set := keySet{manifest: &manifest.Manifest{Token: manifest.TokenKey{Epoch: inUse}}}
		if got := set.explain(key, problem.TokenExpired); !errors.Is(got, want) || set.explain(key, nil) != nil {
			t.Errorf("with epoch %d in use: %v", inUse, got)
		}
	}
}

func TestAnEarlierKeyIsNotCalledExpiredWhileTheOneInUseIsLostToo(t *testing.T) {
	key := tokenKey{epoch: &manifest.LedgerEpoch{Kind: manifest.Tokens, Number: 7}}
	set := keySet{manifest: &manifest.Manifest{Token: manifest.TokenKey{Epoch: 8}}, awaitsKey: true}
	if got := set.explain(key, problem.TokenExpired); !errors.Is(got, problem.LedgerUnavailable) {
		t.Error(got)
	}
}
