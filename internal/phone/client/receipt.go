package client

import (
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/view"
)

const receiptVersion = 1

// A Receipt shows which software a question was sealed to. Store it as JSON.
//
// It proves that at SealedAt the seat was attested to run the measurement, and that a fresh, cosigned
// manifest allowed that. It holds nothing of the question or the answer, so it is the device's own record
// of where they went, and no proof of that to others.
type Receipt struct {
	Version     int        `json:"version"`
	SealedAt    time.Time  `json:"sealed_at"`
	Seat        uint32     `json:"seat"`
	Measurement string     `json:"measurement"`
	Checkpoint  Checkpoint `json:"checkpoint"`
	// Hardware is "sev-snp" or "tdx", and Chip names the processor whose report was verified. Both are empty if the trust root demands none.
	Hardware string `json:"hardware,omitempty"`
	Chip     string `json:"chip,omitempty"`
	// View holds the cosigned checkpoint, the manifest with its proof, and any successors of the trust root.
	View []byte `json:"view"`
	// Bundle holds the seat's certificate and quote, and any report of its chip.
	Bundle []byte `json:"bundle"`
}

func newReceipt(to *view.Recipient, memory []byte, at time.Time) *Receipt {
	tree := to.View().Checkpoint().Tree
	return &Receipt{
		Version: receiptVersion, SealedAt: at.UTC(), Seat: uint32(to.Seat()), Measurement: to.Measurement().String(),
		Checkpoint: Checkpoint{tree.Size, tree.Root.String()}, View: memory, Bundle: to.Bundle(),
		Hardware: to.Chip().Kind.String(), Chip: to.Chip().String(),
	}
}

// Verify makes, offline and as of SealedAt, every check that the client made before it sealed.
// cfg must hold the trust root that the device had, or an earlier one that it had followed from.
func (r *Receipt) Verify(cfg *Config) error {
	if r.Version != receiptVersion {
		return call.Errorf(call.UpdateApp, "the receipt has version %d, and this program reads version %d", r.Version, receiptVersion)
	}
	proof, err := view.CheckReceipt(cfg.root, r.View, attested.Seat(r.Seat), r.Bundle, r.SealedAt)
	switch {
	case err != nil:
		return call.Wrap(call.RefusalCode(err), err)
	case proof.Measurement.String() != r.Measurement:
		return call.Errorf(call.UntrustedNode, "the receipt names another measurement than its quote's, %s", proof.Measurement)
	case proof.Chip.Kind.String() != r.Hardware || proof.Chip.String() != r.Chip:
		return call.Errorf(call.UntrustedNode, "the receipt names other hardware than it proves")
	case Checkpoint{proof.Tree.Size, proof.Tree.Root.String()} != r.Checkpoint:
		return call.Errorf(call.UntrustedLog, "the receipt names another checkpoint than the one that it proves")
	default:
		return nil
	}
}
