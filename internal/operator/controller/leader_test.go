package controller

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// A memoryTerm is a log that takes 20 ms to commit and cosign.
type memoryTerm struct {
	mu      sync.Mutex
	entries [][]byte
	state   []byte
	// replaced says that the other replicas have elected another leader.
	replaced atomic.Bool
	patches  atomic.Bool
	required func(log.Signing) error
}

func (m *memoryTerm) Size() uint64 { m.mu.Lock(); defer m.mu.Unlock(); return uint64(len(m.entries)) }
func (m *memoryTerm) Entry(i uint64) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.entries[i], nil
}
func (m *memoryTerm) State() []byte         { m.mu.Lock(); defer m.mu.Unlock(); return m.state }
func (m *memoryTerm) Replicas() []byte      { return nil }
func (m *memoryTerm) AllowPatches()         { m.patches.Store(true) }
func (m *memoryTerm) Outheard() bool        { return false }
func (m *memoryTerm) Witnessed() time.Time  { return time.Now() }
func (m *memoryTerm) Require(r log.Readers) { m.required = r.Check }
func (m *memoryTerm) Append(_ context.Context, entries [][]byte, state []byte) error {
	time.Sleep(20 * time.Millisecond)
	if m.replaced.Load() {
		return errors.New("no majority took it")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.entries, m.state = append(m.entries, entries...), state
	return nil
}

// A bench is the real leader, on a simulated clock, over a fleet that was all live under the last leader.
type bench struct {
	*leader
	t       testing.TB
	release attest.Measurement
	signers *viewtest.Fleet
}

func newBench(t testing.TB, seats int, wallClock func() time.Time, changes ...func(*manifest.Manifest)) *bench {
	f := viewtest.NewFleet(seats, time.Now())
	m := f.Log.Manifest()
	for _, change := range changes {
		change(m)
	}
	return benchOn(t, f, liveFleet(m), wallClock, m)
}

// liveFleet has each of a manifest's seats live on its first release.
func liveFleet(m *manifest.Manifest) *plan.Fleet {
	fleet := &plan.Fleet{Seats: make([]plan.Seat, len(m.Seats))}
	fleet.Publish(plan.Release{Measurement: m.Releases[0]})
	for i := range fleet.Seats {
		fleet.Seats[i].State = manifest.Live
	}
	return fleet
}

// benchOn starts a leader on a stored fleet and a log of manifests.
func benchOn(t testing.TB, f *viewtest.Fleet, fleet *plan.Fleet, wallClock func() time.Time, logged ...*manifest.Manifest) *bench {
	var entries [][]byte
	for _, m := range logged {
		entry, _ := logentry.Marshal(m)
		entries = append(entries, entry)
	}
	state, _ := json.Marshal(stored{storedVersion, fleet})
	env := serve.NewEnv("log")
	env.Log, env.Now = slog.New(slog.NewTextHandler(t.Output(), nil)), wallClock
	c := &controller{cfg: Config{Controller: Policy{Shards: []uint16{0}}}, env: env, firstRoot: f.Root, keys: newPublicKeys(Policy{}, mtlstest.New(t).Identity(mtls.Log, "log"), env.Log)}
	c.nameSeal = newNameSeal([32]byte{1})
	c.askReleases = func(context.Context, map[mtls.Peer]string) map[string]bool { return map[string]bool{} }
	ctx, cancel := context.WithCancel(context.Background())
	var leading sync.WaitGroup
	term := &memoryTerm{entries: entries, state: state}
	leading.Go(func() { c.Lead(ctx, term) })
	t.Cleanup(func() {
		if c.leader.Load() == nil && !term.replaced.Load() {
			t.Error("the leader has given up")
		}
		cancel()
		leading.Wait()
	})
	for c.leader.Load() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return &bench{c.leader.Load(), t, logged[0].Releases[0], f}
}

// beat sends a heartbeat for some seats.
func (b *bench) beat(from, to int, ready bool, last api.Orders) api.Orders {
	h := api.Heartbeat{Known: last.Tag, Wait: last.Interval}
	for i := from; i < to; i++ {
		h.Seats = append(h.Seats, api.SeatHealth{Seat: attest.Seat(i), Running: b.release, Ready: ready})
	}
	r := httptest.NewRequestWithContext(b.t.Context(), http.MethodPost, "/", nil)
	r.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{}}}} // a certificate that lists no seats
	orders, err := b.heartbeat(r, h)
	if err != nil {
		b.t.Error(err)
	}
	return orders
}

// The new leader reaches its peers and the witnesses, and no platform or gateway. Every node is serving.
func TestADeafLeaderEvictsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 100, time.Now)
		time.Sleep(10 * time.Minute)
		if s := b.describe(); s.Live != 100 {
			t.Errorf("%d seats are live", s.Live)
		}
	})
}

// No heartbeat arrives for some seconds, and no gateway reports. Every node serves throughout.
func TestAShortGapEvictsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 100, time.Now)
		for i := range 300 {
			if turn := i % 5; i <= 100 || i > 122 && i <= 150 || i > 250 {
				b.beat(20*turn, 20*turn+20, true, api.Orders{})
			}
			time.Sleep(100 * time.Millisecond)
		}
		if n := b.evictions.Load(); n > 0 {
			t.Errorf("%d seats were evicted", n)
		}
		for range 10 { // but one platform's silence is noticed
			b.beat(20, 100, true, api.Orders{})
			time.Sleep(api.LeastInterval)
		}
		if n := b.evictions.Load(); n != 20 {
			t.Errorf("%d of 20 silent seats were evicted", n)
		}
	})
}

// One platform of eight seats has nodes that are ready for 1.2 s and then not for 0.3 s, out of step.
func TestOneFlappingMachineDoesNotFillTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 500, time.Now)
		for i := range 1200 {
			if i%5 == 0 {
				b.beat(8, 500, true, api.Orders{})
			}
			for s := range 8 {
				b.beat(s, s+1, (i+2*s)%15 < 12, api.Orders{})
			}
			time.Sleep(100 * time.Millisecond)
		}
		if s := b.describe(); s.LogSize > 13 || s.Live != 492 {
			t.Errorf("after two minutes: %+v", s)
		}
	})
}

func TestAHeartbeatIsHeldUntilItsOrdersChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10_000, time.Now)
		orders, began := b.beat(0, 1, true, api.Orders{}), time.Now()
		if again := b.beat(0, 1, true, orders); time.Since(began) != 10*time.Second || orders.Interval != config.Duration(10*time.Second) || again.Tag != orders.Tag {
			t.Errorf("after %v: %+v, then %+v", time.Since(began), orders, again)
		}
		go b.setSeats(httptest.NewRequest(http.MethodPost, "/", nil), api.SeatOrder{Action: api.Retire, Seats: []attest.Seat{0}})
		began = time.Now()
		if next := b.beat(0, 1, true, orders); time.Since(began) > time.Second || len(next.Run) > 0 {
			t.Errorf("after %v: %+v", time.Since(began), next)
		}
	})
}

func TestAWallClockThatStepsBackDelaysNoDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stepsAt := time.Now().Add(5 * time.Second)
		b := newBench(t, 10, func() time.Time {
			if time.Now().After(stepsAt) {
				return time.Now().Add(-24 * time.Hour)
			}
			return time.Now()
		})
		if _, err := b.setSeats(httptest.NewRequest(http.MethodPost, "/", nil), api.SeatOrder{Action: api.Out, Seats: []attest.Seat{3}}); err != nil {
			t.Fatal(err)
		}
		for _, want := range []api.Absence{api.Draining, api.HeldOut} {
			time.Sleep(servertiming.Drain/2 + time.Second)
			if got := b.describe().NotLive[3]; got != want {
				t.Errorf("the seat is %q, want %q", got, want)
			}
		}
	})
}

func TestTheStateIsPatchedOnlyOnceTheUpgradeHasEnded(t *testing.T) {
	for _, ended := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, 10, time.Now, func(m *manifest.Manifest) { lives.Set(m, lives.Record{Required: ended}) })
			if got := b.term.(*memoryTerm).patches.Load(); got != ended {
				t.Errorf("the upgrade has ended: %v; patches are allowed: %v", ended, got)
			}
		})
	}
}
