package e2e

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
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

func TestAFleetGainsARegionAndAcceptsEachTokenOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a release")
	}
	takeTurn(t)
	const euSeat, usSeat, euGateway, usGateway = 0, 1, 0, 3
	usHome := pool.TagOf("us", "eu")
	old, f := buildCommit(t, thirdRelease), startFleet(t, 1, withOldKeys)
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
	wantProblem(t, "a token from before the region", after.offer(usGateway, usSeat, early), problem.TokenInvalid)
	wantProblem(t, "the same at home", after.offer(euGateway, euSeat, early), problem.TokenSpent)
	ours, theirs := after.token(), after.tokenFor(usHome)
	wantProblem(t, "a token of the first region", after.offer(usGateway, usSeat, ours), problem.TokenInvalid)
	wantProblem(t, "a token of the second", after.offer(euGateway, euSeat, theirs), problem.TokenInvalid)
	ok(t, errors.Join(after.offer(euGateway, euSeat, ours), after.offer(usGateway, usSeat, theirs)))
	wantProblem(t, "that one again", after.offer(usGateway+1, usSeat, theirs), problem.TokenSpent)
	f.audit()

	both, only := f.phoneIn("us", "eu"), f.phoneIn("us")
	eventually(t, func() error { return errors.Join(both.askIn("us"), only.askIn("us")) })
	root := must(rootfile.Load(writeTemp(t, []byte(succeed(t, "trust-root", "show", "--config", f.Device())))))
	draft := func() result {
		return run("trust-root", "draft", "--config", f.Device(), "--from", writeTemp(t, must(json.Marshal(root))), "--out", filepath.Join(t.TempDir(), "proposal.json"))
	}
	sound, us := root.Extensions[trustroot.KeyRegions], root.Regions()[1]
	us.Relays = us.Issuers // which serve no views
	drafting.SetRegions(root, must(json.Marshal([]trustroot.Region{{Name: "eu"}, us})))
	wantFailure(t, draft(), 1, `region "us"`)
	drafting.SetRegions(root, sound)
	f.kill("platform-2")
	eventually(t, func() error { return unless(f.status().Pools[1].Closed, "the dead pool is open") })
	eventually(t, func() error { return both.askIn("eu") })
	f.restart("platform-2")
	eventually(t, func() error { return only.askIn("us") })

	f.kill(f.serversIn("us", mtls.Relay, mtls.Gateway, mtls.Issuer, mtls.Ledger, mtls.Platform)...)
	ok(t, both.askIn("eu"))
	if r := draft(); r.code != 0 {
		t.Errorf("a region that is down holds up a root that leaves it as it is: %+v", r)
	}
	if only.askIn("eu") == nil {
		t.Error("a question left its region")
	}
	eventually(t, oldAsk)
}
