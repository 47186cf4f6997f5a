package simulation

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

// The faults that other code names.
const (
	powerOff   Action = "power off"
	killNodes  Action = "kill nodes"
	wrongClock Action = "wrong clock"
	cutPhones  Action = "cut phones"
)

// A fault strikes each of a step's machines.
type fault struct {
	// begin returns what ends the fault.
	begin func(r *run, m *fleet.Machine, s *strike) (end func())
	// losesDisk says that the machine returns without what it had synced.
	losesDisk bool
	// sparesNodes says that a platform's nodes finish their answers, and that no release is to blame.
	sparesNodes bool
	// special says that Draw never picks the fault, and only DrawModel or DrawKeys does.
	special bool
}

// down returns a fault that takes a machine down in the given way, and then starts it.
func down(how func(*fleet.Machine)) func(*run, *fleet.Machine, *strike) func() {
	return func(_ *run, m *fleet.Machine, _ *strike) func() {
		how(m)
		return m.Start
	}
}

// simply returns a fault that needs only its machine.
func simply(begin func(*fleet.Machine) func()) func(*run, *fleet.Machine, *strike) func() {
	return func(_ *run, m *fleet.Machine, _ *strike) func() { return begin(m) }
}

var faults = map[Action]fault{
	"stop":   {begin: down((*fleet.Machine).Stop)},
	"kill":   {begin: down((*fleet.Machine).Kill)},
	powerOff: {begin: down((*fleet.Machine).PowerOff)},
	"power off in a write": {begin: simply(func(m *fleet.Machine) func() {
		m.Disk.Trap(m.PowerOff)
		return func() { m.Disk.Trap(nil); time.Sleep(time.Millisecond); m.Start() }
	})},
	"empty disk": {losesDisk: true, begin: down((*fleet.Machine).Wipe)},
	// The machine runs on for the step's time, and then restarts on its disk from the step's start.
	"old disk": {losesDisk: true, begin: simply(func(m *fleet.Machine) func() {
		backup := m.Snapshot()
		return func() { m.Restore(backup); time.Sleep(time.Second); m.Start() }
	})},
	"hung disk": {sparesNodes: true, begin: simply(func(m *fleet.Machine) func() { return m.Disk.Hang() })},
	"full disk": {sparesNodes: true, begin: simply(func(m *fleet.Machine) func() { return m.Disk.Fill() })},
	"pause":     {begin: simply((*fleet.Machine).Pause)},
	killNodes:   {begin: simply(func(m *fleet.Machine) func() { m.KillNodes(); return func() {} })},
	killModels:  {special: true, begin: simply(func(m *fleet.Machine) func() { m.KillModelServers(); return func() {} })},
	hangModels:  {special: true, begin: simply((*fleet.Machine).HangModelServers)},
	wrongClock: {begin: func(_ *run, m *fleet.Machine, s *strike) func() {
		if m.SetClock(time.Duration(s.By)); s.Behind {
			m.SetClock(-time.Duration(s.By))
		}
		return func() { m.SetClock(0) }
	}},
	cutApart:   {special: true, begin: beginCutApart},
	"cut off":  {begin: cut(true, true)},
	"cut in":   {begin: cut(true, false)},
	"cut out":  {begin: cut(false, true)},
	"bad link": {begin: func(r *run, m *fleet.Machine, _ *strike) func() { return r.Net.Degrade(m.Name, badLink) }},
}

var badLink = simnet.Path{Delay: 20 * time.Millisecond, Jitter: 40 * time.Millisecond, Loss: 0.05, Duplicate: 0.05}

// cut returns a fault that parts a step's machines from all others, in either direction or both. They still reach one another.
func cut(in, out bool) func(*run, *fleet.Machine, *strike) func() {
	return func(r *run, m *fleet.Machine, s *strike) func() {
		var heals []func()
		for _, other := range r.Net.Names() {
			if slices.ContainsFunc(s.machines, func(m *fleet.Machine) bool { return m.Name == other }) {
				continue
			}
			if in {
				heals = append(heals, r.Net.Cut(other, m.Name))
			}
			if out {
				heals = append(heals, r.Net.Cut(m.Name, other))
			}
		}
		return func() {
			for _, heal := range heals {
				heal()
			}
		}
	}
}

// A strike is a step as it was played.
type strike struct {
	Step
	machines []*fleet.Machine
	// began and ended count from the run's start. ended is forever until then.
	began, ended time.Duration
}

const forever = time.Duration(1 << 62)

// claim returns those of the named machines that no other step has, and keeps others off them until the strike ends.
func (r *run) claim(step Step, names []string) *strike {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &strike{Step: step, began: r.now(), ended: forever}
	for _, name := range names {
		if m := r.resolve(name); !r.claimed(m) {
			s.machines = append(s.machines, m)
		}
	}
	r.strikes = append(r.strikes, s)
	return s
}

// claimed needs r.mu.
func (r *run) claimed(m *fleet.Machine) bool {
	return slices.ContainsFunc(r.strikes, func(s *strike) bool { return s.ended == forever && slices.Contains(s.machines, m) })
}

func (r *run) release(s *strike) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.ended = r.now()
}

// resolve asks no server who leads, since the step must begin on time.
func (r *run) resolve(name string) *fleet.Machine {
	if name != leader {
		return r.Machine(name)
	}
	logs := r.Machines(mtls.Log)
	return logs[max(slices.IndexFunc(logs, func(m *fleet.Machine) bool { return m.Up() && m.Metric("blindlot_log_leader") > 0 }), 0)]
}

// inflict plays a fault from its beginning to its end.
func (r *run) inflict(step Step) {
	if step.Do == stutter {
		r.stutter(step)
		return
	}
	s := r.claim(step, step.On)
	defer r.release(s)
	if step.Do == cutPhones {
		r.Note("the phones lose their link for %v", time.Duration(step.For))
		for _, u := range r.users {
			defer r.Net.Isolate(u.Name)()
		}
		time.Sleep(time.Duration(step.For))
		return
	}
	together(s.machines, func(m *fleet.Machine) {
		r.Note("%s: %s begins", m.Name, step.Do)
		end := faults[step.Do].begin(r, m, s)
		time.Sleep(s.began + time.Duration(step.For) - r.now())
		r.Note("%s: %s ends", m.Name, step.Do)
		end()
	})
}
