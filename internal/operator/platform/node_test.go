package platform

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/platform/sandbox"
)

func TestNothingOutsideTheMeasurementReachesANode(t *testing.T) {
	t.Setenv("LD_LIBRARY_PATH", "/unmeasured")
	t.Setenv("GODEBUG", "unmeasured=1")
	script := filepath.Join(t.TempDir(), "node")
	if err := os.WriteFile(script, []byte("#!/bin/sh\necho \"$* in $(pwd)\"\nexport\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, confined := range []bool{false, sandbox.Try() == nil} {
		var out strings.Builder
		spec := nodeSpec(script, 2)
		spec.Stdout, spec.Reads = &out, []string{script}
		node, err := sandbox.Start(spec, confined)
		if err != nil {
			t.Fatal(err)
		}
		exit := node.Wait()
		if seen := out.String(); !strings.HasPrefix(seen, "run-seat in /\n") || !strings.Contains(seen, "GOMAXPROCS") || strings.Contains(seen, "unmeasured") {
			t.Fatalf("the node saw %q, %v", seen, exit)
		}
	}
}
