package provision

import (
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// without returns the small topology, less one machine.
func without(name string) *topology.Topology {
	top := small()
	top.Machines = slices.DeleteFunc(top.Machines, func(m topology.Machine) bool { return m.Name == name })
	return top
}

func TestATopologyFromBeforeAChangeOfWitnessesIsRefused(t *testing.T) {
	f, both := provisioned(t)
	before, after := without("witness-7"), without("witness-1")
	fleetWith := func(tops ...*topology.Topology) Options {
		var roots []*trustroot.Root
		for _, top := range tops {
			roots = append(roots, (&job{folder: f, topology: top}).wantedRoot())
		}
		return fleetOf(InForce{Root: *roots[len(roots)-1], Earlier: roots[:len(roots)-1]})
	}
	for _, p := range []Party{Operator, "witness-2"} {
		must(t, Machines(f, both, p, fleetWith(before)))
		must(t, Machines(f, after, p, fleetWith(before, both)))
		done := fleetWith(before, both, after)
		must(t, Machines(f, after, p, done))
		refuses(t, f, "older than the fleet", func() error { return Machines(f, before, p, done) })

		// A witness must be in the log's config before a trust root can bring it back.
		var notes []string
		done.Note = func(text string) { notes = append(notes, text) }
		if must(t, Machines(f, both, p, done)); len(notes) != 1 {
			t.Errorf("a witness came back with the notes %q", notes)
		}
	}
}

func TestARotationDoesNotWaitForANewWitnessesKeys(t *testing.T) {
	f, top := provisioned(t)
	fleet := following(t, f)
	must(t, os.RemoveAll(f.Path(publicFile("witness-7", ""))))
	must(t, RotateKey(f, top, Operator, fleet))
}

// askingLedger returns f's fleet, whose ledger refuses what a replica with its folder from f does.
func askingLedger(t *testing.T, f Folder) Options {
	opts, replica := following(t, f), identity(t, f, "ledger-0a")
	opts.Ledger = func(files mtls.Files, _ []serve.Endpoint) ([]ledger.Known, error) {
		removed, ids := mtls.Removed{}, map[string]mtls.ReplacementID{}
		for peer, id := range replica.Replacements() {
			ids[peer.Name] = id
		}
		for _, role := range []mtls.Role{mtls.Gateway, mtls.Ledger, mtls.Relay, mtls.Platform} {
			for name, least := range replica.Removals(role) {
				removed[mtls.Peer{Role: role, Name: name}] = least
			}
		}
		_, err := files.Read()
		return []ledger.Known{{Removed: removed, Replacements: ids}}, err
	}
	return opts
}

func TestAWholeBackupFromBeforeARemovalOrAReplacementIsRefused(t *testing.T) {
	replaced := small()
	must(t, replaced.Replace("ledger-0b", ""))
	for name, newest := range map[string]*topology.Topology{"gateway-3": without("gateway-3"), "ledger-0b": replaced} {
		f, top := provisioned(t)
		old := copyOf(t, f)
		must(t, Machines(f, newest, Operator, askingLedger(t, f)))
		fleet := askingLedger(t, f)
		must(t, Machines(f, newest, Operator, fleet))
		refuses(t, old, name+" has been removed or replaced", func() error { return Machines(old, top, Operator, fleet) })
		refuses(t, old, name+" has been removed or replaced", func() error { return Advance(old, top, Operator, TLSAuthority, Introduce, fleet) })
		must(t, Machines(old, newest, Operator, fleet))
	}
}

func TestARemovedMachineMayComeBackAndASilentLedgerNeedsTheOperatorsWord(t *testing.T) {
	f, top := provisioned(t)
	must(t, Machines(f, without("gateway-3"), Operator, Options{}))
	fleet := askingLedger(t, f)
	must(t, Machines(f, top, Operator, fleet))
	fleet.Ledger = func(mtls.Files, []serve.Endpoint) ([]ledger.Known, error) { return nil, errors.New("no answer") }
	refuses(t, f, "--fleet-down", func() error { return Machines(f, top, Operator, fleet) })
	fleet.FleetDown = true
	must(t, Machines(f, top, Operator, fleet))
}

func TestAWholeBackupLetsNoRelayBackIn(t *testing.T) {
	replaced := small()
	must(t, replaced.Replace("relay-1", ""))
	for name, newest := range map[string]*topology.Topology{"relay-3": without("relay-3"), "relay-1": replaced} {
		f, top := provisioned(t)
		old := copyOf(t, f)
		must(t, All(f, newest, Options{}))
		fleet := askingLedger(t, f)
		must(t, Machines(f, newest, Operator, fleet))
		refuses(t, old, name+" has been removed or replaced", func() error { return Machines(old, top, Operator, fleet) })
		refuses(t, old, name+" has been removed or replaced", func() error { return Advance(old, top, Operator, TLSAuthority, Introduce, fleet) })
		must(t, Machines(old, newest, Operator, fleet))
	}
}

func TestTheOperatorMayTakeBackARelaysRemovalThatItsPartyNeverMade(t *testing.T) {
	f, top := provisioned(t)
	must(t, Machines(f, without("relay-3"), Operator, Options{}))
	fleet := askingLedger(t, f)
	var notes []string
	fleet.Note = func(text string) { notes = append(notes, text) }
	must(t, Machines(f, top, Operator, fleet))
	if refused := identity(t, f, "ledger-0a").Removals(mtls.Relay); slices.Max(slices.Collect(maps.Values(refused))) > 0 || len(notes) != 1 {
		t.Errorf("the new folders refuse %v, and the notes are %q", refused, notes)
	}
}

func TestTheFirstFormatOfRefusedRelaysIsStillRead(t *testing.T) {
	const stored = "{\n  \"relay-3\": 1\n}\n"
	f, top := provisioned(t)
	must(t, Machines(f, without("relay-3"), Operator, Options{}))
	fleet, path := askingLedger(t, f), f.Path("secrets/operator/refused-relays.json")
	if written, err := os.ReadFile(path); err != nil || string(written) != stored {
		t.Errorf("it is stored as %q: %v", written, err)
	}
	must(t, os.Remove(path))
	refuses(t, f, "relay-3 has been removed or replaced", func() error { return Machines(f, top, Operator, fleet) })
	must(t, os.WriteFile(path, []byte(stored), 0o600))
	must(t, Machines(f, top, Operator, fleet))
}
