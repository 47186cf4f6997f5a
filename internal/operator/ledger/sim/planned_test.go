package sim

import (
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// planned stops and starts replicas in any order, for far longer than Grace, beside a log that stops, forgets and waits for its witnesses.
// One replica may also crash, once, with or without its disk. Tokens from before it all must still be accepted,
// given that the stopped replicas are started in time once the others need them.
func (w *world) planned() {
	w.begin(lives.Unborn)
	w.awaitAll()
	epoch, steps := w.log.public().inUse, 2+w.rand.IntN(14)
	crashAt := w.rand.IntN(steps + steps/4)
	w.log.slowness = pick(w, 200*ms, 200*ms, 8*second)
	w.startStoppedWhenNeeded()
	rest := func() { w.pass(w.upTo(pick(w, 30*ms, 200*ms, 2*second, 6*second, founding.Grace+6*second))) }
	for step := range steps {
		if step == crashAt {
			w.crashOnce(pick(w, w.places...))
		}
		stop := w.chance(0.5)
		for _, at := range w.somePlaces() {
			if stop {
				w.with(at, (*process).stop)
			}
			if !stop || w.chance(0.4) {
				w.revive(at)
			}
		}
		if w.chance(0.1) {
			w.restoreLog()
		}
		w.log.down = w.chance(0.1)
		rest()
	}
	w.log.down, w.log.slowness = false, 200*ms
	for _, i := range w.rand.Perm(len(w.places)) {
		w.revive(w.places[i])
		rest()
	}
	w.awaitService("a shard after planned stops", 2*patience)
	if w.breaks > w.breaksInAJoin || w.breaks == 0 && !w.within(patience, func() bool { return w.acceptsNew(epoch) }) {
		w.fail("lost tokens: the shard broke %d times", w.breaks)
	}
}

// startStoppedWhenNeeded is an operator who starts the replicas that stopped by plan, once a quorum has run for 4 s and cannot vote, as P3 asks.
func (w *world) startStoppedWhenNeeded() {
	var quorumRan, fine time.Duration
	w.every(100*ms, func() {
		voters := slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return !p.replica.Voting() })
		if len(w.processes) >= w.shape.Quorum() {
			quorumRan = w.now
		}
		// The controller takes a gap that is shorter than Lapse for none.
		if len(voters) >= w.shape.Quorum() || w.now-quorumRan > founding.Lapse+second {
			fine = w.now
		}
		if w.now-fine < 4*second {
			return
		}
		for _, at := range w.places {
			if !at.crashed {
				w.revive(at)
			}
		}
	})
}

// crashBesideMaintenance has one replica stop by plan, and stay away. Enough others then crash to end the quorum, and start again at once.
func (w *world) crashBesideMaintenance() {
	w.begin(lives.Unborn)
	w.awaitAll()
	w.with(w.places[0], (*process).stop)
	w.pass(founding.Grace + second)
	for _, at := range w.places[1:w.shape.Quorum()] {
		w.with(at, (*process).kill)
		w.revive(at)
	}
	w.awaitService("a shard with a stopped replica and a break", founding.Grace)
}

// A crashes, and B stops by plan. Much later A starts again, and B 5 s after it.
func (w *world) crashedReturnsFirst() {
	w.begin(lives.Unborn)
	w.awaitAll()
	a, b, epoch := w.places[0], w.places[1], w.log.public().inUse
	w.with(a, (*process).kill)
	w.with(b, (*process).stop)
	w.pass(founding.Grace + second)
	w.revive(a)
	w.pass(5 * second)
	w.revive(b)
	if w.pass(patience); w.breaks > 0 || !w.acceptsNew(epoch) {
		w.fail("lost tokens: the shard broke %d times", w.breaks)
	}
}

// crashOnce kills a place's process, and leaves it to the schedule to start the next.
func (w *world) crashOnce(at *place) {
	w.tell("%c crashes", 'A'+at.index)
	w.with(at, (*process).kill)
	at.crashed = true
	if at.disk = at.disk.afterPowerLoss(); w.chance(0.3) {
		at.disk = newDisk(w.rand)
	}
}

// joinMeetsCrash reports whether a crashed place and those whose joins were cut short make a quorum, which is an open bug.
func (w *world) joinMeetsCrash() bool {
	sound := func(at *place) bool { return !at.crashed && (!at.joining || !at.joinCutShort) }
	return slices.ContainsFunc(w.places, func(at *place) bool { return at.crashed }) &&
		len(slices.DeleteFunc(slices.Clone(w.places), sound)) >= w.shape.Quorum()
}

// deadAndCrashed has one replica crash for good, and the others perhaps restart in turn. Enough of them then crash to end the quorum.
// Nobody may wait for the dead one's seal.
func (w *world) deadAndCrashed() {
	w.begin(lives.Unborn)
	w.awaitAll()
	w.with(w.places[0], (*process).kill)
	for _, at := range w.places[1:] {
		if w.pass(patience); w.chance(0.6) {
			w.with(at, (*process).stop)
			w.revive(at)
		}
	}
	w.pass(founding.Grace + second)
	for _, at := range w.places[1:w.shape.Quorum()] {
		w.with(at, (*process).kill)
		w.revive(at)
	}
	w.awaitService("a shard with a dead replica and a break", patience)
}

// A and B are named founders, and restart many times before the witnesses cosign that.
func (w *world) restlessFounders() {
	v := w.cast()
	epoch := w.log.public().inUse
	w.aloof, w.log.slowness = 0, 1000*time.Hour
	for range 8 {
		for _, p := range v[:2] {
			w.with(p.place, (*process).stop)
			w.revive(p.place)
		}
		w.pass(3 * second)
	}
	w.log.slowness = 200 * ms
	w.cosign()
	if w.pass(patience); w.breaks > 0 || !w.acceptsNew(epoch) {
		w.fail("lost tokens: the shard broke %d times", w.breaks)
	}
}

// spendUnreplayed has just these voters accept and write a token. The spenders do not replay it, which would spread it to the others.
func (w *world) spendUnreplayed(voters ...*process) core.Spend {
	token := w.spendAt(w.log.public().inUse, voters...)
	w.accepted = slices.DeleteFunc(w.accepted, func(s core.Spend) bool { return s == token })
	w.pass(second)
	return token
}

// awaitGrant lets time pass until a voter has granted a starting run.
func (w *world) awaitGrant(voter, to *process) {
	for end := w.now + patience; w.now < end && voter.replica.Runs()[to.index] != to.replica.Run(); {
		w.pass(ms / 4)
	}
}

// A restarts, and C crashes once B has granted A's new run. B's seal then names a run that never voted.
func (w *world) crashInAJoin() {
	v := w.cast()
	a, b, c := v[0], v[1], v[2]
	epoch := w.log.public().inUse
	a.stop()
	a = w.start(a.place, a.own)
	w.awaitGrant(b, a)
	c.kill()
	if w.chance(0.5) {
		w.revive(c.place)
	}
	if w.pass(founding.Grace + patience); w.breaks > 0 || !w.acceptsNew(epoch) {
		w.fail("lost tokens: the shard broke %d times", w.breaks)
	}
}

// As crashInAJoin, but B restarts too. Its stored seal names A's new run, and not the one before.
func TestKnownIssueACrashAndAStopWithinOneJoinBreakAShardOfThree(t *testing.T) {
	w := newWorld(core.Three, 1, nil)
	v := w.cast()
	a, b, c := v[0], v[1], v[2]
	a.stop()
	w.awaitGrant(b, w.start(a.place, a.own))
	c.kill()
	b.stop()
	w.revive(b.place)
	w.revive(c.place)
	if w.pass(founding.Grace + patience); w.err != nil {
		t.Fatal(w.err)
	}
	known.Issue(t, w.breaks > 0, "the shard broke %d times, though two of its replicas hold every spend", w.breaks)
}

// As crashInAJoin, but A restarts on an old disk, after another run has accepted a token with C.
func (w *world) hiddenRun() {
	v := w.cast()
	a, b, c := v[0], v[1], v[2]
	a.stop()
	old := a.own.afterPowerLoss()
	a = w.awaitVote(w.start(a.place, a.own))
	token := w.spendUnreplayed(a, c)
	a.kill()
	a = w.start(a.place, old)
	w.awaitGrant(b, a)
	c.kill()
	w.replay(token, w.awaitVote(a), w.awaitVote(b))
}

// C is no founder of the second life. It returns on a disk from before the run in which it accepted a token with A, and A crashes.
func (w *world) oldAbsentee() {
	v := w.cast()
	a, b, c := v[0], v[1], v[2]
	c.stop()
	old := c.own.afterPowerLoss()
	c = w.awaitVote(w.start(c.place, c.own))
	token := w.spendUnreplayed(a, c)
	c.kill()
	a.stop()
	b.stop()
	a, b = w.start(a.place, a.own), w.start(b.place, b.own)
	w.awaitVote(a).kill()
	w.awaitVote(b)
	c = w.start(c.place, old)
	w.replay(token, w.awaitVote(c), w.awaitVote(b))
}

// unreachableVoter has one replica take no connections while it still reports. A second restarts, and cannot copy it.
func (w *world) unreachableVoter() {
	w.begin(lives.Unborn)
	w.awaitAll()
	epoch, order := w.log.public().inUse, w.rand.Perm(len(w.places))
	sick, restarting := order[:w.shape.Quorum()-1], w.places[order[len(order)-1]]
	for _, at := range w.places {
		for _, i := range sick {
			at.cut |= 1 << i
		}
	}
	reached := func() []*process {
		return slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return slices.Contains(sick, p.index) || !p.replica.Voting() })
	}
	w.every(100*ms, func() {
		if len(reached()) < w.shape.Quorum() {
			w.log.rule.HearGateways(0, 3)
		} else {
			w.log.rule.HearGateways(3, 0)
		}
	})
	w.with(restarting, (*process).stop)
	w.revive(restarting)
	if !w.within(patience, func() bool { return len(reached()) == w.shape.Quorum() }) {
		w.fail("stuck: only %v vote beside a replica that takes no connections", reached())
	}
	w.pass(time.Minute)
	if w.spendAt(epoch, reached()...); w.sealed != 1 {
		w.fail("%d lives were founded", w.sealed)
	}
}
