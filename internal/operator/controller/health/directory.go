package health

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A directory remembers how the seats' places have changed, so that a gateway fetches only the changes.
type directory struct {
	// version is the sum of the places' digests. Two leaders that know the same places have the same version,
	// so a change of leader makes no gateway fetch anything.
	version uint64
	// moves holds the latest changes, oldest first.
	moves []move
}

// A move is a change of one seat's place, which ended the version before.
type move struct {
	seat   attest.Seat
	before uint64
}

func digest(p api.Place) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", p.Seat, p.Addr, p.Zone))
	return binary.BigEndian.Uint64(sum[:])
}

func (r *record) place() api.Place { return api.Place{Seat: r.Seat, Addr: r.Addr, Zone: r.zone} }

// notePlace is called before a heartbeat replaces the place in r.
func (t *Table) notePlace(r *record, to api.Place) {
	d, known := &t.directory, !r.heardAt.IsZero()
	if known && r.place() == to {
		return
	}
	if len(d.moves) >= 2*len(t.seats) {
		d.moves = slices.Delete(d.moves, 0, len(t.seats)) // so many changes are no shorter than the whole
	}
	d.moves = append(d.moves, move{to.Seat, d.version})
	if d.version += digest(to); known {
		d.version -= digest(r.place())
	}
}

// DirectoryVersion changes whenever Places does.
func (t *Table) DirectoryVersion() uint64 { return t.directory.version }

// Places returns the place of every seat that has been heard of.
func (t *Table) Places() []api.Place {
	places := make([]api.Place, 0, len(t.seats))
	for i := range t.seats {
		if r := &t.seats[i]; !r.heardAt.IsZero() {
			places = append(places, r.place())
		}
	}
	return places
}

// PlacesSince returns the places that have changed since the directory had a version, if the table remembers that version.
func (t *Table) PlacesSince(version uint64) (places []api.Place, remembered bool) {
	var moved []attest.Seat
	for i, at := len(t.directory.moves), t.directory.version; at != version; {
		if i--; i < 0 {
			return nil, false
		}
		m := t.directory.moves[i]
		moved, at = append(moved, m.seat), m.before
	}
	for _, seat := range manifest.NewRoster(moved...).Seats() {
		places = append(places, t.seats[seat].place())
	}
	return places, true
}
