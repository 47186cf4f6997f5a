package pool

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	// WeekHours is the length of a schedule, which begins on Monday at 00:00 UTC.
	WeekHours = 7 * 24
	// MaxDrain leaves an hour's shift time to begin and end.
	MaxDrain = 40 * time.Minute
)

// Shifts say how many of a pool's seats are in service in each hour of the week.
//
// The seats stand in a ring, with the zones interleaved, and a shift is a stretch of it. A larger shift adds the next seats, and
// a smaller one drops those that have served longest. So nobody chooses, and each shift contains the last or lies within it.
type Shifts struct {
	// Drain is how long before its hour a shift is drawn from, and so how long the seats that it drops keep their chats.
	Drain time.Duration
	Runs  []Run

	ring []attested.Seat
}

// A Run is some hours with the same number of seats in service.
type Run struct{ Hours, Seats int }

// shift returns the seats in service in the hour of t.
func (s *Shifts) shift(t time.Time) manifest.Roster {
	hour := max(t.Unix(), 0)/3600 + 3*24 // 1970 began on a Thursday.
	var first, seats, droppedEachWeek int64
	ring, left := int64(len(s.ring)), hour%WeekHours
	before := min(int64(s.Runs[len(s.Runs)-1].Seats), ring)
	for _, run := range s.Runs {
		size := min(int64(run.Seats), ring)
		if droppedEachWeek += max(before-size, 0); left >= 0 {
			first, seats = droppedEachWeek, size
		}
		before, left = size, left-int64(run.Hours)
	}
	first = (first + hour/WeekHours*droppedEachWeek) % ring
	return manifest.NewRoster(slices.Concat(s.ring[first:], s.ring[:first])[:seats]...)
}

// At returns the pool with only the seats that are drawn at a time in its roster.
func (p Pool) At(t time.Time) Pool {
	if p.Shifts != nil {
		p.Rostered, p.Roster, p.leaving = t, p.Shifts.shift(t.Add(p.Shifts.Drain)), p.Shifts.shift(t)
	}
	return p
}

// Under is At for a manifest that the witnesses cosigned at t. If that lacks too many of a shift's new seats,
// as when the log is down or machines have not started, it returns the smaller shift before. Its Size is that of the shift that is due.
func (p Pool) Under(m *manifest.Manifest, t time.Time) Pool {
	due := p.At(t)
	for shift, hours := due, 1; p.Shifts != nil && hours <= 25; hours++ {
		if shift.Live(m) >= shift.Floor() {
			shift.leaving, shift.due = due.leaving, due.Roster.Len()
			return shift
		}
		earlier := p.At(t.Add(-time.Duration(hours) * time.Hour))
		if earlier.Roster.Without(shift.Roster).Len() > 0 {
			break
		}
		shift = earlier
	}
	return due
}

// Size returns how many seats the app team has put in service.
func (p Pool) Size() int { return max(p.due, p.Roster.Len()) }

func (s *Shifts) validate(leastLive int) error {
	hours := 0
	for _, run := range s.Runs {
		if hours += run.Hours; run.Hours < 1 || run.Seats < leastLive {
			return fmt.Errorf("each shift needs an hour or more, and at least %d seats", leastLive)
		}
	}
	if hours != WeekHours || s.Drain <= 0 || s.Drain > MaxDrain || s.Drain%time.Minute != 0 {
		return fmt.Errorf("its shifts must fill the week, and drain for whole minutes, up to %v", MaxDrain)
	}
	return nil
}

// readShifts reads what drafting.MarshalShifts wrote: the zones, and then one or more pools in their order.
func (t *Table) readShifts(s cryptobyte.String) bool {
	last := -1
	return codec.ReadList(&s, &t.Zones, func(s *cryptobyte.String, zone *manifest.Roster) bool { return zone.Read(s) }) &&
		codec.ReadList(&s, new([]uint8), func(s *cryptobyte.String, place *uint8) bool {
			var minutes uint16
			if !s.ReadUint8(place) || int(*place) <= last || int(*place) >= len(t.Pools) || !s.ReadUint16(&minutes) {
				return false
			}
			last = int(*place)
			p := &t.Pools[last]
			p.Shifts = &Shifts{Drain: time.Duration(minutes) * time.Minute, ring: interleave(p.Roster, t.Zones)}
			return codec.ReadList(s, &p.Shifts.Runs, func(s *cryptobyte.String, r *Run) bool {
				var word uint32
				ok := s.ReadUint32(&word)
				r.Hours, r.Seats = int(word>>24), int(word&(1<<24-1))
				return ok
			})
		}) && last >= 0 && s.Empty()
}

// interleave orders a roster so that every stretch has each zone's share. The seats that are in no zone count as one more.
func interleave(roster manifest.Roster, zones []manifest.Roster) []attested.Seat {
	ring := roster.Seats()
	_, end := roster.Span()
	position := make([]uint64, end)
	for _, zone := range append(slices.Clip(zones), roster) {
		rest := roster.Without(zone)
		seats := roster.Without(rest).Seats()
		for k, seat := range seats {
			position[seat] = uint64(2*k+1) << 32 / uint64(len(seats))
		}
		roster = rest
	}
	slices.SortFunc(ring, func(a, b attested.Seat) int { return cmp.Or(cmp.Compare(position[a], position[b]), cmp.Compare(a, b)) })
	return ring
}
