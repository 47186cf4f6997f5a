package view

import (
	"errors"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

// Reasons to refuse a seat, if the trust root demands hardware. Package evidence says more of each.
const (
	NoReport     Reason = "no-report"     // the bundle has no chip's report
	NotGenuine   Reason = "not-genuine"   // the report cannot be read, or its vendor does not vouch for it now
	NoChip       Reason = "no-chip"       // the report names no chip
	Debuggable   Reason = "debuggable"    // the host could read the guest
	WrongChip    Reason = "wrong-chip"    // the chip is genuine, and is not the one in the seat's certificate
	UnloggedChip Reason = "unlogged-chip" // the bundle does not prove that the log names the chip for its seat
	WrongImage   Reason = "wrong-image"   // the approval does not list the platform's image
	OldPatch     Reason = "old-patch"     // the chip is under the approval's floor
	OldReport    Reason = "old-report"    // the report was made for another quote
)

var hardwareReasons = map[evidence.Reason]Reason{
	evidence.Malformed: NotGenuine, evidence.NotGenuine: NotGenuine, evidence.Expired: NotGenuine, evidence.NoChip: NoChip,
	evidence.Debuggable: Debuggable, evidence.WrongChip: WrongChip, evidence.WrongImage: WrongImage, evidence.OldPatch: OldPatch,
	evidence.WrongData: OldReport,
}

// refuseHardware turns an error of package evidence, which may be nil, into a Refusal.
func refuseHardware(err error) error {
	if err == nil {
		return nil
	}
	reason, _ := errors.AsType[evidence.Reason](err)
	return refuse(hardwareReasons[reason], "%s", strings.TrimPrefix(err.Error(), reason.Error()+": "))
}

// A guest is a genuine report, with what its bundle's signatures say that it must show.
type guest struct {
	report *evidence.Report
	chip   evidence.Chip
	data   [64]byte
	// leaf is the hash of the certificate's seat, key and chip, and proof is the quote's ChipProof.
	leaf  tlog.Hash
	proof cryptobyte.String
}

// authenticateGuest verifies a bundle's report. If the trust root demands none, it reads none and returns nil.
func (v *Verified) authenticateGuest(b *attested.Bundle, now time.Time) (*guest, error) {
	if !v.root.Hardware {
		return nil, nil //nolint:nilnil // see above
	}
	if len(b.Evidence.Report) == 0 {
		return nil, refuse(NoReport, "trust root %d demands a chip's report, and the bundle has none", v.root.Version)
	}
	report, err := evidence.Verify(v.root.Vendors(), b.Evidence.Report, b.Evidence.Certificate, now)
	return &guest{report, b.Certificate.Chip, b.ReportData(), tlog.RecordHash(b.Certificate.ChipBody()), b.Quote.ChipProof}, refuseHardware(err)
}

// checkGuest holds a guest, which may be nil, to the approval in v.
func (v *Verified) checkGuest(g *guest) error {
	if g == nil {
		return nil
	}
	if v.root.DemandsLoggedChips() && !g.loggedIn(v.manifest) {
		return refuse(UnloggedChip, "the manifest lists no enrolment that gives the seat this chip")
	}
	terms, _ := v.manifest.Approval.Hardware() // Terms that cannot be read accept no guest.
	return refuseHardware(g.report.Meets(evidence.Policy{Terms: terms, Chip: g.chip, Data: g.data}))
}

// loggedIn reports whether g's proof leads to the root of an enrolment that m lists.
func (g *guest) loggedIn(m *manifest.Manifest) bool {
	var place, size uint8
	var path []tlog.Hash
	proof := g.proof
	ok := proof.ReadUint8(&place) && proof.ReadUint8(&size) && codec.ReadProof(&proof, &path)
	var root tlog.Hash
	for roots := cryptobyte.String(m.Extension(manifest.ExtensionChips)); ok && roots.CopyBytes(root[:]); {
		if tlog.CheckRecord(path, int64(size), root, int64(place), g.leaf) == nil {
			return true
		}
	}
	return false
}

// Chip returns the chip whose report was verified. It is zero unless the trust root demands hardware.
func (r *Recipient) Chip() evidence.Chip {
	if r.guest == nil {
		return evidence.Chip{}
	}
	return r.guest.chip
}
