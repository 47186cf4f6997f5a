package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/verify/attest"
)

// One platform, whose own seats are retired, lists every seat at a wrong address, and is the first
// that a new leader hears.
func TestOnePlatformCannotSpeakForTheFleet(t *testing.T) {
	takeTurn(t)
	const seats = 12
	f := startFleet(t, seats)
	name := f.processes(mtls.Platform)[0].Name
	var cfg platform.Config
	ok(t, config.Load(f.Config(name), &cfg))
	var own []string
	for _, s := range cfg.Seats {
		own = append(own, fmt.Sprint(s.Certificate.Seat))
	}
	f.kill(name)
	succeed(t, "seat", "retire", "--dir", f.dir, strings.Join(own, ","))
	f.awaitLive(seats - len(own))

	beat, wrong, release := api.Heartbeat{Zone: cfg.Zone}, mtlstest.FreeAddr(t), f.status().Current
	for i := range seats {
		beat.Seats = append(beat.Seats, api.SeatHealth{Seat: attest.Seat(i), Addr: wrong, Running: release, Ready: true})
	}
	var others []string
	for _, p := range f.processes(mtls.Platform)[1:] {
		others = append(others, p.Name)
	}
	resume := f.freeze(others...)
	// Every replica keeps heartbeats, so all must forget them.
	for _, replica := range f.processes(mtls.Log) {
		f.kill(replica.Name)
		f.restart(replica.Name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	rogue := api.NewPlatformClient(cfg.Mirror.Logs, must(mtls.Load(cfg.TLS)), serve.NewEnv(cfg.Name))
	defer rogue.Close()
	rogue.Beat(ctx, func() api.Heartbeat { return beat }, nil, func(api.Orders) { cancel() })

	op := must(api.OpenOperator(f.dir))
	defer op.Close()
	places := must(op.Directory(t.Context()))
	if len(places) != len(own) || slices.ContainsFunc(places, func(p api.Place) bool { return !slices.Contains(own, fmt.Sprint(p.Seat)) }) {
		t.Errorf("the platform of seats %v made this directory: %v", own, places)
	}
	resume()
	f.awaitLive(seats - len(own))
	for range 20 {
		f.phone().ask()
	}
}

// freeze stops processes until the returned function is called.
func (f *fleet) freeze(names ...string) (resume func()) {
	var pids []int
	for _, name := range names {
		pids = append(pids, f.process(name).PID)
		ok(f.t, syscall.Kill(pids[len(pids)-1], syscall.SIGSTOP))
	}
	resume = func() {
		for _, pid := range pids {
			syscall.Kill(pid, syscall.SIGCONT)
		}
		pids = nil
	}
	f.t.Cleanup(resume)
	return resume
}

func TestAnAcknowledgedReleaseKeepsItsBinary(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 3)
	measurement := f.publish(`{"rounds": 7}`)
	for _, p := range f.processes(mtls.Log) {
		f.kill(p.Name)
		ok(t, os.RemoveAll(p.DataDir))
		f.restart(p.Name)
		if held, _ := os.ReadDir(filepath.Join(p.DataDir, "binaries")); len(held) != 1 {
			t.Errorf("%s is ready with %d binaries", p.Name, len(held))
		}
	}
	succeed(t, "release", "rollout", "--dir", f.dir, measurement)
}

// Nobody asks a question, so every link is idle, and no connection is closed.
func TestASilentZoneLeavesTheManifest(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 12)
	var names []string
	for _, m := range must(topology.Load(f.Topology())).Machines {
		if m.Zone != topology.ZoneName(1) {
			continue
		}
		names = append(names, m.Name)
		for _, p := range f.processes(mtls.Node) {
			if slices.Contains(m.Seats, *p.Seat) {
				names = append(names, p.Name)
			}
		}
	}
	resume, began := f.freeze(names...), time.Now()
	eventually(t, func() error { s := f.status(); return unless(s.Live == 8, "%+v", s) })
	t.Log("out after", time.Since(began))
	resume()
	f.awaitLive(12)
}

func TestRevokingSaysWhenItIsAnOutageAndCanEndIt(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 5)
	first := f.status().Current.String()
	out := succeed(t, "release", "publish", "--dir", f.dir, "--binary", filepath.Join(bin, "blindlot-node"), "--name", "second-1.0", "--node-config", writeTemp(t, []byte(`{"slots": 9}`)))
	second := out[strings.LastIndex(out, "\n")+1:]
	if out := succeed(t, "status", "--dir", f.dir); !strings.Contains(out, "second-1.0") || !strings.Contains(out, "gateways report") {
		t.Errorf("status:\n%s", out)
	}
	if out := succeed(t, "release", "revoke", "--dir", f.dir, "--preview", first); !strings.Contains(out, "phones refuse") || !strings.Contains(out, "--then") {
		t.Errorf("the preview: %s", out)
	}
	if out := succeed(t, "release", "revoke", "--dir", f.dir, "--then", second, first); !strings.Contains(out, "5 restart at once") {
		t.Errorf("the order: %s", out)
	}
	f.awaitLive(5)
	if r := f.phone().ask(); r.Measurement != second {
		t.Errorf("answered by %s", r.Measurement)
	}
}

func TestALogThatLostEveryDiskIsRestoredFromItsArchive(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 5)
	old, archive, installed := t.TempDir(), t.TempDir(), f.phone()
	succeed(t, "log", "archive", "--dir", f.dir, "--once", old)
	next := f.publish(`{"slots": 9}`)
	succeed(t, "seat", "out", "--dir", f.dir, "4")
	f.awaitLive(4)
	installed.ask()
	f.nameFirstRelease("spring")
	size := f.status().LogSize
	eventually(t, func() error {
		out := succeed(t, "log", "archive", "--dir", f.dir, "--once", archive)
		return unless(strings.Contains(out, fmt.Sprint(size, " entries")), "%s", out)
	})
	logs := f.processes(mtls.Log)
	if res := run("log", "restore", "--config", f.Config(logs[0].Name), "--from", archive); res.code != 1 || !strings.Contains(res.stderr, "in use by another process") {
		t.Errorf("a restore must not even open the folder of a replica that runs: %+v", res)
	}
	for _, p := range logs {
		f.kill(p.Name)
		ok(t, os.RemoveAll(p.DataDir))
	}
	// The witnesses supply the entries that an archive lacks, but no binary.
	ok(t, os.RemoveAll(filepath.Join(old, "binaries")))
	if out := succeed(t, "log", "restore", "--config", f.Config(logs[0].Name), "--from", old); !strings.Contains(out, "lacks the binary of release "+next) {
		t.Errorf("an archive that is behind, beside witnesses that keep the rest: %s", out)
	}
	ok(t, os.RemoveAll(logs[0].DataDir))
	for _, p := range f.processes(mtls.Witness) {
		ok(t, os.RemoveAll(filepath.Join(p.DataDir, "parcels")))
	}
	if res := run("log", "restore", "--config", f.Config(logs[0].Name), "--from", old); res.code != 1 || !strings.Contains(res.stderr, "claims to have seen") {
		t.Errorf("an archive that is behind the witnesses: %+v", res)
	}
	succeed(t, "log", "restore", "--config", f.Config(logs[0].Name), "--from", archive)
	f.restart(logs[0].Name, logs[1].Name, logs[2].Name)
	if why := f.status().NotLive[4]; why != api.HeldOut {
		t.Errorf("the seat that was out is %q", why)
	}
	if name := f.status().Releases[0].Name; name != "spring" {
		t.Errorf("the first release is now named %q", name)
	}
	succeed(t, "seat", "in", "--dir", f.dir, "4")
	f.awaitLive(5)
	succeed(t, "release", "rollout", "--dir", f.dir, next)
	f.awaitLive(5)
	if r := installed.ask(); r.Measurement != next {
		t.Errorf("answered by %s", r.Measurement)
	}
	f.audit()
}

// The last release's servers are replaced one at a time. After each role that deals with
// seats a node crashes, and after each server the whole fleet is live and answers.
func TestServersOfTwoReleasesRunOneFleet(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a release")
	}
	t.Parallel()
	old := buildCommit(t, lastRelease)
	for name, order := range map[string][]mtls.Role{
		"the log first": {mtls.Log, mtls.Witness, mtls.Ledger, mtls.Issuer, mtls.Platform, mtls.Gateway, mtls.Relay},
		"the log last":  {mtls.Relay, mtls.Gateway, mtls.Platform, mtls.Issuer, mtls.Ledger, mtls.Witness, mtls.Log},
	} {
		t.Run(name, func(t *testing.T) {
			takeTurn(t)
			f := startOld(t, old, 6)
			phone := f.phone()
			answers := func() error { return phone.askWith(old) }
			eventually(t, answers)
			for _, role := range order {
				for _, p := range f.processes(role) {
					f.kill(p.Name)
					f.restart(p.Name)
					f.awaitLive(6)
					eventually(t, answers)
				}
				if role != mtls.Witness && role != mtls.Ledger && role != mtls.Issuer {
					f.crashNode(f.processes(mtls.Node)[0].Name)
					f.awaitLive(6)
				}
			}
		})
	}
}

func TestPlatformsGetABinaryFromEachOther(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 3)
	var logs []string
	for _, p := range f.processes(mtls.Log) {
		logs = append(logs, p.Name)
		eventually(t, func() error {
			held, _ := os.ReadDir(filepath.Join(p.DataDir, "binaries"))
			return unless(len(held) == 1, "%s holds %d binaries", p.Name, len(held))
		})
	}
	// Nothing is left for a replica to serve, or to copy from its peers.
	resume := f.freeze(logs...)
	for _, p := range f.processes(mtls.Log) {
		ok(t, os.RemoveAll(filepath.Join(p.DataDir, "binaries")))
	}
	resume()
	p := f.processes(mtls.Platform)[0]
	f.kill(p.Name)
	ok(t, os.RemoveAll(p.DataDir))
	f.restart(p.Name)
	f.awaitLive(3)
}
