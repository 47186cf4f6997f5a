package platform

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNothingOutsideTheMeasurementReachesANode(t *testing.T) {
	t.Setenv("LD_LIBRARY_PATH", "/unmeasured")
	t.Setenv("GODEBUG", "unmeasured=1")
	script := filepath.Join(t.TempDir(), "node")
	if err := os.WriteFile(script, []byte("#!/bin/sh\necho \"$* in $(pwd)\"\nexport\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	out, err := nodeCommand(script, 2).Output()
	if seen := string(out); err != nil || !strings.HasPrefix(seen, "run-seat in /\n") || !strings.Contains(seen, "GOMAXPROCS") || strings.Contains(seen, "unmeasured") {
		t.Fatalf("the node saw %q, %v", seen, err)
	}
}
