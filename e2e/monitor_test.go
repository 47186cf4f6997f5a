package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/view"
)

func TestAMonitorPassesARolloutAndProvesAFork(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 8)
	p, state := f.phone(), t.TempDir()
	once := []string{"monitor", "--config", f.Device(), "--state", state, "--once"}
	p.ask()
	succeed(t, once...)
	release := f.publish(`{"slots": 7}`)
	succeed(t, "release", "rollout", "--dir", f.dir, release)
	f.awaitLive(8)
	if out := succeed(t, append(once, "--checkpoint", p.state)...); !strings.Contains(out, "notice release: new release "+release[:12]) ||
		!strings.Contains(out, ": consistent") {
		t.Fatal(out)
	}

	key := strings.TrimSpace(string(must(os.ReadFile(string(f.Secret(provision.Operator, provision.LogKeyFile))))))
	text := checkpoint.Tree{Size: 3, Root: tlog.Hash{1}}.Text(f.root().Log.Origin)
	fork := must(note.Sign(&note.Note{Text: string(text)}, must(note.NewSigner(key))))
	// The phone's first piece of evidence is harmless, and only its second shows the fork.
	honest := must(note.Sign(&note.Note{Text: string(checkpoint.Tree{}.Text(f.root().Log.Origin))}, must(note.NewSigner(key))))
	for _, offered := range [][]byte{honest, fork} {
		piece := must(json.Marshal(view.Conflict{Accepted: string(honest), Offered: string(offered)}))
		ok(t, device.KeepEvidence(t.Context(), must(device.OpenDir(p.state)), piece, false))
	}
	if r := run("monitor", "--config", f.Device(), "--state", t.TempDir(), "--once", "--checkpoint", p.state); r.code != 1 || !strings.Contains(r.stdout, ": fork") {
		t.Errorf("a phone's folder: %+v", r)
	}
	for _, args := range [][]string{append(once, "--checkpoint", writeTemp(t, fork)), once} {
		if r := run(args...); r.code != 1 || !strings.Contains(r.stdout, "ALERT fork") {
			t.Fatalf("%+v", r)
		}
	}

	f.up.stop(syscall.SIGTERM)
	evidence := must(filepath.Glob(filepath.Join(state, "fork-*.json")))[0]
	if out := succeed(t, "monitor", "evidence", "--config", f.Device(), evidence); !strings.HasPrefix(out, "fork proven") {
		t.Error(out)
	}
	altered := writeTemp(t, editJSON(evidence, map[string]any{"prefix": tlog.Hash{2}}))
	wantFailure(t, run("monitor", "evidence", "--config", f.Device(), altered), 1, "proves nothing")
	wantFailure(t, run("monitor", "--config", f.Device(), "--state", t.TempDir(), "--once", "--listen", "127.0.0.1:1"), 2, "no address")
	if r := run("monitor", "--config", f.Device(), "--state", t.TempDir(), "--once"); r.code != 1 || !strings.Contains(r.stdout, "ALERT unreachable") {
		t.Errorf("with no relay: %+v", r)
	}
}
