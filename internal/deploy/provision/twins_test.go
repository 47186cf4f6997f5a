package provision

import (
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// replacing returns the small topology after one replacement.
func replacing(t *testing.T, name string) *topology.Topology {
	top := small()
	must(t, top.Replace(name, ""))
	return top
}

func TestASecondReplacementFromAnOldTopologyIsRefused(t *testing.T) {
	for _, name := range []string{"ledger-0b", "gateway-2"} {
		f, _ := provisioned(t)
		backup, again := copyOf(t, f), replacing(t, name)
		must(t, Machines(f, replacing(t, name), Operator, Options{}))
		fleet := askingLedger(t, f)
		refuses(t, f, "the same generation", func() error { return Machines(f, again, Operator, Options{}) })
		refuses(t, backup, name+" has been removed or replaced", func() error { return Machines(backup, again, Operator, fleet) })
		must(t, again.Replace(name, ""))
		must(t, Machines(backup, again, Operator, fleet))
	}
}

func TestABackupCannotRemoveAMachineThatWasReplacedSince(t *testing.T) {
	f, _ := provisioned(t)
	backup := copyOf(t, f)
	must(t, Machines(f, replacing(t, "gateway-3"), Operator, Options{}))
	fleet := askingLedger(t, f)
	refuses(t, backup, "gateway-3 has been removed or replaced", func() error { return Machines(backup, without("gateway-3"), Operator, fleet) })
}

func TestAReplicaThatHasJoinedCountsBeforeAnyFolderIsCopied(t *testing.T) {
	f, top := provisioned(t)
	fleet := following(t, f)
	fleet.Ledger = func(mtls.Files, []serve.Endpoint) ([]ledger.Known, error) {
		return []ledger.Known{{Shard: map[string]core.Machine{"ledger-0b": {Generation: 1, Replacement: 5}}}}, nil
	}
	for _, old := range []*topology.Topology{top, replacing(t, "ledger-0b")} {
		refuses(t, f, "ledger-0b has been removed or replaced", func() error { return Machines(f, old, Operator, fleet) })
	}
}

func TestTwinsThatNothingComparedNeverPassForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := provisioned(t)
		desks := []Folder{f, copyOf(t, f)}
		var configs [2]controller.Config
		for i, desk := range desks {
			must(t, Machines(desk, replacing(t, "log-2"), Operator, Options{}))
			must(t, config.Load(desk.Path(machineFile("log-2", configFile)), &configs[i]))
		}
		if configs[0].Generation == configs[1].Generation {
			t.Errorf("both log replicas have the generation %d", configs[0].Generation)
		}
		for i, desk := range desks {
			if peer := identity(t, desk, "log-1"); !admits(peer, identity(t, desk, "log-2")) || admits(peer, identity(t, desks[1-i], "log-2")) {
				t.Error("a server admits the twin, or refuses the machine that its own folder names")
			}
		}
	})
}
