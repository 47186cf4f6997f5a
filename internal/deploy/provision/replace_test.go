package provision

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/deploy/topology"
)

func TestAReplacedMachineIsRefusedWhateverCameBefore(t *testing.T) {
	for name, c := range map[string]struct {
		machine string
		before  func(*testing.T, Folder, *topology.Topology)
	}{
		"a relay, whose party provisions last": {"relay-1", func(*testing.T, Folder, *topology.Topology) {}},
		"in the upgrade from the first release": {"issuer-3", func(t *testing.T, f Folder, _ *topology.Topology) {
			must(t, os.Remove(f.Path(publicFile(Operator, registerFile))))
			must(t, os.Remove(string(f.Secret(Operator, registerFile+".published"))))
		}},
		"under a name that was replaced, removed and used again": {"issuer-3", func(t *testing.T, f Folder, top *topology.Topology) {
			first := slices.Clone(top.Machines)
			must(t, top.Replace("issuer-3", ""))
			must(t, All(f, top, Options{}))
			top.Machines = slices.DeleteFunc(top.Machines, func(m topology.Machine) bool { return m.Name == "issuer-3" })
			must(t, All(f, top, Options{}))
			top.Machines = first
			must(t, All(f, top, Options{}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, top := provisioned(t)
				c.before(t, f, top)
				old := identity(t, f, c.machine)
				must(t, top.Replace(c.machine, ""))
				must(t, Machines(f, top, Operator, Options{}))
				must(t, Machines(f, top, Relays, Options{}))
				if gateway := identity(t, f, "gateway-1"); admits(gateway, old) || !admits(gateway, identity(t, f, c.machine)) {
					t.Error("a gateway admits the old machine, or refuses the new one")
				}
			})
		})
	}
}

func TestATopologyFromBeforeAReplacementIsRefused(t *testing.T) {
	for name, p := range map[string]Party{"ledger-0b": Operator, "relay-1": Relays} {
		f, top := provisioned(t)
		must(t, top.Replace(name, ""))
		must(t, All(f, top, Options{}))
		refuses(t, f, `"generation": 1`, func() error { return Keys(f, small(), p, Options{}) })
		refuses(t, f, `"generation": 1`, func() error { return Machines(f, small(), p, Options{}) })
	}
}

func TestALedgerReplicaCannotTakeANewName(t *testing.T) {
	f, top := provisioned(t)
	top.Machines[slices.IndexFunc(top.Machines, func(m topology.Machine) bool { return m.Name == "ledger-0a" })].Name = "ledger-0d"
	refuses(t, f, "topology replace", func() error { return Keys(f, top, Operator, Options{}) })
	refuses(t, f, "topology replace", func() error { return Machines(f, top, Operator, Options{}) })
}

func TestAProductionFolderIsNeverMarkedAsDevelopment(t *testing.T) {
	top, f := production(), Folder(filepath.Join(t.TempDir(), "app"))
	for _, p := range Parties(top) {
		must(t, Keys(f, top, p, Options{}))
	}
	must(t, Machines(f, top, App, Options{}))
	refuses(t, f, "production fleet", func() error { return MarkDevelopment(f, top) })
}
