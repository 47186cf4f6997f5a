package mirror_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

func TestASparingMirrorThatStartsWithAnExpiredViewSoonAsksADeputy(t *testing.T) {
	w := newWorld(t, 10)
	first, stop := w.start()
	w.await(first)
	stop()
	w.serve(dead, dead, dead)
	w.grow(1)
	w.reads.Store(0)

	var triesBefore atomic.Int64
	deputy := httptest.NewUnstartedServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		triesBefore.CompareAndSwap(0, w.reads.Load())
		w.honest().ServeHTTP(rw, r)
	}))
	deputy.TLS, deputy.EnableHTTP2 = w.party.Identity(mtls.Issuer, "issuer").ServerConfig(), true
	deputy.StartTLS()
	t.Cleanup(deputy.Close)
	w.cfg.Deputies = []serve.Endpoint{{Name: "issuer", Addr: deputy.Listener.Addr().String()}}

	env := serve.NewEnv("platform")
	env.Log, env.Now = slog.New(slog.DiscardHandler), func() time.Time { return time.Now().Add(time.Hour) }
	m, err := mirror.NewSparing(w.cfg, w.id, w.id.HTTPClient(mtls.Log), config.Path(w.dir), env)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { m.Run(t.Context()) })
	w.await(m)
	// Waiting out an election would take a dozen tries.
	if tries := triesBefore.Load(); tries > 9 {
		t.Errorf("it tried the dead replicas %d times first", tries)
	}
}
