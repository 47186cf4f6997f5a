package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
)

// askPool asks the model that has a pool's name, and wants that pool to answer.
func (p *phone) askPool(name string) (d blindlot.Details) {
	p.t.Helper()
	ok(p.t, json.Unmarshal([]byte(succeed(p.t, p.args("--json", "--model", name, "hello")...)), &d))
	if d.Pool != name {
		p.t.Fatalf("a question for %s went to %+v", name, d)
	}
	return d
}

func TestAFleetGainsPoolsAndPhonesThatKnowNoneAreStillAnswered(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a release")
	}
	takeTurn(t)
	old, f := buildCommit(t, thirdRelease), newFleet(t)
	f.start("--nodes", "3")
	stays, updates := f.phone(), f.phone()
	oldAsk := func(p *phone) error {
		var d blindlot.Details
		out, err := exec.Command(old, p.args("--json", "still?")...).CombinedOutput()
		return unless(err == nil && json.Unmarshal(out, &d) == nil && d.Seat < 3 && d.LiveSeats == 3, "the old client: %v: %s", err, out)
	}
	eventually(t, func() error { return errors.Join(oldAsk(stays), oldAsk(updates)) })

	proposal := filepath.Join(t.TempDir(), "approval.json")
	draft := func(flags ...string) result {
		return run(append([]string{"approval", "draft", "--config", f.Device(), "--out", proposal}, flags...)...)
	}
	f.up.stop(syscall.SIGTERM)

	layout := must(topology.Load(f.Topology()))
	layout.Controller.Drain = config.Duration(200 * time.Millisecond)
	ok(t, configfile.Save(f.Topology(), layout))
	f.start("--no-restart", "--pools", writeTemp(t, fmt.Appendf(nil, `[
		{"name": "chat", "models": ["chat"], "nodes": 3},
		{"name": "vision", "models": ["vision"], "nodes": 3, "node_config": %q},
		{"name": "embed", "models": ["embed"], "nodes": 1}]`, writeTemp(t, []byte(`{"slots": 3}`)))))
	f.awaitLive(7)
	// A phone may go on using a view for some seconds after it has fetched it.
	eventually(t, func() error {
		out := succeed(t, updates.args("--json", "hello")...)
		return unless(strings.Contains(out, `"pool":"chat"`), "the phone knows no pools: %s", out)
	})
	chat, vision := updates.askPool("chat"), updates.askPool("vision")
	if row := f.process(mtls.NodeName(4)); chat.Measurement == vision.Measurement || vision.LiveSeats != 3 || row.Pool != "vision" {
		t.Errorf("chat %+v, vision %+v, and the row %+v", chat, vision, row)
	}
	wantFailure(t, run(updates.args("--model", "gpt", "hello")...), 1, "name one of chat, vision, embed")
	f.audit()

	wantFailure(t, draft("--pool", "vision", "--add-seats", "2"), 1, `pool "chat" also has the seats 2`)
	wantFailure(t, draft("--pool", "vision", "--least-live", "4"), 1, "least size")
	wantFailure(t, draft("--pool", "voice", "--models", "voice", "--add-seats", "7"), 1, "has no release")
	wantFailure(t, draft("--add-seats", "7"), 1, "--pool")
	wantFailure(t, run("release", "rollback", "--dir", f.dir), 1, "--pool")

	wantFailure(t, run("release", "rollout", "--dir", f.dir, "--pool", "chat", vision.Measurement), 1, "serves other models")

	out := succeed(t, "release", "publish", "--dir", f.dir, "--pool", "vision", "--binary", filepath.Join(bin, "blindlot-node"),
		"--node-config", writeTemp(t, []byte(`{"slots": 5}`)))
	next := out[strings.LastIndex(out, "\n")+1:]
	succeed(t, "release", "rollout", "--dir", f.dir, next)
	f.awaitLive(7)
	if s := f.status(); f.phone().askPool("vision").Measurement != next || s.Rollout != nil || s.In("vision").Rollout.From.String() != vision.Measurement {
		t.Errorf("after the rollout: %+v", s.Pools)
	}

	wantFailure(t, run("release", "revoke", "--dir", f.dir, "--keep-floor", next), 1, `in pool "vision"`)
	succeed(t, "release", "revoke", "--dir", f.dir, next)
	f.awaitLive(4)
	wantFailure(t, run(f.phone().args("--model", "vision", "hello")...), 3, `pool "vision" has 0 live seats`)
	if f.phone().askPool("chat").Measurement != chat.Measurement || f.status().NotLive[3] != api.ReleaseRevoked {
		t.Error("the first pool has changed its release, or the second has taken another's")
	}
	f.phone().askPool("embed")
	for range 5 {
		ok(t, oldAsk(stays))
	}
	succeed(t, "release", "rollback", "--dir", f.dir, "--pool", "vision")
	f.awaitLive(7)

	hour := func(from time.Duration) string { return time.Now().UTC().Add(from * time.Hour).Format("15:00") }
	schedule := writeTemp(t, fmt.Appendf(nil, `{"topology": %q, "shifts": [{"from": %q, "seats": 1}, {"from": %q, "seats": 3}]}`, f.Topology(), hour(-3), hour(4)))
	wantFailure(t, draft("--pool", "chat", "--shifts", schedule), 1, `"shifts": true`)
	draft("--pool", "vision", "--shifts", schedule)
	for _, key := range must(filepath.Glob(f.Path("secrets", "*", "root-*.key"))) {
		succeed(t, "approval", "sign", "--key", key, proposal)
	}
	succeed(t, "approval", "publish", "--dir", f.dir, "--keep-floor", proposal)
	f.awaitLive(5)
	shift := f.status().Pools[1].Shift
	if d := f.phone().askPool("vision"); d.LiveSeats != 1 || len(shift.MayStop) != 2 || uint32(shift.Run[0]) != d.Seat || shift.Next.Len() != 3 {
		t.Errorf("in the shift %+v a question went to %+v", shift, d)
	}
	if out := succeed(t, "seat", "out", "--dir", f.dir, "--preview", fmt.Sprint(shift.MayStop[0])); !strings.Contains(out, `pool "vision"`) {
		t.Errorf("for a seat that is off shift: %s", out)
	}
	ok(t, oldAsk(stays))
}
