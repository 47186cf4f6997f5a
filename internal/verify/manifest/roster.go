package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"strconv"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A Roster is a set of seats. It never changes, and == compares two.
// Its text form is a list such as "0-9,12".
type Roster struct {
	// bitmap has seat i in bit i%8 of byte i/8. Its last byte is never zero.
	bitmap string
}

// NewRoster returns the set of the given seats, leaving out any from MaxSeats up.
func NewRoster(seats ...attested.Seat) Roster {
	var b bitmap
	for _, seat := range seats {
		if seat < MaxSeats {
			b.add(uint64(seat), 1)
		}
	}
	return Roster{string(b)}
}

// FirstSeats returns the set of seats 0 to n-1.
func FirstSeats(n int) Roster {
	var b bitmap
	b.add(0, uint64(min(max(n, 0), MaxSeats)))
	return Roster{string(b)}
}

type bitmap []byte

func (b *bitmap) add(first, count uint64) {
	for seat := first; seat < first+count; seat++ {
		for uint64(len(*b)) <= seat/8 {
			*b = append(*b, 0)
		}
		(*b)[seat/8] |= 1 << (seat % 8)
	}
}

// Has reports whether seat is in r.
func (r Roster) Has(seat attested.Seat) bool {
	return int(seat/8) < len(r.bitmap) && r.bitmap[seat/8]&(1<<(seat%8)) != 0
}

// Len returns the number of seats in r.
func (r Roster) Len() int {
	n := 0
	for i := range len(r.bitmap) {
		n += bits.OnesCount8(r.bitmap[i])
	}
	return n
}

// Floor returns 60% of r's seats, rounded up, so that one zone of three may fail.
func (r Roster) Floor() int { return (r.Len()*6 + 9) / 10 }

// Seats returns r's seats in order.
func (r Roster) Seats() []attested.Seat {
	var seats []attested.Seat
	for first, count := range r.runs() {
		for i := range count {
			seats = append(seats, attested.Seat(first+i))
		}
	}
	return seats
}

// Span returns bounds on r's seats: none is under from, and all are under to.
func (r Roster) Span() (from, to int) {
	return 8 * (len(r.bitmap) - len(strings.TrimLeft(r.bitmap, "\x00"))), 8 * len(r.bitmap)
}

// With returns the seats that are in r or in other.
func (r Roster) With(other Roster) Roster { return NewRoster(append(r.Seats(), other.Seats()...)...) }

// Without returns the seats that are in r and not in other.
func (r Roster) Without(other Roster) Roster {
	b := []byte(r.bitmap)
	for i := range min(len(b), len(other.bitmap)) {
		b[i] &^= other.bitmap[i]
	}
	return Roster{strings.TrimRight(string(b), "\x00")}
}

// runs yields the first seat and the length of each run of consecutive seats.
func (r Roster) runs() iter.Seq2[uint64, uint64] {
	return func(yield func(first, count uint64) bool) {
		var count uint64
		for seat := range uint64(len(r.bitmap))*8 + 1 {
			if r.Has(attested.Seat(seat)) {
				count++
				continue
			}
			if count > 0 && !yield(seat-count, count) {
				return
			}
			count = 0
		}
	}
}

// The two binary forms of a roster. The shorter is the only valid one, and
// runs win a tie.
const (
	formRuns   = 0 // for each run, two varints: the gap before it, and its length
	formBitmap = 1
)

// Encode returns the shorter of r's two forms.
func (r Roster) Encode() []byte {
	data := []byte{formRuns}
	var end uint64
	for first, count := range r.runs() {
		data = binary.AppendUvarint(data, first-end)
		data = binary.AppendUvarint(data, count)
		end = first + count
	}
	if len(data) > 1+len(r.bitmap) {
		return append([]byte{formBitmap}, r.bitmap...)
	}
	return data
}

// Marshal implements cryptobyte.MarshalingValue. It writes r after its length.
func (r Roster) Marshal(b *cryptobyte.Builder) error {
	codec.AddBytes(b, r.Encode())
	return nil
}

// Read reads what Marshal wrote.
func (r *Roster) Read(s *cryptobyte.String) (ok bool) {
	var data []byte
	if ok = codec.ReadBytes(s, &data); ok {
		*r, ok = DecodeRoster(data)
	}
	return ok
}

// DecodeRoster reads what Encode wrote.
func DecodeRoster(data []byte) (r Roster, ok bool) {
	switch {
	case len(data) == 0 || len(data) > 1+MaxSeats/8:
		return r, false
	case data[0] == formBitmap:
		r.bitmap = strings.TrimRight(string(data[1:]), "\x00")
	default:
		r = decodeRuns(data[1:])
	}
	return r, string(r.Encode()) == string(data)
}

// decodeRuns stops at the first malformed run, so that the result encodes differently.
func decodeRuns(data []byte) Roster {
	var b bitmap
	var end uint64
	for {
		gap, n := binary.Uvarint(data)
		if n <= 0 || gap > MaxSeats {
			break
		}
		count, m := binary.Uvarint(data[n:])
		if m <= 0 || count > MaxSeats || end+gap+count > MaxSeats {
			break
		}
		b.add(end+gap, count)
		end += gap + count
		data = data[n+m:]
	}
	return Roster{string(b)}
}

func (r Roster) String() string {
	var parts []string
	for first, count := range r.runs() {
		part := strconv.FormatUint(first, 10)
		if count > 1 {
			part += "-" + strconv.FormatUint(first+count-1, 10)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (r Roster) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. The ranges must not overlap.
func (r *Roster) UnmarshalText(text []byte) error {
	var b bitmap
	var total uint64
	for part := range strings.FieldsFuncSeq(string(text), func(c rune) bool { return c == ',' || c == ' ' }) {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.ParseUint(from, 10, 32)
		last, lastErr := strconv.ParseUint(to, 10, 32)
		if firstErr != nil || lastErr != nil || first > last || last >= MaxSeats {
			return fmt.Errorf("%q is not a seat under %d, or a range such as 10-19", part, MaxSeats)
		}
		total += last - first + 1
		if total > MaxSeats {
			break
		}
		b.add(first, last-first+1)
	}
	parsed := Roster{string(b)}
	if uint64(parsed.Len()) != total {
		return errors.New("the list of seats names one twice")
	}
	*r = parsed
	return nil
}
