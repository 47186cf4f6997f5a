package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// The last release's servers run beside today's. The earlier ones lend their phones, their stored ledgers, and a node that must be refused.
const firstRelease, thirdRelease, fourthRelease, fifthRelease, lastRelease = "65151fa", "68e117b", "dd575e06", "3c689641", "a3474708"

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

// startOld runs a cluster of an earlier release, in which a killed server stays dead.
func startOld(t *testing.T, program string, nodes int) *fleet {
	f := newFleet(t)
	f.startWith(exec.Command(program, "up", "--dir", f.dir, "--nodes", strconv.Itoa(nodes), "--no-restart"))
	f.awaitLive(nodes)
	return f
}

// askWith asks a question with another release's program.
func (p *phone) askWith(program string) error {
	out, err := exec.Command(program, p.args("still?")...).CombinedOutput()
	return unless(err == nil && strings.TrimSpace(string(out)) == digest([]byte("still?")), "the old client: %v: %s", err, out)
}

// wantLives checks that every shard's life began so.
func (f *fleet) wantLives(origin lives.Origin) {
	f.t.Helper()
	for _, shard := range f.status().Ledger.Shards {
		if shard.Origin != origin.String() {
			f.t.Fatalf("want a life that is %s: %+v", origin, shard)
		}
	}
}

func TestAColdUpgradeKeepsEveryTokenAndOldPhones(t *testing.T) {
	if testing.Short() {
		t.Skip("builds two releases")
	}
	takeTurn(t)
	first, last := buildRelease(t), buildCommit(t, fifthRelease)
	f := startOld(t, last, 4)
	stays, updates, w := f.phone(), f.phone(), f.wire()
	ok(t, errors.Join(stays.askWith(first), updates.askWith(last)))
	spent, unspent := w.spend(t), must(w.issuer.Mint(24))
	// An installed app keeps the trust root that it shipped with.
	shipped := must(os.ReadFile(f.Device()))
	restart := func() {
		f.start()
		stays.config = writeTemp(t, shipped)
		if !strings.Contains(string(shipped), f.root().Relays[0]) { // Another cluster has taken its ports.
			stays.config = f.Device()
		}
		f.awaitLive(4)
		f.wantLives(lives.Sealed)
		f.wire().wantSpent(t, spent)
		ok(t, stays.askWith(first))
	}
	rows := f.processes()
	f.up.stop(syscall.SIGKILL)
	eventually(t, func() error { return survivors(rows) })
	restart()
	w = f.wire()
	for _, tok := range unspent {
		ok(t, w.ask(w.relay, w.seal(0, tok)))
	}
	spent = append(spent, unspent...)

	// The operator provisions, and rolls out the present node.
	f.up.stop(syscall.SIGTERM)
	top := must(topology.Load(f.Topology()))
	top.Controller.Drain = config.Duration(200 * time.Millisecond)
	ok(t, configfile.Save(f.Topology(), top))
	f.provision("machines", "--party", string(provision.Operator), "--fleet-down")
	restart()
	release := f.publish("{}")
	succeed(t, "release", "rollout", "--dir", f.dir, release)
	f.awaitLive(4)
	ok(t, stays.askWith(first))
	if r := updates.ask(); r.Measurement != release {
		t.Errorf("the updated phone got %+v", r)
	}
}

// race offers each of a stream of new tokens to all gateways at once, until stop is called, which returns those that were accepted.
func (w *wire) race(t *testing.T) (stop func() []token.Token) {
	to := must(w.view.Admit(0, must(w.bundle(0)), w.now()))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan []token.Token, 1)
	go func() {
		var accepted []token.Token
		for sleep.For(ctx, 20*time.Millisecond) == nil {
			var yeses atomic.Int32
			var offers sync.WaitGroup
			tok := w.token()
			for i, gateway := range w.gateways {
				offers.Go(func() {
					// Copies that leave together mostly split the vote, and those that leave late meet a spent token.
					time.Sleep(time.Duration(i*rand.IntN(3)) * time.Millisecond)
					if w.ask(gateway, w.sealTo(to, tok)) == nil {
						yeses.Add(1)
					}
				})
			}
			if offers.Wait(); yeses.Load() > 1 {
				t.Errorf("a token was accepted %d times", yeses.Load())
			} else if yeses.Load() == 1 {
				accepted = append(accepted, tok)
			}
		}
		done <- accepted
	}()
	stop = sync.OnceValue(func() []token.Token { cancel(); return <-done })
	t.Cleanup(func() { stop() })
	return stop
}

// keepAsking has a phone of another release ask one question after another, each of which must be answered, until stop is called.
func (p *phone) keepAsking(t *testing.T, program string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	asking.Go(func() {
		for sleep.For(ctx, 200*time.Millisecond) == nil {
			if err := p.askWith(program); err != nil {
				t.Error(err)
			}
		}
	})
	stop = func() { cancel(); asking.Wait() }
	t.Cleanup(stop)
	return stop
}

// The steps of CHANGELOG.md for v0.7, up to the platforms, which TestServersOfTwoReleasesRunOneFleet replaces.
func TestAnUpgradeUnderLoadLosesNoTokenAndThenTrustsNoDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a release")
	}
	takeTurn(t)
	old := buildCommit(t, fifthRelease)
	f := startOld(t, old, 2)
	w := f.wire()
	spent, unspent := w.spend(t), must(w.issuer.Mint(24))
	stopRace, stopPhone := w.race(t), f.phone().keepAsking(t, old)

	var replicas []string
	var restores []func()
	for _, role := range []mtls.Role{mtls.Log, mtls.Witness, mtls.Ledger, mtls.Issuer, mtls.Gateway, mtls.Relay} {
		if role == mtls.Gateway {
			wantFailure(t, run("ledger", "finish-upgrade", "--dir", f.dir), 1, "gateway-1")
		}
		for _, p := range f.processes(role) {
			if f.kill(p.Name); role == mtls.Ledger {
				replicas, restores = append(replicas, p.Name), append(restores, f.backup(p.Name))
			}
			f.restart(p.Name)
		}
	}
	f.wantLives(lives.Trusting)
	succeed(t, "ledger", "finish-upgrade", "--dir", f.dir)
	f.wantLives(lives.Sealed)
	w.awaitLedger(t)
	stopPhone()
	raced := stopRace()
	t.Logf("%d tokens were accepted during the upgrade", len(raced))
	if len(raced) < 20 {
		t.Error("that is no load")
	}
	for _, tok := range unspent {
		ok(t, w.ask(w.relay, w.seal(0, tok)))
	}
	spent = slices.Concat(spent, raced, unspent)
	w.wantSpent(t, spent)

	// Every replica returns on the disk that it had under the old release.
	f.kill(replicas...)
	for _, restore := range restores {
		restore()
	}
	f.restart(replicas...)
	f.awaitTokenEpoch(2)
	f.wantRefused(w, problem.TokenExpired, slices.Concat(raced[len(raced)-20:], unspent))
	f.phone().ask()
}

// Each server stops by plan or by a kill, in turn, and returns on today's program.
func TestAnUpgradeFromTheLastReleaseLosesNoTokenAndNoQuestion(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a release")
	}
	takeTurn(t)
	old := buildCommit(t, lastRelease)
	f := startOld(t, old, 2)
	w := f.wire()
	spent, unspent := w.spend(t), must(w.issuer.Mint(24))
	stopRace, stopOld, stopNew := w.race(t), f.phone().keepAsking(t, old), f.phone().keepAsking(t, filepath.Join(bin, "blindlot"))
	for _, role := range []mtls.Role{mtls.Log, mtls.Witness, mtls.Ledger, mtls.Issuer, mtls.Gateway, mtls.Relay} {
		for i, p := range f.processes(role) {
			ok(t, syscall.Kill(p.PID, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2]))
			eventually(t, func() error { return unless(!alive(p.PID), "%s is alive", p.Name) })
			f.restart(p.Name)
		}
	}
	stopOld()
	stopNew()
	raced := stopRace()
	if len(raced) < 20 {
		t.Errorf("only %d tokens were accepted during the upgrade", len(raced))
	}
	for _, tok := range unspent {
		ok(t, w.ask(w.relay, w.seal(0, tok)))
	}
	w.wantSpent(t, slices.Concat(spent, raced, unspent))
}

// A fleet may still run a node that is older than its servers. Today's serve the last release's, and say why they refuse older ones.
func TestServersSayWhichNodesAreTooOld(t *testing.T) {
	if testing.Short() {
		t.Skip("builds four releases")
	}
	t.Parallel()
	for _, c := range []struct {
		commit         string
		model, refused bool
	}{
		{firstRelease, false, true},
		{fourthRelease, true, true},
		{fifthRelease, true, false},
		{lastRelease, true, false},
	} {
		t.Run(c.commit, func(t *testing.T) {
			takeTurn(t)
			f, args := prepareFleet(t, 1), []string{"--node-binary", buildCommit(t, c.commit) + "-node"}
			if c.model {
				args = append(args, "--node-config", configOf(t, standIn(t)))
			}
			if !c.refused {
				f.start(args...)
				if got := succeed(t, f.phone().args("q")...); got != "Echo: q" {
					t.Errorf("got %q", got)
				}
				return
			}
			spawn(t, command(context.Background(), append([]string{"up", "--dir", f.dir}, args...)...), f.Path("up.txt"))
			eventually(t, func() error {
				said, _ := os.ReadFile(f.Path("up.txt"))
				return unless(strings.Contains(string(said), "too old for this platform: roll out a node of v0.6 or later"), "it says %s", said)
			})
		})
	}
}
