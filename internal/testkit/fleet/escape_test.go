package fleet_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// The story that escapes must fail, so it runs in a process of its own.
func TestARealDialOrFileFailsItsStory(t *testing.T) {
	const escape = "FLEET_TEST_ESCAPES"
	if os.Getenv(escape) != "" {
		outside := filepath.Join(t.TempDir(), "outside")
		fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
			_, err := net.Dial("tcp", f.Topology.Machines[0].Addr())
			f.T.Log(err, durable.WriteFile(outside, nil, 0o600))
		})
		return
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), escape+"=1")
	out, err := cmd.CombinedOutput()
	for _, want := range []string{"escaped the simulated network", "the simulation refuses the real network", "lies on no simulated disk"} {
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("the story should fail and say %q (%v):\n%s", want, err, out)
		}
	}
}
