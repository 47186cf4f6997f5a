package wallet

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// A till is an issuer that charges each request once, up to a quota of batches.
type till struct {
	*phone
	quota   int
	charged sync.Map
	// lose has the next reply get lost.
	lose bool
}

func (i *till) batches() (n int) {
	i.charged.Range(func(any, any) bool { n++; return true })
	return n
}

func (i *till) exchange(ctx context.Context, r Request) error {
	if _, repeat := i.charged.Load(string(r.Body)); r.Body != nil && !repeat {
		if i.batches() == i.quota {
			return problem.QuotaExceeded
		}
		i.charged.Store(string(r.Body), true)
	}
	if r.Body != nil && i.lose {
		i.lose = false
		return context.Canceled
	}
	return i.issuer(ctx, r)
}

// process returns the Refiller of one more process on a storage.
func (i *till) process(s device.Storage) *Refiller {
	c := i.Config
	c.Exchange, c.Storage = i.exchange, s
	return NewRefiller(c)
}

// held counts the stored tokens, none of which may be there twice or be among those that were taken.
func (i *till) held(s device.Storage, taken ...device.Token) int {
	seen := map[string]bool{}
	for _, t := range append(must(device.Read(i.t.Context(), s)).Wallet.Tokens, taken...) {
		if isBlank(t) {
			continue
		} else if seen[string(t.Bytes)] {
			i.t.Error("a token is in the wallet twice")
		}
		seen[string(t.Bytes)] = true
	}
	return len(seen)
}

func TestABatchWhoseReplyWasLostIsAskedForAgain(t *testing.T) {
	for name, c := range map[string]struct {
		killed bool
		pause  time.Duration
		quota  int
	}{
		"after a stop":                    {false, 0, 9},
		"after a kill":                    {true, VisitLimit + time.Second, 9},
		"just after a kill, at the quota": {true, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(p *phone) {
				i := &till{phone: p, quota: c.quota, lose: true}
				r := i.process(p.Storage)
				if _, err := r.Await(p.t.Context(), false); err == nil {
					p.t.Fatal("the reply was not lost")
				}
				if time.Sleep(c.pause); c.killed {
					r = i.process(p.Storage)
				}
				taken := must(r.Await(p.t.Context(), false))
				if i.batches() != 1 || i.held(p.Storage, taken) != firstBatch {
					p.t.Errorf("%d batches were charged, for %d tokens", i.batches(), i.held(p.Storage, taken))
				}
				if left := must(p.Storage.Load("orders")); string(left) != "\x01[]" {
					p.t.Errorf("the storage still has %q", left)
				}
			})
		})
	}
}

func TestAnOrderIsDroppedAfterARestoreOrUnderANewKey(t *testing.T) {
	for name, meanwhile := range map[string]func(*phone){
		"a restore": func(p *phone) { _ = p.Storage.Save("stamp", nil) },
		"a new key": func(p *phone) { p.change(func() { p.manifest = manifestOf(2) }) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(p *phone) {
				i := &till{phone: p, quota: 9, lose: true}
				r := i.process(p.Storage)
				_, _ = r.Await(p.t.Context(), false)
				meanwhile(p)
				if must(r.Await(p.t.Context(), false)); i.batches() != 2 || string(must(p.Storage.Load("orders"))) != "\x01[]" {
					p.t.Errorf("%d batches were charged, and the storage has %q", i.batches(), must(p.Storage.Load("orders")))
				}
			})
		})
	}
}

func TestProcessesThatBuyTogetherLoseNoBatchAndStoreNoneTwice(t *testing.T) {
	for _, quota := range []int{1, 3, 20} {
		run(t, func(p *phone) {
			i := &till{phone: p, quota: quota}
			taken := make([]device.Token, 2*maxOrders)
			var buying sync.WaitGroup
			for n := range taken {
				taken[n] = device.Token{Epoch: blankEpoch}
				buying.Go(func() {
					time.Sleep(time.Duration(n) * time.Millisecond)
					if t, err := i.process(p.Storage).Await(p.t.Context(), false); err == nil {
						taken[n] = t
					}
				})
			}
			if buying.Wait(); i.held(p.Storage, taken...) != i.batches()*firstBatch {
				p.t.Errorf("%d batches gave %d tokens", i.batches(), i.held(p.Storage, taken...))
			}
		})
	}
}

// A dying storage takes so many saves. The next one fails, stored or not, and so do all later ones.
type dying struct {
	device.Storage
	saves  int
	stores bool
}

func (d *dying) Save(name string, data []byte) error {
	if d.saves--; d.saves >= 0 {
		return d.Storage.Save(name, data)
	} else if d.saves == -1 && d.stores {
		return errors.Join(d.Storage.Save(name, data), os.ErrClosed)
	}
	return os.ErrClosed
}

func TestAKillAtAnySaveLosesNoBatchAndStoresNoneTwice(t *testing.T) {
	for step := range 2 * 12 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			run(t, func(p *phone) {
				i := &till{phone: p, quota: 1}
				must(device.Read(p.t.Context(), p.Storage))
				first := i.process(&dying{Storage: p.Storage, saves: step / 2, stores: step%2 == 1})
				// A process that has been killed sends nothing more.
				first.Exchange = func(ctx context.Context, r Request) error {
					if first.Storage.(*dying).saves < 0 {
						return os.ErrClosed
					}
					return i.exchange(ctx, r)
				}
				_ = first.Refill(p.t.Context())
				time.Sleep(VisitLimit + time.Second)
				_ = i.process(p.Storage).Refill(p.t.Context())
				if want := firstBatch + 2*14; i.held(p.Storage) != want {
					p.t.Errorf("the wallet has %d tokens, want %d", i.held(p.Storage), want)
				}
			})
		})
	}
}

func TestVersion1OfAnOrderStillMakesTheSameRequest(t *testing.T) {
	s := new(device.Memory)
	if err := s.Save("orders", must(os.ReadFile("testdata/orders-v1"))); err != nil {
		t.Fatal(err)
	}
	var o device.Order
	must(device.UpdateOrders(t.Context(), s, func(_ *device.Wallet, open []device.Order) []device.Order { o = open[0]; return open }))
	request := must(token.SeededRequest(o.Seed, token.Order{Key: must(token.ParsePublicKey(o.Items[0].Key)), Count: o.Items[0].Count, Tag: o.Home}))
	if sum := sha256.Sum256(request.Body()); hex.EncodeToString(sum[:8]) != "2b85044756be48b5" {
		t.Errorf("its digest is %x", sum[:8])
	}
}

func TestAnOrderInAFoldersBackupIsNotSentAgain(t *testing.T) {
	folder, restored := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "state")
	run(t, func(p *phone) {
		i := &till{phone: p, quota: 9, lose: true}
		r := i.process(must(device.OpenDir(folder)))
		_, _ = r.Await(p.t.Context(), false)
		if err := errors.Join(os.CopyFS(restored, os.DirFS(folder)), os.Chmod(restored, 0o700)); err != nil {
			p.t.Fatal(err)
		}
		used := must(r.Await(p.t.Context(), false))
		time.Sleep(VisitLimit + time.Second)
		backup := must(device.OpenDir(restored))
		if i.held(backup, used, must(i.process(backup).Await(p.t.Context(), false))); i.batches() != 2 {
			p.t.Errorf("%d batches were charged", i.batches())
		}
	})
}

func TestTheRefusalOfAnOpenOrderFailsNoQuestion(t *testing.T) {
	run(t, func(p *phone) {
		i := &till{phone: p, quota: 9, lose: true}
		r := i.process(p.Storage)
		var refused []byte
		r.Exchange = func(ctx context.Context, request Request) error {
			if refused == nil {
				refused = request.Body
			} else if bytes.Equal(request.Body, refused) {
				return problem.QuotaExceeded
			}
			return i.exchange(ctx, request)
		}
		_ = r.Refill(p.t.Context())
		if _, err := r.Await(p.t.Context(), false); err != nil {
			p.t.Error(err)
		}
	})
}
