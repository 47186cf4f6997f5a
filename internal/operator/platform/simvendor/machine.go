package simvendor

import (
	"encoding/hex"
	"errors"
	"os"
	"slices"

	"github.com/google/go-configfs-tsm/configfs/configfsi"
	"github.com/google/go-configfs-tsm/configfs/faketsm"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/evidence/trim"
)

// A Machine is a simulated confidential machine. A platform reads it from a file, which a developer edits to patch or to spoil it.
type Machine struct {
	Kind evidence.Kind `json:"kind"`
	Guest
	// GPUs counts its NVIDIA GPUs.
	GPUs uint8 `json:"gpus"`
}

// MachineOf returns the machine that a seat of a development fleet starts with.
func MachineOf(kind evidence.Kind, seat uint32) Machine {
	return Machine{kind, Guest{Chip: seat + 1, Image: 1, Patch: 5}, 1}
}

// Validate reports a missing key.
func (m Machine) Validate() error {
	if m.Kind == 0 {
		return errors.New(`key "kind" is missing`)
	}
	return nil
}

// ID returns the machine's chip.
func (m Machine) ID() evidence.Chip { return evidence.Chip{Kind: m.Kind, ID: string(m.id(m.Kind))} }

// Report returns a machine's report as its kernel would, and for SEV-SNP its chip's certificate.
func (v *Vendor) Report(m Machine) (report, certificate []byte) {
	if m.Kind == evidence.TDX {
		return v.TDX(m.Guest), nil
	}
	return v.SEVSNP(m.Guest)
}

// Reporter is Report for a bundle that is made without a platform.
func (v *Vendor) Reporter(m Machine) attester.Reporter {
	return func(data [64]byte) (e attest.Evidence, err error) {
		asked := m
		asked.Data = data
		if e.Report, e.Certificate = v.Report(asked); m.Kind == evidence.TDX {
			e.Report, e.Certificate, err = trim.Quote(e.Report)
		}
		return e, err
	}
}

// Terms returns those that a sound machine just meets.
func (v *Vendor) Terms(m Machine) evidence.Terms {
	report, certificate := v.Report(m)
	r := must(evidence.Verify(v.Keys(), report, certificate, v.start))
	return evidence.Terms{
		Images: []evidence.ApprovedImage{{Kind: m.Kind, Image: r.Image}},
		Floors: []evidence.Floor{{Kind: m.Kind, Product: r.Product, Patch: r.Patch}},
	}
}

// Kernel returns the configfs-tsm interface of a machine.
func (v *Vendor) Kernel(m Machine) configfsi.Client {
	kernel := faketsm.Report611(0)
	kernel.ReadAttr = func(e *faketsm.ReportEntry, name string) ([]byte, error) {
		asked := m
		copy(asked.Data[:], e.InAttrs["inblob"].Value)
		switch {
		case name == "provider":
			return []byte(map[evidence.Kind]string{evidence.SEVSNP: "sev_guest\n", evidence.TDX: "tdx_guest\n"}[m.Kind]), nil
		case name == "outblob":
			report, _ := v.Report(asked)
			return report, nil
		case name == "auxblob" && m.Kind == evidence.SEVSNP:
			// A table of a GUID, an offset and a length, which a row of zeros ends.
			_, vcek := v.Report(asked)
			guid := must(hex.DecodeString("63da758de6644564adc5f4b93be8accd"))
			return slices.Concat(le.AppendUint32(le.AppendUint32(guid, 48), uint32(len(vcek))), fill(0, 24), vcek), nil
		}
		return nil, os.ErrNotExist
	}
	return kernel
}
