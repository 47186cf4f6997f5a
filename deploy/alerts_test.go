package deploy

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAlertsFireWhenTheyShould(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool, from Prometheus")
	}
	cases, err := filepath.Glob("*_test.yml")
	if err != nil {
		t.Fatal(err)
	}
	if out, err := exec.CommandContext(t.Context(), "promtool", append([]string{"test", "rules"}, cases...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
