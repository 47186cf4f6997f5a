package e2e

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/testkit/known"
)

func TestAServerThatStartsWithHalfAChainIsNotReady(t *testing.T) {
	takeTurn(t)
	f := prepareFleet(t, 1)
	f.start()
	leaf, key, err := must(authority.New("an intermediate")).IssuePublic([]string{"127.0.0.1"}, time.Hour)
	ok(t, err)
	for _, name := range []string{"issuer-1", "relay-1"} {
		file := filepath.Join(filepath.Dir(f.Config(name)), "public.pem")
		sound := must(os.ReadFile(file))
		ok(t, os.WriteFile(file, append(leaf, key...), 0o600))
		f.crashNode(name)
		eventually(t, func() error {
			resp, err := adminClient.Get("http://" + f.process(name).Admin + "/readyz")
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			said, _ := io.ReadAll(resp.Body)
			return unless(strings.Contains(string(said), "whole chain"), "%s says %s", name, said)
		})
		ok(t, os.WriteFile(file, sound, 0o600))
		eventually(t, func() error { _, err := f.admin(name, "/readyz"); return err })
	}
}

func TestKnownIssueAnIssuerBehindTheProxyProtocolSaysThatItIsReady(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	phoneBehind := func(b balancer) *phone {
		return f.phone().with(map[string]any{"issuers": f.behind(b, f.root().Issuers)})
	}
	phoneBehind(balancer{}).ask()
	if _, err := phoneBehind(balancer{header: proxyHeader}).try("--timeout", "2s"); err == nil {
		t.Fatal("the phone got its tokens: make this an ordinary test")
	}
	_, err := f.admin("issuer-1", "/readyz")
	known.Issue(t, err == nil, "a phone gets no token, and the issuer's /readyz fails with %v", err)
}
