package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// spendAll returns n tokens that have each been accepted. It sends a token again, and never takes another in its place.
func (f *fleet) spendAll(w *wire, n int) []token.Token {
	f.t.Helper()
	tokens := must(w.issuer.Mint(n))
	for _, tok := range tokens {
		eventually(f.t, func() error { return w.askWith(w.relay, tok) })
	}
	return tokens
}

func (f *fleet) wantRefused(w *wire, why problem.Code, tokens []token.Token) {
	f.t.Helper()
	for _, tok := range tokens {
		eventually(f.t, func() error {
			err := w.askWith(w.relay, tok)
			if err == nil {
				f.t.Fatal("a token was accepted twice")
			}
			return unless(errors.Is(err, why), "got %v, want %s", err, why)
		})
	}
}

func (f *fleet) awaitTokenEpoch(epoch uint32) {
	f.t.Helper()
	eventually(f.t, func() error { return unless(f.status().TokenEpoch == epoch, "the token epoch is not %d", epoch) })
	eventually(f.t, func() error { return f.relaysHave(f.status().LogSize) })
}

func TestAShardThatLosesTwoDisksMendsItself(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1, withOldKeys, func(top *topology.Topology) { top.Controller.Shards = []uint16{0} })
	phone, w := f.phone(), f.wire()
	phone.ask()
	spent, lost := f.spendAll(w, 20), []string{"ledger-0a", "ledger-0b"}
	f.kill(lost...)
	for _, name := range lost {
		ok(t, os.RemoveAll(f.process(name).DataDir))
	}
	f.restart(lost...)
	phone.askAfterABreak()
	f.awaitTokenEpoch(2)
	f.spendAll(f.wire(), 20)
	f.wantRefused(w, problem.TokenExpired, spent)
	f.audit()
}

func TestTwoReplacementsOnCopiedDisksAcceptNothingTwice(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1, withOldKeys, func(top *topology.Topology) { top.Controller.Shards = []uint16{0} })
	w := f.wire()
	spent, lost := f.spendAll(w, 20), []string{"ledger-0a", "ledger-0b"}
	f.kill(lost...)
	for _, name := range lost {
		succeed(t, "topology", "replace", "--topology", f.Topology(), name)
	}
	f.provision("machines", "--party", "operator")
	f.restart(lost...) // on the old disks, which nobody can tell from copies
	f.awaitTokenEpoch(2)
	f.wantRefused(w, problem.TokenExpired, spent)
	f.spendAll(f.wire(), 20)
	f.audit()
}

// startOutsideUp runs machines that "blindlot up" does not know, and waits until they are ready.
func (f *fleet) startOutsideUp(machines ...topology.Machine) {
	f.t.Helper()
	for _, m := range machines {
		f.started[m.Name] = spawn(f.t, command(f.t.Context(), string(m.Role), "--config", f.Config(m.Name)), f.Path("logs", m.Name+".log"))
	}
	for _, m := range machines {
		eventually(f.t, func() error {
			resp, err := http.Get("http://" + m.AdminAddr() + "/readyz")
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			return unless(resp.StatusCode == http.StatusOK, "%s is not ready", m.Name)
		})
	}
}

// The procedure "Add or retire shards" of docs/operations/ledger.md.
func TestAFleetGrowsToAShardOfFiveWhichRestartsBesideADeadReplica(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1, func(top *topology.Topology) { top.MinKeyLifetime = config.Duration(time.Second) })
	awaitUnaware := func(spenders int) {
		for _, log := range f.processes(mtls.Log) {
			eventually(t, func() error {
				metrics, _ := f.admin(log.Name, "/metrics")
				want := fmt.Sprintf("\nblindlot_controller_spenders_lacking_shards %d\n", spenders)
				return unless(strings.Contains(string(metrics), want), "%s does not say %q", log.Name, want)
			})
		}
	}
	rotateTo := func(epoch uint32, shards ...uint16) {
		t.Helper()
		succeed(t, "key", "rotate", "--dir", f.dir, "token")
		f.awaitTokenEpoch(epoch)
		if e, _ := f.loggedManifest().LedgerEpoch(manifest.Tokens, epoch); !slices.Equal(e.Shards, shards) {
			t.Fatalf("epoch %d has the shards %v, want %v", epoch, e.Shards, shards)
		}
	}

	var added topology.Topology
	for i := range 5 {
		added.Machines = append(added.Machines, topology.Machine{
			Name: fmt.Sprintf("ledger-2%c", 'a'+i), Role: mtls.Ledger, Shard: 2, Zone: topology.ZoneName(i%3 + 1), Host: "127.0.0.1",
		})
	}
	ports := must(cluster.AssignPorts(&added))
	t.Cleanup(func() { ports.Close() })
	f.kill("issuer-3")
	top := must(topology.Load(f.Topology()))
	top.Machines, top.Controller.Shards = append(top.Machines, added.Machines...), []uint16{2}
	ok(t, configfile.Save(f.Topology(), top))
	f.provision("machines", "--party", "operator")
	for _, m := range added.Machines {
		succeed(t, "ledger", "create", "--config", f.Config(m.Name))
	}
	f.startOutsideUp(added.Machines...)

	awaitUnaware(1)
	rotateTo(2, 0, 1)
	f.restart("issuer-3")
	awaitUnaware(0)
	onThree := f.wire()
	spent := f.spendAll(onThree, 10)
	rotateTo(3, 2)
	f.wantRefused(onThree, problem.TokenSpent, spent)
	f.spendAll(onThree, 10)

	onFive := f.wire()
	f.kill("ledger-2a")
	f.wantUnstoppable()
	f.kill("ledger-2b")
	f.wantUnstoppable("ledger-2c", "ledger-2d", "ledger-2e")
	spent = f.spendAll(onFive, 30)
	f.startOutsideUp(added.Machines[1])
	f.kill("ledger-2c")
	f.wantRefused(onFive, problem.TokenSpent, append(spent, f.spendAll(onFive, 60)...))
	f.phone().ask()
	f.audit()
}
