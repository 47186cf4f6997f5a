// Package enrolments keeps the manifest's list of the log entries that name seats' chips.
//
// The manifest holds a Merkle root over each such entry's certificates, and a seat's quote holds its path to one of them.
// Monitors check each root against its entry, so a phone that checks the path accepts no chip that they have not seen.
// An entry never changes, so no path goes stale when other seats are enrolled.
package enrolments

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/wire/codec"
)

// MaxSeats bounds the certificates of a listed entry, so that a path has seven hashes at most and fits in a bundle.
const MaxSeats = 128

// extension holds all of each Record but its root, in the order of manifest.ExtensionChips. Phones do not read it.
const extension manifest.ExtensionType = 38

// A Record lists one entry.
type Record struct {
	Root  tlog.Hash
	Index uint64
	Seats manifest.Roster
	// Replaced is when the next record took over these seats, in seconds since 1970, or 0.
	Replaced uint64
}

// Records are oldest first.
type Records []Record

// In returns those that m lists.
func In(m *manifest.Manifest) (all Records) {
	roots, rest := cryptobyte.String(m.Extension(manifest.ExtensionChips)), cryptobyte.String(m.Extension(extension))
	for r := (Record{}); roots.CopyBytes(r.Root[:]) && rest.ReadUint64(&r.Index) && r.Seats.Read(&rest) && rest.ReadUint64(&r.Replaced); {
		all = append(all, r)
	}
	return all
}

// Set has m list the records.
func Set(m *manifest.Manifest, all Records) {
	var roots []byte
	var rest cryptobyte.Builder
	for _, r := range all {
		roots = append(roots, r.Root[:]...)
		rest.AddUint64(r.Index)
		rest.AddValue(r.Seats)
		rest.AddUint64(r.Replaced)
	}
	m.SetExtension(manifest.ExtensionChips, roots)
	m.SetExtension(extension, rest.BytesOrPanic())
}

// Seats returns all that are enrolled.
func (all Records) Seats() (seats manifest.Roster) {
	for _, r := range all {
		seats = seats.With(r.Seats)
	}
	return seats
}

// Of returns the newest record of a seat.
func (all Records) Of(seat attest.Seat) (Record, bool) {
	for _, r := range slices.Backward(all) {
		if r.Seats.Has(seat) {
			return r, true
		}
	}
	return Record{}, false
}

// Live leaves out the records that were replaced so long ago that no valid quote leads to them.
func (all Records) Live(now time.Time) Records {
	return slices.DeleteFunc(slices.Clone(all), func(r Record) bool {
		return r.Replaced != 0 && now.Sub(time.Unix(int64(r.Replaced), 0)) > 2*attest.MaxCheckpointAge
	})
}

// RecordOf returns the record of an entry that is logged at index.
func RecordOf(e *logentry.Enrolment, index uint64) Record {
	seats := make([]attest.Seat, len(e.Certificates))
	for i, c := range e.Certificates {
		seats[i] = c.Seat
	}
	return Record{Root: Root(e), Index: index, Seats: manifest.NewRoster(seats...)}
}

func tree(e *logentry.Enrolment) (hashes tiles.Hashes) {
	for _, c := range e.Certificates {
		hashes = hashes.Append(tlog.RecordHash(c.ChipBody()))
	}
	return hashes
}

// Root returns the Merkle root of an entry's certificates.
func Root(e *logentry.Enrolment) tlog.Hash { return tree(e).Tree(uint64(len(e.Certificates))).Root }

// Parse reads a log entry that must be an enrolment.
func Parse(data []byte) (*logentry.Enrolment, error) {
	entry, err := logentry.Parse(data)
	e, ok := entry.(*logentry.Enrolment)
	if err == nil && !ok {
		err = errors.New("the log entry is no enrolment")
	}
	return e, err
}

// Prove returns a quote's ChipProof, or nil if the entry gives the certificate's seat another key or chip, or none.
func Prove(e *logentry.Enrolment, c attest.Certificate) []byte {
	place := slices.IndexFunc(e.Certificates, func(o attest.Certificate) bool { return o.Seat == c.Seat && o.RootKey == c.RootKey && o.Chip == c.Chip })
	path, err := tlog.ProveRecord(int64(len(e.Certificates)), int64(place), tree(e))
	if err != nil {
		return nil
	}
	b := cryptobyte.NewBuilder([]byte{uint8(place), uint8(len(e.Certificates))})
	codec.AddProof(b, path)
	return b.BytesOrPanic()
}
