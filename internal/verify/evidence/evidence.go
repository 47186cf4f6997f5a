// Package evidence verifies the reports of confidential processors: AMD SEV-SNP and Intel TDX.
//
// [Verify] shows that a report comes from a genuine chip, for a guest that its host cannot look into.
// [Report.Meets] then shows that it is the chip, the image and the report that were expected.
// Neither does I/O, so neither knows the vendors' revocation lists.
//
// The formats are those of AMD's "SEV Secure Nested Paging Firmware ABI Specification" and "VCEK Certificate and KDS
// Interface Specification", and of Intel's "TDX DCAP: Quote Generation Library and Quote Verification Library".
package evidence

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// MaxSize bounds a report, and a certificate.
const MaxSize = 16 << 10

// A Reason says why evidence was refused. Every error of this package wraps one.
type Reason string

// The reasons.
const (
	Malformed  Reason = "malformed"   // not a report, or of a version that is not known
	NotGenuine Reason = "not-genuine" // the vendor does not vouch for it
	Expired    Reason = "expired"     // a certificate is not valid at the time given
	NoChip     Reason = "no-chip"     // it is signed with a cloud's key, or hides its chip
	Debuggable Reason = "debuggable"  // the host can read the guest, as by debugging it or by moving it
	WrongChip  Reason = "wrong-chip"
	WrongImage Reason = "wrong-image"
	OldPatch   Reason = "old-patch"
	WrongData  Reason = "wrong-data" // it was made for something else, such as an earlier quote
)

func (r Reason) Error() string { return string(r) }

func (r Reason) because(format string, args ...any) error {
	return fmt.Errorf("%w: %s", r, fmt.Sprintf(format, args...))
}

// An Image is the measurement of all that a guest booted.
// For TDX it is the SHA-384 of MRTD and the four RTMRs, in that order.
type Image [48]byte

// A Patch is a chip's security version numbers. Only those of one product can be compared, and then one by one.
//
// For SEV-SNP they are the boot loader's, the secure OS's, the SNP firmware's, the microcode's and, from Turin on, the FMC's.
// The bits of the mitigation vector follow, from the lowest to the last that is set.
// For TDX they are the 16 of the processor, the PCE's, the quoting enclave's and the 16 of TDX.
type Patch []uint16

// AtLeast reports whether no number of p is lower than that of floor, which may leave out the last ones.
func (p Patch) AtLeast(floor Patch) bool {
	return len(floor) > 0 && slices.EqualFunc(p[:min(len(p), len(floor))], floor, func(have, least uint16) bool { return have >= least })
}

// A Report is what a genuine chip has said of a guest.
type Report struct {
	Chip Chip
	// Product is "milan", "genoa" or "turin", or for TDX the platform's FMSPC and the major version of its TDX module.
	Product string
	Image   Image
	// Patch is never higher than what the vendor has certified, whatever the firmware claims.
	Patch Patch
	// Data is what the guest asked the chip to sign.
	Data [64]byte
	// Certificate is the vendor's, for the chip.
	Certificate *x509.Certificate
}

// Verify checks a report of either kind at the time now. A SEV-SNP report needs its chip's certificate (VCEK), in DER.
// A TDX quote holds its own with their chain, unless package trim has taken them out.
func Verify(vendors Vendors, report, certificate []byte, now time.Time) (*Report, error) {
	switch {
	case len(report) > MaxSize || len(certificate) > MaxSize:
		return nil, Malformed.because("a report or a certificate has at most %d KiB", MaxSize>>10)
	case isTDX(report):
		return verifyTDX(vendors, report, certificate, now)
	case len(report) == snpSize:
		return verifySNP(vendors.AMD, report, certificate, now)
	}
	return nil, Malformed.because("it is neither a TDX quote nor a SEV-SNP report of %d bytes", snpSize)
}

// A Policy is what one seat's report must show.
type Policy struct {
	Terms
	Chip Chip
	Data [64]byte
}

// Meets reports why r is not what p asks for.
func (r *Report) Meets(p Policy) error {
	floor := p.FloorOf(r.Chip.Kind, r.Product)
	switch {
	case r.Chip != p.Chip:
		return WrongChip.because("the report is of the chip %s, and not of %s", r.Chip, p.Chip)
	case !slices.Contains(p.Images, ApprovedImage{r.Chip.Kind, r.Image}):
		return WrongImage.because("the image %x is not approved", r.Image)
	case floor < 0:
		return OldPatch.because("no patch level is approved for %s", r.Product)
	case !r.Patch.AtLeast(p.Floors[floor].Patch):
		return OldPatch.because("the chip's patch level is %v, and the least is %v", r.Patch, p.Floors[floor].Patch)
	case r.Data != p.Data:
		return WrongData.because("the report was made for other data, such as an earlier quote")
	}
	return nil
}

func checkDates(c *x509.Certificate, now time.Time) error {
	if now.Before(c.NotBefore) || now.After(c.NotAfter) {
		return Expired.because("the certificate %q is valid from %s to %s",
			c.Subject.CommonName, c.NotBefore.Format(time.RFC3339), c.NotAfter.Format(time.RFC3339))
	}
	return nil
}

// extension returns the value of a certificate's extension, or nil.
func extension(c *x509.Certificate, id ...int) []byte {
	for _, e := range c.Extensions {
		if e.Id.Equal(id) {
			return e.Value
		}
	}
	return nil
}

func allZero(b []byte) bool { return len(bytes.TrimLeft(b, "\x00")) == 0 }
