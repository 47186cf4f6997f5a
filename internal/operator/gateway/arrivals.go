package gateway

import (
	"context"
	"maps"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A seat goes live when the controller has just heard that its node is ready, and phones may draw it
// before this gateway has its address, a connection, or even the manifest. A refusal would cost them
// a redraw, so for a short time their requests wait.
const (
	// arrivalTime is how long after going live a seat that has not been reached is still expected.
	arrivalTime = 5 * time.Second
	// arrivalWait is the longest that one request waits for it, and arrivalPoll how often it looks.
	arrivalWait, arrivalPoll = 2 * time.Second, 5 * time.Millisecond
)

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
	s.arriving.Lock()
	defer s.arriving.Unlock()
	latest, now := s.log.Latest(), time.Now()
	if latest == nil {
		return nil, nil
	}
	m := latest.Manifest()
	if m == s.noted && now.Sub(s.notedAt) < arrivalPoll {
		return m, s.expected
	}
	expected := map[attest.Seat]time.Time{}
	maps.Copy(expected, s.expected)
	for i := 0; m != s.noted && s.noted != nil && i < len(m.Seats); i++ {
		if number := attest.Seat(i); listed(m, number) && !listed(s.noted, number) {
			expected[number] = now.Add(arrivalTime)
			if seat := s.get(number); seat != nil {
				seat.dialAfresh()
			}
		}
	}
	maps.DeleteFunc(expected, func(number attest.Seat, until time.Time) bool {
		return now.After(until) || !listed(m, number) || s.serving(number)
	})
	s.noted, s.notedAt, s.expected = m, now, expected
	return m, expected
}

// await gives a seat that cannot be reached its chance.
func (s *seats) await(number attest.Seat) {
	m, expected := s.arrivals()
	if !listed(m, number) {
		_ = s.log.Refresh(context.Background()) // without an answer, the manifest at hand decides
		_, expected = s.arrivals()
	}
	if _, ok := expected[number]; !ok {
		if seat := s.get(number); seat != nil {
			seat.await()
		}
		return
	}
	for deadline := time.Now().Add(arrivalWait); !s.serving(number) && time.Now().Before(deadline); time.Sleep(arrivalPoll) {
		if seat := s.get(number); seat != nil {
			seat.hasten()
		}
	}
}
