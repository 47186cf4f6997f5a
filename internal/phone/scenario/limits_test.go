package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// A troubledStorage has a lock that can be held up, and room for no larger state than a limit.
type troubledStorage struct {
	blindlot.Storage
	lockTime atomic.Int64
	room     atomic.Int64 // or 0 for any
}

func (s *troubledStorage) Lock() error {
	time.Sleep(time.Duration(s.lockTime.Load()))
	return s.Storage.Lock()
}

func (s *troubledStorage) Save(name string, data []byte) error {
	if room := s.room.Load(); room > 0 && int64(len(data)) > room {
		return syscall.ENOSPC
	}
	return s.Storage.Save(name, data)
}

func (p *phone) troubleStorage() *troubledStorage {
	s := &troubledStorage{Storage: p.opts.Storage}
	p.opts.Storage = s
	p.restart()
	return s
}

func countBatches(f *fabrictest.Fabric) *atomic.Int32 {
	batches := new(atomic.Int32)
	f.Intercept = func(req *http.Request) (*http.Response, error) {
		if req.URL.Path == token.RequestPath {
			batches.Add(1)
		}
		return nil, nil
	}
	return batches
}

func TestALockThatIsHeldEndsACallWithNoDeadline(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.troubleStorage().lockTime.Store(int64(50 * time.Second))
		within(t, 30*time.Second+100*time.Millisecond, func() {
			if _, err := p.Ask(t.Context(), []byte("q")); blindlot.CodeOf(err) != blindlot.StorageFailed {
				t.Errorf("got %v", err)
			}
		})
	})
}

func TestAFolderOpensWhileAnotherProcessHoldsItsLock(t *testing.T) {
	dir := t.TempDir()
	first, err := blindlot.DirStorage(dir)
	if err := errors.Join(err, first.Lock()); err != nil {
		t.Fatal(err)
	}
	defer first.Unlock()
	if _, err := blindlot.DirStorage(dir); err != nil {
		t.Error(err)
	}
}

func TestADeadlineThatHasPassedIsNoCancel(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		ctx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		if _, err := p.Ask(ctx, []byte("q")); blindlot.CodeOf(err) != blindlot.Unavailable || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFullDiskCostsOneBatch(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		storage := p.troubleStorage()
		p.answer("first")
		time.Sleep(5 * time.Minute)
		p.change(func(st *device.State) { st.Wallet.Tokens = nil })
		state, _ := storage.Load(device.StateRecord)
		storage.room.Store(int64(len(state)) + 1000)
		batches := countBatches(f)
		for range 20 {
			p.Prepare()
			time.Sleep(time.Second)
		}
		p.fail("q", blindlot.StorageFailed)
		storage.room.Store(0)
		if p.answer("q"); batches.Load() != 1 {
			t.Errorf("it bought %d batches", batches.Load())
		}
	})
}

func TestAFullDiskCostsAProgramThatEndsEachTimeNothing(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		storage := p.troubleStorage()
		p.answer("first")
		time.Sleep(5 * time.Minute)
		p.change(func(st *device.State) { st.Wallet.Tokens = nil })
		state, _ := storage.Load(device.StateRecord)
		storage.room.Store(int64(len(state)) + 1000)
		batches := countBatches(f)
		for range 5 {
			p.fail("q", blindlot.StorageFailed)
			p.restart()
		}
		if batches.Load() != 0 {
			t.Errorf("it bought %d batches", batches.Load())
		}
	})
}

// The wallet keeps its tokens whatever a gateway says, and refusals send it to an issuer only once a day, across restarts.
func TestRefusalsRenewAWalletSeldom(t *testing.T) {
	for name, user := range map[string]struct {
		used  uint16
		batch int
		pause time.Duration
	}{
		"a light user": {batch: 8},
		"a light user whose app runs until any refill is due": {batch: 8, pause: 5 * time.Minute},
		"a heavy user": {used: 128, batch: 64},
	} {
		refuse := func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			p.answer("first")
			time.Sleep(5 * time.Minute)
			p.fillWallet()
			p.change(func(st *device.State) {
				st.Wallet.Used += user.used
				for range 4 {
					st.Wallet.Tokens = append(st.Wallet.Tokens, st.Wallet.Tokens[:12]...)
				}
			})
			batches := countBatches(f)
			f.Gateway = func(r fabrictest.Request) error {
				if r.Sealed {
					return problem.TokenExpired
				}
				return nil
			}
			for i := range 5 {
				p.fail(fmt.Sprint(i), blindlot.Unavailable)
				time.Sleep(user.pause)
				p.restart()
			}
			if left := len(p.state().Wallet.Tokens); batches.Load() != 1 || left != 60+user.batch-5*4 {
				t.Errorf("it bought %d batches, and has %d tokens", batches.Load(), left)
			}
		}
		t.Run(name, func(t *testing.T) { simulate(t, refuse) })
	}
}

func TestACancelThatOvertakesItsQuestionStillStopsIt(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		var running atomic.Int32
		f.Engine = func(ctx context.Context, _ *fabrictest.Question, _ fabrictest.Writer) error {
			running.Add(1)
			defer running.Add(-1)
			<-ctx.Done()
			return ctx.Err()
		}
		f.AfterSpend = func() bool {
			time.Sleep(300 * time.Millisecond)
			return true
		}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(150*time.Millisecond, cancel)
		_, err := p.Ask(ctx, []byte("q"))
		time.Sleep(time.Second)
		if blindlot.CodeOf(err) != blindlot.Canceled || f.Started() != 1 || running.Load() != 0 {
			t.Errorf("%d of %d still run: %v", running.Load(), f.Started(), err)
		}
	})
}

type idleCloser struct {
	http.RoundTripper
	closed int
}

func (c *idleCloser) CloseIdleConnections() { c.closed++ }

func TestNetworkChangedDropsTheIdleConnectionsOfAnAppsTransport(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		own := &idleCloser{RoundTripper: f}
		p.opts.Transport = own
		p.restart()
		if p.NetworkChanged(); own.closed != 1 {
			t.Errorf("they were closed %d times", own.closed)
		}
	})
}

func TestADamagedProofDoesNotStayAsEvidence(t *testing.T) {
	for name, growth := range map[string]uint32{"the same checkpoint": 0, "a later checkpoint": 3} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				f.Log.Append(f.Log.Manifest())
				showLog(f, f.Log, 0, func(v *view.View) { v.Consistency[0][0] ^= 1 })
				err := p.Refresh(t.Context())
				if status, _ := p.Status(); err == nil || status.Evidence == nil {
					t.Fatalf("no evidence was kept: %v", err)
				}
				p.settle()
				f.Views = nil
				for range growth {
					f.Log.Append(f.Log.Manifest())
				}
				p.restart()
				err = p.Refresh(t.Context())
				p.settle()
				if status, _ := p.Status(); err != nil || status.Evidence != nil {
					t.Errorf("%v, with the evidence %.80s", err, status.Evidence)
				}
			})
		})
	}
}

func TestABatchOnASlowLinkIsBoughtOnce(t *testing.T) {
	for name, tc := range map[string]struct {
		trip, reply time.Duration
		rate        int64 // of the uplink, in bytes a second
	}{
		"2G":               {500 * time.Millisecond, 0, 5000},
		"a throttled plan": {150 * time.Millisecond, 6 * time.Second, 4000},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var batches, sharing atomic.Int64
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					time.Sleep(tc.trip)
					if req.URL.Path != token.RequestPath {
						return nil, nil
					}
					fabrictest.Heartbeat(req) // the handshake
					batches.Add(1)
					sharing.Add(1)
					defer sharing.Add(-1)
					for left := req.ContentLength; left > 0 && req.Context().Err() == nil; left -= tc.rate / 10 / sharing.Load() {
						time.Sleep(100 * time.Millisecond)
					}
					resp, err := f.Serve(req)
					if err == nil {
						body := resp.Body
						replaceBody(resp, readerFunc(func(p []byte) (int, error) {
							time.Sleep(tc.reply / 16)
							return body.Read(p[:min(len(p), 1024)])
						}))
					}
					return resp, err
				}
				p.change(func(st *device.State) { st.Wallet.Used = 128 })
				if p.answer("q"); batches.Load() != 1 {
					t.Errorf("it asked for %d batches", batches.Load())
				}
			})
		})
	}
}

func TestACallThatRunsOutOfTimeInTheStorageNamesWhatTookMostOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		failing, lockTime time.Duration
		want              blindlot.Code
	}{
		"servers that fail for 26 s": {26 * time.Second, 5 * time.Second, blindlot.Unavailable},
		"servers that fail for 2 s":  {2 * time.Second, 40 * time.Second, blindlot.StorageFailed},
		"a storage that is slow":     {0, 14 * time.Second, blindlot.StorageFailed},
	} {
		for _, limit := range []time.Duration{0, 30 * time.Second} {
			t.Run(fmt.Sprint(name, ", deadline ", limit), func(t *testing.T) {
				simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
					storage, mended := p.troubleStorage(), time.Now().Add(c.failing)
					p.intercept(func(*http.Request) (*http.Response, error) {
						if time.Now().Before(mended) {
							return fabrictest.Problem(problem.Unavailable), nil
						}
						storage.lockTime.Store(int64(c.lockTime))
						return nil, nil
					})
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					if limit == 0 {
						ctx = t.Context()
					}
					if _, err := p.Ask(ctx, []byte("q")); blindlot.CodeOf(err) != c.want {
						t.Errorf("got %v", err)
					}
					storage.lockTime.Store(0)
					time.Sleep(3 * time.Minute)
				})
			})
		}
	}
}
