package gateway

import (
	"maps"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// arrivalTime is how long after going live a seat that has not been reached is still expected.
// A seat goes live once most gateways reach it, and the others then hurry to.
const arrivalTime = 5 * time.Second

func listed(m *manifest.Manifest, number attest.Seat) bool {
	return m != nil && uint64(number) < uint64(len(m.Seats)) && m.Seats[number].State != manifest.Out
}

func (s *seats) serving(number attest.Seat) bool {
	seat := s.get(number)
	return seat != nil && seat.serving() != nil
}

// arrivals takes in the latest manifest, and returns it with the seats that are expected, and until when.
// Those of the first manifest are no news: a starting gateway tries them before it takes requests.
func (s *seats) arrivals() (*manifest.Manifest, map[attest.Seat]time.Time) {
	latest, now := s.log.Latest(), time.Now()
	if latest == nil {
		return nil, nil
	}
	m := s.region.narrow(latest.Manifest())
	for i := 0; m != s.noted && s.noted != nil && i < len(m.Seats); i++ {
		if number := attest.Seat(i); listed(m, number) && !listed(s.noted, number) {
			s.expected[number] = now.Add(arrivalTime)
			if seat := s.get(number); seat != nil {
				seat.dialAfresh()
			}
		}
	}
	maps.DeleteFunc(s.expected, func(number attest.Seat, until time.Time) bool {
		return now.After(until) || !listed(m, number) || s.serving(number)
	})
	s.noted = m
	return m, s.expected
}
