package e2e

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
)

func TestAFleetWhosePlatformsAllDieSaysSoAndComesBack(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 8)
	var platforms []string
	for _, p := range f.processes(mtls.Platform) {
		platforms = append(platforms, p.Name)
	}
	f.kill(platforms...)
	eventually(t, func() error {
		s := f.status()
		if err := unless(s.FleetUnheard && s.Live == s.Floor && len(s.Failing) == s.Live && len(s.Gone) == 8, "%+v", s); err != nil {
			return err
		}
		return f.relaysHave(s.LogSize)
	})
	if r := run("status", "--dir", f.dir); r.code != 1 || !strings.Contains(r.stdout, "CANNOT BE HEARD") || strings.Contains(r.stdout, "serving") {
		t.Errorf("status: %+v", r)
	}
	if metrics := must(f.admin(f.status().Leader, "/metrics")); !strings.Contains(string(metrics), "blindlot_controller_fleet_unheard 1") {
		t.Error("the metric does not say so")
	}
	state := t.TempDir()
	audit := func() result { return run("monitor", "--config", f.Device(), "--state", state, "--once") }
	if r := audit(); r.code != 1 || !strings.Contains(r.stdout, "ALERT fleet-unheard") {
		t.Errorf("the monitor: %+v", r)
	}

	f.restart(platforms...)
	f.awaitLive(8)
	f.phone().ask()
	if r := audit(); f.status().FleetUnheard || strings.Contains(r.stdout, "ALERT fleet-unheard") {
		t.Errorf("once the fleet is back, the monitor says %+v", r)
	}
}
