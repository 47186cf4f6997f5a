package e2e

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
)

// editMachine changes a seat's simulated machine. Its next quote shows that.
func (f *fleet) editMachine(seat uint32, change func(*simvendor.Machine)) {
	path := must(filepath.Glob(f.SimulatedMachine("*", seat)))[0]
	var m simvendor.Machine
	ok(f.t, config.Load(path, &m))
	change(&m)
	ok(f.t, configfile.Save(path, m))
}

func (f *fleet) awaitCause(seat attest.Seat, words string) {
	f.t.Helper()
	eventually(f.t, func() error {
		cause := f.status().Causes[seat]
		return unless(strings.Contains(cause, words), "seat %d has the cause %q", seat, cause)
	})
}

// awaitResult runs a command until it exits with a code and says some words, since gateways hear of a new bundle a moment after the controller does.
func awaitResult(t *testing.T, code int, words string, args ...string) {
	t.Helper()
	eventually(t, func() error {
		r := run(args...)
		return unless(r.code == code && strings.Contains(r.stdout+r.stderr, words), "want exit %d and %q: %+v", code, words, r)
	})
}

func TestAFleetOfChipsIsEnrolledPatchedAndAudited(t *testing.T) {
	takeTurn(t)
	f, collateral := newFleet(t), t.TempDir()
	f.start("--nodes", "4", "--hardware", "tdx")
	phone, receipt := f.phone(), filepath.Join(t.TempDir(), "receipt.json")
	if r := must(phone.try("--receipt", receipt)); r.Hardware != "tdx" || !strings.Contains(succeed(t, "verify", "--config", f.Device(), receipt), "tdx:") {
		t.Errorf("the answer or its receipt does not show the chip: %+v", r)
	}
	wantFailure(t, run("verify", "--config", f.Device(), writeTemp(t, editJSON(receipt, map[string]any{"chip": "tdx:00"}))), 3, "other hardware")
	production := writeTemp(t, editJSON(f.Device(), map[string]any{"extensions": map[string]any{}}))
	wantFailure(t, run("verify", "--config", production, receipt), 3, "not-genuine")

	// Enrol a chip.
	top := must(topology.Load(f.Topology()))
	added := &topology.Topology{Machines: []topology.Machine{
		{Name: "platform-new", Role: mtls.Platform, Zone: topology.ZoneName(1), Host: "127.0.0.1", Seats: topology.Seats{4}},
	}}
	defer must(cluster.AssignPorts(added)).Close()
	top.Machines = append(top.Machines, added.Machines...)
	ok(t, configfile.Save(f.Topology(), top))
	f.provision("all")
	patch := func(m *simvendor.Machine) { m.Patch++ }
	f.editMachine(4, patch)
	spawn(t, command(context.Background(), "platform", "--config", f.Config("platform-new")), f.Path("logs", "platform-new.log"))
	succeed(t, "seat", "add", "--dir", f.dir, "4")
	f.awaitLive(5)
	monitor := []string{"monitor", "--config", f.Device(), "--state", t.TempDir(), "--once", "--collateral", collateral}
	succeed(t, "evidence", "simulate", "--out", collateral)
	awaitResult(t, 0, "clean", monitor...)

	// Raise the floor. Seat 3 is patched late.
	_, terms, _ := strings.Cut(succeed(t, "evidence", "report", "--hardware", "tdx", "--simulated", f.SimulatedMachine("platform-new", 4)), `draft":`)
	proposal := filepath.Join(t.TempDir(), "approval.json")
	draft := append([]string{"approval", "draft", "--config", f.Device(), "--out", proposal, "--collateral", collateral}, strings.Fields(terms)...)
	awaitResult(t, 1, "seats 0-3: old-patch", draft...)
	for seat := range uint32(3) {
		f.editMachine(seat, patch)
		f.crashNode(mtls.NodeName(seat))
		f.awaitLive(5)
	}
	awaitResult(t, 1, "--despite 3", draft...)
	awaitResult(t, 0, "patch floor", append(draft, "--despite", "3")...)
	for n := 1; n <= 2; n++ {
		succeed(t, "approval", "sign", "--key", string(f.Secret(provision.App, provision.RootKeyFile(n))), proposal)
	}
	if out := succeed(t, "approval", "publish", "--dir", f.dir, proposal); !strings.Contains(out, " to 4. ") {
		t.Errorf("the effect leaves out the seat that is not patched: %s", out)
	}
	f.awaitCause(3, "old-patch")
	f.awaitLive(4)
	phone.ask()
	stricter := slices.Concat(draft[:8], []string{"--add-image", "tdx:" + strings.Repeat("00", 48), "--drop-image", strings.Fields(terms)[1]})
	awaitResult(t, 1, "seats 3: not live, so not checked", stricter...)
	f.editMachine(3, patch)
	f.awaitLive(5)

	// Remove a chip that its vendor has revoked.
	succeed(t, "evidence", "simulate", "--out", collateral, "--revoke", "4")
	awaitResult(t, 1, "seats 4: revoked", monitor...)
	awaitResult(t, 1, "seats 4: revoked", draft...)
	awaitResult(t, 1, "seats 4: revoked", append(draft, "--despite", "4")...)
	succeed(t, "seat", "retire", "--dir", f.dir, "4")
	awaitResult(t, 0, "patch floor", draft...)
	succeed(t, "evidence", "simulate", "--out", collateral, "--days", "0")
	awaitResult(t, 1, "seats 0-3: the collateral is not current", monitor...)
	phone.ask()
}

func TestASeatWhoseGPUsFailIsNotQuoted(t *testing.T) {
	takeTurn(t)
	f, model, collateral := newFleet(t), standIn(t), t.TempDir()
	model.GPU = true
	f.start("--nodes", "1", "--hardware", "sev-snp", "--node-config", configOf(t, model))
	if a, err := f.client().Ask(t.Context(), []byte("hello")); err != nil || a.Hardware != "sev-snp" {
		t.Fatalf("got %+v, %v", a, err)
	}
	monitor := []string{"monitor", "--config", f.Device(), "--state", t.TempDir(), "--once", "--collateral", collateral}
	succeed(t, "evidence", "simulate", "--out", collateral)
	awaitResult(t, 1, "the evidence of its GPUs is not among the collateral", monitor...)
	succeed(t, "evidence", "collect", "--dir", f.dir, "--topology", f.Topology(), collateral)
	awaitResult(t, 0, "clean", monitor...)

	f.editMachine(0, func(m *simvendor.Machine) { m.GPUs = 0 })
	f.kill(mtls.NodeName(0))
	f.awaitCause(0, "its GPUs are not verified")
	f.editMachine(0, func(m *simvendor.Machine) { m.GPUs, m.Kind = 1, evidence.TDX }) // whose kernel has no certificate to give
	f.awaitCause(0, "the chip gave no report")
}
