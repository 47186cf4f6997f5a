package plan

import (
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

// pastOrders is the simulation's own account of where a rollback may go. It is made from what an operator
// sees: the orders given, how each ended, and what the platforms are told to run. It reads none of the planner's notes.
//
//   - A release is trusted from when a rollout of it is done, until one halts or the operator rolls back from it. The first starts out trusted.
//   - A rollback of a rollout may go only to a release that was trusted when the rollout was ordered, and that every platform in service
//     was then told to run, apart from a minority that the rollout before had named as failed or behind. Otherwise it must be refused.
//   - It must not be refused if every machine served that release, and the rollout before was a finished one to it, or one from it that had a way back.
//   - Ordering the same release again changes none of this, and a rollback of a rollback goes where the first did, unless that one has halted.
//   - Once the last release has led, a rollback may be refused if a seat was added or the order repeated: some seats no longer show where they came from.
type pastOrders struct {
	trusted map[attest.Measurement]bool
	// back is the only release that a rollback may go to, or zero. due says that it must not be refused.
	back attest.Measurement
	due  bool
	// traced is the number of seats that the latest order found, or zero if it has been repeated.
	traced int
	// left is the release of the order before the latest one that named another.
	left attest.Measurement
}

func newPastOrders() pastOrders {
	return pastOrders{trusted: map[attest.Measurement]bool{releaseA: true}}
}

// pastWith returns the account as it will be if an order is taken.
func (s *sim) pastWith(order api.Rollout) pastOrders {
	past := s.past
	if order.Release == s.order.Release {
		past.traced = 0
		return past
	}
	past.traced = len(s.machines)
	past.trusted, past.left = maps.Clone(past.trusted), s.order.Release
	if order.Back {
		past.trusted[s.order.Release], past.back, past.due = false, order.Release, true
		return past
	}
	var named []attest.Seat
	if p := s.fleet.Progress(); p != nil && p.Phase == api.Done {
		named = slices.Concat(p.Failed, p.Behind)
	}
	told := map[attest.Measurement]int{}
	for i, seat := range s.fleet.Seats {
		if seat.Hold == "" && !slices.Contains(named, attest.Seat(i)) {
			told[s.fleet.Measurement(seat.Release)]++
		}
	}
	past.back, past.due = attest.Measurement{}, false
	for release, seats := range told {
		if len(told) == 1 && 2*seats > s.fleet.InService() && past.trusted[release] && release != order.Release {
			first := s.order.Release == attest.Measurement{}
			done := s.order.Release == release && s.phase == api.Done
			traceless := s.past.due && s.past.back == release && s.order.Release != release
			past.back, past.due = release, (first || done || traceless) && s.liveOn(release) == len(s.machines)
		}
	}
	return past
}

// checkWayBack holds the planner to the seventh statement.
func (s *sim) checkWayBack() {
	p := s.fleet.Progress()
	if p.Phase == api.Done || p.Phase == api.Halted {
		s.past.trusted[p.Release] = p.Phase == api.Done
	}
	if p.Phase == api.Halted && p.Release == s.past.back {
		if p.From != (attest.Measurement{}) {
			s.Fatalf("a rollback would go to %.1q, which has just halted", p.From[:])
		}
		return
	}
	if p.From != s.past.back && (s.past.due || p.From != attest.Measurement{}) {
		s.Fatalf("a rollback would go to %.1q, not %.1q", p.From[:], s.past.back[:])
	}
}

// checkWayBackAfterARestore rebuilds a copy of the fleet from the log, which must have the same way back.
// One from an earlier release's log may refuse a rollback, but may go nowhere else.
func (s *sim) checkWayBackAfterARestore() {
	if back := s.recovered(s.log...).Rollout.wayBack(); back != s.fleet.Rollout.wayBack() {
		s.Fatalf("after a restore, a rollback would go to release %d", back)
	}
	s.earlierLog = true
	f := s.recovered(s.log...)
	s.earlierLog = false
	if p := f.Progress(); p != nil && p.From != s.past.back && p.From != (attest.Measurement{}) {
		s.Fatalf("after a restore, a rollback would go to %.1q, not %.1q", p.From[:], s.past.back[:])
	}
}
