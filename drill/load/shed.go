package load

import (
	"math"
	"runtime"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
)

// farBehind is the lateness at which a generator starts nothing more. Slow servers make no
// generator late, however many questions they leave open: only its own want of CPU does.
// Short of it, a burst is worked off late, and its questions can still meet their deadlines.
func (g *Generator) farBehind() time.Duration {
	return max(2*time.Second, g.Plan.Clients.DeadlineSlackS.Duration()/3)
}

const (
	// behind is the lateness at which new work gives way to the questions that are open.
	behind = 5 * time.Millisecond
	// backlog is the lag of the links at which it waits for them. Phones take 50 ms more for a server's silence.
	backlog = 15 * time.Millisecond
	// spareFiles is the part of a process's descriptors that is left for the hedges and resumes of open questions.
	spareFiles = 0.2
)

// admit reports whether work that was due at the given time may start, and waits for its turn.
//
// The scheduler shares a busy process evenly, so every new question would slow all the open ones,
// until they hedge, redial and cost several times as much. Late work therefore starts one piece at
// a time, each behind everything else that can run, and none while the links are behind. The wait counts as lateness.
func (g *Generator) admit(due time.Duration) bool { return g.awaitTurn(g.turn, due) }

func (g *Generator) awaitTurn(turn chan struct{}, due time.Duration) bool {
	mustWait := func() bool { return g.loop.Lag() > backlog || turn != g.preparedTurn && len(g.preparedTurn) > 0 }
	if g.now()-due > behind || len(turn) > 0 || mustWait() {
		turn <- struct{}{}
		if !g.overwhelmed(due) {
			runtime.Gosched()
		}
		for mustWait() && !g.overwhelmed(due) {
			time.Sleep(time.Millisecond)
		}
		<-turn
	}
	return !g.overwhelmed(due)
}

// leastLead is time enough for a preparation.
const leastLead = time.Second

// admitPrepared is admit for a question whose preparation began at the given time. It goes before new work, and a
// light phone's waits for a preparation that was late. A starved process would otherwise waste those, and
// make more handshakes for each answer than the workload does.
func (a *asking) admitPrepared(prepared time.Duration) bool {
	g, due := a.g, a.plan.At-setUp
	if a.phone.light {
		due = max(due, prepared+min(a.plan.PrepareLead, leastLead)-setUp)
		time.Sleep(onGrid(due, setUpEvery) - g.now())
	}
	return g.awaitTurn(g.preparedTurn, due)
}

// overwhelmed reports whether work that was due at the given time must be shed. A generator that took on
// all of it would be killed for memory, or would blame the servers for the sockets that it could not open.
func (g *Generator) overwhelmed(due time.Duration) bool {
	return g.full.Load() || g.now()-due > g.farBehind() || g.loop.Sockets() > mostSockets()
}

var mostSockets = sync.OnceValue(func() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt
	}
	return int(float64(min(limit.Cur, math.MaxInt32)) * (1 - spareFiles))
})

// shed records a question that is never asked. It counts as an error, whatever its phone's habit.
func (a *asking) shed() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.finished = true
	a.g.shed(&a.record)
}

func (g *Generator) shed(r *record.Question) {
	r.Habit, r.Result, r.Error = workload.Patient, record.Failed, record.Shed
	r.Late, r.End = max(g.now()-r.At, 0), r.At+g.Plan.Clients.DeadlineSlackS.Duration()
	g.History.Add(r)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hasShed = g.hasShed || r.At >= 0
	if r.Purpose == record.Ordinary {
		g.progress.Failed++
		g.progress.Shed++
	}
}
