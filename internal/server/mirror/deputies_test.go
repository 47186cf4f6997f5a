package mirror_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/viewtest"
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
	m := w.startSparing(t, time.Hour, func() { triesBefore.CompareAndSwap(0, w.reads.Load()) })
	w.await(m)
	// Waiting out an election would take a dozen tries.
	if tries := triesBefore.Load(); tries > 9 {
		t.Errorf("it tried the dead replicas %d times first", tries)
	}
}

func TestASparingMirrorAsksADeputyWhileTheLogsCheckpointStands(t *testing.T) {
	w, cut := newWorld(t, 10), time.Now()
	standing := w.Log.Handler(func() time.Time { return cut })
	w.serve(standing, standing, standing)
	asked, tell := context.WithTimeout(t.Context(), 3*time.Minute)
	w.startSparing(t, 0, tell)
	if <-asked.Done(); !errors.Is(asked.Err(), context.Canceled) {
		t.Error("it asked no deputy")
	}
}

// startSparing starts a platform's mirror, whose clock is ahead, and a deputy that calls asked at each request.
func (w *world) startSparing(t *testing.T, ahead time.Duration, asked func()) *mirror.Mirror {
	deputy := httptest.NewUnstartedServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		asked()
		w.honest().ServeHTTP(rw, r)
	}))
	deputy.TLS, deputy.EnableHTTP2 = w.party.Identity(mtls.Issuer, "issuer").ServerConfig(), true
	deputy.StartTLS()
	t.Cleanup(deputy.Close)
	w.cfg.Deputies = []serve.Endpoint{{Name: "issuer", Addr: deputy.Listener.Addr().String()}}

	env := serve.NewEnv("platform")
	env.Log, env.Now = slog.New(slog.DiscardHandler), func() time.Time { return time.Now().Add(ahead) }
	m, err := mirror.NewSparing(w.cfg, w.id, w.id.HTTPClient(mtls.Log), config.Path(w.dir), env)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { m.Run(t.Context()) })
	return m
}

// A roundTrip is an http.RoundTripper.
type roundTrip func(*http.Request) (*http.Response, error)

func (f roundTrip) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestASparingMirrorAsksNoDeputyInAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, down := atomic.Int64{}, atomic.Bool{}
		m := followMock(t, func(*http.Request) (*http.Response, error) {
			asked.Add(1)
			return nil, errors.New("no deputy")
		}, func(*http.Request, http.Header) error {
			if down.Load() {
				return errors.New("no leader")
			}
			return nil
		})
		for range 10 {
			time.Sleep(30 * time.Second)
			down.Store(true)
			time.Sleep(10 * time.Second)
			down.Store(false)
		}
		if asked.Load() > 0 || m.Latest() == nil {
			t.Errorf("in ten outages of 10 s it asked a deputy %d times", asked.Load())
		}
		down.Store(true)
		if time.Sleep(time.Minute); asked.Load() == 0 {
			t.Error("in a long one it asked none")
		}
	})
}

func TestASparingMirrorLeavesTheLeaderToItsOtherWork(t *testing.T) {
	for leader := range 3 {
		synctest.Test(t, func(t *testing.T) {
			var toLeader, toOthers atomic.Int64
			followMock(t, nil, func(r *http.Request, reply http.Header) error {
				if r.URL.Port() == strconv.Itoa(1+leader) {
					reply.Set("Blindlot-Leads", "1")
				}
				if r.URL.Path == "/log/checkpoint" && reply.Get("Blindlot-Leads") != "" {
					toLeader.Add(1)
				} else {
					toOthers.Add(1)
				}
				return nil
			})
			if time.Sleep(5 * time.Minute); toLeader.Load() > 1 || toOthers.Load() < 14 {
				t.Errorf("it asked the leader %d times, and the others %d", toLeader.Load(), toOthers.Load())
			}
		})
	}
}

// followMock runs a platform's mirror of three replicas in memory. meddle may change each reply, or fail the request.
func followMock(t *testing.T, deputy roundTrip, meddle func(*http.Request, http.Header) error) *mirror.Mirror {
	fleet, dir := viewtest.NewFleet(10, time.Now()), t.TempDir()
	cfg := mirror.Config{TrustRoot: config.Path(filepath.Join(dir, "root.json")), Deputies: []serve.Endpoint{{Addr: "issuer:1"}}}
	cfg.Logs = []serve.Endpoint{{Addr: "log:1"}, {Addr: "log:2"}, {Addr: "log:3"}}
	configfile.Save(string(cfg.TrustRoot), fleet.Root)
	log := roundTrip(func(r *http.Request) (*http.Response, error) {
		reply := httptest.NewRecorder()
		fleet.Log.Handler(time.Now).ServeHTTP(reply, r)
		resp := reply.Result()
		resp.Header.Set("ETag", time.Now().String()) // as fresh cosignatures change it
		if err := meddle(r, resp.Header); err != nil {
			return nil, errors.Join(err, resp.Body.Close())
		}
		return resp, nil
	})
	env := serve.NewEnv("platform")
	env.Log = slog.New(slog.DiscardHandler)
	m, err := mirror.NewSparingWith(cfg, &http.Client{Transport: log}, &http.Client{Transport: deputy}, config.Path(dir), env)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { m.Run(t.Context()) })
	return m
}
