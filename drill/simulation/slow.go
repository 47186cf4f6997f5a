package simulation

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
)

// stutter is no entry of faults, from which Draw picks: it shows only in a pool that is large enough for a seat to rest.
const stutter Action = "stutter"

// A large layout is one pool of largeSeats on largePlatforms. One of its seats may rest.
const (
	large                      Layout = "large"
	largeSeats, largePlatforms        = 52, 13
)

// crowd is how many more users a large fleet has. Each keeps a node's pace going for a while, so that most machines are measured.
const crowd = 40

// DrawSlow returns a seed's schedule for a large fleet, one of whose machines stutters while all else happens.
func DrawSlow(seed uint64) Schedule {
	s := drawOn(seed, large)
	platforms := s.Shape.topology().With(mtls.Platform)
	slow := Step{Do: stutter, On: []string{platforms[seed%largePlatforms].Name}, For: config.Duration(window + 20*time.Second)}
	for i := range s.Steps { // so that they meet a rest
		s.Steps[i].At = config.Duration(window/3 + time.Duration(s.Steps[i].At)*2/3)
	}
	s.Steps = slices.Insert(s.Steps, 0, slow)
	return s
}

// stutter holds the controller to the rules of resting for as long as the step lasts. It claims no machine, so any other fault may strike the same one.
func (r *run) stutter(step Step) {
	m := r.Machine(step.On[0])
	spec, _ := r.Topology.Machine(m.Name) // Every machine is in the topology.
	defer m.Stutter()()
	rested := 0
	for end := r.now() + time.Duration(step.For); r.now() < end; time.Sleep(2 * time.Second) {
		status, err := r.Operator.Status(r.Desk(time.Second))
		if resting := status.Absent(api.Resting); err == nil && len(resting) > 0 {
			pool := largeSeats - len(status.Absent(api.Retired)) // A retired seat has left the roster, of which phones need 97%.
			if rested++; len(resting) > 1 || !slices.Contains(spec.Seats, uint32(resting[0])) || 100*status.Live < 97*pool {
				r.T.Errorf("seats %v stutter, and seats %v rest while %d are live", spec.Seats, resting, status.Live)
			}
		}
	}
	r.T.Logf("a seat rested at %d looks", rested)
}

// askInACrowd has many new users each wait for one answer of a quarter of a minute.
func (r *run) askInACrowd() {
	users := make([]*user, crowd)
	for i := range users {
		users[i] = r.newUser()
	}
	together(users, func(u *user) { u.chat(0, 1, 15*time.Second) })
}
