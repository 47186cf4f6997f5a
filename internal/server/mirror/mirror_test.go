package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

var (
	dead   = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	paused = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
)

// A world is three log replicas, each of which can be given any behaviour.
type world struct {
	env serve.Env // of the mirror that was opened last
	*viewtest.Fleet
	t        testing.TB
	cfg      mirror.Config
	party    *mtlstest.Party
	id       *mtls.Identity
	dir      string
	replicas [3]atomic.Pointer[http.Handler]
	// reads counts the requests other than long polls.
	reads atomic.Int64
}

func newWorld(t testing.TB, seats int) *world {
	party := mtlstest.New(t)
	w := &world{Fleet: viewtest.NewFleet(seats, time.Now()), t: t, party: party, id: party.Identity(mtls.Relay, "relay"), dir: t.TempDir()}
	w.cfg.TrustRoot = config.Path(filepath.Join(t.TempDir(), "root.json"))
	configfile.Save(string(w.cfg.TrustRoot), w.Root)
	w.serve(w.honest(), w.honest(), w.honest())
	for i := range w.replicas {
		s := httptest.NewUnstartedServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if !r.URL.Query().Has("wait") {
				w.reads.Add(1)
			}
			(*w.replicas[i].Load()).ServeHTTP(rw, r)
		}))
		s.TLS, s.EnableHTTP2, s.Config.ErrorLog = party.Identity(mtls.Log, "log").ServerConfig(), true, slog.NewLogLogger(slog.DiscardHandler, 0)
		s.StartTLS()
		t.Cleanup(s.Close)
		w.cfg.Logs = append(w.cfg.Logs, serve.Endpoint{Name: "log", Addr: s.Listener.Addr().String()})
	}
	return w
}

func (w *world) honest() http.Handler { return w.Log.Handler(time.Now) }

func (w *world) serve(handlers ...http.Handler) {
	for i, h := range handlers {
		w.replicas[i].Store(&h)
	}
}

func (w *world) open() *mirror.Mirror {
	env := serve.NewEnv("relay")
	env.Log = slog.New(slog.DiscardHandler)
	w.env = env
	m, err := mirror.New(w.cfg, w.id, config.Path(w.dir), env)
	if err != nil {
		w.t.Fatal(err)
	}
	return m
}

func (w *world) start() (m *mirror.Mirror, stop func()) {
	m = w.open()
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { m.Run(ctx) })
	stop = func() { cancel(); wg.Wait() }
	w.t.Cleanup(stop)
	return m, stop
}

func (w *world) await(m *mirror.Mirror) {
	w.t.Helper()
	for timeout := time.After(20 * time.Second); ; {
		changed := m.Changed()
		if s := m.Latest(); s != nil && s.Checkpoint().Size == w.Log.Size() {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			w.t.Fatal("the mirror did not catch up")
		}
	}
}

func (w *world) grow(n int) {
	entry, _ := logentry.Marshal(w.Log.Manifest())
	for i := range n {
		if i%100 == 99 && i < n-1 {
			w.Log.AppendRaw(fmt.Append(nil, w.Log.Size())) // so that no two tiles are alike
		} else {
			w.Log.AppendRaw(entry)
		}
	}
}

func get(h http.Handler, path string) *httptest.ResponseRecorder {
	rec := httptest.NewRecorder()
	h.ServeHTTP(rec, httptest.NewRequest(http.MethodGet, path, nil))
	return rec
}

func (w *world) fetch(m *mirror.Mirror, last view.Memory) (*view.Verified, error) {
	return view.Verify(w.Root, last, get(m.Handler(), last.Path(w.Root)).Body.Bytes(), time.Now())
}

func TestPhonesOfEverySizeCostTheLogNothing(t *testing.T) {
	w := newWorld(t, 10)
	phones := []view.Memory{{}}
	for range 30 {
		phones = append(phones, w.Verified(time.Now()).Memory())
		w.grow(64) // so that some share a slot of the cache
	}
	w.Succeed(w.Root, func(r *trustroot.Root) { r.MinLiveSeats++ })
	m, stop := w.start()
	w.await(m)
	stop()
	w.serve(dead, dead, dead)

	m, _ = w.start() // from its disk
	for _, last := range slices.Concat(phones, phones) {
		if v, err := w.fetch(m, last); err != nil || v.Root().Version != 2 || len(v.Checkpoint().Cosignatures) != 5 {
			t.Fatalf("from size %d: %v", last.Checkpoint().Size, err)
		}
	}
	if m.Age() < 3*time.Second {
		t.Errorf("a view that no log has confirmed has age %s", m.Age())
	}
	w.grow(1)
	if _, err := w.fetch(m, w.Verified(time.Now()).Memory()); !errors.Is(err, view.Behind) {
		t.Errorf("a phone that is ahead: %v", err)
	}
	for _, path := range []string{"/v1/view", "/v1/view?size=-1&root=1", "/v1/view?size=1&root=4294967296"} {
		if code := get(m.Handler(), path).Code; code != http.StatusBadRequest {
			t.Errorf("%s: %d", path, code)
		}
	}
}

func TestOneLiveReplicaIsEnough(t *testing.T) {
	w := newWorld(t, 10)
	w.serve(paused, dead)
	m, _ := w.start()
	for range 3 {
		w.grow(200)
		w.await(m)
	}
	if err := m.Refresh(t.Context()); err != nil {
		t.Error(err)
	}
	for _, path := range []string{"tile/0/001", "tile/1/000.p/2", "tile/entries/002.p/7", "tile/entries/002.p/90", "tile/entries/002.p/91", "tile/0/002"} {
		got, want := get(m.Handler(), "/log/"+path), get(w.honest(), "/log/"+path)
		if got.Code != want.Code || got.Code == http.StatusOK && got.Body.String() != want.Body.String() {
			t.Errorf("%s: %d, want %d", path, got.Code, want.Code)
		}
	}
}

func TestAMissingTileCannotBeCached(t *testing.T) {
	w := newWorld(t, 10)
	m, _ := w.start()
	w.await(m)
	for _, path := range []string{"tile/0/000", "tile/entries/000", "tile/1/000.p/1", "tile/nonsense"} {
		got := get(m.Handler(), "/log/"+path)
		if got.Code != http.StatusNotFound || got.Header().Get("Cache-Control") != "no-store" {
			t.Errorf("%s: status %d, Cache-Control %q", path, got.Code, got.Header().Get("Cache-Control"))
		}
	}
}

func TestAMirrorTakesNothingFalse(t *testing.T) {
	for name, lie := range map[string]func(w *world) http.Handler{
		"rolled back": func(w *world) http.Handler { return w.Log.Fork(3).Handler(time.Now) },
		"forked": func(w *world) http.Handler {
			fork := w.Log.Fork(3)
			for range 9 {
				fork.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Out })
			}
			return fork.Handler(time.Now)
		},
		"too few witnesses": func(w *world) http.Handler {
			longer := w.Log.Fork(w.Log.Size())
			longer.Witnesses = longer.Witnesses[:4]
			longer.Update(func(*manifest.Manifest) {})
			return longer.Handler(time.Now)
		},
		"another manifest": func(w *world) http.Handler {
			longer := w.Log.Fork(w.Log.Size())
			longer.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Out })
			entries, _ := w.Log.Contents()
			return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.URL.Path, "/log/entry/") {
					rw.Write(entries[1])
					return
				}
				longer.Handler(time.Now).ServeHTTP(rw, r)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 10)
			w.grow(3)
			m, _ := w.start()
			w.await(m)
			want, liar := m.Latest().Checkpoint().Tree, lie(w)
			w.serve(liar, liar, liar)
			m.Refresh(t.Context())
			if got := m.Latest().Checkpoint().Tree; got != want {
				t.Fatalf("moved to size %d", got.Size)
			}
			w.serve(w.honest())
			w.grow(20)
			w.await(m)
		})
	}
}

func TestAgeCountsOnlyReplicasWithALeader(t *testing.T) {
	w := newWorld(t, 10)
	cutOff := http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		rw.Header().Set("Blindlot-Stale", "1")
		w.honest().ServeHTTP(rw, r)
	})
	w.serve(cutOff, cutOff, cutOff)
	m, _ := w.start()
	w.await(m)
	if err := m.Refresh(t.Context()); err == nil || get(m.Handler(), "/v1/view?size=0&root=1").Header().Get("Age") < "3" && m.Age() < 10*time.Second {
		t.Errorf("Refresh: %v, age %s", err, m.Age())
	}
	w.serve(w.honest())
	before := time.Now()
	if err := m.Refresh(t.Context()); err != nil || m.Age() > time.Since(before) {
		t.Errorf("Refresh: %v, age %s", err, m.Age())
	}
}

func TestRefreshesAreShared(t *testing.T) {
	w := newWorld(t, 10)
	m, _ := w.start()
	w.await(m)
	reads, began := w.reads.Load(), time.Now()
	var wg sync.WaitGroup
	for range 2000 {
		wg.Go(func() { m.Refresh(t.Context()) })
	}
	wg.Wait()
	if got, rounds := w.reads.Load()-reads, int64(time.Since(began)/(50*time.Millisecond))+4; got > 3*rounds {
		t.Errorf("%d requests in %d rounds", got, rounds)
	}
}

func TestAWitnessWithAWrongClockIsLeftOut(t *testing.T) {
	w := newWorld(t, 10)
	skewed := http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/log/checkpoint" {
			w.honest().ServeHTTP(rw, r)
			return
		}
		c := w.Log.Checkpoint(time.Now())
		for i, d := range []time.Duration{time.Hour, -time.Hour} {
			c.Cosignatures[i] = w.Log.Witnesses[i].Cosign(c.Text(w.Log.Origin), time.Now().Add(d))
		}
		c.Cosignatures = append(c.Cosignatures, checkpoint.Cosignature{KeyID: c.Cosignatures[2].KeyID, Time: time.Now().Unix() + 1})
		rw.Header().Set("ETag", "x")
		time.Sleep(10 * time.Millisecond)
		rw.Write(w.Root.Note(c))
	})
	w.serve(skewed, dead, dead)
	m, _ := w.start()
	w.await(m)
	if _, err := w.fetch(m, view.Memory{}); err != nil {
		t.Error(err)
	}
}

func TestADamagedCacheIsFetchedAgain(t *testing.T) {
	for name, at := range map[string]func(size int) int{"edge": func(int) int { return 40 }, "view": func(size int) int { return size - 40 }} {
		w := newWorld(t, 10)
		m, stop := w.start()
		w.await(m)
		stop()
		data, _ := os.ReadFile(filepath.Join(w.dir, "mirror-head"))
		data[at(len(data))] ^= 1
		os.WriteFile(filepath.Join(w.dir, "mirror-head"), data, 0o600)
		w.serve(dead, dead, dead)
		m, stop = w.start()
		if m.Latest() != nil || get(m.Handler(), "/v1/view?size=0&root=1").Code != http.StatusServiceUnavailable {
			t.Errorf("a damaged %s was used", name)
		}
		w.serve(w.honest())
		w.await(m)
		stop()
		w.serve(dead)
		if m, _ = w.start(); m.Latest() == nil {
			t.Errorf("%s was not repaired", name)
		}
	}
}

func TestAMirrorOfALongLogHoldsOnlyItsEnd(t *testing.T) {
	w := newWorld(t, 1)
	w.id = w.party.Identity(mtls.Gateway, "gateway") // A relay keeps every tile.
	ancient := w.Verified(time.Now()).Memory()
	w.grow(150_000)
	lately := w.Verified(time.Now()).Memory()
	w.grow(60_000)
	m, stop := w.start()
	w.await(m)
	if _, err := w.fetch(m, ancient); err != nil {
		t.Error("a phone that has been away for the whole log:", err)
	}
	for n := range int64(500) {
		path := "/log/" + tiles.Path(tiles.Full(0, n))
		if got, want := get(m.Handler(), path), get(w.honest(), path); got.Body.String() != want.Body.String() {
			t.Fatalf("%s: %d", path, got.Code)
		}
	}
	w.grow(300)
	w.await(m)
	stop()
	if info, err := os.Stat(filepath.Join(w.dir, "mirror-tiles")); err != nil || info.Size() > 3<<20 {
		t.Errorf("its tiles: %v, %v", info, err)
	}
	if _, err := os.Stat(filepath.Join(w.dir, "mirror-hashes-0")); err == nil {
		t.Error("it has a file that grows with the log")
	}
	w.serve(dead, dead, dead)
	m, _ = w.start()
	if _, err := w.fetch(m, lately); err != nil {
		t.Error("a phone that is 60,300 entries behind, while the log is down:", err)
	}
}

func TestOpensTheCacheOfVersion1(t *testing.T) {
	w := newWorld(t, 10)
	first := w.Verified(time.Now()).Memory()
	w.grow(600)
	m, stop := w.start()
	w.await(m)
	stop()
	_, hashes := w.Log.Contents()
	w.dir = t.TempDir()
	whole, _ := m.View(0, 1)
	if err := errors.Join(os.WriteFile(filepath.Join(w.dir, "mirror-view"), whole, 0o600), tiles.SaveLeaves(filepath.Join(w.dir, "mirror-leaves"), hashes, 0)); err != nil {
		t.Fatal(err)
	}
	w.serve(dead, dead, dead)
	for range 2 {
		m, stop = w.start()
		if _, err := w.fetch(m, first); err != nil {
			t.Fatal(err)
		}
		stop()
	}
	if _, err := os.Stat(filepath.Join(w.dir, "mirror-leaves")); err == nil {
		t.Error("the file that grew with the log is still there")
	}
}

// BenchmarkMemory reports the heap that a mirror keeps, once it has served phones of every age.
func BenchmarkMemory(b *testing.B) {
	for _, size := range []int{1000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			heap := func() float64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return float64(stats.HeapAlloc) / 1e6
			}
			w := newWorld(b, 1)
			w.grow(size)
			before := heap()
			m, _ := w.start()
			w.await(m)
			for i := range 1000 {
				m.View(uint64(i*size/1000), 1)
			}
			b.ReportMetric(heap()-before, "MB")
			runtime.KeepAlive(m)
		})
	}
}

// discard is a ResponseWriter that costs nothing.
type discard http.Header

func (d discard) Header() http.Header       { return http.Header(d) }
func (discard) Write(b []byte) (int, error) { return len(b), nil }
func (discard) WriteHeader(int)             {}

// BenchmarkView serves phones that are up to that many entries behind a log of 100,000.
func BenchmarkView(b *testing.B) {
	w := newWorld(b, 2000)
	w.Log.Update(func(m *manifest.Manifest) { m.Seats[0].State, m.Seats[1].State = manifest.Out, manifest.Draining })
	w.grow(100_000)
	m, _ := w.start()
	w.await(m)
	h, out := m.Handler(), discard{}
	for _, behind := range []uint64{1, 500, 100_000} {
		requests := make([]*http.Request, 20_000)
		for i := range requests {
			requests[i] = httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/view?size=%d&root=1", w.Log.Size()-rand.N(behind)), nil)
		}
		b.Run(fmt.Sprint("behind=", behind), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				h.ServeHTTP(out, requests[i%len(requests)])
			}
		})
	}
}

func FuzzHandler(f *testing.F) {
	w := newWorld(f, 10)
	w.grow(300)
	m, _ := w.start()
	w.await(m)
	for _, target := range []string{"/v1/view?size=7&root=1", "/log/checkpoint", "/log/tile/0/000", "/log/tile/1/000.p/1", "/log/tile/entries/001.p/5"} {
		f.Add(target)
	}
	handler := m.Handler()
	f.Fuzz(func(t *testing.T, target string) {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		if err != nil {
			return
		}
		reply := httptest.NewRecorder()
		if handler.ServeHTTP(reply, req); reply.Code >= http.StatusInternalServerError {
			t.Fatalf("%q: %d %s", target, reply.Code, reply.Body)
		}
	})
}

// A ledger replica's mirror has its checkpoint long before the journal is loaded. An operator
// who saw "ready" then would restart the next replica, and stop the shard.
func TestAMirrorAloneMakesNoServerReady(t *testing.T) {
	w := newWorld(t, 10)
	m, stop := w.start()
	w.await(m)
	stop()

	env := serve.NewEnv("ledger")
	m, err := mirror.New(w.cfg, w.id, config.Path(w.dir), env)
	if err != nil || m.Latest() == nil {
		t.Fatal("no stored checkpoint:", err)
	}
	if env.Readiness() == nil {
		t.Error("the server is ready before its role has said what that takes")
	}
	env.Ready("role", func() error { return nil })
	if err := env.Readiness(); err != nil {
		t.Error(err)
	}
}
