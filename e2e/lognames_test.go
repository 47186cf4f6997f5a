package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestProvisioningKeepsTheNamesOfALogThatRuns(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	renamed := filepath.Join(t.TempDir(), "topology.json")
	ok(t, os.WriteFile(renamed, bytes.ReplaceAll(must(os.ReadFile(f.Topology())), []byte(`"log-2"`), []byte(`"log-6"`)), 0o600))
	provision := []string{"provision", "machines", "--topology", renamed, "--dir", f.dir, "--party", "operator"}
	wantFailure(t, run(provision...), 1, "runs with the log replicas log-1, log-2, log-3")
	f.kill("log-1", "log-2", "log-3")
	succeed(t, provision...)
}
