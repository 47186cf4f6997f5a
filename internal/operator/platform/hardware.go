package platform

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/platform/chip"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/gpu"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/launch"
)

var (
	// errUnfit says that phones would refuse the machine's evidence. Its node ends, so that the seat goes out and costs them no draws.
	errUnfit = errors.New("phones would refuse this machine")
	// errNoReport says that the chip did not answer, as when its host limits the rate of reports.
	errNoReport = errors.New("the chip gave no report")
)

// bundle signs q, and adds the chip's report if v's trust root demands hardware. It first checks that as a phone would.
func (c SeatConfig) bundle(key attest.RootSigner, q attest.Quote, v *view.Snapshot, now time.Time) (bundle []byte, report *evidence.Report, err error) {
	if !slices.ContainsFunc(v.Root().HardwareAuthorities, c.Certificate.IssuedBy) {
		return nil, nil, fmt.Errorf("%w: no hardware authority of trust root %d issued the seat's certificate: copy the platform's newest folder, and restart it", errUnfit, v.Root().Version)
	}
	if !v.Root().Hardware {
		return key.Bundle(c.Certificate.Certificate, q), c.reportAhead(v, now), nil
	}
	if keep := max(attester.CosignaturesBesideProof, v.Root().WitnessQuorum); q.ChipProof != nil && len(q.Checkpoint.Cosignatures) > keep {
		q.Checkpoint.Cosignatures = q.Checkpoint.Cosignatures[:keep]
	}
	bundle, err = attester.HardwareBundle(key, c.Certificate, q, func(data [64]byte) (attest.Evidence, error) {
		e, err := c.Report(c.Certificate.Chip.Kind, data)
		if err != nil {
			return e, fmt.Errorf("%w: %w", errNoReport, err)
		}
		report, err = evidence.Verify(v.Root().Vendors(), e.Report, e.Certificate, now)
		if err != nil {
			return e, err
		}
		terms, _ := v.Manifest().Approval.Hardware() // Terms that cannot be read accept no guest.
		return e, report.Meets(evidence.Policy{Terms: terms, Chip: c.Certificate.Chip, Data: data})
	})
	if err != nil && !errors.Is(err, errNoReport) {
		err = fmt.Errorf("%w: %w", errUnfit, err)
	}
	return bundle, report, err
}

// reportAhead returns the chip's report while the approval has terms for hardware and the trust root does not demand it yet, or else nil.
// It goes in no bundle. The controller needs it to refuse a root under which too few seats could serve.
func (c SeatConfig) reportAhead(v *view.Snapshot, now time.Time) *evidence.Report {
	if !c.Certificate.Chip.Valid() || !v.Manifest().Approval.Has(manifest.AnnexHardware) {
		return nil
	}
	e, err := c.Report(c.Certificate.Chip.Kind, [64]byte{})
	if err != nil {
		return nil
	}
	report, err := evidence.Verify(v.Root().Vendors(), e.Report, e.Certificate, now)
	if err != nil {
		return nil
	}
	return report
}

// endsNode reports whether a failure to quote must end the seat's node. A chip that gives no report is asked again, while a bundle of the node's still serves.
func (n *node) endsNode(err error) bool {
	if !errors.Is(err, errNoReport) {
		return errors.Is(err, errUnfit)
	}
	quoted, latest := n.quoted.Load(), n.mirror.Latest()
	return !n.quotedOnce || !quoted.Root().Hardware || latest.Time().Sub(quoted.Time()) > attest.MaxCheckpointAge*3/4
}

// termsChanged reports whether two views' approvals ask different things of hardware, or they list different enrolments.
func termsChanged(a, b *view.Snapshot) bool {
	terms := func(v *view.Snapshot) []byte {
		if approval := v.Manifest().Approval; approval.Has(manifest.AnnexHardware) {
			return approval.Annex.Sections[manifest.AnnexHardware]
		}
		return nil
	}
	return !bytes.Equal(terms(a), terms(b)) || !bytes.Equal(a.Manifest().Extension(manifest.ExtensionChips), b.Manifest().Extension(manifest.ExtensionChips))
}

// hasRealChip reports whether a seat's reports would come from this machine's processor.
func (c SeatConfig) hasRealChip() bool { return c.Certificate.Chip.Valid() && c.SimulatedMachine == "" }

// verifyGPUs returns the evidence of the machine's GPUs, if the seat has a chip and the node's configuration, which is measured, gives the model any.
func (c SeatConfig) verifyGPUs(ctx context.Context, nodeConfig []byte, now time.Time) ([]byte, error) {
	if model := launch.ModelOf(nodeConfig); !c.Certificate.Chip.Valid() || model == nil || !model.GPU {
		return nil, nil
	}
	// The operator supplies the trust root, so that must not choose who vouches for the GPUs beside a real chip.
	vendors := evidence.RealVendors()
	if !c.hasRealChip() {
		vendors = simvendor.Public().Keys()
	}
	references, err := c.References()
	if err != nil {
		return nil, err
	}
	return challengeGPUs(ctx, c.Devices, references, vendors, now)
}

// A collector has a machine's devices of one kind answer a nonce.
type collector func(context.Context, chip.DeviceKind, [32]byte) ([]byte, error)

// challengeGPUs fails unless each GPU, and each switch that the references count, is genuine, answers a new nonce and runs what they accept.
// It returns the GPUs' evidence.
func challengeGPUs(ctx context.Context, collect collector, references gpu.References, vendors evidence.Vendors, now time.Time) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var nonce [32]byte
	rand.Read(nonce[:])
	challenge := func(kind chip.DeviceKind, accepted []gpu.Reference) (collection []byte, count int, err error) {
		if collection, err = collect(ctx, kind, nonce); err != nil {
			return nil, 0, err
		}
		devices, err := gpu.VerifyAll(vendors.NVIDIA, collection, now)
		if err != nil {
			return nil, 0, err
		}
		for _, d := range devices {
			if d.Nonce != nonce {
				return nil, 0, fmt.Errorf("%w: %s answered another nonce", evidence.WrongData, d)
			}
			if d.IsSwitch() != (kind == chip.Switch) {
				return nil, 0, fmt.Errorf("%w: %s is no %s", evidence.WrongChip, d, kind)
			}
			if err := d.Match(accepted); err != nil {
				return nil, 0, err
			}
		}
		return collection, len(devices), nil
	}
	if references.SwitchCount > 0 {
		if _, count, err := challenge(chip.Switch, references.Switches); err != nil {
			return nil, fmt.Errorf("the NVSwitches: %w", err)
		} else if count != references.SwitchCount {
			return nil, fmt.Errorf("%w: %d NVSwitches answered, and the image expects %d", evidence.WrongChip, count, references.SwitchCount)
		}
	}
	collection, _, err := challenge(chip.GPU, references.GPUs)
	return collection, err
}
