package wallet

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// keys has a key for each epoch, no two with one truncated ID.
var keys = sync.OnceValue(func() (keys []*signer.Key) {
	for len(keys) < 2*manifest.MaxComingKeys+4 {
		key := must(signer.New(must(rsa.GenerateMultiPrimeKey(rand.Reader, 3, 2048)).Primes)) //nolint:staticcheck // token keys have three primes
		if !slices.ContainsFunc(keys, func(k *signer.Key) bool { return truncated(k) == truncated(key) }) {
			keys = append(keys, key)
		}
	}
	return keys
})

func truncated(k *signer.Key) uint8 { return k.Public().ID().Truncated() }

func manifestOf(epoch int) *manifest.Manifest {
	listed := func(e int) manifest.TokenKey {
		return manifest.TokenKey{Epoch: uint32(e), Key: keys()[e].Public().Bytes()}
	}
	m := &manifest.Manifest{Token: listed(epoch), TokenAccepted: []manifest.TokenKey{listed(epoch - 1)}}
	var plan amend.KeyPlan
	for e := epoch + 1; e <= epoch+manifest.MaxComingKeys; e++ {
		plan.Coming = append(plan.Coming, manifest.ComingKey{Epoch: uint32(e), Tag: manifest.TagOf(listed(e).Key)})
	}
	amend.SetKeyPlan(m, plan)
	return m
}

// A phone is a Refiller with an issuer that answers after 100 ms.
type phone struct {
	*Refiller
	t *testing.T

	mu       sync.Mutex
	manifest *manifest.Manifest
	most     int         // tokens that the issuer signs of a batch
	visits   []time.Time // when it replied to each batch
}

func run(t *testing.T, test func(*phone)) {
	keys()
	synctest.Test(t, func(t *testing.T) {
		p := &phone{t: t, manifest: manifestOf(1), most: token.MaxBatch}
		p.Refiller = NewRefiller(Config{
			Storage:      new(device.Memory),
			AccountToken: func(context.Context) (string, error) { return "jwt", nil },
			Exchange:     p.issuer,
			Manifest:     p.current,
			Now:          time.Now,
		})
		defer p.Close()
		test(p)
	})
}

func (p *phone) current() *manifest.Manifest {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.manifest
}

func (p *phone) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *phone) issuer(_ context.Context, r Request) error {
	time.Sleep(100 * time.Millisecond)
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.Path == token.KeyListPath {
		var list []*token.PublicKey
		for _, key := range keys() {
			list = append(list, key.Public())
		}
		return r.Accept(nil, issuing.MarshalKeyList(list))
	}
	var signed []token.Block
	for _, run := range must(issuing.ParseRuns(r.Body, true)) {
		key := keys()[slices.IndexFunc(keys(), func(k *signer.Key) bool { return truncated(k) == run.Key })]
		signed = append(signed, must(key.Sign(run.Blinded))...)
	}
	p.visits = append(p.visits, time.Now())
	return r.Accept(nil, issuing.MarshalBatchResponse(signed[:min(len(signed), p.most)], len(signed)))
}

// ask gets a token as the client does, and reports whether it had to wait for the issuer.
func (p *phone) ask() (key token.KeyID, waited bool) {
	var t device.Token
	var taken bool
	var need Need
	update := func(change func(*device.Wallet)) {
		err := device.Update(p.t.Context(), p.Storage, func(st *device.State) error {
			change(&st.Wallet)
			need = NeedOf(&st.Wallet, p.current(), pool.Tag{})
			return nil
		})
		if err != nil {
			p.t.Fatal(err)
		}
	}
	update(func(w *device.Wallet) { t, taken = Take(w, p.current(), pool.Tag{}) })
	if !taken {
		t = must(p.Await(p.t.Context(), false))
		update(func(*device.Wallet) {})
	}
	p.Asked(p.t.Context(), need)
	return must(token.Parse(t.Bytes)).KeyID, !taken
}

func TestAPhoneThatReturnsWithinTwoWeeksHasAToken(t *testing.T) {
	for days := 1; days <= manifest.MaxComingKeys+1; days++ {
		run(t, func(p *phone) {
			p.ask()
			time.Sleep(time.Hour)
			p.change(func() { p.manifest = manifestOf(1 + days) })
			key, waited := p.ask()
			if waited != (days > manifest.MaxComingKeys) {
				t.Errorf("after %d days, waited is %v", days, waited)
			}
			if days > 1 && key != keys()[1+days].Public().ID() {
				t.Errorf("after %d days a token left under a key that this phone never saw in force", days)
			}
		})
	}
}

func TestASteadyUserNeverWaitsForTheIssuer(t *testing.T) {
	for _, gap := range []time.Duration{time.Second / 10, time.Second, 20 * time.Second, time.Hour} {
		run(t, func(p *phone) {
			for n := range 400 {
				// A batch must first grow to last a very keen user for longer than a refill takes.
				if _, waited := p.ask(); waited && n > 0 && (gap >= time.Second || n > maxUsed) {
					t.Errorf("question %d, of one each %v, waited", n, gap)
				}
				time.Sleep(gap)
			}
			p.Close()
			if len(p.visits) > 30 {
				t.Errorf("400 questions, one each %v, took %d batches", gap, len(p.visits))
			}
		})
	}
}

func TestARestoredFolderDoubtsItsTokensThoughItBuysOnlyAReserve(t *testing.T) {
	run(t, func(p *phone) {
		ctx, dir, backup := p.t.Context(), p.t.TempDir(), p.t.TempDir()
		p.Storage = must(device.OpenDir(dir))
		err := errors.Join(
			device.Update(ctx, p.Storage, func(st *device.State) error { st.Wallet.Used = maxUsed; return nil }),
			p.Refill(ctx), os.CopyFS(backup, os.DirFS(dir)))
		if err != nil {
			p.t.Fatal(err)
		}
		p.change(func() { p.manifest = manifestOf(2) })
		for folder, wantBatch := range map[string]bool{dir: false, backup: true} {
			p.Storage = must(device.OpenDir(folder))
			err := p.Refill(ctx)
			if need := NeedOf(&must(device.Read(ctx, p.Storage)).Wallet, p.current(), pool.Tag{}); err != nil || need.Usable < maxBatch || (need.Now > 0) != wantBatch {
				p.t.Errorf("restored: %v, and it needs %+v: %v", wantBatch, need, err)
			}
		}
	})
}

func TestAStarvedWalletDoesNotTimeTheQuestion(t *testing.T) {
	run(t, func(p *phone) {
		p.most = 1
		must(p.Await(p.t.Context(), false))
		if !time.Now().Equal(p.visits[0]) {
			t.Error("first contact paused")
		}
		pauses := map[time.Duration]bool{}
		for range 30 {
			must(p.Await(p.t.Context(), false))
			pause := time.Since(p.visits[len(p.visits)-1])
			if pause > MaxPause {
				t.Errorf("it paused for %v", pause)
			}
			pauses[pause] = true
		}
		if len(pauses) < 29 {
			t.Errorf("30 questions left after only %d different pauses", len(pauses))
		}
	})
}

func TestATokenLeavesOnlyUnderAListedKey(t *testing.T) {
	run(t, func(p *phone) {
		marked := keys()[len(keys())-1].Public()
		p.manifest.Token.Key = marked.Bytes()
		if err := p.Refill(p.t.Context()); err != nil {
			t.Fatal(err)
		}
		p.change(func() { p.manifest = manifestOf(1) })
		if key, _ := p.ask(); key == marked.ID() {
			t.Error("a token left under a key of the right epoch that the manifest no longer lists")
		}
	})
}

func TestAHungAccountTokenHoldsUpOnlyItsOwnQuestion(t *testing.T) {
	run(t, func(p *phone) {
		hung, first := make(chan struct{}), make(chan struct{}, 1)
		first <- struct{}{}
		p.AccountToken = func(context.Context) (string, error) {
			select {
			case <-first:
				<-hung
			default:
			}
			return "jwt", nil
		}
		ctx, cancel := context.WithTimeout(p.t.Context(), time.Second)
		defer cancel()
		_, err := p.Await(ctx, false)
		if !errors.Is(err, ErrAccountToken) {
			t.Errorf("got %v", err)
		}
		p.ask()
		close(hung)
	})
}

func TestARefillThatCanWaitGivesWayToOverload(t *testing.T) {
	run(t, func(p *phone) {
		p.ask()
		for range 2 * maxSpread / time.Second {
			err := device.Update(p.t.Context(), p.Storage, func(st *device.State) error {
				st.Overloaded = time.Now()
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		var during int
		p.change(func() { during = len(p.visits) })
		time.Sleep(overloadLasts + maxSpread + time.Second)
		p.Close()
		if during != 1 || len(p.visits) != 2 {
			t.Errorf("%d batches by the end of the overload, and %d afterwards", during, len(p.visits))
		}
	})
}

// A slowStorage takes a while over each lock.
type slowStorage struct {
	device.Storage
	asked chan struct{}
}

func (s slowStorage) Lock() error {
	select {
	case s.asked <- struct{}{}:
	default:
	}
	time.Sleep(100 * time.Millisecond)
	return s.Storage.Lock()
}

func TestCloseWaitsForARefillThatHasJustBegun(t *testing.T) {
	run(t, func(p *phone) {
		storage := slowStorage{p.Storage, make(chan struct{}, 1)}
		p.Storage = storage
		p.Asked(p.t.Context(), NeedOf(new(device.Wallet), p.current(), pool.Tag{}))
		<-storage.asked
		p.Close()
		if st := must(device.Read(p.t.Context(), storage.Storage)); len(st.Wallet.Tokens) == 0 {
			p.t.Error("Close returned before the tokens were stored")
		}
		time.Sleep(time.Minute)
	})
}
