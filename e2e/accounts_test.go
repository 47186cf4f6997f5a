package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/token"
)

// deviceOf returns a new device that gives a JWT.
func (f *fleet) deviceOf(jwt string) *blindlot.Client {
	client := must(blindlot.New(must(blindlot.LoadConfig(f.Device())), blindlot.Options{
		Storage:      blindlot.MemoryStorage(),
		AccountToken: func(context.Context) (string, error) { return jwt, nil },
	}))
	f.t.Cleanup(func() { client.Close() })
	return client
}

func TestTwoDevicesShareAnAccountsWholeQuota(t *testing.T) {
	takeTurn(t)
	const quota = 50
	f := startFleet(t, 2, func(top *topology.Topology) { top.DailyQuota = quota })
	// The account is that of device.json, which must not have paid for the questions by which up finds the fleet ready.
	var device map[string]any
	ok(t, config.Load(f.Device(), &device))
	jwt := device["account_token"].(string)
	day, answered := time.Now().UTC().Day(), 0
	first, second := f.deviceOf(jwt), f.deviceOf(jwt)
	ask := func(device *blindlot.Client, most int) {
		for range most {
			if _, err := device.Ask(t.Context(), fmt.Append(nil, "question ", answered)); blindlot.CodeOf(err) == blindlot.QuotaExceeded {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			answered++
		}
	}
	ask(first, 20)
	before := must(first.Status())
	ask(second, quota)
	ask(first, quota)
	if time.Now().UTC().Day() != day {
		t.Skip("the quota's day ended meanwhile")
	}
	if before.DailyQuota != quota || before.QuestionsLeft < before.Tokens || before.QuestionsLeft > quota-20 {
		t.Errorf("after 20 questions: %+v", before)
	}
	if after := must(second.Status()); answered != quota || after.QuestionsLeft != 0 {
		t.Errorf("%d questions were answered, and then: %+v", answered, after)
	}
}

func TestAProvidersKeyFileAndItsLargestJWT(t *testing.T) {
	takeTurn(t)
	provider, keys := account.NewMinter([32]byte{7}), filepath.Join(t.TempDir(), "jwks.json")
	ok(t, os.WriteFile(keys, must(provider.JWKS()), 0o600))
	f := startFleet(t, 2)
	top := must(topology.Load(f.Topology()))
	top.Accounts = &topology.Accounts{
		Issuer: account.DevelopmentIssuer, JWKSFile: config.Path(keys), Rules: account.Rules{Audience: account.DevelopmentAudience},
	}
	ok(t, provision.All(f.Folder, top, provision.Options{}))
	ok(t, os.Remove(keys))
	for _, issuer := range f.processes(mtls.Issuer) {
		f.kill(issuer.Name)
		f.restart(issuer.Name)
	}
	jwtOf := func(size int) string {
		return must(provider.Mint(strings.Repeat("a", size), time.Now().Add(time.Hour)))
	}
	room := (token.MaxAccountToken - len(jwtOf(1))) * 3 / 4
	if _, err := f.deviceOf(jwtOf(room)+"\n").Ask(t.Context(), []byte("hello")); err != nil {
		t.Errorf("a JWT of %d bytes: %v", len(jwtOf(room)), err)
	}
	if _, err := f.deviceOf(jwtOf(2*room)).Ask(t.Context(), []byte("hello")); blindlot.CodeOf(err) != blindlot.Unauthorized || !strings.Contains(err.Error(), "bytes") {
		t.Errorf("one that is too large: %v", err)
	}
}
