package call

import (
	"time"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

// A Verifier does the costly work of package view, which alone can make its results. A phone's is [Full].
// A load generator's lets many phones share that work.
type Verifier interface {
	// Verify checks a view that came with its proof. It is usually unproven again, if that is not nil.
	Verify(last view.Memory, unproven *view.Pending, data []byte, now time.Time) (*view.Verified, error)
	VerifyCosigned(last view.Memory, data []byte, now time.Time) (*view.Pending, error)
	Admit(v *view.Verified, seat attested.Seat, bundle []byte, now time.Time) (*view.Recipient, error)
	// Marshal returns v's Memory as it is stored. Nobody changes the result.
	Marshal(v *view.Verified) []byte
}

// Full makes every check, for an app that shipped with a trust root.
type Full struct{ Shipped *trustroot.Root }

// Verify implements Verifier.
func (f Full) Verify(last view.Memory, unproven *view.Pending, data []byte, now time.Time) (*view.Verified, error) {
	if unproven != nil {
		return unproven.Verify(last, data, now)
	}
	return view.Verify(f.Shipped, last, data, now)
}

// VerifyCosigned implements Verifier.
func (f Full) VerifyCosigned(last view.Memory, data []byte, now time.Time) (*view.Pending, error) {
	return view.VerifyCosigned(f.Shipped, last, data, now)
}

// Admit implements Verifier.
func (Full) Admit(v *view.Verified, seat attested.Seat, bundle []byte, now time.Time) (*view.Recipient, error) {
	return v.Admit(seat, bundle, now)
}

// Marshal implements Verifier.
func (Full) Marshal(v *view.Verified) []byte { return v.Memory().Marshal() }
