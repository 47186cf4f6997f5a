package plan

import (
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

// The acts in this file are runs of orders and faults that chance alone seldom puts together.

// finishRollout gives the latest rollout a fair time to end.
func (s *sim) finishRollout() {
	for began := s.now; s.fleet.Rollout.active() && s.now.Sub(began) < 15*time.Minute; {
		s.pass(5 * time.Second)
	}
}

// regret rolls a release out and back, and disturbs the rollback with hotfixes or a change of leader.
func (s *sim) regret() {
	for range 1 + s.rand.IntN(2) { // so that the good release may be the later one
		s.rollOut()
		s.finishRollout()
	}
	s.rollBack()
	if s.rand.IntN(3) == 0 {
		s.changeLeader(true)
		s.rollBack()
	}
	for range 1 + s.rand.IntN(3) {
		s.pass(s.pick(0, 5*time.Second, time.Minute))
		[]func(){s.rollOut, s.rollOut, s.elect}[s.rand.IntN(3)]()
	}
	s.rollBack()
}

// missRollout cuts a machine off for a whole rollout, and perhaps for the start of the next.
func (s *sim) missRollout() {
	i := s.rand.IntN(len(s.machines))
	s.tell("away", i)
	s.machines[i].dead, s.machines[i].download = true, 5*time.Second
	s.pass(20 * time.Second)
	s.rollOut()
	s.finishRollout()
	if s.rand.IntN(2) == 0 {
		s.rollOut()
	}
	s.pass(s.pick(0, 3*time.Minute))
	s.tell("back", i)
	s.machines[i].dead = false
}

// expectWayBack notes where a rollback must go after an order. It is given the order before that one, and whether that was under way.
func (s *sim) expectWayBack(last api.Rollout, overtaken bool) {
	switch {
	case s.order.Release == last.Release:
		return
	case overtaken && last.Back && last.Except == nil && s.fleet.InService() == len(s.machines) && !s.forgotten:
		s.refuge = last.Release
	}
	s.forgotten = false
	if from := s.fleet.Progress().From; s.fleet.Usable(s.fleet.Find(s.refuge)) && !s.order.Back && s.order.Release != s.refuge && from != s.refuge && from != (attest.Measurement{}) {
		s.Fatalf("a rollback would go to %.1q, though the fleet was on its way back to %.1q", from[:], s.refuge[:])
	}
}

// checkAbsent holds the planner to the fifth statement. It is given the fleet of before a step or an order.
func (s *sim) checkAbsent(before *Fleet) {
	if before.Rollout == nil || before.Rollout.Phase != api.Done || !s.fleet.Usable(before.Rollout.Target) || s.fleet.Rollout.Phase == api.Halted {
		return
	}
	for i, was := range before.Seats {
		m, seat := &s.machines[i], s.fleet.Seats[i]
		absent := s.now.Sub(m.longGoneAt) < 10*time.Second && !m.tried[s.fleet.Measurement(was.Release)]
		if absent && was.Move == restarting && (seat.Release != was.Release || seat.Move == waiting && seat.Was != was.Release) {
			s.Fatalf("seat %d missed a rollout, and may come back on the release before it", i)
		}
	}
}
