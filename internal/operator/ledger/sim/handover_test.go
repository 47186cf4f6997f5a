package sim

import (
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// pass plays ticks with no faults.
func (w *world) pass(ticks int, each func()) {
	for range ticks {
		each()
		w.tick()
	}
}

// vote reports whether the machines all come to vote.
func (w *world) vote(machines ...*machine) bool {
	for _, m := range machines {
		for deadline := w.now + 20000; m.process == nil || !m.process.replica.Voting(); w.tick() {
			if w.now > deadline {
				return false
			}
		}
	}
	return true
}

// withOneDead returns a world whose replica 0 has just died, after spends that only it and replica 1 were asked for.
func withOneDead(t *testing.T, seed uint64) *world {
	w := newWorld(seed, silent)
	w.weather.loss = 0
	t.Cleanup(w.end)
	w.begin()
	w.vote(w.machines[:]...)
	w.released = true
	w.pass(320, func() {})
	w.pass(20, func() { w.spend(w.newSpend(core.Tokens), 2) })
	w.machines[0].retire()
	return w
}

func TestTwoReplicasRestartInTurnWhileTheThirdIsDead(t *testing.T) {
	for seed := range uint64(20) {
		w := withOneDead(t, seed)
		for _, i := range []int{1, 2, 1} {
			m := w.machines[i]
			m.process.replica.Leave(core.Replicas - i)
			w.pass(5000, func() {})
			m.kill()
			if !w.vote(m) {
				t.Fatalf("seed %d: replica %d does not vote again", seed, i)
			}
			before := w.accepts
			w.pass(200, w.traffic)
			if w.accepts == before {
				t.Fatalf("seed %d: nothing is accepted after replica %d has restarted", seed, i)
			}
		}
		w.machines[0].retired = false
		w.machines[0].start()
		if w.settle(); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

// The restarted replica is stopped by plan again, at each moment of its start.
func TestAStopAtAnyMomentOfAStartKeepsTheHeir(t *testing.T) {
	for seed := range uint64(20) {
		w := withOneDead(t, seed)
		w.weather.late, w.weather.poll = 0, 4
		w.pass(500, func() {})
		m := w.machines[1]
		for ticks := 0; ticks < 100; ticks += 1 + ticks/10 {
			if m.process.replica.Voting() {
				m.process.replica.Leave(2)
			}
			m.process.withdraw()
			w.pass(1000, func() {})
			m.kill()
			m.start()
			w.pass(ticks, func() {})
		}
		if !w.vote(m) {
			t.Fatalf("seed %d: the replica does not vote again", seed)
		}
		w.machines[0].retired = false
		w.machines[0].start()
		if w.settle(); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

func TestHandoversAmongFaults(t *testing.T) {
	for seed := range *schedules / 2 {
		w := newWorld(seed, silent)
		w.weather.faults = append(w.weather.faults, (*world).leave, (*world).leave, (*world).leave, (*world).oldDisk)
		w.weather.poll, w.weather.faultGap = pick(w, 1, 4), pick(w, 20, 50)
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// journal/bugs/restart-while-one-is-dead.md shows that no replica may vote here.
func TestKnownIssueACrashWhileOneReplicaIsDeadStopsTheShard(t *testing.T) {
	w := withOneDead(t, 1)
	w.machines[1].kill()
	if w.vote(w.machines[1]) {
		t.Fatal("the known issue did not show: the replica votes")
	}
	t.Skip("expected to fail: with one replica dead, a second that has crashed does not vote again")
}

// Replica 1 leaves to replica 2, which then sees nothing more, while 0 and 1 accept tokens. Replica 1 comes back
// on its disk of the handover, and reaches only replica 2. No spender remembers a thing.
func TestSchedulesThatLeaveAnHeirBehind(t *testing.T) {
	const never = 1 << 30
	for seed := range uint64(48) {
		w := newWorld(seed, silent)
		w.weather.loss, w.weather.poll = 0, 4
		w.begin()
		w.vote(w.machines[:]...)
		w.released = true
		w.pass(320, func() {})
		m := w.machines[1]
		restart := func() {
			m.kill()
			w.pass(3000, func() { w.seen = [core.Replicas]core.Sighting{} })
		}
		m.process.replica.Leave(2)
		w.pass(3000, func() {})
		old := m.disk.afterPowerLoss()
		w.cutUntil[2] = [core.Replicas]int{never, never}
		w.pass(200, func() {})
		var late core.Request
		switch seed % 6 { // In the last case the run that has left is asked to vote.
		case 0:
			restart()
		case 1:
			w.cutUntil[1][2] = never
			restart()
		case 2: // A run that votes tries to withdraw.
			restart()
			m.process.withdraw()
		case 3: // A run withdraws while its last copies are on their way.
			late = w.withdrawOnceAnnounced(m)
			w.machines[2].process.replica.Serve(1, late)
			w.pass(3000, func() { w.seen = [core.Replicas]core.Sighting{} })
		case 4: // A withdrawal comes after the next run has voted.
			late = w.withdrawOnceAnnounced(m)
			restart()
			w.machines[2].process.replica.Serve(1, late)
		}
		w.pass(20, func() { w.spend(w.newSpend(core.Tokens), 2) })
		w.pass(300, func() {})
		m.kill()
		m.disk, m.damage, w.cutUntil[1] = old, new(damage), [core.Replicas]int{never}
		restart()
		for _, s := range w.spends {
			w.spend(s, 0)
		}
		w.pass(300, func() {})
		if w.end(); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

// withdrawOnceAnnounced restarts a machine, and returns its withdrawal soon after replica 2 has taken its announcement,
// or a request that changes nothing if it votes by then.
func (w *world) withdrawOnceAnnounced(m *machine) core.Request {
	m.kill()
	m.start()
	// Under a weakened rule the announcement may never come.
	for ballot, deadline := new(core.Ballot), w.now+20000; ballot.Runs[m.index] != m.process.replica.Run() && w.now < deadline; {
		w.tick()
		w.machines[2].process.replica.Vote(nil, ballot)
	}
	for n := w.IntN(8); n > 0 && !m.process.replica.Voting(); n-- {
		w.tick()
	}
	req, ok := m.process.replica.Withdraw()
	if !ok {
		req.Step = core.Copy
	}
	return req
}
