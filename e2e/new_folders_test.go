package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/daemon"
)

// A server may get its folder before it is upgraded. It locks its data folder just after it has read its config, so a held lock ends it there.
func TestTheLastReleasesServersReadNewFolders(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a release")
	}
	t.Parallel()
	program, f := buildCommit(t, lastRelease), prepareFleet(t, 1)
	for _, m := range must(topology.Load(f.Topology())).Machines {
		lock := must(daemon.LockDir(f.Path("data", m.Name)))
		server := exec.CommandContext(t.Context(), program, string(m.Role), "--config", f.Config(m.Name))
		t.Run(m.Name, func(t *testing.T) {
			t.Parallel()
			defer lock.Close()
			if said, _ := server.CombinedOutput(); !strings.Contains(string(said), "is in use by another process") {
				t.Errorf("it says %s of\n%s", said, must(os.ReadFile(f.Config(m.Name))))
			}
		})
	}
}
