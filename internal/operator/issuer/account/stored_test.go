package account

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// startOffline returns a Verifier that stores its keys in dir, and whose provider is down.
func startOffline(dir string) *Verifier {
	v := must(NewVerifier(Config{Issuer: DevelopmentIssuer, Rules: Rules{Audience: DevelopmentAudience}, JWKSURL: "https://id.test"}, quiet))
	v.StoreIn(dir)
	v.client.Transport = new(provider)
	return v
}

func TestASetThatCannotBeStoredBringsBackNoWithdrawnKey(t *testing.T) {
	withdrawn, dir := NewMinter([32]byte{1}), t.TempDir()
	v := startOffline(dir)
	v.store(storedSet{v.config.JWKSURL, time.Now(), must(withdrawn.JWKS())})
	must(os.Stat(filepath.Join(dir, storedFile)))

	unwritable := time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC) // JSON has no such year
	v.store(storedSet{v.config.JWKSURL, unwritable, must(NewMinter([32]byte{2}).JWKS())})
	if _, err := startOffline(dir).Verify(t.Context(), must(withdrawn.Mint("ada", now)), now); !errors.Is(err, problem.Unavailable) {
		t.Errorf("after a start while the provider is down: %v", err)
	}
}

func TestASetThatStaysEmptyWithdrawsEveryKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, dir := NewMinter([32]byte{1}), t.TempDir()
		v, jwt := startOffline(dir), must(m.Mint("ada", now))
		// serve has the provider give a set for a time, and returns what then becomes of the JWT.
		serve := func(set []byte, d time.Duration) error {
			v.client.Transport = fixedSet(set)
			for range 2 {
				_ = v.refresh(t.Context(), 0)
				synctest.Wait()
				time.Sleep(d)
			}
			_, err := v.Verify(t.Context(), jwt, now)
			return err
		}
		full, empty := must(m.JWKS()), []byte(`{"keys": []}`)
		for range 2 {
			if err := errors.Join(serve(full, time.Minute), serve(empty, keylessFor-time.Second)); err != nil {
				t.Fatalf("a passing fault of the provider withdrew the key: %v", err)
			}
		}
		if err := serve(empty, time.Minute); !errors.Is(err, problem.Unavailable) || v.Ready() == nil {
			t.Errorf("the withdrawn key's JWT gets %v, and readiness %v", err, v.Ready())
		}
		if _, err := startOffline(dir).Verify(t.Context(), jwt, now); !errors.Is(err, problem.Unavailable) {
			t.Errorf("after a start while the provider is down: %v", err)
		}
		if err := errors.Join(serve(full, time.Minute), v.Ready()); err != nil {
			t.Errorf("once the key is listed again: %v", err)
		}
	})
}

type fixedSet []byte

func (s fixedSet) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(s))}, nil
}
