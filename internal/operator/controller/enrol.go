package controller

import (
	"net/http"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/trustroot"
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

// enrol logs those of the certificates whose seats are in no entry that the manifest lists.
func (l *leader) enrol(r *http.Request, certificates []attest.Certificate) (struct{}, error) {
	return struct{}{}, l.order(r, nil, func(d *draft) error {
		records := enrolments.In(d.manifest).Live(d.now)
		seats := records.Seats()
		var fresh []attest.Certificate
		for _, c := range certificates {
			// A chip that an earlier release logged need not be listed before a trust root has its authority.
			if seats.Has(c.Seat) || enrolled(d.manifest).Has(c.Seat) && !d.vouchesFor(c) {
				continue
			}
			if !d.vouchesFor(c) {
				return problem.New(problem.Forbidden, "no hardware authority of trust root %d has certified seat %d", d.root.Version, c.Seat)
			}
			seats, fresh = seats.With(manifest.NewRoster(c.Seat)), append(fresh, c)
		}
		if fresh == nil {
			return nil
		}
		// The last entry's certificates are logged again beside the new ones, so that seats which are added singly do not each lengthen the manifest.
		if last := len(records) - 1; last >= 0 && records[last].Seats.Len()+len(fresh) <= enrolments.MaxSeats {
			earlier, err := l.enrolmentAt(records[last].Index)
			if err != nil {
				return err
			}
			// Monitors would take those of a retired authority for forgeries.
			if !slices.ContainsFunc(earlier.Certificates, func(c attest.Certificate) bool { return !d.vouchesFor(c) }) {
				fresh, records[last].Replaced = append(earlier.Certificates, fresh...), uint64(d.now.Unix())
			}
		}
		for batch := range slices.Chunk(fresh, enrolments.MaxSeats) {
			entry := &logentry.Enrolment{Certificates: batch}
			data, err := logentry.Marshal(entry)
			if err != nil {
				return problem.New(problem.Malformed, "%v", err)
			}
			records = append(records, enrolments.RecordOf(entry, d.log(data)))
		}
		enrolments.Set(d.manifest, records)
		var value cryptobyte.Builder
		value.AddValue(seats.With(enrolled(d.manifest)))
		d.manifest.SetExtension(extensionEnrolled, value.BytesOrPanic())
		return nil
	})
}

func (d *draft) vouchesFor(c attest.Certificate) bool {
	return c.Fleet == d.root.Fleet && c.Seat < manifest.MaxSeats && slices.ContainsFunc(d.root.HardwareAuthorities, c.IssuedBy)
}

func (l *leader) enrolmentAt(index uint64) (*logentry.Enrolment, error) {
	data, err := l.term.Entry(index)
	if err != nil {
		return nil, problem.Unavailable
	}
	return enrolments.Parse(data)
}

// enrolment gives a platform the entry from which it proves its chip.
func (l *leader) enrolment(_ *http.Request, index uint64) ([]byte, error) {
	if !slices.ContainsFunc(enrolments.In(l.state.Load().manifest), func(r enrolments.Record) bool { return r.Index == index }) {
		return nil, problem.New(problem.NotFound, "the manifest lists no enrolment at entry %d", index)
	}
	data, err := l.term.Entry(index)
	if err != nil {
		return nil, problem.Unavailable
	}
	return data, nil
}

// checkEnrolled refuses a manifest whose approval has terms for hardware, and a seat whose chip is not in the log.
// Under a trust root that demands proofs, an entry that an earlier release logged and did not list is not enough.
func (d *draft) checkEnrolled(root *trustroot.Root) error {
	if !d.manifest.Approval.Has(manifest.AnnexHardware) {
		return nil
	}
	logged := enrolled(d.manifest)
	if root.DemandsLoggedChips() {
		logged = enrolments.In(d.manifest).Seats()
	}
	for _, p := range d.fleet.Approved() {
		if missing := p.Roster.Without(logged); missing.Len() > 0 {
			return problem.New(problem.Forbidden, "the log names no chip for seats %s: get the hardware authority's newest public files, and provision again", missing)
		}
	}
	return nil
}
