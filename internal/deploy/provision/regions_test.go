package provision

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func TestANewRegionGetsItsOwnPeersAndAPlaceInTheNextTrustRoot(t *testing.T) {
	f, top := gainRegion(t)
	first, err := rootfile.Load(f.Device())
	must(t, err)

	for _, m := range slices.Concat(top.With(mtls.Relay), top.With(mtls.Gateway), top.With(mtls.Issuer), top.With(mtls.Ledger)) {
		var keys map[string]json.RawMessage
		must(t, config.Load(f.Config(m.Name), &keys))
		delete(keys, "mirror") // The public log comes from anywhere.
		for _, other := range top.Machines {
			if other.Region != m.Region && strings.Contains(fmt.Sprintf("%s", keys), strconv.Quote(other.Name)) {
				t.Errorf("the config of %s names %s", m.Name, other.Name)
			}
		}
	}

	next, err := drafting.WantedRoot(first, f.Path(proposedRootFile))
	must(t, err)
	must(t, next.Validate())
	regions := next.Regions()
	if len(regions) != 2 || !slices.Equal(next.Relays, first.Relays) || len(regions[1].Issuers) != 3 || next.MinApprovalSerial() != 1 {
		t.Errorf("the next root has the regions %+v, and the extensions %s", regions, next.Extensions)
	}
}

func TestAProposalKeepsALaterRegionsViewsAndBoughtRelays(t *testing.T) {
	f, _ := gainRegion(t)
	first, err := rootfile.Load(f.Device())
	must(t, err)
	inForce, err := drafting.WantedRoot(first, f.Path(proposedRootFile))
	must(t, err)
	const bought = "https://relay.example/tenants/7"
	us := inForce.Regions()[1]
	us.Views = []string{"https://cdn.example/v1/view"}
	for _, us.Relays = range [][]string{append(us.Relays, bought), {bought}} {
		edited := *inForce
		listed, err := json.Marshal([]trustroot.Region{{Name: "eu"}, us})
		must(t, err)
		drafting.SetRegions(&edited, listed)
		if changes := drafting.Changes(inForce, &edited); changes != "extensions.regions" {
			t.Errorf("the edit changes %s", changes)
		}
		next, err := drafting.WantedRoot(&edited, f.Path(proposedRootFile))
		must(t, err)
		if changes := drafting.Changes(&edited, next); changes != "nothing" {
			t.Errorf("the proposal changes %s, and has the regions %+v", changes, next.Regions())
		}
	}
}

// gainRegion provisions a fleet with no regions, and adds "us" to its topology. The machines that it had are then in "eu".
func gainRegion(t *testing.T) (Folder, *topology.Topology) {
	f, top := provisioned(t)
	addRegion(t, top)
	must(t, All(f, top, Options{}))
	return f, top
}

func addRegion(t *testing.T, top *topology.Topology) {
	must(t, top.AddPools([]topology.PoolPlan{
		{Name: "eu", Models: []string{"chat"}, Region: "eu", Nodes: top.SeatCount()}, {Name: "us", Models: []string{"chat"}, Region: "us", Nodes: 1},
	}, topology.Size{}))
	top.AssignPorts(top.Machines[0].Port)
}

func TestReplicasLeaveAHostOfAnotherRegionOneAtATime(t *testing.T) {
	f, top := gainRegion(t) // It has one host.
	ledger := top.In("us").With(mtls.Ledger)
	for i := range top.Machines {
		if m := &top.Machines[i]; m.Region == "us" && m.Role != mtls.Ledger {
			m.Host = "us.internal"
		}
	}
	mixed := func() bool {
		return strings.Contains(fmt.Sprint(top.CheckProduction((&job{folder: f, topology: top}).stayingReplicas()...)), "hosts of its own")
	}
	if must(t, top.Replace(ledger[0].Name, "us.internal")); mixed() {
		t.Error("the first replica cannot move alone")
	}
	if must(t, top.Replace(top.In("eu").With(mtls.Ledger)[0].Name, "us.internal")); !mixed() {
		t.Error("a replica can move to a host of another region")
	}
	for i := range top.Machines {
		m := &top.Machines[i]
		if m.Name != ledger[1].Name && (m.Region != "eu" || m.Role != mtls.Platform) {
			m.Host = m.Region + ".internal"
		}
	}
	if !mixed() {
		t.Error("a platform can share a host with a lone replica of another region")
	}
}

func TestATopologyThatPutsAnotherRegionFirstIsRefused(t *testing.T) {
	f, top := gainRegion(t)
	reordered := *top
	reordered.Pools = slices.Concat(top.Pools[1:], top.Pools[:1])
	first, err := rootfile.Load(f.Device())
	must(t, err)
	for _, inForce := range []InForce{
		{Root: *first, Ledger: []manifest.LedgerEpoch{{Kind: manifest.Tokens, Shards: top.In("eu").Shards()}}},
		{Root: *(&job{folder: f, topology: top}).wantedRoot()},
	} {
		must(t, Machines(f, top, Operator, fleetOf(inForce)))
		refuses(t, f, `region "eu" must stay the first`, func() error { return Machines(f, &reordered, Operator, fleetOf(inForce)) })
	}
}

func TestTheFolderAloneKeepsTheFirstRegionFirst(t *testing.T) {
	f, top := provisioned(t)
	addRegion(t, top)
	reordered := *top
	reordered.Pools = slices.Concat(top.Pools[1:], top.Pools[:1])
	down := Options{FleetDown: true, Fleet: func() (InForce, error) { return InForce{}, errors.New("no relay answers") }}
	const refusal = `region "eu" must stay the first`
	for range 2 { // before the folder names its regions, and after
		refuses(t, f, refusal, func() error { return All(f, &reordered, Options{}) })
		must(t, Machines(f, top, Hardware, down))
		refuses(t, f, refusal, func() error { return Machines(f, &reordered, Operator, down) })
		must(t, All(f, top, Options{}))
		must(t, Machines(f, top, Operator, down))
	}
	for _, m := range top.With(mtls.Log) {
		must(t, os.Remove(f.Config(m.Name)))
	}
	refuses(t, f, refusal, func() error { return All(f, &reordered, Options{}) })
}

// A topology with no regions proposes all of its servers for the first, and the draft keeps the regions in force.
func TestNoTrustRootIsDraftedWithAServerInTwoRegions(t *testing.T) {
	f, top := gainRegion(t)
	inForce := (&job{folder: f, topology: top}).wantedRoot()
	us := inForce.Regions()[1]
	for _, abroad := range []trustroot.Region{{}, {Relays: us.Relays[:1]}, {Issuers: us.Issuers[:1]}} {
		next := *inForce
		next.Version++
		next.Relays, next.Issuers = slices.Concat(next.Relays, abroad.Relays), slices.Concat(next.Issuers, abroad.Issuers)
		if _, err := drafting.Successor(inForce, &next); abroad.Relays == nil && abroad.Issuers == nil {
			must(t, err)
		} else {
			wantError(t, err, `both "eu" and "us"`)
		}
	}
}
