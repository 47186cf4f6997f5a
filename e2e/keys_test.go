package e2e

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/issuer"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

func (f *fleet) loggedManifest() *manifest.Manifest {
	return must(manifest.Parse(must(view.Parse(must(f.viewAt(f.root().Relays[0])))).Manifest.Entry))
}

// keyInUse gets a role's private key, as one of its machines would.
func keyInUse[K any](f *fleet, kind keys.Kind[K]) (key K) {
	machines := must(topology.Load(f.Topology())).Endpoints(kind.Role)
	var asGateway gateway.Config
	var asIssuer issuer.Config
	cfg, files := any(&asGateway), &asGateway.TLS
	if kind.Role == mtls.Issuer {
		cfg, files = &asIssuer, &asIssuer.TLS
	}
	ok(f.t, config.Load(f.Config(machines[0].Name), cfg))
	eventually(f.t, func() (err error) {
		key, err = keys.Fetch(context.Background(), kind, must(mtls.Load(*files)), machines, kind.Listed(f.loggedManifest())[0])
		return err
	})
	return key
}

func (f *fleet) keyFiles(machine string) []string {
	return must(filepath.Glob(filepath.Join(f.process(machine).DataDir, "keys", "*")))
}

func withOldKeys(top *topology.Topology) {
	top.Controller.FirstKeysAge = config.Duration(2 * time.Hour)
}

// One issuer and one gateway come back with other bytes in every key file, and the token key rotates.
func TestOneMachinesWrongKeysStopNobody(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 2, withOldKeys)
	before, sick := f.loggedManifest(), []string{"issuer-1", "gateway-1"}
	f.kill(sick...)
	for _, name := range sick {
		for _, file := range f.keyFiles(name) {
			ok(t, os.WriteFile(file, randomBytes(len(must(os.ReadFile(file)))), 0o600))
		}
	}
	f.restart(sick...)
	succeed(t, "key", "rotate", "--dir", f.dir, "token")
	ok(t, unless(f.status().TokenEpoch == 2, "the key has not rotated"))
	eventually(t, func() error { return f.relaysHave(f.status().LogSize) })
	if now := f.loggedManifest().Token; manifest.TagOf(now.Key) != before.KeyPlan().Coming[0].Tag {
		t.Error("the key in use is not the one that was named for its epoch")
	}
	f.kill("issuer-2", "issuer-3", "gateway-2", "gateway-3") // the mended machines must do all the work
	for range 10 {
		f.phone().ask()
	}
	f.audit()
}

func TestKeysSurviveARestartOfAllAndEndedOnesAreErased(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 2, func(top *topology.Topology) { top.MinKeyLifetime = config.Duration(time.Second) })
	first := f.loggedManifest()
	all := []string{"issuer-1", "issuer-2", "issuer-3", "gateway-1", "gateway-2", "gateway-3"}
	f.kill(all...)
	f.restart(all...)
	f.phone().ask()

	for epoch := uint32(2); epoch <= 3; epoch++ {
		succeed(t, "key", "rotate", "--dir", f.dir, "token")
		eventually(t, func() error { return unless(f.status().TokenEpoch == epoch, "epoch %d has not begun", epoch) })
	}
	ended := keys.Token.Listed(first)[0].String()
	eventually(t, func() error {
		files := slices.Concat(f.keyFiles("issuer-1"), f.keyFiles("issuer-2"), f.keyFiles("issuer-3"))
		return unless(len(files) >= 3*(2+manifest.MaxComingKeys) && !strings.Contains(strings.Join(files, " "), ended), "the issuers store %v", files)
	})

	out := succeed(t, "key", "rotate", "--dir", f.dir, "gateway")
	if !strings.Contains(out, "promised to phones until") || f.status().GatewayEpoch != 1 {
		t.Errorf("a rotation within the promise says %q", out)
	}
	f.phone().ask()
	f.audit()
}

func TestATokenOfAComingEpochPaysOnlyOnceThatHasBegun(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 2, withOldKeys)
	url, plan := f.root().Issuers[0], f.loggedManifest().KeyPlan()
	resp := must(f.public().Get(url + token.KeyListPath))
	var list bytes.Buffer
	must(list.ReadFrom(resp.Body))
	ok(t, resp.Body.Close())
	coming := must(token.ParseKeyList(list.Bytes()))
	if len(coming) != manifest.MaxComingKeys {
		t.Fatalf("the issuer gives %d coming keys", len(coming))
	}
	for i, key := range coming {
		if named, _ := plan.Find(key.Bytes()); named.Epoch != uint32(2+i) {
			t.Errorf("key %d is named as %+v", i, named)
		}
	}
	w, request := f.wire(), must(token.NewRequest(coming[0], 1))
	jwt := must(must(f.Accounts()).Mint("ada", time.Now().Add(time.Hour)))
	header := http.Header{"Content-Type": {token.BatchRequestType}, "Authorization": {"Bearer " + jwt}}
	tomorrows := must(request.Finalize(must(route{f.public(), url}.post(token.RequestPath, header, request.Body()))))[0]
	wantProblem(t, "before its epoch", w.ask(w.relay, w.seal(0, tomorrows)), problem.TokenExpired)
	succeed(t, "key", "rotate", "--dir", f.dir, "token")
	ok(t, w.ask(w.relay, w.seal(0, tomorrows)))
	wantProblem(t, "a second time", w.ask(w.relay, w.seal(0, tomorrows)), problem.TokenSpent)
}

// The wallet's oldest tokens go first, and they are more than a question may take.
func TestAPhoneWhoseViewIsOlderThanTheEndOfItsTokensIsAnswered(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 2, func(top *topology.Topology) { top.MinKeyLifetime = config.Duration(time.Second) })
	rotate := func(epoch uint32) {
		succeed(t, "key", "rotate", "--dir", f.dir, "token")
		eventually(t, func() error { return unless(f.status().TokenEpoch == epoch, "epoch %d has not begun", epoch) })
	}
	// The phone's clock stands still, so its view stays recent however long a rotation takes.
	now := time.Now()
	options := blindlot.Options{Storage: blindlot.MemoryStorage(), Now: func() time.Time { return now }}
	client := must(blindlot.New(must(blindlot.LoadConfig(f.Device())), options))
	defer client.Close()
	ok(t, client.Refill(t.Context()))
	must(client.Ask(t.Context(), []byte("before")))
	rotate(2)
	rotate(3)
	eventually(t, func() error { return unless(f.loggedManifest().Token.Epoch == 3, "the relay has the old manifest") })
	_, err := client.Ask(t.Context(), []byte("after"))
	ok(t, err)
}
