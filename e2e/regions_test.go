package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

// askIn wants a pool to answer.
func (p *phone) askIn(pool string) error {
	var d blindlot.Details
	r := run(p.args("--json", rand.Text())...)
	return unless(json.Unmarshal([]byte(r.stdout), &d) == nil && d.Pool == pool, "want an answer from %s: %+v", pool, r)
}

func (f *fleet) phoneIn(regions ...string) *phone {
	return f.phone().with(map[string]any{"regions": regions})
}

func (f *fleet) serversIn(region string, roles ...mtls.Role) (names []string) {
	for _, p := range f.processes(roles...) {
		if p.Region == region {
			names = append(names, p.Name)
		}
	}
	return names
}

func (w *wire) tokenFor(home pool.Tag) token.Token {
	request := must(token.NewMixedRequest(token.Order{Key: w.issuer.Public(), Count: 1, Tag: home}))
	blinded := must(issuing.ParseRuns(request.Body(), true))[0].Blinded
	return must(request.Finalize(issuing.MarshalBatchResponse(must(w.issuer.Sign(blinded)), 1)))[0]
}

// offer sends a token with a question for a seat to one gateway.
func (w *wire) offer(gateway int, seat attest.Seat, tok token.Token) error {
	direct := *w
	direct.relay = w.gateways[gateway]
	if _, err := direct.bundle(seat); err != nil {
		return err
	}
	return w.ask(direct.relay, direct.seal(seat, tok))
}

// createWithOldKeys has an earlier release make a cluster of one node, whose first keys may be replaced at once.
// It keeps a copy of each config beside it, with the ending ".old".
func (f *fleet) createWithOldKeys(program string) {
	// With a file in the place of its logs, "up" stops before it starts any server.
	ok(f.t, errors.Join(os.MkdirAll(f.dir, 0o700), os.WriteFile(f.Path("logs"), nil, 0o600)))
	exec.Command(program, "up", "--dir", f.dir, "--nodes", "1").Run()
	ok(f.t, os.Remove(f.Path("logs")))
	for _, m := range must(topology.Load(f.Topology())).Machines {
		cfg := bytes.Replace(must(os.ReadFile(f.Config(m.Name))), []byte(`"controller": {`), []byte(`"controller": {"first_keys_age": "2h",`), 1)
		ok(f.t, errors.Join(os.WriteFile(f.Config(m.Name), cfg, 0o600), os.WriteFile(f.Config(m.Name)+".old", cfg, 0o600)))
	}
}

func TestTheThirdReleasesFleetGainsARegionAndAcceptsEachTokenOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a release")
	}
	takeTurn(t)
	const euSeat, usSeat, euGateway, usGateway = 0, 1, 0, 3
	usHome := pool.TagOf("us", "eu")
	old, f := buildCommit(t, thirdRelease), newFleet(t)
	f.createWithOldKeys(old)
	f.startWith(exec.Command(old, "up", "--dir", f.dir))
	stays := f.phone().with(nil)
	oldAsk := func() error {
		out, err := exec.Command(old, stays.args("still?")...).CombinedOutput()
		return unless(err == nil, "the old client: %v: %s", err, out)
	}
	eventually(t, oldAsk)
	before := f.wire()
	early := before.tokenFor(usHome)
	ok(t, before.offer(euGateway, euSeat, early))
	f.up.stop(syscall.SIGTERM)

	f.start("--no-restart", "--pools", writeTemp(t, []byte(`[
		{"name": "eu", "models": ["chat"], "region": "eu", "nodes": 1},
		{"name": "us", "models": ["chat"], "region": "us", "nodes": 1}]`)))
	f.awaitLive(2)
	eventually(t, oldAsk)
	after := f.wire()
	wantProblem(t, "a token that the old fleet took", after.offer(usGateway, usSeat, early), problem.TokenInvalid)
	wantProblem(t, "the same at home", after.offer(euGateway, euSeat, early), problem.TokenSpent)
	ours, theirs := after.token(), after.tokenFor(usHome)
	wantProblem(t, "a token of the first region", after.offer(usGateway, usSeat, ours), problem.TokenInvalid)
	wantProblem(t, "a token of the second", after.offer(euGateway, euSeat, theirs), problem.TokenInvalid)
	ok(t, errors.Join(after.offer(euGateway, euSeat, ours), after.offer(usGateway, usSeat, theirs)))
	wantProblem(t, "that one again", after.offer(usGateway+1, usSeat, theirs), problem.TokenSpent)
	f.audit()

	// The first region's gateway and ledger go back to the third release, which would take any token for its own.
	downgraded := append(f.serversIn("eu", mtls.Ledger), "gateway-1")
	f.kill(downgraded...)
	for _, name := range downgraded {
		f.started[name] = spawn(t, exec.Command(old, string(f.process(name).Role), "--config", f.Config(name)+".old"), f.Path("logs", name+".log"))
	}
	for range 8 {
		eventually(t, func() error { return after.offer(euGateway, euSeat, before.token()) })
	}
	wantProblem(t, "an old gateway", after.offer(euGateway, euSeat, theirs), problem.LedgerUnavailable)
	f.kill(downgraded...)
	f.restart(downgraded...)

	both, only := f.phoneIn("us", "eu"), f.phoneIn("us")
	eventually(t, func() error { return errors.Join(both.askIn("us"), only.askIn("us")) })
	f.kill("platform-2")
	eventually(t, func() error { return unless(f.status().Pools[1].Closed, "the dead pool is open") })
	eventually(t, func() error { return both.askIn("eu") })
	f.restart("platform-2")
	eventually(t, func() error { return only.askIn("us") })

	f.kill(f.serversIn("us", mtls.Relay, mtls.Gateway, mtls.Issuer, mtls.Ledger, mtls.Platform)...)
	ok(t, both.askIn("eu"))
	if only.askIn("eu") == nil {
		t.Error("a question left its region")
	}
	eventually(t, oldAsk)
}
