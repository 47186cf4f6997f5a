package logentry

import (
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/codec"
)

// MaxEnrolled bounds the certificates in one Enrolment, so that the longest fit an entry.
const MaxEnrolled = 200

// An Enrolment is a log entry that says in public which chips hold some seats.
type Enrolment struct{ Certificates []attest.Certificate }

func (e *Enrolment) add(b *cryptobyte.Builder) {
	codec.AddList(b, e.Certificates, func(b *cryptobyte.Builder, c attest.Certificate) { b.AddValue(c) })
}

func (e *Enrolment) read(s *cryptobyte.String) bool {
	return codec.ReadList(s, &e.Certificates, func(s *cryptobyte.String, c *attest.Certificate) bool { return c.Read(s) })
}

// Validate implements Entry.
func (e *Enrolment) Validate() error {
	chipless := func(c attest.Certificate) bool { return !c.Chip.Valid() }
	if n := len(e.Certificates); n == 0 || n > MaxEnrolled || slices.ContainsFunc(e.Certificates, chipless) {
		return errors.New("an enrolment has from 1 to 200 certificates, and each names a chip")
	}
	return nil
}
