package sim

import (
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// stories are meetings of faults that are too rare for chance. Each accepts a token twice, or none, if one rule is removed.
var stories = []struct {
	name  string
	shape core.Shape
	play  func(*world)
}{
	{"fork", core.Five, (*world).fork},
	{"recited", core.Three, (*world).recitedTwice},
	{"closed", core.Three, (*world).closedAtOnePeer},
	{"half-written", core.Three, (*world).halfWritten},
	{"survivors", core.Three, (*world).survivors},
	{"late-founder", core.Three, (*world).lateFounder},
	{"restless-founders", core.Three, (*world).restlessFounders},
	{"wavering-disk", core.Three, (*world).waveringDisk},
	{"crash-in-a-join", core.Three, (*world).crashInAJoin},
	{"hidden-run", core.Three, (*world).hiddenRun},
	{"old-absentee", core.Three, (*world).oldAbsentee},
	{"dead-and-crashed-of-three", core.Three, (*world).deadAndCrashed},
	{"dead-and-crashed-of-five", core.Five, (*world).deadAndCrashed},
	{"crashed-returns-first", core.Three, (*world).crashedReturnsFirst},
	{"crash-beside-maintenance-of-three", core.Three, (*world).crashBesideMaintenance},
	{"crash-beside-maintenance-of-five", core.Five, (*world).crashBesideMaintenance},
	{"unreachable-of-three", core.Three, (*world).unreachableVoter},
	{"unreachable-of-five", core.Five, (*world).unreachableVoter},
}

// cast starts a shard, and returns its voters by place. They poll each other no more.
func (w *world) cast() (voters [core.MaxReplicas]*process) {
	w.begin(lives.Unborn)
	w.awaitAll()
	w.aloof = 1
	w.pass(second)
	for _, p := range w.processes {
		voters[p.index] = p
	}
	return voters
}

func (w *world) awaitVote(p *process) *process {
	if !w.within(2*patience, p.replica.Voting) {
		w.fail("stuck: %s does not vote", p)
	}
	return p
}

// onEmptyDisk starts another process in the place of one.
func (w *world) onEmptyDisk(of *process) *process { return w.start(of.place, newDisk(w.rand)) }

// spendAt has just these voters accept a new token.
func (w *world) spendAt(epoch uint32, voters ...*process) core.Spend {
	token := w.newToken(epoch)
	if !w.try(token, nil, voters).accepted {
		w.fail("stuck: %v accept no token", voters)
	}
	return token
}

func (w *world) replay(token core.Spend, voters ...*process) { w.try(token, nil, voters) }

// B's first process runs on, and E never hears of its successor. A then starts through C, D and E, and afterwards reaches only E and that first process.
func (w *world) fork() {
	v := w.cast()
	a, firstB, c, d, e := v[0], v[1], v[2], v[3], v[4]
	firstB.side, firstB.cut = 1, 1<<e.index
	secondB := w.awaitVote(w.onEmptyDisk(firstB))
	a.kill()
	a.cut = 1 << firstB.index
	a = w.awaitVote(w.onEmptyDisk(a))
	w.aloof, a.side, e.side, a.cut, firstB.cut = 0, 1, 1, 0, 0
	w.pass(3 * second)
	w.replay(w.spendAt(w.log.public().inUse, secondB, c, d), a, firstB, e)
}

// A has no journal. B copies its memory, accepts a token with it, crashes before its commit, and must copy all of it again.
func (w *world) recitedTwice() {
	v := w.cast()
	a, b, c := v[0], v[1], v[2]
	a.slowUntil = w.now + 10*patience
	a.doing(a.replica.LoseJournal)()
	b.kill()
	b = w.awaitVote(w.start(b.place, b.own))
	w.pass(second)
	token := w.spendAt(w.log.public().inUse, a, b)
	b.kill()
	w.replay(token, w.awaitVote(w.start(b.place, b.own)), c)
}

// Only B hears that an epoch has closed, and drops its digests. A then refills from B and C.
func (w *world) closedAtOnePeer() {
	v := w.cast()
	a, b, c := v[0], v[1], v[2]
	token := w.spendAt(w.log.public().inUse-2, a, b)
	a.cutFromLog, c.cutFromLog, w.log.rotating = true, true, true
	w.pass(2 * second)
	a.kill()
	w.replay(token, w.awaitVote(w.onEmptyDisk(a)), c)
}

// A has a seal, and crashes while it writes its journal again. It then founds a life with B, which never held the token.
func (w *world) halfWritten() {
	w.chunk = 1
	v := w.cast()
	a, b, c := v[0], v[1], v[2]
	w.spendAt(w.log.public().inUse-1, a, c)
	token := w.spendAt(w.log.public().inUse, a, c)
	for _, p := range v[:3] {
		p.stop()
	}
	a = w.start(a.place, a.own)
	a.replica.LoseJournal()
	a.write(a.replica.Take())
	a.kill()
	a, b = w.start(a.place, a.own), w.start(b.place, b.own)
	w.replay(token, w.awaitVote(a), w.awaitVote(b))
}

// A's disk is slow every other moment, while B copies all that A holds.
func (w *world) waveringDisk() {
	w.chunk, w.segmentSize = 1, 2048
	v := w.cast()
	a, b := v[0], v[1]
	for range 100 {
		for range 100 {
			w.spendAt(w.log.public().inUse, a, b)
		}
		w.pass(100 * ms)
	}
	w.pass(second)
	w.every(20*ms, func() { a.slowUntil = pick(w, 0, w.now+2*second) })
	b.kill()
	if b = w.onEmptyDisk(b); !w.within(6*patience, b.replica.Voting) {
		w.fail("stuck: %s does not vote", b)
	}
}

// A quorum of the first life runs on, out of the log's reach, and meets a voter of the life that has replaced it.
func (w *world) survivors() {
	v := w.cast()
	var next [3]*process
	for i, p := range v[:3] {
		p.side, p.deaf = 1, true
		next[i] = w.onEmptyDisk(p)
	}
	v[2].kill()
	for _, p := range next {
		w.awaitVote(p)
	}
	w.pass(second)
	w.aloof, next[2].side = 0, 1
	w.pass(3 * second)
	w.replay(w.spendAt(w.log.public().inUse, next[0], next[1]), v[0], v[1])
}

// A is named a founder, and learns of it only after a clone has voted in its place, and just after it has announced itself.
func (w *world) lateFounder() {
	v := w.cast()
	for i, p := range v[:3] {
		p.kill()
		v[i] = w.onEmptyDisk(p)
	}
	a, b, c := v[0], v[1], v[2]
	stepUntil := func(holds func() bool) {
		for end := w.now + patience; w.now < end && w.err == nil && !holds(); {
			w.pass(ms / 4)
		}
	}
	stepUntil(func() bool { return w.log.latest().life.Origin == lives.Broken })
	founded := w.log.latest()
	a.side, a.deaf = 1, true
	clone := w.awaitVote(w.onEmptyDisk(a))
	w.pass(second)
	token := w.spendAt(w.log.public().inUse, clone, b)
	clone.kill()
	a.side = 0
	stepUntil(func() bool { return c.replica.Runs()[0] == a.replica.Run() })
	a.obey(founded)
	a.obey(w.log.public())
	w.replay(token, w.awaitVote(a), c)
}
