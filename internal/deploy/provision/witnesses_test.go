package provision

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/audit/witness"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller"
)

func TestAWitnessOnOtherSoftwareKeepsTheLogsFirstKey(t *testing.T) {
	top, f := small(), Folder(t.TempDir())
	must(t, All(f, top, Options{}))
	first, err := os.ReadFile(string(f.Secret(Operator, LogKeyFile)))
	must(t, err)
	top.Machines[slices.IndexFunc(top.Machines, func(m topology.Machine) bool { return m.Name == "witness-7" })].OtherSoftware = true
	for range 2 {
		must(t, RotateKey(f, top, Operator, Options{}))
		must(t, RetireKey(f, top, Operator, following(t, f)))
		must(t, All(f, top, Options{}))
	}

	var log controller.Config
	must(t, config.Load(f.Config("log-1"), &log))
	kept, err := os.ReadFile(string(log.WitnessOnlyKeys[0]))
	must(t, err)
	if !bytes.Equal(kept, first) || len(log.SigningKeys) != 1 || log.Witnesses[6].RequestsPerDay != 8640 || log.Witnesses[0].RequestsPerDay != 0 {
		t.Errorf("the log's config is %+v", log.Config)
	}
	var ours witness.Config
	must(t, config.Load(f.Config("witness-1"), &ours))
	if len(ours.Peers) != 6 {
		t.Errorf("a witness has %d peers", len(ours.Peers))
	}
}

func TestANewFleetBearsTheLossOfAnyWitness(t *testing.T) {
	mixed := func(ours string) *topology.Topology {
		top := small()
		for i, m := range top.Machines {
			top.Machines[i].OtherSoftware = m.Role == "witness" && m.Name > "witness-"+ours
		}
		return top
	}
	if err := All(Folder(t.TempDir()), mixed("3"), Options{}); err == nil || !strings.Contains(err.Error(), "have at least 4") {
		t.Errorf("with three witnesses of ours: %v", err)
	}
	running := Folder(t.TempDir())
	must(t, All(running, mixed("4"), Options{}))
	must(t, mixed("3").Validate())
	must(t, All(running, mixed("3"), Options{}))
}
