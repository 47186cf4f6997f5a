package controller

import (
	"net/http"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/wire/problem"
)

// extensionEnrolled lists the seats whose chips are in the log. It is in the manifest, so that a log that is restored from its entries has it.
// Only controllers read it.
const extensionEnrolled manifest.ExtensionType = 32

func enrolled(m *manifest.Manifest) (seats manifest.Roster) {
	if value := cryptobyte.String(m.Extension(extensionEnrolled)); !seats.Read(&value) {
		return manifest.Roster{}
	}
	return seats
}

// enrol logs those of the certificates whose seats have none in the log.
func (l *leader) enrol(r *http.Request, certificates []attest.Certificate) (struct{}, error) {
	return struct{}{}, l.order(r, nil, func(d *draft) error {
		var entry logentry.Enrolment
		seats := enrolled(d.manifest)
		for _, c := range certificates {
			if seats.Has(c.Seat) {
				continue
			}
			if c.Fleet != d.root.Fleet || c.Seat >= manifest.MaxSeats || !slices.ContainsFunc(d.root.HardwareAuthorities, c.IssuedBy) {
				return problem.New(problem.Forbidden, "no hardware authority of trust root %d has certified seat %d", d.root.Version, c.Seat)
			}
			seats, entry.Certificates = seats.With(manifest.NewRoster(c.Seat)), append(entry.Certificates, c)
		}
		if entry.Certificates == nil {
			return nil
		}
		data, err := logentry.Marshal(&entry)
		if err != nil {
			return problem.New(problem.Malformed, "%v", err)
		}
		d.log(data)
		var value cryptobyte.Builder
		value.AddValue(seats)
		d.manifest.SetExtension(extensionEnrolled, value.BytesOrPanic())
		return nil
	})
}

// checkEnrolled refuses a manifest whose approval has terms for hardware, and a seat whose chip is not in the log.
func (d *draft) checkEnrolled() error {
	if !d.manifest.Approval.Has(manifest.AnnexHardware) {
		return nil
	}
	for _, p := range d.fleet.Approved() {
		if missing := p.Roster.Without(enrolled(d.manifest)); missing.Len() > 0 {
			return problem.New(problem.Forbidden, "the log names no chip for seats %s: get the hardware authority's newest public files, and provision again", missing)
		}
	}
	return nil
}
