package manifest

import (
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/wire/codec"
)

// Has reports whether a has a section in its annex. a may be nil.
func (a *Approval) Has(section AnnexSection) bool {
	if a == nil || a.Annex == nil {
		return false
	}
	_, has := a.Annex.Sections[section]
	return has
}

// HasPools reports whether a names pools. An annex may have only terms for hardware.
func (a *Approval) HasPools() bool { return a.Has(AnnexPools) || a.Has(AnnexShifts) }

// Hardware returns the guests that a accepts. Without such terms it accepts none. a may be nil.
func (a *Approval) Hardware() (evidence.Terms, error) {
	if !a.Has(AnnexHardware) {
		return evidence.Terms{}, nil
	}
	return evidence.ParseTerms(a.Annex.Sections[AnnexHardware])
}

// MaxEnrolled bounds the certificates in one Enrolment, so that the longest fit an entry.
const MaxEnrolled = 200

// An Enrolment is a log entry that says in public which chips hold some seats.
type Enrolment struct{ Certificates []attest.Certificate }

// Marshal implements Entry.
func (e *Enrolment) Marshal() ([]byte, error) {
	return marshal(e, kindEnrolment, func(b *cryptobyte.Builder) {
		codec.AddList(b, e.Certificates, func(b *cryptobyte.Builder, c attest.Certificate) { b.AddValue(c) })
	})
}

func (e *Enrolment) read(s *cryptobyte.String) bool {
	return codec.ReadList(s, &e.Certificates, func(s *cryptobyte.String, c *attest.Certificate) bool { return c.Read(s) })
}

func (e *Enrolment) validate() error {
	chipless := func(c attest.Certificate) bool { return !c.Chip.Valid() }
	if n := len(e.Certificates); n == 0 || n > MaxEnrolled || slices.ContainsFunc(e.Certificates, chipless) {
		return errors.New("an enrolment has from 1 to 200 certificates, and each names a chip")
	}
	return nil
}
