package check

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/drill/record"
)

const weekHours = 7 * 24

// A schedule says how many of a pool's seats serve in each hour of the week.
type schedule struct {
	drain time.Duration
	seats []int // by hour
	ring  []uint32
}

// readShifts takes an annex's second section, if that is the one for shifts.
func (m *manifest) readShifts(s cryptobyte.String) bool {
	const typeShifts, typeAndLength = 2, 1 + 4
	if len(s) == 0 || s[0] != typeShifts {
		return true
	}
	var zones []roster
	zone := func(s *cryptobyte.String) bool {
		var seats cryptobyte.String
		zones = append(zones, nil)
		return s.ReadUint16LengthPrefixed(&seats) && zones[len(zones)-1].read(seats)
	}
	return s.Skip(typeAndLength) && skipList(&s, zone) && skipList(&s, func(s *cryptobyte.String) bool {
		var place uint8
		var minutes uint16
		if !s.ReadUint8(&place) || !s.ReadUint16(&minutes) {
			return false
		}
		p := m.pool(int(place))
		p.shifts = &schedule{drain: time.Duration(minutes) * time.Minute, ring: ringOf(p.roster, zones)}
		return skipList(s, p.shifts.readRun) && len(p.shifts.seats) == weekHours && len(p.shifts.ring) > 0
	})
}

func (sc *schedule) readRun(s *cryptobyte.String) bool {
	var hours uint8
	var seats uint32
	ok := s.ReadUint8(&hours) && s.ReadUint24(&seats)
	sc.seats = append(sc.seats, slices.Repeat([]int{min(int(seats), len(sc.ring))}, int(hours))...)
	return ok
}

func ringOf(r roster, zones []roster) (ring []uint32) {
	byZone, position := map[int][]uint32{}, map[uint32]uint64{}
	for seat := range uint32(8 * len(r)) {
		if r.has(seat) {
			zone := slices.IndexFunc(zones, func(z roster) bool { return z.has(seat) })
			ring, byZone[zone] = append(ring, seat), append(byZone[zone], seat)
		}
	}
	for _, seats := range byZone {
		for k, seat := range seats {
			position[seat] = uint64(2*k+1) << 32 / uint64(len(seats))
		}
	}
	slices.SortStableFunc(ring, func(a, b uint32) int { return cmp.Compare(position[a], position[b]) })
	return ring
}

// shift returns the seats that serve in the hour of t.
func (sc *schedule) shift(t time.Time) (r roster) {
	hour := int(t.Sub(time.Date(1969, 12, 29, 0, 0, 0, 0, time.UTC)) / time.Hour)
	first := 0
	for h, seats := range sc.seats {
		times := (hour + weekHours - h) / weekHours // that this hour of the week has begun
		first += times * max(sc.seats[(h+weekHours-1)%weekHours]-seats, 0)
	}
	for i := range sc.seats[hour%weekHours] {
		r.add(sc.ring[(first+i)%len(sc.ring)])
	}
	return r
}

// viewTimes returns the earliest and the latest time in any view that a question which was asked at t can use.
func viewTimes(t time.Time) [2]time.Time {
	return [2]time.Time{t.Add(-10 * time.Minute), t.Add(5 * time.Minute)}
}

// shiftsAround returns the shifts that phones draw from at a question's viewTimes, or nil if its pool has none.
func (c *checker) shiftsAround(q *record.Question) (earliest, latest roster) {
	for m := range c.log.since(1) {
		if sc, at := m.pool(q.Pool).shifts, viewTimes(c.run.Start.Add(q.At)); sc != nil {
			return sc.shift(at[0].Add(sc.drain)), sc.shift(at[1].Add(sc.drain))
		}
	}
	return nil, nil
}

// inService returns the pool with each roster that a phone may have drawn from for a question that it asked at t. That is the shift
// of its view's time, which may be some minutes off, or an earlier one while that is under its floor.
func (m *manifest) inService(place int, t time.Time) (pools []*pool) {
	p := m.pool(place)
	if p.shifts == nil {
		return []*pool{p}
	}
	for _, viewed := range viewTimes(t) {
		for back := range 26 {
			shift := &pool{approved: p.approved, least: p.least, roster: p.shifts.shift(viewed.Add(p.shifts.drain - time.Duration(back)*time.Hour))}
			m.countLive(shift)
			if pools = append(pools, shift); shift.live >= shift.floor() {
				break
			}
		}
	}
	return pools
}
