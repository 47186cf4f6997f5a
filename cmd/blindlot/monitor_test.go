package main

import (
	"testing"

	"larchmere.example/blindlot/internal/audit/monitor"
)

func TestOneAuditIsCleanOnlyWithProof(t *testing.T) {
	for _, well := range []bool{true, false} {
		if err := summarise(&monitor.Report{Summary: monitor.Summary{Well: well}}); (err == nil) != well {
			t.Errorf("with no alert, and well %v: %v", well, err)
		}
	}
}
