package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

func TestTheFirstReleaseWaitsForALateLedgerReplica(t *testing.T) {
	takeTurn(t)
	f := prepareFleet(t, 1)
	top := must(topology.Load(f.Topology()))
	start := func(m topology.Machine) {
		spawn(t, command(t.Context(), string(m.Role), "--config", f.Config(m.Name)), filepath.Join(t.TempDir(), m.Name+".log"))
	}
	late := top.With(mtls.Ledger)[0]
	for _, m := range top.Machines {
		if m.Name != late.Name {
			start(m)
		}
	}
	f.status()
	output := filepath.Join(t.TempDir(), "publish.txt")
	publish := spawn(t, command(t.Context(), "release", "publish", "--dir", f.dir, "--binary", filepath.Join(bin, "blindlot-node")), output)
	eventually(t, func() error {
		said := string(must(os.ReadFile(output)))
		if strings.Contains(said, "Logged") {
			t.Fatalf("without %s: %s", late.Name, said)
		}
		return unless(strings.Contains(said, "Waiting for the ledger"), "release publish says %q", said)
	})
	start(late)
	<-publish.done
	if code := publish.ProcessState.ExitCode(); code != 0 {
		t.Fatalf("release publish exited %d: %s", code, must(os.ReadFile(output)))
	}
	for _, replica := range f.overview().Ledger {
		if s := replica.Status; s == nil || !s.Voting || s.Life == 0 {
			t.Errorf("a replica says %+v", s)
		}
	}
}
