package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// These tests put the client through what happens to phones.

// A sleeping phone's timers stand still while its wall clock goes on.
func TestSuspension(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var slept atomic.Int64
		slept.Store(-int64(90 * time.Second)) // so that the servers' clock need not jump too
		p.opts.Now = func() time.Time { return time.Now().Add(time.Duration(slept.Load())) }
		p.restart()

		p.prepare()
		seat := p.state().Draws.Held.Seat
		f.SetSeats(manifest.Out, seat)
		slept.Add(int64(3 * time.Minute))
		if a := p.answer("after a nap"); a.Seat == seat || a.Checkpoint.Size != f.Log.Size() {
			t.Fatalf("used what it prepared before: %+v", a.Details)
		}
		// A nap cannot be told from a step of the clock, which must free no draw. So the phone pays to leave the seat.
		if drawn := p.draws[0]; drawn.Kind != call.Prepared {
			t.Fatalf("after the nap it drew %+v", drawn)
		}
		p.wantRedraws(1)

		// It falls asleep between verifying a seat and sealing to it.
		f.Gateway = func(fabrictest.Request) error { slept.Store(int64(time.Hour)); return nil }
		if _, err := p.ask("in mid-question"); !blindlot.CodeOf(err).Refusal() || len(p.seals) != 1 {
			t.Fatalf("got %v after %d seals", err, len(p.seals)-1)
		}
	})
}

func TestCaptivePortal(t *testing.T) {
	for name, reply := range map[string]func() (*http.Response, error){
		"page":     func() (*http.Response, error) { return fabrictest.Reply(200, "text/html", []byte("<h1>Sign in")), nil },
		"redirect": func() (*http.Response, error) { return fabrictest.Reply(302, "text/html", nil), nil },
		"511":      func() (*http.Response, error) { return fabrictest.Reply(511, "text/html", nil), nil },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.prepare()
				f.Intercept = func(*http.Request) (*http.Response, error) { return reply() }
				if err := p.fail("q", blindlot.Offline); !strings.Contains(err.Error(), "captive portal") {
					t.Errorf("got %v", err)
				}
				f.Intercept = nil
				p.answer("q")
				p.wantRedraws(0)
			})
		})
	}
	t.Run("its own certificate", func(t *testing.T) {
		t.Parallel()
		f := fabrictest.New(t, 4)
		defer f.Listen().Close()
		f.Root.TLSRoots = ""
		f.Intercept = func(*http.Request) (*http.Response, error) { t.Error("it was sent a request"); return nil, nil }
		c := newClient(t, f, blindlot.Options{Storage: blindlot.MemoryStorage()})
		if err := c.Refresh(t.Context()); blindlot.CodeOf(err) != blindlot.Offline {
			t.Fatalf("got %v", err)
		}
	})
}

// A network forwards loopback connections until it changes. Then those that it had go silent, with no reset.
type network struct{ changes atomic.Int32 }

func (n *network) forward(t *testing.T, to string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			phone, err := l.Accept()
			if err != nil {
				return
			}
			relay, err := net.Dial("tcp", to)
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { phone.Close(); relay.Close() })
			born := n.changes.Load()
			pass := func(to, from net.Conn) {
				io.Copy(writerFunc(func(p []byte) (int, error) {
					if n.changes.Load() != born {
						return len(p), nil
					}
					return to.Write(p)
				}), from)
			}
			go pass(phone, relay)
			go pass(relay, phone)
		}
	}()
	return "https://" + l.Addr().String()
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestChangeOfNetwork(t *testing.T) {
	var n network
	f := fabrictest.New(t, 4)
	server := f.Listen()
	t.Cleanup(server.Close)
	f.Root.Relays = []string{n.forward(t, server.Listener.Addr().String())}
	var during sync.Once
	f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
		if string(q.Body) == "during" {
			during.Do(func() { n.changes.Add(1) })
		}
		return fabrictest.Echo(ctx, q, write)
	}
	p := newPhone(t, f, blindlot.MemoryStorage())
	p.opts.Transport = nil
	p.restart()

	if a := p.answer("during"); a.Attempts != 1 || f.Started() != 1 {
		t.Errorf("made %d attempts, and ran %d times", a.Attempts, f.Started())
	}
	n.changes.Add(1)
	p.NetworkChanged()
	p.answer("told of the change")
	n.changes.Add(1)
	p.answer("not told")
	p.wantRedraws(0)
}

// A failing storage refuses one Save, after storing it or not.
type failing struct {
	blindlot.Storage
	countdown atomic.Int32
	stores    bool
}

func (s *failing) Save(name string, data []byte) error {
	if s.countdown.Add(-1) >= 0 {
		return s.Storage.Save(name, data)
	}
	if s.stores {
		s.stores = false
		s.Storage.Save(name, data)
	}
	return syscall.ENOSPC
}

// The storage fills at each write of a question in turn. To what is stored, that is also a kill at that moment.
func TestFullStorageOrAKillGivesNoFreeDrawAndReusesNoToken(t *testing.T) {
	for writes := range int32(14) {
		for _, stores := range []bool{false, true} {
			t.Run(fmt.Sprint(writes, stores), func(t *testing.T) {
				simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
					p.answer("before")
					time.Sleep(time.Minute)
					seen := map[uint32]bool{}
					var mu sync.Mutex
					f.Gateway = func(r fabrictest.Request) error {
						mu.Lock()
						defer mu.Unlock()
						seen[r.Seat] = true
						if r.Sealed {
							return problem.SeatUnavailable
						}
						return nil
					}
					storage := &failing{Storage: p.opts.Storage, stores: stores}
					storage.countdown.Store(writes)
					doomed := newPhone(t, f, storage)
					_, err := doomed.ask("q")
					if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, problem.SeatUnavailable) ||
						errors.Is(err, syscall.ENOSPC) && blindlot.CodeOf(err) != blindlot.StorageFailed {
						t.Fatalf("got %v", err)
					}
					p.restart()
					p.fail("q", blindlot.Unavailable)
					mu.Lock()
					defer mu.Unlock()
					if paid := 4 - p.state().Draws.Budget/32; len(seen) > 1+paid {
						t.Errorf("named %d seats, and paid for %d moves", len(seen), paid)
					}
					if len(doomed.seals) > 0 && doomed.seals[0].TokenDigest == p.seals[1].TokenDigest {
						t.Error("a token was used again")
					}
				})
			})
		}
	}
}

func TestTwoClientsShareOneFolder(t *testing.T) {
	f, dir := fabrictest.New(t, 4), t.TempDir()
	var wg sync.WaitGroup
	for i := range 2 {
		storage, err := blindlot.DirStorage(dir) // each has its own file lock, as a process would
		if err != nil {
			t.Fatal(err)
		}
		p := newPhone(t, f, storage)
		wg.Go(func() {
			for j := range 15 {
				if a, err := p.ask(fmt.Sprint(i, j)); err != nil || a.Attempts != 1 {
					t.Errorf("got %+v, %v", a, err)
				}
			}
		})
	}
	if wg.Wait(); f.Spent() != 30 {
		t.Errorf("spent %d tokens", f.Spent())
	}
}
