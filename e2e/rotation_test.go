package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

// provision runs a provisioning command on the fleet's topology file.
func (f *fleet) provision(step string, flags ...string) {
	f.t.Helper()
	succeed(f.t, append([]string{"provision", step, "--topology", f.Topology(), "--dir", f.dir}, flags...)...)
}

// propose drafts the root that the topology calls for, and signs it with some offline keys.
func (f *fleet) propose(keys ...int) string {
	f.t.Helper()
	proposal := f.Path("proposal.json")
	succeed(f.t, "trust-root", "draft", "--config", f.Device(), "--from", f.Path("trust-root.proposed.json"), "--out", proposal)
	for _, n := range keys {
		succeed(f.t, "trust-root", "sign", "--key", string(f.Secret(provision.App, provision.RootKeyFile(n))), proposal)
	}
	return proposal
}

// The procedures of docs/operations/trust-root.md, run together. One phone asks all along,
// and another sleeps through both successors.
func TestEveryKeyOfTheTrustRootRotates(t *testing.T) {
	takeTurn(t)
	const seats = 8
	f := startFleet(t, seats)
	awake, sleeper := f.phone(), f.phone()
	sleeper.ask()
	roll := func(role mtls.Role) {
		for _, p := range f.processes(role) {
			if p.Name != "witness-1" {
				f.kill(p.Name)
				if role == mtls.Platform { // or awaitLive may see the fleet from before the kill
					eventually(t, func() error { return unless(f.status().Live == seats-1, "%s's seat is not the only one out", p.Name) })
				}
				f.restart(p.Name)
			}
			if role == mtls.Platform {
				f.awaitLive(seats)
			}
		}
		awake.ask()
	}

	stranding := must(rootfile.Load(f.Device()))
	stranding.TLSRoots = string(must(authority.New("nobody's")).CertPEM)
	ok(t, configfile.Save(f.Path("stranding.json"), stranding))
	wantFailure(t, run("trust-root", "draft", "--config", f.Device(), "--from", f.Path("stranding.json"), "--out", f.Path("proposal.json")), 1, "would strand installed apps")

	// Version 2 adds a witness, a relay and a hardware authority, and replaces the log's key.
	top := must(topology.Load(f.Topology()))
	added := &topology.Topology{Machines: []topology.Machine{
		{Name: "witness-8", Role: mtls.Witness, Host: "127.0.0.1"},
		{Name: "relay-4", Role: mtls.Relay, Zone: topology.ZoneName(1), Host: "127.0.0.1"},
	}}
	ports := must(cluster.AssignPorts(added))
	defer ports.Close()
	f.kill("witness-1") // the one being replaced is dead from the start
	top.Machines = append(top.Machines, added.Machines...)
	ok(t, configfile.Save(f.Topology(), top))
	f.provision("rotate", "--party", "operator")
	f.provision("rotate", "--party", "hardware")
	f.provision("all")
	wantFailure(t, run("trust-root", "publish", "--dir", f.dir, f.propose(1, 2)), 1, "signs with none of its log keys")
	roll(mtls.Witness)
	for _, m := range added.Machines {
		spawn(t, command(context.Background(), string(m.Role), "--config", f.Config(m.Name)), f.Path("logs", m.Name+".log"))
	}
	roll(mtls.Log)
	wantFailure(t, run("trust-root", "publish", "--dir", f.dir, f.propose(3)), 1, "1 of the 2 signatures")
	f.awaitPlatforms()
	succeed(t, "trust-root", "publish", "--dir", f.dir, f.propose(1, 3))
	roll(mtls.Platform)

	// Version 3 drops the old witness, relay and authority, and asks more of the keys in use.
	top.MinKeyLifetime = config.Duration(3 * time.Hour)
	top.Machines = slices.DeleteFunc(top.Machines, func(m topology.Machine) bool { return m.Name == "witness-1" })
	top.Machines[slices.IndexFunc(top.Machines, func(m topology.Machine) bool { return m.Name == "relay-1" })].Unlisted = true
	ok(t, configfile.Save(f.Topology(), top))
	f.provision("retire", "--party", "operator")
	f.provision("retire", "--party", "hardware")
	f.provision("all")
	succeed(t, "trust-root", "publish", "--dir", f.dir, f.propose(2, 3))
	time.Sleep(3 * api.LongestInterval) // Until then a platform that is slow to find a new leader loses its seat.
	roll(mtls.Log)
	roll(mtls.Witness)
	f.publish(`{"slots": 7}`) // under the new keys alone
	f.awaitLive(seats)

	first := must(rootfile.Load(f.Device()))
	last := must(rootfile.Load(writeTemp(t, []byte(succeed(t, "trust-root", "show", "--config", f.Device())))))
	if changes := drafting.Changes(first, last); last.Version != 3 || changes != "log, witnesses, hardware_authorities, min_key_lifetime, relays" ||
		slices.Contains(last.HardwareAuthorities, first.HardwareAuthorities[0]) || slices.Contains(last.Witnesses, first.Witnesses[0]) {
		t.Fatalf("version %d changes %s", last.Version, changes)
	}
	f.kill("relay-1")
	sleeper.ask()
	f.phone().ask()
	state := t.TempDir()
	audit := succeed(t, "monitor", "--config", f.Device(), "--state", state, "--once")
	for version := 2; version <= 3; version++ {
		if !strings.Contains(audit, fmt.Sprintf("trust root %d is in force", version)) {
			t.Errorf("the monitor missed version %d:\n%s", version, audit)
		}
	}

	// Only the relay that the shipped root never named is left.
	f.kill("relay-2", "relay-3")
	sleeper.ask()
	awake.ask()
	succeed(t, "monitor", "--config", f.Device(), "--state", state, "--once")
}

// awaitPlatforms waits until every platform has found a new leader, since a new trust root takes out the seat of one that is silent.
// The leader calls a platform unheard only after 2 s.
func (f *fleet) awaitPlatforms() {
	var heardSince time.Time
	eventually(f.t, func() error {
		if unheard := f.status().Unheard; len(unheard) > 0 || heardSince.IsZero() {
			heardSince = time.Now()
		}
		return unless(time.Since(heardSince) > 4*time.Second, "some platform is unheard")
	})
}
