package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
)

// An appTeam holds a fleet's offline keys, away from its operator.
type appTeam struct {
	*fleet
	keys string
}

func (f *fleet) takeKeysOffline() appTeam {
	team := appTeam{f, f.t.TempDir()}
	for n := 1; n <= 3; n++ {
		ok(f.t, os.Rename(string(f.Secret(provision.App, provision.RootKeyFile(n))), team.key(n)))
	}
	return team
}

func (a appTeam) key(n int) string { return filepath.Join(a.keys, provision.RootKeyFile(n)) }

// draft returns a proposal that some of the keys have signed.
func (a appTeam) draft(signers []int, changes ...string) string {
	a.t.Helper()
	eventually(a.t, func() error { return a.relaysHave(a.status().LogSize) })
	proposal := filepath.Join(a.t.TempDir(), "approval.json")
	succeed(a.t, append([]string{"approval", "draft", "--config", a.Device(), "--out", proposal}, changes...)...)
	for _, n := range signers {
		succeed(a.t, "approval", "sign", "--key", a.key(n), proposal)
	}
	return proposal
}

func TestOnlyTheAppTeamAddsAReleaseOrASeat(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 6)
	team, p, two := f.takeKeysOffline(), f.phone(), []int{1, 3}
	publish := func(proposal string) result { return run("approval", "publish", "--dir", f.dir, proposal) }
	accept := func(proposal string) { t.Helper(); succeed(t, "approval", "publish", "--dir", f.dir, proposal) }
	first, next := p.ask().Measurement, f.publish(`{"slots": 5}`)

	wantFailure(t, run("release", "rollout", "--dir", f.dir, next), 1, "does not list release")
	wantFailure(t, publish(team.draft([]int{2, 2}, "--add", next)), 1, "1 of the 2 signatures")
	renewal, approval := team.draft(two), team.draft(two, "--add", next)
	altered := strings.Replace(string(must(os.ReadFile(approval))), `"0-5"`, `"0-2"`, 1)
	wantFailure(t, publish(writeTemp(t, []byte(altered))), 1, "0 of the 2 signatures")
	accept(approval)
	accept(approval)
	wantFailure(t, publish(renewal), 1, "needs a higher serial")
	succeed(t, "release", "rollout", "--dir", f.dir, next)
	f.awaitLive(6)
	if r := p.ask(); r.Measurement != next {
		t.Errorf("after the rollout: %+v", r)
	}

	// A roster whose floor the fleet cannot meet would stop every phone.
	wantFailure(t, publish(team.draft(two, "--add-seats", "6-1999")), 1, "its floor is 1200")
	before := f.status().LogSize
	accept(team.draft(two, "--drop-seats", "5", "--drop", first))
	eventually(t, func() error { return f.relaysHave(f.status().LogSize) })
	// A phone that has just asked may draw from the view that it holds.
	if r := f.phone().ask(); r.LiveSeats != 5 {
		t.Errorf("with a seat out of the roster: %+v", r)
	}
	m := must(manifest.Parse(must(view.Parse(must(f.viewAt(f.root().Relays[0])))).Manifest.Entry))
	if m.LastWithdrawal < before {
		t.Errorf("the last withdrawal is entry %d, and there were %d before it", m.LastWithdrawal, before)
	}
	accept(team.draft(two, "--add-seats", "5"))
	f.awaitLive(6)

	shown := succeed(t, "approval", "show", "--config", f.Device())
	shipped := must(rootfile.Load(writeTemp(t, []byte(succeed(t, "trust-root", "show", "--config", f.Device())))))
	if !strings.Contains(shown, "Approval 4,") || strings.Contains(shown, first) || shipped.MinApprovalSerial() != 4 {
		t.Errorf("a new app ships with serial %d, under\n%s", shipped.MinApprovalSerial(), shown)
	}
}

func TestTheOfflineKeysChangeWithoutStoppingPhones(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	team, p := f.takeKeysOffline(), f.phone()
	p.ask()
	seed := [32]byte{4}
	ok(t, os.WriteFile(team.key(4), []byte("04"+strings.Repeat("00", 31)), 0o600))
	wanted := editJSON(f.Device(), map[string]any{"root_keys": append(f.root().RootKeys[1:], signers.NewOfflineSigner(seed).Key())})
	proposal := f.Path("proposal.json")
	succeed(t, "trust-root", "draft", "--config", f.Device(), "--from", writeTemp(t, wanted), "--out", proposal)
	for _, n := range []int{2, 3} {
		succeed(t, "trust-root", "sign", "--key", team.key(n), proposal)
	}
	wantFailure(t, run("trust-root", "publish", "--dir", f.dir, proposal), 1, "first publish an approval")
	succeed(t, "approval", "publish", "--dir", f.dir, team.draft([]int{2, 3}))
	succeed(t, "trust-root", "publish", "--dir", f.dir, proposal)
	f.awaitLive(1)
	p.ask()
	f.phone().ask()
	wantFailure(t, run("trust-root", "draft", "--config", f.Device(), "--from", f.Device(), "--out", proposal), 1, "which an earlier version removed")
}

func TestADevelopmentFleetMakesRoomInItsApproval(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 3)
	releases := []string{f.status().Current.String(), f.publish(`{"slots": 1}`)}
	succeed(t, "release", "rollout", "--dir", f.dir, releases[1])
	for _, slots := range "2345" {
		releases = append(releases, f.publish(`{"slots": `+string(slots)+`}`))
	}
	want := func(order ...int) {
		t.Helper()
		listed := f.overview().Approval.Releases
		for i, m := range listed {
			if len(listed) != len(order) || m.String() != releases[order[i]] {
				t.Fatalf("the approval lists %v, want %v of %v", listed, order, releases)
			}
		}
	}
	want(0, 1, 4, 5)
	succeed(t, "release", "rollback", "--dir", f.dir)
	want(1, 4, 5, 0)
	succeed(t, "release", "revoke", "--dir", f.dir, releases[1])
	want(4, 5, 0)
	succeed(t, "seat", "retire", "--dir", f.dir, "1")
	if roster := f.overview().Approval.Roster.String(); roster != "0,2" {
		t.Errorf("the roster is %s", roster)
	}
	f.awaitLive(2)
	f.phone().ask()
}

func TestADevelopmentFleetApprovesNewSeatsAndRenews(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 3)
	top := must(topology.Load(f.Topology()))
	added := &topology.Topology{Machines: []topology.Machine{
		{Name: "platform-new", Role: mtls.Platform, Zone: topology.ZoneName(1), Host: "127.0.0.1", Seats: topology.Seats{3}},
	}}
	defer must(cluster.AssignPorts(added)).Close()
	top.Machines = append(top.Machines, added.Machines...)
	ok(t, configfile.Save(f.Topology(), top))
	f.provision("all")
	platform := spawn(t, command(t.Context(), "platform", "--config", f.Config("platform-new")), f.Path("logs", "platform-new.log"))
	succeed(t, "seat", "add", "--dir", f.dir, "3")
	f.awaitLive(4)
	if r := f.phone().ask(); r.LiveSeats != 4 {
		t.Errorf("with a seat added: %+v", r)
	}
	platform.stop(syscall.SIGTERM)

	team := appTeam{f, string(f.Secret(provision.App, ""))}
	succeed(t, "approval", "publish", "--dir", f.dir, team.draft([]int{1, 2}, "--days", "1"))
	f.up.stop(syscall.SIGTERM)
	top.Machines = top.Machines[:len(top.Machines)-1] // Its ports lie apart from the cluster's.
	ok(t, configfile.Save(f.Topology(), top))
	f.start()
	if left := time.Until(f.overview().Approval.Expiry); left < drafting.ApprovalLife-time.Hour {
		t.Errorf("up left an approval with %s to run", left)
	}
}

func TestOneCommandDraftsTheRosterWithoutALostZone(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 6)
	team := f.takeKeysOffline()
	f.kill("platform-3", "platform-6")
	eventually(t, func() error { return unless(f.status().Live == 4, "the zone's seats are still listed") })
	succeed(t, "approval", "publish", "--dir", f.dir, team.draft([]int{1, 2}, "--drop-lost-seats"))
	eventually(t, func() error { return f.relaysHave(f.status().LogSize) })
	if shown := succeed(t, "approval", "show", "--config", f.Device()); !strings.Contains(shown, "roster of 4 seats") {
		t.Error(shown)
	}
	if r := f.phone().ask(); r.LiveSeats != 4 {
		t.Errorf("under the smaller roster: %+v", r)
	}
}
