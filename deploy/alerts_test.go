package deploy

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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

func TestEveryAlertLinksToACommand(t *testing.T) {
	rules, err := os.ReadFile("alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	runbook, err := os.ReadFile("../docs/operations/runbook.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range strings.Split(string(rules), "- alert: ")[1:] {
		name, _, _ := strings.Cut(rule, "\n")
		anchor := strings.ToLower(name)
		if !strings.Contains(rule, `docs/operations/runbook.md#`+anchor+`"`) {
			t.Errorf("%s has no runbook_url", name)
		}
		if !regexp.MustCompile("(?m)^\\| `" + name + "` \\| <a id=\"" + anchor + "\"></a>[^|]+\\| `(blindlot|curl|journalctl|openssl) ").Match(runbook) {
			t.Errorf("the runbook has no row for %s with an anchor and a command", name)
		}
	}
}

func TestEveryAlertHasACase(t *testing.T) {
	rules, err := os.ReadFile("alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	var cases []byte
	files, _ := filepath.Glob("*_test.yml") // The pattern is well formed.
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		cases = append(cases, data...)
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(rules, -1) {
		if !bytes.Contains(cases, alert[1]) {
			t.Errorf("no case names %s", alert[1])
		}
	}
}
