package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// An upgrade of servers from the first release passes through the third, which knows no pools or regions.
const firstRelease, secondRelease, thirdRelease, lastRelease = "65151fa", "04e153e", "68e117b", "dd575e06"

// An overview is part of what "status --json" prints.
type overview struct {
	Fleet    api.Status
	Approval *manifest.Approval
	Ledger   []struct{ Status *ledger.Status }
}

func (f *fleet) overview() (o overview) {
	ok(f.t, json.Unmarshal([]byte(succeed(f.t, "status", "--dir", f.dir, "--json")), &o))
	return o
}

func (o overview) spends() (n int) {
	for _, replica := range o.Ledger {
		if replica.Status != nil {
			n += replica.Status.Spends()
		}
	}
	return n
}

// buildRelease builds the first release.
func buildRelease(t *testing.T) (program string) { return buildCommit(t, firstRelease) }

// buildCommit builds a release from this repository's history.
func buildCommit(t *testing.T, commit string) (program string) {
	source, archive := t.TempDir(), filepath.Join(t.TempDir(), "release.tar")
	if out, err := exec.Command("git", "-C", "..", "archive", "-o", archive, commit).CombinedOutput(); err != nil {
		t.Skipf("this checkout lacks commit %s: %v: %s", commit, err, out)
	}
	ok(t, exec.Command("tar", "-xf", archive, "-C", source).Run())
	build := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", "bin/", "./cmd/blindlot", "./cmd/blindlot-node")
	build.Dir = source
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return filepath.Join(source, "bin", "blindlot")
}

func TestTheFirstReleasesClientIsAnsweredThroughAnUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("builds two releases")
	}
	takeTurn(t)
	old, third, f := buildRelease(t), buildCommit(t, thirdRelease), newFleet(t)
	before := spawn(t, exec.Command(old, "up", "--dir", f.dir, "--nodes", "4"), filepath.Join(t.TempDir(), "up.txt"))
	stays, updates := f.phone(), f.phone()
	oldAsk := func(p *phone) error {
		out, err := exec.Command(old, p.args("still?")...).CombinedOutput()
		return unless(err == nil && strings.TrimSpace(string(out)) == digest([]byte("still?")), "the old client: %v: %s", err, out)
	}
	eventually(t, func() error { return oldAsk(stays) })
	ok(t, oldAsk(updates))
	// An installed app keeps the trust root that it shipped with.
	shipped := must(os.ReadFile(f.Device()))
	before.stop(syscall.SIGTERM)

	started := func() {
		stays.config = writeTemp(t, shipped)
		if !strings.Contains(string(shipped), f.root().Relays[0]) { // Another cluster has taken its ports.
			stays.config = f.Device()
		}
		f.awaitLive(4)
		ok(t, oldAsk(stays))
	}
	startThird := func() {
		output := filepath.Join(t.TempDir(), "up.txt")
		f.up = spawn(t, exec.Command(third, "up", "--dir", f.dir), output)
		eventually(t, func() error {
			said := "\n" + string(must(os.ReadFile(output)))
			return unless(strings.Contains(said, "\nready"), "up is not ready: %s", said)
		})
		started()
	}
	runThird := func(args ...string) (lastLine string) {
		out, err := exec.CommandContext(t.Context(), third, args...).Output()
		if err != nil {
			t.Fatalf("the third release's %v: %v: %s", args, err, out)
		}
		lines := strings.Split(strings.TrimSpace(string(out)), "\n")
		return lines[len(lines)-1]
	}
	startThird()

	// The operator provisions with the third release's program, and rolls out its node.
	f.up.stop(syscall.SIGTERM)
	var top map[string]any // The present Topology may have fields that the last release lacks.
	ok(t, json.Unmarshal(must(os.ReadFile(f.Topology())), &top))
	top["controller"] = map[string]string{"drain": "200ms"}
	ok(t, configfile.Save(f.Topology(), top))
	runThird("provision", "machines", "--topology", f.Topology(), "--dir", f.dir, "--party", string(provision.Operator))
	startThird()
	runThird("release", "rollout", "--dir", f.dir, runThird("release", "publish", "--dir", f.dir, "--binary", third+"-node"))

	// The same follows with the present ones.
	f.up.stop(syscall.SIGTERM)
	f.start()
	started()
	f.up.stop(syscall.SIGTERM)
	f.provision("machines", "--party", string(provision.Operator), "--fleet-down")
	f.start()
	started()
	release := f.publish("{}")
	succeed(t, "release", "rollout", "--dir", f.dir, release)
	f.awaitLive(4)
	ok(t, oldAsk(stays))
	if r := updates.ask(); r.Measurement != release {
		t.Errorf("the updated phone got %+v", r)
	}
}

// A fleet may still run a node that is older than its servers. Today's serve the last two releases', and say why they refuse older ones.
func TestServersSayWhichNodesAreTooOld(t *testing.T) {
	if testing.Short() {
		t.Skip("builds four releases")
	}
	t.Parallel()
	for _, c := range []struct {
		commit       string
		model        bool
		log, refusal string
	}{
		{firstRelease, false, "up.txt", "takes only envelopes of version 1: roll out a newer one"},
		{secondRelease, true, "logs/platform-1.log", "too old to front a model server: roll out a newer one"},
		{thirdRelease, true, "", ""},
		{lastRelease, true, "", ""},
	} {
		t.Run(c.commit, func(t *testing.T) {
			takeTurn(t)
			f, args := prepareFleet(t, 1), []string{"--node-binary", buildCommit(t, c.commit) + "-node"}
			if c.model {
				args = append(args, "--node-config", configOf(t, standIn(t)))
			}
			if c.refusal == "" {
				f.start(args...)
				if got := succeed(t, f.phone().args("q")...); got != "Echo: q" {
					t.Errorf("got %q", got)
				}
				return
			}
			spawn(t, command(context.Background(), append([]string{"up", "--dir", f.dir}, args...)...), f.Path("up.txt"))
			eventually(t, func() error {
				said, _ := os.ReadFile(f.Path(c.log))
				return unless(strings.Contains(string(said), c.refusal), "%s says %s", c.log, said)
			})
		})
	}
}
