package e2e

import (
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
)

func TestABarredAccountGetsNoTokens(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	var device map[string]any
	ok(t, config.Load(f.Device(), &device))
	jwt, issuers := device["account_token"].(string), f.namesOf(mtls.Issuer)
	var claims struct{ Sub string }
	ok(t, json.Unmarshal(must(base64.RawURLEncoding.DecodeString(strings.Split(jwt, ".")[1])), &claims))
	want := func(code blindlot.Code) {
		t.Helper()
		_, err := f.deviceOf(jwt).Ask(t.Context(), []byte("hello"))
		if blindlot.CodeOf(err) != code || err != nil && strings.Contains(strings.ToLower(err.Error()), "sign in") {
			t.Fatalf("got %v, want %q", err, code)
		}
	}
	awaitReady := func(names ...string) {
		for _, name := range names {
			eventually(t, func() error { _, err := f.admin(name, "/readyz"); return err })
		}
	}
	succeed(t, "account", "bar", "--dir", f.dir, "somebody else")
	want("")

	// The first issuer misses the order, and the second loses its list. Each must then refuse the account by itself.
	f.kill(issuers[0])
	if out := succeed(t, "account", "bar", "--dir", f.dir, claims.Sub); !strings.Contains(out, issuers[0]+" did not answer") {
		t.Errorf("the command said: %s", out)
	}
	want(blindlot.Barred)
	f.kill(issuers[1])
	ok(t, os.Remove(filepath.Join(f.process(issuers[1]).DataDir, "barred")))
	f.restart(issuers[1])
	awaitReady(issuers[1])
	f.kill(issuers[2])
	want(blindlot.Barred)
	f.restart(issuers[0])
	awaitReady(issuers[0])
	want(blindlot.Barred)
	f.kill(issuers[1])
	want(blindlot.Barred)

	if r := run("account", "bar", "--dir", f.dir, "a third"); r.code != 1 || !strings.Contains(r.stderr, "only 1 of 3") {
		t.Errorf("with one issuer: %+v", r)
	}
	f.restart(issuers[1:]...)
	awaitReady(issuers...)
	succeed(t, "account", "unbar", "--dir", f.dir, claims.Sub)
	want("")
}
