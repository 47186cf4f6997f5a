package manifest

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/wire/codec"
)

// MaxSeats bounds a fleet.
const MaxSeats = 100_000

// A State says what phones may do with a seat.
type State uint8

// The states of a seat.
const (
	Out      State = iota // neither drawn nor sealed to
	Live                  // drawn and sealed to
	Draining              // not drawn, but still sealed to
)

func (s State) String() string {
	if s > Draining {
		return fmt.Sprintf("state %d", uint8(s))
	}
	return [...]string{"out", "live", "draining"}[s]
}

// A SeatEntry is one seat's state and the one release that it must run.
type SeatEntry struct {
	State State
	// Release indexes Manifest.Releases. It is 0 for a seat that is out.
	Release uint8
}

// Seat returns a seat's state and release. A seat that is out, or that the
// manifest does not have, has no release.
func (m *Manifest) Seat(seat attested.Seat) (State, attested.Measurement) {
	if uint64(seat) >= uint64(len(m.Seats)) || m.Seats[seat].State == Out {
		return Out, attested.Measurement{}
	}
	return m.Seats[seat].State, m.Releases[m.Seats[seat].Release]
}

func validateSeats(seats []SeatEntry, releases int) error {
	if len(seats) > MaxSeats {
		return fmt.Errorf("manifest has %d seats, over the limit of %d", len(seats), MaxSeats)
	}
	for seat, e := range seats {
		if e != (SeatEntry{}) && (e.State == Out || e.State > Draining || int(e.Release) >= releases) {
			return fmt.Errorf("manifest has seat %d as %s on release %d of %d", seat, e.State, e.Release, releases)
		}
	}
	return nil
}

// Seats are stored as a sorted palette of the entries in use, and for each seat
// an index into it of as few bits as will do, first seat in the highest bits.
// A steady fleet costs at most a bit a seat, and a rollout three.

// CompareSeats gives the order of the palette.
func CompareSeats(a, b SeatEntry) int {
	return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.Release, b.Release))
}

// IndexWidth returns how many bits an index into a palette has.
func IndexWidth(palette []SeatEntry) uint { return uint(bits.Len(uint(max(len(palette)-1, 0)))) }

func readSeats(s *cryptobyte.String, seats *[]SeatEntry) bool {
	var count uint32
	var palette []SeatEntry
	if !s.ReadUint32(&count) || count > MaxSeats || !codec.ReadList(s, &palette, func(s *cryptobyte.String, e *SeatEntry) bool {
		return s.ReadUint8((*uint8)(&e.State)) && s.ReadUint8(&e.Release)
	}) {
		return false
	}
	for i := 1; i < len(palette); i++ {
		if CompareSeats(palette[i-1], palette[i]) >= 0 {
			return false
		}
	}
	var packed []byte
	width := IndexWidth(palette)
	if !s.ReadBytes(&packed, int((uint(count)*width+7)/8)) {
		return false
	}
	if count == 0 {
		return len(palette) == 0
	}

	var used [256]bool
	var pending, held uint
	out := make([]SeatEntry, count)
	for i := range out {
		if held < width {
			pending, held, packed = pending<<8|uint(packed[0]), held+8, packed[1:]
		}
		held -= width
		index := uint8(pending >> held & (1<<width - 1))
		if int(index) >= len(palette) {
			return false
		}
		out[i], used[index] = palette[index], true
	}
	*seats = out
	return pending&(1<<held-1) == 0 && !slices.Contains(used[:len(palette)], false)
}
