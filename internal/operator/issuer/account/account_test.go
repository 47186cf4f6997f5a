package account

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/wire/problem"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	now   = time.Unix(1_800_000_000, 0)
	quiet = slog.New(slog.DiscardHandler)
)

func fromFile(t testing.TB, jwks string, algorithms ...jose.SignatureAlgorithm) (*Verifier, error) {
	path := filepath.Join(t.TempDir(), "jwks.json")
	must(0, os.WriteFile(path, []byte(jwks), 0o600))
	return NewVerifier(Config{Issuer: DevelopmentIssuer, Rules: Rules{Audience: DevelopmentAudience}, JWKSFile: config.Path(path), Algorithms: algorithms}, quiet)
}

func TestVerify(t *testing.T) {
	type claims = map[string]any
	ec := jose.JSONWebKey{Key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), KeyID: "ec"}
	rs := jose.JSONWebKey{Key: must(rsa.GenerateKey(rand.Reader, 2048)), KeyID: "rsa", Algorithm: "RS256"}
	secret := jose.JSONWebKey{Key: make([]byte, 32), KeyID: "secret"}
	jwks := "\ufeff" + string(must(json.Marshal(claims{"keys": []any{claims{"kty": "new"}, ec.Public(), rs.Public(), secret}})))
	sign := func(algorithm jose.SignatureAlgorithm, key any, changes claims) string {
		c := claims{"iss": DevelopmentIssuer, "aud": []string{"other", DevelopmentAudience}, "sub": "ada", "exp": now.Unix() + 1}
		maps.Copy(c, changes)
		return must(jwt.Signed(must(jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, nil))).Claims(c).Serialize())
	}
	v := must(fromFile(t, jwks))
	for _, good := range []string{sign(jose.ES256, ec, nil), sign(jose.ES256, ec.Key, nil), sign(jose.RS256, rs, nil)} {
		if id, err := v.Verify(t.Context(), good, now); id.ID != "ada" {
			t.Error(err)
		}
	}
	payload, bob := strings.Split(sign(jose.ES256, ec, nil), ".")[1], sign(jose.ES256, ec, claims{"sub": "bob"})
	for name, bad := range map[string]string{
		"expired":             sign(jose.ES256, ec, claims{"exp": now.Unix() - 61}),
		"never expires":       sign(jose.ES256, ec, claims{"exp": nil}),
		"not yet":             sign(jose.ES256, ec, claims{"nbf": now.Unix() + 61}),
		"other issuer":        sign(jose.ES256, ec, claims{"iss": "x"}),
		"other audience":      sign(jose.ES256, ec, claims{"aud": "x"}),
		"no audience":         sign(jose.ES256, ec, claims{"aud": nil}),
		"no subject":          sign(jose.ES256, ec, claims{"sub": ""}),
		"HMAC":                sign(jose.HS256, secret, nil),
		"not the key's alg":   sign(jose.PS256, rs, nil),
		"a stranger's key":    must(NewMinter([32]byte{}).Mint("ada", now)),
		"unsigned":            base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + payload + ".",
		"another's signature": strings.Split(bob, ".")[0] + "." + payload + "." + strings.Split(bob, ".")[2],
	} {
		v.started = time.Time{} // so that it waits for no read
		if _, err := v.Verify(t.Context(), bad, now); !errors.Is(err, problem.Unauthorized) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := must(fromFile(t, jwks, jose.RS256)).Verify(t.Context(), sign(jose.ES256, ec, nil), now); err == nil {
		t.Error("an algorithm outside the list was taken")
	}
	if _, err := fromFile(t, jwks, jose.HS256); err == nil {
		t.Error("HMAC could be configured")
	}
}

func TestKeysThatMayNotVerifyArePassedOver(t *testing.T) {
	key := func(bits int, more string) string {
		k := jose.JSONWebKey{Key: must(rsa.GenerateKey(rand.Reader, bits)).Public()}
		return `{"keys": [{` + more + string(must(k.MarshalJSON()))[1:] + `]}`
	}
	for jwks, usable := range map[string]bool{
		key(2048, `"key_ops": ["verify"],`): true, key(2048, `"key_ops": ["encrypt"],`): false, key(2048, `"use": "enc",`): false, key(1024, ""): false,
	} {
		if _, err := parseJWKS([]byte(jwks)); (err == nil) != usable {
			t.Errorf("%.60s: %v", jwks, err)
		}
	}
}

func FuzzParseJWKS(f *testing.F) {
	f.Add(must(NewMinter([32]byte{1}).JWKS()))
	f.Add([]byte(`{"keys": [{"kty": "RSA", "n": "AQAB", "e": "AQAB", "key_ops": ["verify"]}, {"kty": "oct", "k": "AA"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		keys, _ := parseJWKS(data)
		for _, k := range keys {
			if !k.IsPublic() || !k.Valid() {
				t.Fatalf("%q gave the key %+v", data, k)
			}
		}
	})
}

func FuzzVerify(f *testing.F) {
	m := NewMinter([32]byte{1})
	v := must(fromFile(f, string(must(m.JWKS()))))
	f.Add(must(m.Mint("ada", now)))
	f.Fuzz(func(t *testing.T, raw string) {
		v.started = time.Time{}
		if id, err := v.Verify(t.Context(), raw, now); id.ID != "ada" && !errors.Is(err, problem.Unauthorized) {
			t.Fatalf("%q vouches for %v, %v", raw, id, err)
		}
	})
}

func trust(v *Verifier, provider *httptest.Server) {
	v.client.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	v.client.Transport.(*http.Transport).TLSClientConfig.RootCAs.AddCert(provider.Certificate())
}

func TestKeysAreNotReadOverAConnectionThatMayHaveDied(t *testing.T) {
	var callers sync.Map
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, used := callers.LoadOrStore(r.RemoteAddr, true); used {
			<-r.Context().Done()
		}
		w.Write(must(NewMinter([32]byte{1}).JWKS()))
	}))
	defer provider.Close()
	v := must(NewVerifier(Config{Issuer: DevelopmentIssuer, Rules: Rules{Audience: DevelopmentAudience}, JWKSURL: provider.URL}, quiet))
	trust(v, provider)
	for range 2 {
		if err := v.refresh(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAPointerStepsIntoLists(t *testing.T) {
	c := claims{"identities": []any{map[string]any{"provider": "Guest"}}, "byNumber": map[string]any{"0": "Guest"}}
	for pointer, want := range map[string]bool{
		"/identities/0/provider": true, "/byNumber/0": true, "/identities/1/provider": false, "/identities/-1/provider": false, "/identities/-": false,
	} {
		if (c.judge(pointer, []any{"Guest"}) == met) != want {
			t.Errorf("%s: want %v", pointer, want)
		}
	}
}

func TestKeysFollowTheProvider(t *testing.T) {
	var served atomic.Pointer[Minter]
	var fetches atomic.Int32
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if fetches.Add(1); served.Load() == nil {
			http.Error(w, "down", http.StatusBadGateway)
			return
		}
		w.Write(must(served.Load().JWKS()))
	}))
	defer provider.Close()
	v := must(NewVerifier(Config{Issuer: DevelopmentIssuer, Rules: Rules{Audience: DevelopmentAudience}, JWKSURL: provider.URL}, quiet))
	trust(v, provider)
	first, second := NewMinter([32]byte{1}), NewMinter([32]byte{2})
	second.key.KeyID = "second"
	expect := func(m *Minter, want error, wantFetches int32) {
		t.Helper()
		if _, err := v.Verify(t.Context(), must(m.Mint("ada", now)), now); !errors.Is(err, want) || fetches.Load() != wantFetches {
			t.Fatalf("got %v after %d fetches, want %v after %d", err, fetches.Load(), want, wantFetches)
		}
	}
	later := func(m *Minter) { served.Store(m); v.started = time.Time{} }
	expect(first, problem.Unavailable, 1)
	later(first)
	expect(first, nil, 2)
	later(first)
	expect(second, problem.Unauthorized, 3)
	read := v.loaded.Load()
	later(nil)
	expect(second, problem.Unavailable, 4)
	expect(first, nil, 4)
	if v.loaded.Load() != read {
		t.Error("a failed read made the keys look fresh")
	}
	later(second)
	expect(second, nil, 5)
	if v.loaded.Load() == read {
		t.Error("a good read left the keys looking old")
	}
	later(second)
	expect(first, problem.Unauthorized, 6)
}

// A provider serves a minter's keys, or is down if it has none, and counts the reads.
type provider struct {
	minter atomic.Pointer[Minter]
	reads  atomic.Int32
}

func (p *provider) RoundTrip(*http.Request) (*http.Response, error) {
	if p.reads.Add(1); p.minter.Load() == nil {
		return nil, errors.New("down")
	}
	w := httptest.NewRecorder()
	w.Write(must(p.minter.Load().JWKS()))
	return w.Result(), nil
}

func TestAKeyThatChangesJustAfterAReadSignsNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := NewMinter([32]byte{1}), NewMinter([32]byte{2}), NewMinter([32]byte{3})
		second.key.KeyID, third.key.KeyID = "second", "second"
		var p provider
		p.minter.Store(first)
		v := must(NewVerifier(Config{Issuer: DevelopmentIssuer, Rules: Rules{Audience: DevelopmentAudience}, JWKSURL: "https://id.test"}, quiet))
		v.client.Transport = &p
		go v.Run(t.Context())
		expect := func(m *Minter, want error) {
			if _, err := v.Verify(t.Context(), must(m.Mint("ada", now)), now); !errors.Is(err, want) {
				t.Errorf("key %s: got %v, want %v", m.key.KeyID, err, want)
			}
		}
		time.Sleep(time.Second)
		p.minter.Store(second)
		expect(second, nil)

		// The third key takes the ID of the second.
		time.Sleep(time.Second)
		p.minter.Store(third)
		expect(third, nil)
		expect(second, problem.Unauthorized)

		began, before := time.Now(), p.reads.Load()
		var flood sync.WaitGroup
		for range 200 {
			flood.Go(func() { expect(first, problem.Unauthorized) })
			time.Sleep(100 * time.Millisecond)
		}
		flood.Wait()
		if reads, took := p.reads.Load()-before, time.Since(began); reads > 5 || took > 20*time.Second+minRefreshGap {
			t.Errorf("20 s of unknown key IDs took %v and %d reads", took, reads)
		}
	})
}

func TestANewKeyUnderAnOldIDSignsNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, next := must(fromFile(t, string(must(NewMinter([32]byte{1}).JWKS())))), NewMinter([32]byte{2})
		must(0, v.refresh(t.Context(), 0))
		must(0, os.WriteFile(string(v.config.JWKSFile), must(next.JWKS()), 0o600))
		if _, err := v.Verify(t.Context(), must(next.Mint("ada", now)), now); err != nil {
			t.Error(err)
		}
	})
}

func TestOnlyTheFirstJWTsUnderAnUnknownKeyWaitForARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		withdrawn, stranger := NewMinter([32]byte{2}), NewMinter([32]byte{3})
		withdrawn.key.KeyID, stranger.key.KeyID = "withdrawn", "stranger"
		v := must(fromFile(t, string(must(withdrawn.JWKS()))))
		must(0, os.WriteFile(string(v.config.JWKSFile), must(NewMinter([32]byte{1}).JWKS()), 0o600))
		must(0, v.refresh(t.Context(), 0))
		for i, c := range []struct {
			m     *Minter
			waits bool
		}{{withdrawn, false}, {stranger, true}, {stranger, false}, {withdrawn, false}} {
			time.Sleep(time.Second)
			began := time.Now()
			_, err := v.Verify(t.Context(), must(c.m.Mint("ada", now)), now)
			if !errors.Is(err, problem.Unauthorized) || (time.Since(began) > 0) != c.waits {
				t.Errorf("JWT %d: %v after %v", i, err, time.Since(began))
			}
		}
	})
}

func TestTheLastKeysServeAStartWhileTheProviderIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, dir := NewMinter([32]byte{1}), NewMinter([32]byte{2}), t.TempDir()
		start := func(what, url string, serving, signing *Minter, want error) {
			var p provider
			p.minter.Store(serving)
			v := must(NewVerifier(Config{Issuer: DevelopmentIssuer, Rules: Rules{Audience: DevelopmentAudience}, JWKSURL: url}, quiet))
			v.StoreIn(dir)
			v.client.Transport = &p
			if _, err := v.Verify(t.Context(), must(signing.Mint("ada", now)), now); !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", what, err, want)
			}
			synctest.Wait()
		}
		start("nothing is stored", "https://id.test", nil, first, problem.Unavailable)
		start("the provider is up", "https://id.test", first, first, nil)
		start("the provider is down", "https://id.test", nil, first, nil)
		start("a key that may be new", "https://id.test", nil, second, problem.Unavailable)
		start("another provider", "https://other.test", nil, first, problem.Unavailable)
		start("a stored key that is withdrawn", "https://id.test", second, first, problem.Unauthorized)
		start("and then the provider is down", "https://id.test", nil, first, problem.Unavailable)
		time.Sleep(maxStoredAge + time.Second)
		start("an old disk", "https://id.test", nil, second, problem.Unavailable)
	})
}

func BenchmarkVerify(b *testing.B) {
	m := NewMinter([32]byte{1})
	v, raw := must(fromFile(b, string(must(m.JWKS())))), must(m.Mint("ada", now))
	for b.Loop() {
		must(v.Verify(b.Context(), raw, now))
	}
}
