package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

var logs = []string{"log-1", "log-2", "log-3"}

func (f *fleet) editConfig(name string, changes map[string]any) {
	ok(f.t, os.WriteFile(f.Config(name), editJSON(f.Config(name), changes), 0o600))
}

// backup copies the data of a server that is not running, and returns how to put it back.
func (f *fleet) backup(name string) (restore func()) {
	dir, saved := f.process(name).DataDir, f.t.TempDir()
	ok(f.t, os.CopyFS(saved, os.DirFS(dir)))
	return func() {
		ok(f.t, os.RemoveAll(dir))
		ok(f.t, os.CopyFS(dir, os.DirFS(saved)))
	}
}

// spend has enough new tokens accepted to reach every shard.
func (w *wire) spend(t *testing.T) []token.Token {
	t.Helper()
	tokens := must(w.issuer.Mint(24))
	for _, tok := range tokens {
		ok(t, w.ask(w.relay, w.seal(0, tok)))
	}
	return tokens
}

// awaitLedger waits until every gateway can have tokens of every shard accepted.
func (w *wire) awaitLedger(t *testing.T) {
	t.Helper()
	eventually(t, func() error {
		for i := range 16 * len(w.gateways) {
			if err := w.askWith(w.gateways[i%len(w.gateways)], w.token()); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *wire) wantSpent(t *testing.T, tokens []token.Token) {
	t.Helper()
	w.awaitLedger(t)
	for _, tok := range tokens {
		wantProblem(t, "a token that was accepted before", w.ask(w.relay, w.seal(0, tok)), problem.TokenSpent)
	}
}

// replace follows the deployment guide, and starts the new machine on an empty disk.
func (f *fleet) replace(name, party string) {
	f.t.Helper()
	f.kill(name)
	ok(f.t, os.RemoveAll(f.process(name).DataDir))
	ok(f.t, os.RemoveAll(filepath.Dir(f.Config(name))))
	succeed(f.t, "topology", "replace", "--topology", f.Topology(), name)
	succeed(f.t, "provision", "machines", "--topology", f.Topology(), "--dir", f.dir, "--party", party)
	f.restart(name)
}

// In each case the new machine is then made to carry a quorum.
func TestReplacingADeadMachine(t *testing.T) {
	t.Run("ledger", func(t *testing.T) {
		takeTurn(t)
		f := startFleet(t, 1)
		w := f.wire()
		f.kill("ledger-0c") // so that it alone could never refuse these
		spent := w.spend(t)
		f.restart("ledger-0c")
		f.replace("ledger-0a", "operator")
		f.kill("ledger-0b")
		w.wantSpent(t, spent)
		f.phone().ask()
	})
	t.Run("log", func(t *testing.T) {
		takeTurn(t)
		f := startFleet(t, 1)
		p := f.phone()
		p.ask()
		before := f.publish(`{"slots": 2}`)
		f.replace("log-1", "operator")
		f.kill("log-2")
		f.wantReleases(before, f.publish(`{"slots": 3}`))
		time.Sleep(manifestReuse)
		p.ask()
		f.audit()
	})
	t.Run("witness", func(t *testing.T) {
		takeTurn(t)
		f := startFleet(t, 1)
		f.replace("witness-1", "witness-1")
		f.kill("witness-2", "witness-3")
		f.publish(`{"slots": 2}`)
		f.awaitLive(1)
		f.phone().ask()
	})
}

func TestAWholeClusterRestartsWithOldDisks(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 2)
	f.up.stop(syscall.SIGTERM)
	restores := []func(){f.backup("log-1"), f.backup("ledger-0a"), f.backup("ledger-1b"), f.backup("witness-4")}
	f.start("--no-restart")
	f.awaitLive(2)

	// What follows is on just two disks, and one of them is about to forget it.
	f.kill("log-2", "ledger-0b", "ledger-1c")
	w := f.wire()
	w.awaitLedger(t)
	release, spent, p := f.publish(`{"slots": 2}`), w.spend(t), f.phone()
	p.ask()
	rows := f.processes()
	f.up.stop(syscall.SIGKILL)
	eventually(t, func() error { return survivors(rows) })
	for _, restore := range restores {
		restore()
	}

	f.start("--no-restart")
	f.awaitLive(2)
	f.wantReleases(release)
	f.kill("ledger-0c", "ledger-1a")
	// Every replica was killed together, so the spends' epoch is lost.
	w = f.wire()
	w.awaitLedger(t)
	f.wantRefused(w, problem.TokenExpired, spent)
	p.askAfterABreak()
	f.audit(monitor.KindStandIn)
}

func TestAFlippedBitInALogReplicaIsNeverSignedOver(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	p := f.phone()
	p.ask()
	var releases []string
	for i, name := range logs {
		releases = append(releases, f.publish(fmt.Sprintf(`{"slots": %d}`, 1000+i)))
		marker, path := fmt.Appendf(nil, `"slots": %d`, 1000+i), filepath.Join(f.process(name).DataDir, "raft")
		eventually(t, func() error {
			return unless(bytes.Contains(must(os.ReadFile(path)), marker), "%s lacks the release", name)
		})
		f.kill(logs...)
		data := must(os.ReadFile(path))
		data[bytes.LastIndex(data, marker)+len(marker)-2] ^= 1
		ok(t, os.WriteFile(path, data, 0o600))
		f.restart(logs...)
		if !bytes.Contains(must(os.ReadFile(path)), marker) {
			t.Errorf("%s is ready, and has not repaired the release", name)
		}
		f.wantReleases(releases...)
	}
	f.publish(`{"slots": 2}`)
	f.awaitLive(1)
	time.Sleep(manifestReuse)
	p.ask()
	f.audit()
}

func TestALongLogOutageEndsInRefusalsAndThenRecovers(t *testing.T) {
	takeTurn(t)
	const life = 15 * time.Second
	f := prepareFleet(t, 3, func(t *topology.Topology) {
		// The operator has ordered that no deputy act for the log.
		t.MaxManifestAge, t.MaxLogOutage = config.Duration(life), log.OutageLimit(time.Second)
	})
	for _, name := range logs {
		f.editConfig(name, map[string]any{"recosign": "1s"})
	}
	f.start("--no-restart")
	f.awaitLive(3)
	spy := newSpy(t, f)
	warm := spy.phone()
	warm.ask()

	f.kill(logs...)
	down := time.Now()
	time.Sleep(3 * time.Second) // until the relays too know that the log is gone
	warm.ask()
	f.phone().ask()

	time.Sleep(life + time.Second - time.Since(down))
	spy.wantRefusal(warm, view.Stale)
	spy.wantRefusal(spy.phone(), view.Stale)

	f.restart(logs...)
	eventually(t, func() error { _, err := warm.try(); return err })
	if r := f.phone().ask(); r.LiveSeats != 3 {
		t.Errorf("after the outage: %+v", r)
	}
	f.audit()
}
