package topology

import (
	"fmt"
	"strconv"
	"strings"
)

// MaxSeats bounds seat numbers, so that a slip of the finger is an error and not a fleet.
const MaxSeats = 1 << 16

// Seats is a list of seat numbers, written as ranges: "0-99, 250". A seat's place in the list
// sets its node's port, so new seats go at the end.
type Seats []uint32

// MarshalText implements encoding.TextMarshaler.
func (s Seats) MarshalText() ([]byte, error) {
	var parts []string
	for len(s) > 0 {
		n := 1
		for n < len(s) && s[n] == s[n-1]+1 {
			n++
		}
		if n == 1 {
			parts = append(parts, fmt.Sprint(s[0]))
		} else {
			parts = append(parts, fmt.Sprintf("%d-%d", s[0], s[n-1]))
		}
		s = s[n:]
	}
	return []byte(strings.Join(parts, ", ")), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Seats) UnmarshalText(text []byte) error {
	*s = nil
	for part := range strings.SplitSeq(string(text), ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(strings.TrimSpace(from), 10, 32)
		last, err2 := strconv.ParseUint(strings.TrimSpace(to), 10, 32)
		if err1 != nil || err2 != nil || last < first || last >= MaxSeats || len(*s) >= MaxSeats {
			return fmt.Errorf(`%q is not a list of seats below %d, such as "0-99, 250"`, text, MaxSeats)
		}
		for seat := first; seat <= last; seat++ {
			*s = append(*s, uint32(seat))
		}
	}
	return nil
}
