package account

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// missedWithdrawal returns a folder whose stored set has a key, a JWT under that key, and an issuer that has read the next set.
func missedWithdrawal(t *testing.T, next []byte) (dir, jwt string, informed *Verifier) {
	withdrawn, dir := NewMinter([32]byte{1}), t.TempDir()
	v := startOffline(dir)
	v.store(storedSet{v.config.JWKSURL, time.Now(), must(withdrawn.JWKS())})
	informed = startOffline("")
	informed.client.Transport = fixedSet(next)
	for range 2 {
		time.Sleep(keylessFor)
		_ = informed.refresh(t.Context(), 0)
	}
	return dir, must(withdrawn.Mint("ada", now)), informed
}

// A peer answers from its Verifier, and is silent if it has none.
type peer struct{ *Verifier }

func (p *peer) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.Verifier == nil {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	p.ServeSet(w, r)
	return w.Result(), nil
}

func startBeside(dir string, p *peer) *Verifier {
	v := startOffline(dir)
	v.AskPeers(&http.Client{Transport: p}, func() []serve.Endpoint { return []serve.Endpoint{{Name: "issuer-2", Addr: "issuer-2.test:1"}} })
	return v
}

func TestADiskThatTakesNoWriteBringsBackNoWithdrawnKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, jwt, _ := missedWithdrawal(t, nil)
		if err := os.MkdirAll(filepath.Join(dir, probeFile, "in the way"), 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := startOffline(dir).Verify(t.Context(), jwt, now); !errors.Is(err, problem.Unavailable) {
			t.Errorf("after a start while the provider is down: %v", err)
		}
	})
}

func TestAPeerEndsAKeyWhoseWithdrawalTheDiskMissed(t *testing.T) {
	next := NewMinter([32]byte{2})
	for name, set := range map[string][]byte{"another key": must(next.JWKS()), "no key": []byte(`{"keys": []}`)} {
		synctest.Test(t, func(t *testing.T) {
			dir, jwt, informed := missedWithdrawal(t, set)
			v := startBeside(dir, &peer{informed})
			if _, err := v.Verify(t.Context(), jwt, now); !errors.Is(err, problem.Unavailable) {
				t.Errorf("%s: the withdrawn key's JWT gets %v", name, err)
			}
			if _, err := v.Verify(t.Context(), must(next.Mint("ada", now)), now); (err == nil) != (name == "another key") {
				t.Errorf("%s: the next key's JWT gets %v", name, err)
			}
		})
	}
}

// A disk that missed a write and works again looks like that of an issuer that was off, so only a peer can tell.
func TestTheStoredSetServesUntilAPeerShowsANewerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, jwt, informed := missedWithdrawal(t, must(NewMinter([32]byte{2}).JWKS()))
		other := new(peer)
		v := startBeside(dir, other)
		if _, err := v.Verify(t.Context(), jwt, now); err != nil {
			t.Fatalf("with the provider and the peer silent: %v", err)
		}
		other.Verifier = informed
		_ = v.refresh(t.Context(), 0)
		synctest.Wait()
		if _, err := v.Verify(t.Context(), jwt, now); !errors.Is(err, problem.Unavailable) {
			t.Errorf("once the peer answers: %v", err)
		}
	})
}

func TestAPeersSetServesOnlyIfItIsFreshAndFromTheSameProvider(t *testing.T) {
	m := NewMinter([32]byte{2})
	for name, spoil := range map[string]func(*storedSet){
		"a day old":        func(s *storedSet) { s.Read = s.Read.Add(-maxStoredAge - time.Second) },
		"another provider": func(s *storedSet) { s.URL += "/other" },
		"damaged":          func(s *storedSet) { s.JWKS = s.JWKS[1:] },
	} {
		synctest.Test(t, func(t *testing.T) {
			dir, jwt, informed := missedWithdrawal(t, must(m.JWKS()))
			spoil(&informed.set)
			if _, err := startBeside(dir, &peer{informed}).Verify(t.Context(), jwt, now); err != nil {
				t.Errorf("a set that is %s replaced the stored one: %v", name, err)
			}
			if _, err := startBeside("", &peer{informed}).Verify(t.Context(), must(m.Mint("ada", now)), now); !errors.Is(err, problem.Unavailable) {
				t.Errorf("under a set that is %s, a JWT gets %v", name, err)
			}
		})
	}
}
