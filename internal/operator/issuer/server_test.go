package issuer

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var testKeys = func() (byEpoch [6]*signer.Key) {
	for epoch := range byEpoch {
		byEpoch[epoch] = must(signer.Derive([32]byte{1}, uint32(epoch)))
	}
	return byEpoch
}()

func publicKey(epoch uint32) *token.PublicKey { return testKeys[epoch].Public() }

func manifestAt(epoch uint32, coming ...uint32) *manifest.Manifest {
	m := &manifest.Manifest{
		Token:         manifest.TokenKey{Epoch: epoch, Key: publicKey(epoch).Bytes()},
		TokenAccepted: []manifest.TokenKey{{Epoch: epoch - 1, Key: publicKey(epoch - 1).Bytes()}},
		Ledger:        []manifest.LedgerEpoch{{Kind: manifest.Tokens, Number: epoch}, someDay},
	}
	var plan amend.KeyPlan
	for _, epoch := range coming {
		plan.Coming = append(plan.Coming, manifest.ComingKey{Epoch: epoch, Tag: manifest.TagOf(publicKey(epoch).Bytes())})
	}
	amend.SetKeyPlan(m, plan)
	return m
}

// fixture is an issuer whose log has the manifest logged, of which it has seen seen.
type fixture struct {
	*server
	ledger       memoryLedger
	seen, logged *manifest.Manifest
	logErr       error
	bearer       string
}

func (f *fixture) latest() *manifest.Manifest { return f.seen }
func (f *fixture) witnessed() time.Time       { return time.Now() }

func (f *fixture) refresh(context.Context) error {
	if f.logErr == nil {
		f.seen = f.logged
	}
	return f.logErr
}

func (f *fixture) private(name keys.Name) (*signer.Key, bool) {
	return testKeys[name.Epoch], name.Tag == manifest.TagOf(publicKey(name.Epoch).Bytes())
}

func newFixture(t testing.TB, daily uint32) *fixture {
	minter, path, env := account.NewMinter([32]byte{2}), filepath.Join(t.TempDir(), "jwks.json"), serve.NewEnv("issuer")
	must(0, os.WriteFile(path, must(minter.JWKS()), 0o600))
	accounts := must(account.NewVerifier(account.Config{
		Issuer: account.DevelopmentIssuer, Rules: account.Rules{Audience: account.DevelopmentAudience}, JWKSFile: config.Path(path),
	}, env.Log))
	f := &fixture{seen: manifestAt(2), logged: manifestAt(2), bearer: "Bearer " + must(minter.Mint("ada", time.Now().Add(time.Hour)))}
	f.server = newServer(env, f, accounts, newQuota(&f.ledger, daily), peers{list: func() []serve.Endpoint { return []serve.Endpoint{} }})
	return f
}

func (f *fixture) post(mediaType, authorization string, body []byte) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, token.RequestPath, bytes.NewReader(body))
	r.Header.Set("Content-Type", mediaType)
	r.Header.Set("Authorization", authorization)
	f.publicHandler().ServeHTTP(w, r)
	return w
}

func (f *fixture) obtain(epoch uint32, n int) (status, tokens int, err error) {
	r := must(token.NewRequest(publicKey(epoch), n))
	w := f.post(token.BatchRequestType, f.bearer, r.Body())
	if w.Code/100 != 2 {
		return w.Code, 0, problem.Read(w.Result())
	}
	got, err := r.Finalize(w.Body.Bytes())
	return w.Code, len(got), err
}

func TestIssuesUpToTheQuota(t *testing.T) {
	f := newFixture(t, 41)
	single := must(token.NewRequest(publicKey(2), 1))
	w := f.post(redeem.RequestType, f.bearer, single.Body()[2:])
	if got, err := single.Finalize(issuing.MarshalBatchResponse([]token.Block{token.Block(w.Body.Bytes())}, 1)); len(got) != 1 || w.Header().Get("Content-Type") != redeem.ResponseType {
		t.Fatalf("single request: %v, %v", w.Header(), err)
	}
	for _, want := range [][2]int{{200, 24}, {206, 16}, {429, 0}} {
		if status, n, err := f.obtain(2, 24); status != want[0] || n != want[1] {
			t.Errorf("got %d with %d tokens, %v; want %v", status, n, err, want)
		}
	}
}

func TestSignsOnlyUnderLoggedKeys(t *testing.T) {
	f := newFixture(t, 100)
	if _, n, err := f.obtain(1, 1); n != 1 {
		t.Errorf("previous key: %v", err)
	}
	if _, _, err := f.obtain(3, 1); !errors.Is(err, problem.StaleKey) {
		t.Errorf("a key not logged yet: %v", err)
	}
	f.logged = manifestAt(3)
	if _, n, err := f.obtain(3, 1); n != 1 {
		t.Errorf("a key that the phone saw first: %v", err)
	}
	if _, _, err := f.obtain(1, 1); !errors.Is(err, problem.StaleKey) {
		t.Errorf("a retired key: %v", err)
	}
	f.logged.Token.Key = publicKey(1).Bytes()
	if _, _, err := f.obtain(1, 1); !errors.Is(err, problem.Unavailable) {
		t.Errorf("a logged key that the issuer lacks: %v", err)
	}
}

func TestComingEpochsGetAFewTokensAndCostTodayNothing(t *testing.T) {
	f := newFixture(t, 8)
	f.logged = manifestAt(2, 3, 4)
	f.seen = f.logged
	w := httptest.NewRecorder()
	f.publicHandler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, token.KeyListPath, nil))
	coming := must(token.ParseKeyList(w.Body.Bytes()))
	if len(coming) != 2 || coming[0].ID() != publicKey(3).ID() || coming[1].ID() != publicKey(4).ID() {
		t.Fatalf("the list has %d keys, or the wrong ones", len(coming))
	}
	// Epoch 5 is not named. Each coming key has two grants of one token.
	for _, want := range []map[uint32]int{{2: 3, 3: 1, 4: 1}, {2: 3, 3: 1, 4: 1}, {2: 2}} {
		r := must(token.NewMixedRequest(
			token.Order{Key: publicKey(2), Count: 3}, token.Order{Key: coming[0], Count: 3},
			token.Order{Key: coming[1], Count: 2}, token.Order{Key: publicKey(5), Count: 2},
		))
		w := f.post(token.BatchRequestType, f.bearer, r.Body())
		got := map[uint32]int{}
		for _, tok := range must(r.Finalize(w.Body.Bytes())) {
			got[uint32(slices.IndexFunc(testKeys[:], func(k *signer.Key) bool { return redeem.Verify(k.Public(), tok) == nil }))]++
		}
		if w.Code != http.StatusPartialContent || !maps.Equal(got, want) {
			t.Errorf("status %d with tokens by epoch %v, want %v", w.Code, got, want)
		}
	}
}

func TestAnIssuerThatIsBehindSaysNothingOfTheQuota(t *testing.T) {
	f := newFixture(t, 100)
	f.seen, f.logged, f.logErr = manifestAt(2, 3), manifestAt(3), problem.Unavailable
	if _, _, err := f.obtain(3, 8); !errors.Is(err, problem.Unavailable) {
		t.Errorf("with the log out of reach: %v", err)
	}
	f.logErr = nil
	if _, n, err := f.obtain(3, 8); n != 8 {
		t.Errorf("%d tokens under a key that the phone saw come into use first: %v", n, err)
	}
}

func TestRefusalsCostNoQuota(t *testing.T) {
	f := newFixture(t, 100)
	good := must(token.NewRequest(publicKey(2), 1)).Body()
	check := func(name, mediaType, authorization string, body []byte, want problem.Code) {
		err := problem.Read(f.post(mediaType, authorization, body).Result())
		if !errors.Is(err, want) || outgoing.Problem(err).Detail != "" || f.ledger.calls.Load() > 0 {
			t.Errorf("%s: %v after %d spends, want %v", name, err, f.ledger.calls.Load(), want)
		}
	}
	check("no account", token.BatchRequestType, "", good, problem.Unauthorized)
	check("bad account", token.BatchRequestType, f.bearer[:len(f.bearer)-4], good, problem.Unauthorized)
	check("wrong type", "text/plain", f.bearer, good, problem.Malformed)
	check("cut short", token.BatchRequestType, f.bearer, good[:200], problem.Malformed)
	check("too many", token.BatchRequestType, f.bearer, make([]byte, 1<<20), problem.TooLarge)
	check("above the modulus", token.BatchRequestType, f.bearer, append(good[:5:5], bytes.Repeat([]byte{0xff}, 256)...), problem.Malformed)
	must(0, f.workers.admit(1<<30))
	check("overload", token.BatchRequestType, f.bearer, good, problem.Overloaded)
	f.workers.release(1 << 30)
	if _, n, err := f.obtain(2, 1); n != 1 {
		t.Errorf("after the overload: %v", err)
	}
}

func TestStatusesOfTheSpecification(t *testing.T) {
	f := newFixture(t, 100)
	good, unlogged := must(token.NewRequest(publicKey(2), 1)).Body(), must(token.NewRequest(publicKey(3), 1)).Body()
	for name, c := range map[string]struct {
		mediaType string
		body      []byte
		want      int
	}{
		"another media type":   {"text/plain", good, 415},
		"another token type":   {redeem.RequestType, append([]byte{0, 1}, good[4:]...), 422},
		"wrong size":           {redeem.RequestType, good[2:200], 422},
		"unknown key":          {redeem.RequestType, unlogged[2:], 422},
		"a batch cut short":    {token.BatchRequestType, good[:200], 422},
		"a batch, unknown key": {token.BatchRequestType, unlogged, 400},
	} {
		if w := f.post(c.mediaType, f.bearer, c.body); w.Code != c.want {
			t.Errorf("%s: status %d, want %d", name, w.Code, c.want)
		}
	}
}

func TestDirectory(t *testing.T) {
	w := httptest.NewRecorder()
	newFixture(t, 1).publicHandler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, redeem.DirectoryPath, nil))
	if body := w.Body.String(); strings.Count(body, `"token-key"`) != 1 || !strings.Contains(body, base64.URLEncoding.EncodeToString(publicKey(2).Bytes())) {
		t.Error(body)
	}
}

func TestAWrongClockSignsNobodyOut(t *testing.T) {
	minter := account.NewMinter([32]byte{2})
	for _, c := range []struct {
		clockError, life time.Duration
		want             int
	}{{2 * time.Hour, time.Hour, 503}, {-2 * time.Hour, time.Hour, 200}, {2 * time.Hour, -time.Hour, 401}, {-2 * time.Hour, -time.Hour, 401}} {
		f := newFixture(t, 16)
		f.env.Now = func() time.Time { return time.Now().Add(c.clockError) }
		f.bearer = "Bearer " + must(minter.Mint("ada", time.Now().Add(c.life)))
		if status, _, err := f.obtain(2, 1); status != c.want {
			t.Errorf("%+v: status %d, %v", c, status, err)
		}
	}
}

func TestAWrongClockSpendsNoOtherDaysQuota(t *testing.T) {
	f, today := newFixture(t, 16), uint32(time.Now().Unix()/86400)
	f.seen.Ledger = []manifest.LedgerEpoch{{Kind: manifest.Quota, Number: today}, {Kind: manifest.Quota, Number: today + 2}}
	f.env.Now = func() time.Time { return time.Now().Add(2 * day) }
	if o, err := f.resolveNow(must(issuing.ParseRuns(must(token.NewRequest(publicKey(2), 1)).Body(), true))); o.today.Number != today {
		t.Errorf("day %d is charged to %d: %v", today, o.today.Number, err)
	}
}

func TestAnIssuerThatMayHaveMissedMidnightRefusesNobody(t *testing.T) {
	f := newFixture(t, 1)
	takeAll(t, f.quota, 1)
	f.env.Now = func() time.Time { return time.Now().Add(day) }
	f.bearer = "Bearer " + must(account.NewMinter([32]byte{2}).Mint("ada", time.Now().Add(2*day)))
	if _, _, err := f.obtain(2, 1); !errors.Is(err, problem.Unavailable) {
		t.Errorf("got %v", err)
	}
}

func TestQuotaEpochIsTheNearestOpenOne(t *testing.T) {
	m := &manifest.Manifest{Ledger: []manifest.LedgerEpoch{{Kind: manifest.Tokens, Number: 3}, {Kind: manifest.Quota, Number: 10}, {Kind: manifest.Quota, Number: 11}}}
	for today, want := range map[int64]uint32{3: 10, 10: 10, 11: 11, 40: 11} {
		if got := must(quotaEpoch(m, time.Unix(today*86400+86399, 0))); got.Number != want {
			t.Errorf("day %d is charged to %d", today, got.Number)
		}
	}
}

// BenchmarkIssue times whole requests, less TLS and the ledger, on as many processors as -cpu says.
func BenchmarkIssue(b *testing.B) {
	for _, n := range []int{1, 8, 32, token.MaxBatch} {
		b.Run(fmt.Sprint("batch=", n), func(b *testing.B) {
			f, body := newFixture(b, 1<<30), must(token.NewRequest(publicKey(2), n)).Body()
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if w := f.post(token.BatchRequestType, f.bearer, body); w.Code != http.StatusOK {
						b.Error(w.Body)
					}
				}
			})
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*n), "µs/token")
		})
	}
}
