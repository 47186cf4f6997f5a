package e2e

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

func TestEveryAlertHasItsMetricsAndARunbookLine(t *testing.T) {
	takeTurn(t)
	rules, runbook := string(must(os.ReadFile("../deploy/alerts.yml"))), string(must(os.ReadFile("../docs/operations/runbook.md")))
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(runbook, "| `"+alert[1]+"` |") {
			t.Errorf("the runbook has no line for %s", alert[1])
		}
	}

	f := startFleet(t, 1)
	canary, monitor, archive := mtlstest.FreeAddr(t), mtlstest.FreeAddr(t), mtlstest.FreeAddr(t)
	spawn(t, command(context.Background(), "canary", "--config", f.Device(), "--state", t.TempDir(), "--admin", canary), f.Path("canary.txt"))
	spawn(t, command(context.Background(), "monitor", "--config", f.Device(), "--state", t.TempDir(), "--admin", monitor), f.Path("monitor.txt"))
	spawn(t, command(context.Background(), "log", "archive", "--dir", f.dir, "--admin", archive, t.TempDir()), f.Path("archive.txt"))
	admins := []string{canary, monitor, archive}
	for _, p := range f.processes() {
		admins = append(admins, p.Admin)
	}
	eventually(t, func() error {
		var served []byte
		for _, addr := range admins {
			if addr != "" {
				metrics, _ := serve.Get(context.Background(), adminClient, "http://"+addr+"/metrics")
				served = append(served, metrics...)
			}
		}
		for _, name := range regexp.MustCompile(`blindlot_\w+`).FindAllString(rules, -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).Match(served) {
				return unless(false, "no server has the metric %s", name)
			}
		}
		return nil
	})
}
