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
	// pools has the approval's own first. Without an approval, that one is empty.
	pools []pool
}

type pool struct {
	approved []digest
	roster   roster
	least    int
	shifts   *schedule // nil if it has none
	// live counts the live seats that the approval covers.
	live int
}

// pool returns an empty one if the manifest has none at that place.
func (m *manifest) pool(place int) *pool {
	if place >= len(m.pools) {
		return new(pool)
	}
	return &m.pools[place]
}

func (p *pool) floor() int { return max(p.least, p.roster.floor()) }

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
	m := &manifest{seats: int(min(seats, maxSeats)), palette: make([]assignment, colours), pools: make([]pool, 1)}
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
	for i := range m.pools {
		m.countLive(&m.pools[i])
	}
	return m
}

func (m *manifest) countLive(p *pool) {
	for seat := range uint32(m.seats) {
		if m.drawable(seat, p) {
			p.live++
		}
	}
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

// readExtensions takes the approval and its annex.
func (m *manifest) readExtensions(s cryptobyte.String) bool {
	const typeApproval, typeAnnex, serialAndExpiry = 1, 4, 4 + 8
	var extensions, value, seats cryptobyte.String
	ok := s.ReadUint16LengthPrefixed(&extensions)
	for ok && !extensions.Empty() {
		var kind uint8
		ok = extensions.ReadUint8(&kind) && extensions.ReadUint16LengthPrefixed(&value)
		switch first := &m.pools[0]; {
		case ok && kind == typeApproval:
			ok = value.Skip(serialAndExpiry) && value.ReadUint16LengthPrefixed(&seats) && first.roster.read(seats) && readDigests(&value, &first.approved)
		case ok && kind == typeAnnex:
			ok = m.readPools(value)
		}
	}
	return ok
}

func readDigests(s *cryptobyte.String, list *[]digest) bool {
	return skipList(s, func(s *cryptobyte.String) bool {
		*list = append(*list, digest{})
		return s.CopyBytes((*list)[len(*list)-1][:])
	})
}

func skipText(s *cryptobyte.String) bool { return s.ReadUint8LengthPrefixed(new(cryptobyte.String)) }

// readPools takes an annex's sections for pools and shifts, if it has them.
func (m *manifest) readPools(s cryptobyte.String) bool {
	const countTypeAndLength, typeHardware = 1 + 1 + 4, 3
	if len(s) > 1 && s[1] == typeHardware {
		return true
	}
	releases, place := slices.Clone(m.pools[0].approved), 0
	region := func(s *cryptobyte.String) bool { return skipText(s) && s.Skip(8) }
	sections := s[:min(len(s), 1)]
	ok := s.Skip(countTypeAndLength) && readDigests(&s, &releases) && skipList(&s, region) && skipList(&s, func(s *cryptobyte.String) bool {
		if place++; place > 1 {
			m.pools = append(m.pools, pool{})
		}
		p, least := &m.pools[place-1], uint32(0)
		ok := skipText(s) && skipList(s, skipText) && s.Skip(1) && s.ReadUint24(&least)
		p.least = int(least)
		return ok && (place == 1 || p.readSeats(s, releases))
	})
	return ok && (sections[0] == 1 || m.readShifts(s))
}

func (p *pool) readSeats(s *cryptobyte.String, releases []digest) bool {
	var seats cryptobyte.String
	return s.ReadUint16LengthPrefixed(&seats) && p.roster.read(seats) && skipList(s, func(s *cryptobyte.String) bool {
		var place uint8
		if !s.ReadUint8(&place) || int(place) >= len(releases) {
			return false
		}
		p.approved = append(p.approved, releases[place])
		return true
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

func (m *manifest) drawable(seat uint32, p *pool) bool {
	a := m.seat(seat)
	return a.state == live && p.roster.has(seat) && slices.Contains(p.approved, a.release)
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
			r.add(uint32(seat))
		}
	}
	return true
}

func readVarint(s *cryptobyte.String) (uint64, bool) {
	value, size := binary.Uvarint(*s)
	return value, size > 0 && value <= maxSeats && s.Skip(size)
}

func (r *roster) add(seat uint32) {
	*r = append(*r, make([]byte, max(int(seat/8)+1-len(*r), 0))...)
	(*r)[seat/8] |= 1 << (seat % 8)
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
