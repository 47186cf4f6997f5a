package view

import (
	"time"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A Proof is what a receipt shows of the seat that was sealed to.
type Proof struct {
	Measurement attested.Measurement
	Tree        treehead.Tree
	// Chip is zero unless the trust root demands hardware.
	Chip evidence.Chip
}

// CheckReceipt makes again the checks that a phone made when it sealed to a seat,
// given the Memory that it had stored and the seat's bundle. It returns what
// they prove, and nothing that can be sealed to.
//
// Nothing signs a Memory's version, so that alone excuses no check. The approval is left out only for a Memory of
// version 1 whose manifest has none, under trust roots that ask for none.
func CheckReceipt(shipped *trustroot.Root, stored []byte, seat attested.Seat, bundle []byte, sealedAt time.Time) (Proof, error) {
	memory, err := ParseMemory(stored)
	if err != nil {
		return Proof{}, err
	}
	admit := memory.admit
	if len(stored) > 0 && stored[0] == 1 && shipped.MinApprovalSerial() == 0 {
		admit = memory.admitVersion1
	}
	r, err := admit(shipped, seat, bundle, sealedAt)
	if err != nil {
		return Proof{}, err
	}
	// A Memory holds its successors without their proofs, so the manifest's word stands for them.
	if root := r.view.root; root.Version > shipped.Version && r.view.manifest.NamesOtherRoot(memory.successors[len(memory.successors)-1]) {
		return Proof{}, refuse(BadRoot, "trust root %d is not the one that was logged", root.Version)
	}
	return Proof{r.Measurement(), r.view.checkpoint.Tree, r.Chip()}, nil
}

func (m Memory) admit(shipped *trustroot.Root, seat attested.Seat, bundle []byte, now time.Time) (*Recipient, error) {
	v, err := m.Resume(shipped, now)
	if err != nil {
		return nil, err
	}
	return v.Admit(seat, bundle, now)
}

func (m Memory) admitVersion1(shipped *trustroot.Root, seat attested.Seat, bundle []byte, now time.Time) (*Recipient, error) {
	p, err := cosigned(shipped, m, m.view(), true, now)
	if err != nil {
		return nil, err
	}
	if p.manifest.Approval != nil || p.root.MinApprovalSerial() > 0 || p.root.Hardware {
		return m.admit(shipped, seat, bundle, now)
	}
	if p.live < p.root.MinLiveSeats {
		return nil, refuse(BelowFloor, "the manifest has %d live seats, and the floor is %d", p.live, p.root.MinLiveSeats)
	}
	r, err := (&Verified{drawable: p.drawable}).authenticateBundle(seat, bundle, now)
	if err != nil {
		return nil, err
	}
	return r, r.Check(now)
}
