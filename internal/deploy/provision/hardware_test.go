package provision

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func TestASeatGetsOneChipForGood(t *testing.T) {
	top, f := topology.Standard("test", topology.Size{Seats: 3, Platforms: 3}), Folder(t.TempDir())
	top.AssignPorts(7000)
	must(t, All(f, top, Options{}))
	refused := func(words string) {
		t.Helper()
		if err := All(f, top, Options{}); err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("got %v, want %q", err, words)
		}
	}
	top.Hardware = true
	refused(`"chip" is missing`)
	var last *topology.Machine
	for i, m := range top.Machines {
		if m.Role == mtls.Platform {
			last = &top.Machines[i]
			last.Chip = evidence.Chip{Kind: evidence.TDX, ID: m.Name}
		}
	}
	must(t, All(f, top, Options{}))
	var cfg platform.Config
	must(t, config.Load(f.Config(last.Name), &cfg))
	root, err := rootfile.Load(f.Device())
	must(t, err)
	if cert := cfg.Seats[0].Certificate; cert.Chip != last.Chip || !cert.IssuedBy(root.HardwareAuthorities[0]) {
		t.Errorf("the seat has the certificate %+v", cert)
	}
	if !strings.Contains(string(files(t, f)[proposedRootFile]), `"hardware": true`) {
		t.Error("no trust root that demands hardware was proposed")
	}

	last.Chip = top.With(mtls.Platform)[0].Chip
	refused("has the same chip")
	last.Chip.ID = "another"
	refused("for good")
	must(t, RotateKey(f, top, Hardware, Options{}))
	refused("for good")
}
