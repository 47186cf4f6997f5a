package blindlot_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

// A phone is a real client on an in-memory fabric, and a record of what it did.
type phone struct {
	*blindlot.Client
	t      testing.TB
	fabric *fabrictest.Fabric
	opts   blindlot.Options

	mu       sync.Mutex
	draws    []probe.Draw
	seals    []probe.Seal
	outcomes int
	requests []*http.Request
}

// simulate runs a test on a simulated clock, with 20 seats and a new phone that may make 4 attempts.
func simulate(t *testing.T, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	t.Parallel()
	fabrictest.TokenKey()
	synctest.Test(t, func(t *testing.T) {
		f := fabrictest.New(20)
		test(t, newPhone(t, f, blindlot.MemoryStorage()), f)
	})
}

func newPhone(t testing.TB, f *fabrictest.Fabric, storage blindlot.Storage) *phone {
	p := &phone{t: t, fabric: f}
	record := func(f func()) {
		p.mu.Lock()
		defer p.mu.Unlock()
		f()
	}
	p.opts = blindlot.Options{Storage: storage, MaxAttempts: 4, Probe: &probe.Hooks{
		Draw:    func(_ context.Context, d probe.Draw) { record(func() { p.draws = append(p.draws, d) }) },
		Seal:    func(_ context.Context, s probe.Seal) { record(func() { p.seals = append(p.seals, s) }) },
		Outcome: func(context.Context, probe.Outcome) { record(func() { p.outcomes++ }) },
	}}
	p.opts.Transport = transportFunc(func(req *http.Request) (*http.Response, error) {
		record(func() { p.requests = append(p.requests, req) })
		return f.RoundTrip(req)
	})
	p.restart()
	t.Cleanup(func() {
		if p.outcomes != len(p.seals) {
			t.Errorf("%d attempts had %d outcomes", len(p.seals), p.outcomes)
		}
	})
	return p
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(req *http.Request) (*http.Response, error) { return f(req) }

func newClient(t testing.TB, f *fabrictest.Fabric, opts blindlot.Options) *blindlot.Client {
	cfg, err := blindlot.ParseConfig(f.Config())
	if err != nil {
		t.Fatal(err)
	}
	c, err := blindlot.New(cfg, opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// restart replaces the client with one that knows only what is in storage.
func (p *phone) restart() { p.Client = newClient(p.t, p.fabric, p.opts) }

func (p *phone) ask(question string) (*blindlot.Answer, error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 30*time.Second)
	defer cancel()
	return p.Ask(ctx, []byte(question))
}

func (p *phone) answer(question string) *blindlot.Answer {
	p.t.Helper()
	a, err := p.ask(question)
	if err != nil || string(a.Body) != question {
		p.t.Fatalf("asking %.20q: %v", question, err)
	}
	return a
}

func (p *phone) fail(question string, want blindlot.Code) error {
	p.t.Helper()
	_, err := p.ask(question)
	if blindlot.CodeOf(err) != want || !errors.Is(err, want) {
		p.t.Fatalf("asking %.20q: got %v, want %s", question, err, want)
	}
	return err
}

func (p *phone) prepare() {
	p.Prepare()
	synctest.Wait()
}

func (p *phone) state() *device.State {
	st, err := device.Read(p.opts.Storage)
	if err != nil {
		p.t.Fatal(err)
	}
	return st
}

func (p *phone) emptyBudget() {
	device.Update(p.opts.Storage, func(st *device.State) error { st.Draws.Budget = 0; return nil })
}

func (p *phone) wantRedraws(n int) {
	p.t.Helper()
	if got := p.count(probe.Paid); got != n || n == 0 && p.state().Draws.Budget != draw.MaxBudget {
		p.t.Fatalf("made %d redraws, want %d", got, n)
	}
}

func (p *phone) count(kinds ...probe.DrawKind) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.draws {
		if slices.Contains(kinds, d.Kind) {
			n++
		}
	}
	return n
}

// paths returns the paths requested since the last call.
func (p *phone) paths() (paths []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, req := range p.requests {
		paths = append(paths, req.URL.Path)
	}
	p.requests = nil
	return paths
}

// relay returns the host of the relay that took the last attempt.
func (p *phone) relay() string { return p.seals[len(p.seals)-1].Relay[len("https://"):] }

func hang(req *http.Request) (*http.Response, error) {
	<-req.Context().Done()
	return nil, req.Context().Err()
}

func within(t *testing.T, limit time.Duration, f func()) {
	t.Helper()
	began := time.Now()
	if f(); time.Since(began) > limit {
		t.Fatalf("took %v of simulated time, want at most %v", time.Since(began), limit)
	}
}
