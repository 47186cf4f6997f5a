package check

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// The states of a seat.
const out, live, draining = 0, 1, 2

// maxSeats is the most that a manifest or a roster may name.
const maxSeats = 100_000

// A manifest holds only what the promises need: each seat's state and release, and the approval.
type manifest struct {
	seats   int
	palette []assignment
	packed  []byte
	// live counts the live seats that the approval covers.
	live int

	// A manifest without an approval has neither of these.
	approved []digest
	roster   roster
}

type assignment struct {
	state   uint8
	release digest
}

func readManifest(entry []byte) *manifest {
	var (
		count, colours uint8
		seats          uint32
		releases       []byte
	)
	s, ok := entryBody(entry, kindManifest)
	if !ok || !s.ReadUint8(&count) || !s.ReadBytes(&releases, int(count)*sha256.Size) || !s.ReadUint32(&seats) || !s.ReadUint8(&colours) {
		return nil
	}
	m := &manifest{seats: int(min(seats, maxSeats)), palette: make([]assignment, colours)}
	for i := range m.palette {
		var release uint8
		a := &m.palette[i]
		if !s.ReadUint8(&a.state) || !s.ReadUint8(&release) || a.state > draining || a.state != out && release >= count {
			return nil
		}
		if a.state != out {
			a.release = digest(releases[int(release)*sha256.Size:])
		}
	}
	if !s.ReadBytes(&m.packed, (m.seats*m.width()+7)/8) || !skipToExtensions(&s) || !m.readExtensions(s) {
		return nil
	}
	for seat := range uint32(m.seats) {
		if m.drawable(seat) {
			m.live++
		}
	}
	return m
}

func skipBytes(s *cryptobyte.String) bool { return s.ReadUint16LengthPrefixed(new(cryptobyte.String)) }

func skipList(s *cryptobyte.String, skipItem func(*cryptobyte.String) bool) bool {
	var count uint8
	ok := s.ReadUint8(&count)
	for ; ok && count > 0; count-- {
		ok = skipItem(s)
	}
	return ok
}

func skipping(size int) func(*cryptobyte.String) bool {
	return func(s *cryptobyte.String) bool { return s.Skip(size) }
}

// skipToExtensions passes over the keys, the ledger's epochs and the trust roots.
func skipToExtensions(s *cryptobyte.String) bool {
	key := func(s *cryptobyte.String) bool { return s.Skip(4) && skipBytes(s) && s.Skip(8+8) }
	epoch := func(s *cryptobyte.String) bool { return s.Skip(1+4) && skipList(s, skipping(2)) && s.Skip(2) }
	return key(s) && skipList(s, key) && key(s) && skipList(s, key) && skipList(s, epoch) && skipList(s, skipping(8))
}

// readExtensions takes the approval, which has the lowest type and so comes first.
func (m *manifest) readExtensions(s cryptobyte.String) bool {
	const typeApproval, serialAndExpiry = 1, 4 + 8
	var (
		extensions, approval, seats cryptobyte.String
		first                       uint8
	)
	if !s.ReadUint16LengthPrefixed(&extensions) {
		return false
	}
	if !extensions.ReadUint8(&first) || first != typeApproval {
		return true
	}
	return extensions.ReadUint16LengthPrefixed(&approval) && approval.Skip(serialAndExpiry) &&
		approval.ReadUint16LengthPrefixed(&seats) && m.roster.read(seats) &&
		skipList(&approval, func(s *cryptobyte.String) bool {
			m.approved = append(m.approved, digest{})
			return s.CopyBytes(m.approved[len(m.approved)-1][:])
		})
}

// width is the number of bits in an index into the palette.
func (m *manifest) width() int { return bits.Len(uint(max(len(m.palette), 1) - 1)) }

// seat has any seat that the manifest does not describe as out.
func (m *manifest) seat(seat uint32) assignment {
	if int(seat) >= m.seats {
		return assignment{}
	}
	colour, width := 0, m.width()
	for bit := int(seat) * width; bit < int(seat+1)*width; bit++ {
		colour = colour<<1 | int(m.packed[bit/8]>>(7-bit%8)&1)
	}
	if colour >= len(m.palette) {
		return assignment{}
	}
	return m.palette[colour]
}

func (m *manifest) drawable(seat uint32) bool {
	a := m.seat(seat)
	return a.state == live && m.roster.has(seat) && slices.Contains(m.approved, a.release)
}

// A roster has seat i in bit i mod 8 of byte i div 8.
type roster []byte

func (r *roster) read(s cryptobyte.String) bool {
	const runs, bitmap = 0, 1
	var form uint8
	if !s.ReadUint8(&form) || form > bitmap {
		return false
	}
	if form != runs {
		*r = roster(s)
		return true
	}
	for seat := uint64(0); !s.Empty(); {
		gap, gapOK := readVarint(&s)
		length, lengthOK := readVarint(&s)
		if !gapOK || !lengthOK || seat+gap+length > maxSeats {
			return false
		}
		seat += gap
		for end := seat + length; seat < end; seat++ {
			*r = append(*r, make([]byte, max(int(seat/8)+1-len(*r), 0))...)
			(*r)[seat/8] |= 1 << (seat % 8)
		}
	}
	return true
}

func readVarint(s *cryptobyte.String) (uint64, bool) {
	value, size := binary.Uvarint(*s)
	return value, size > 0 && value <= maxSeats && s.Skip(size)
}

func (r roster) has(seat uint32) bool { return int(seat/8) < len(r) && r[seat/8]>>(seat%8)&1 == 1 }

func (r roster) size() (seats int) {
	for _, b := range r {
		seats += bits.OnesCount8(b)
	}
	return seats
}

// floor is 60% of the roster, rounded up.
func (r roster) floor() int { return (6*r.size() + 9) / 10 }
