package scenario

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// A phone is a real client on a simulated fabric, and a record of what it did.
type phone struct {
	*blindlot.Client
	t       testing.TB
	fabric  *fabrictest.Fabric
	opts    blindlot.Options
	watcher client.Watcher

	mu       sync.Mutex
	draws    []client.Draw
	seals    []client.Seal
	messages []client.Message
	outcomes int
	requests []*http.Request
}

// simulate runs a test on a simulated clock, with 20 seats and a new phone that may make 4 attempts.
func simulate(t *testing.T, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	simulateFleet(t, 20, test)
}

func simulateFleet(t *testing.T, seats int, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	simulateFabric(t, func(t *testing.T) *fabrictest.Fabric { return fabrictest.New(t, seats) }, test)
}

func simulateFabric(t *testing.T, build func(*testing.T) *fabrictest.Fabric, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	t.Parallel()
	fabrictest.TokenKey()
	known.Simulate(t, func(t *testing.T) {
		f := build(t)
		simulations.Store(f, new(sync.Mutex))
		t.Cleanup(func() {
			defer simulations.Delete(f)
			time.Sleep(time.Minute) // so that hooks which are asleep return
		})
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
	p.watcher = client.Watcher{
		Draw:    func(_ context.Context, d client.Draw) { record(func() { p.draws = append(p.draws, d) }) },
		Seal:    func(_ context.Context, s client.Seal) { record(func() { p.seals = append(p.seals, s) }) },
		Message: func(_ context.Context, m client.Message) { record(func() { p.messages = append(p.messages, m) }) },
		Outcome: func(context.Context, client.Outcome) { record(func() { p.outcomes++ }) },
	}
	p.opts = blindlot.Options{Storage: storage, MaxAttempts: 4}
	p.opts.Transport = transportFunc(func(req *http.Request) (*http.Response, error) {
		record(func() { p.requests = append(p.requests, req) })
		return f.RoundTrip(req)
	})
	p.restart()
	t.Cleanup(func() {
		record(func() {
			if p.outcomes != len(p.seals) {
				t.Errorf("%d attempts had %d outcomes", len(p.seals), p.outcomes)
			}
		})
	})
	return p
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(req *http.Request) (*http.Response, error) { return f(req) }

func newClient(t testing.TB, f *fabrictest.Fabric, opts blindlot.Options) *blindlot.Client {
	return newWatched(t, f, opts, nil)
}

func newWatched(t testing.TB, f *fabrictest.Fabric, opts blindlot.Options, watcher *client.Watcher) *blindlot.Client {
	cfg, err := blindlot.ParseConfig(f.Config())
	if err != nil {
		t.Fatal(err)
	}
	construct := client.NewWatched.(func(*blindlot.Config, blindlot.Options, *client.Watcher) (*blindlot.Client, error))
	c, err := construct(cfg, opts, watcher)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// restart replaces the client with one that knows only what is in storage.
func (p *phone) restart() { p.Client = newWatched(p.t, p.fabric, p.opts, &p.watcher) }

var oneToken = sync.OnceValue(func() device.Token {
	tokens, _ := fabrictest.TokenKey().Mint(1)
	return device.Token{Epoch: 1, Bytes: tokens[0].Marshal()}
})

// fillWallet spares a long simulation the cost of RSA. Its fabric must have NoLedger set.
func (p *phone) fillWallet() { p.fillWalletWith(12) }

func (p *phone) fillWalletWith(tokens int) {
	p.change(func(st *device.State) {
		st.Wallet = device.Wallet{Tokens: slices.Repeat([]device.Token{oneToken()}, tokens), Used: 1}
	})
}

func (p *phone) change(change func(*device.State)) {
	device.Update(context.Background(), p.opts.Storage, func(st *device.State) error {
		change(st)
		return nil
	})
}

func (p *phone) ask(question string) (*blindlot.Answer, error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 30*time.Second)
	defer cancel()
	defer p.settle()
	return p.Ask(ctx, []byte(question))
}

// simulations holds, for each fabric on a simulated clock, the lock that lets one goroutine wait for the others.
var simulations sync.Map

// settle lets what a question has left in the background finish, so that the test may change the fabric's hooks.
func (p *phone) settle() {
	if waiter, ok := simulations.Load(p.fabric); ok && waiter.(*sync.Mutex).TryLock() {
		synctest.Wait()
		waiter.(*sync.Mutex).Unlock()
	}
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
	st, err := device.Read(context.Background(), p.opts.Storage)
	if err != nil {
		p.t.Fatal(err)
	}
	return st
}

func (p *phone) emptyBudget() { p.change(func(st *device.State) { st.Draws.Budget = 0 }) }

func (p *phone) wantRedraws(n int) {
	p.t.Helper()
	if got := p.count(client.Paid); got != n || n == 0 && p.state().Draws.Budget != draw.MaxBudget {
		p.t.Fatalf("made %d redraws, want %d", got, n)
	}
}

func (p *phone) count(kinds ...call.DrawKind) (n int) {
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

// relay returns the host of the relay that took the last message.
func (p *phone) relay() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.messages[len(p.messages)-1].Relay[len("https://"):]
}

// freeDraws counts the draws that questions made for nothing.
func (p *phone) freeDraws() int { return p.count(call.Free, call.Ahead, call.Prepared) }

// isMessage reports whether a request is a message or a part, as opposed to one for a view, a bundle or tokens.
func isMessage(req *http.Request) bool { return req.Header.Get("Incremental") != "" }

// showView has every relay send one view.
func showView(f *fabrictest.Fabric, v *view.View) {
	f.Views = func(string, uint64) ([]byte, int) { return prover.Marshal(v), 0 }
}

// receive takes a request's body from the phone, as a relay does whatever it says next. A token that nobody has read goes back to the wallet.
func receive(req *http.Request) error {
	if req.Body == nil {
		return nil
	}
	body, err := io.ReadAll(req.Body)
	req.Body = io.NopCloser(bytes.NewReader(body))
	return err
}

func hang(req *http.Request) (*http.Response, error) {
	<-req.Context().Done()
	return nil, req.Context().Err()
}

// A gateway sends an answer's first bytes at its next tick. It holds them for gatewayHold, as it does a refusal,
// if the question has been sent before or has a part, so that no relay can time the way to the node.
const (
	gatewayTick = time.Millisecond
	gatewayHold = 20 * time.Millisecond
)

// within fails if f takes longer than limit and the gateway's tick.
func within(t *testing.T, limit time.Duration, f func()) {
	t.Helper()
	limit += gatewayTick
	began := time.Now()
	f()
	if time.Since(began) > limit {
		t.Fatalf("took %v of simulated time, want at most %v", time.Since(began), limit)
	}
}
