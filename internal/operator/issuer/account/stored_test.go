package account

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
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

func TestKnownIssueADiskThatNeitherWritesNorDeletesBringsBackAWithdrawnKey(t *testing.T) {
	withdrawn, dir := NewMinter([32]byte{1}), t.TempDir()
	v := startOffline(dir)
	v.store(storedSet{v.config.JWKSURL, time.Now(), must(withdrawn.JWKS())})
	v.storing.Lock() // as a write that never returns
	v.store(storedSet{v.config.JWKSURL, time.Now(), must(NewMinter([32]byte{2}).JWKS())})
	_, err := startOffline(dir).Verify(t.Context(), must(withdrawn.Mint("ada", now)), now)
	known.Issue(t, err == nil, "after a start while the provider is down, the withdrawn key's JWT gets the error %v", err)
}

// journal/bugs/stale-key-set-outlives-a-failed-write.md says why this is left.
func TestKnownIssueAnEmptySetWithdrawsNoKey(t *testing.T) {
	m := NewMinter([32]byte{1})
	v := must(fromFile(t, string(must(m.JWKS()))))
	must(0, os.WriteFile(string(v.config.JWKSFile), []byte(`{"keys": []}`), 0o600))
	failure := v.refresh(t.Context(), 0)
	if _, err := v.Verify(t.Context(), must(m.Mint("ada", now)), now); failure == nil || err != nil {
		t.Fatalf("the known issue did not show: %v, %v", failure, err)
	}
	t.Skip("expected to fail: the last set serves, as in an outage")
}
