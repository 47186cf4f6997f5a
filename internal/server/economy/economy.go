// Package economy fits the Go runtime to servers that do little for each packet.
//
// Whenever a processor is idle, the runtime wakes a second thread to look for work
// or to watch the network, and that costs more than forwarding a chunk. On one
// processor it is a plain event loop. So a server keeps only the processors that
// its load needs, and gets them all back when it falls behind.
//
// These settings are the whole process's, so they suit one that runs a single role.
package economy

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
)

const (
	// A processor is added once those in use are this busy. It is given up after
	// calmTime without need of it. Below that share, a second one makes each request
	// a quarter dearer and its wait no shorter.
	busyShare = 0.75
	// burstyShare bounds the mean over about meanLooks looks where much of the work comes at once, at each
	// stride of the pace, and questions wait behind it. journal/strides.md has both against the wait.
	burstyShare = 0.6
	meanLooks   = 10
	calmTime    = 3 * time.Second
	// tooLate is the delay of two looks in a row that shows work to be waiting, as it
	// does on a machine that has no CPU time to give.
	tooLate = 10 * time.Millisecond
	// starvedShare then takes the place of busyShare.
	starvedShare = 0.4
	// A kernel shares busy cores equally among threads. So a process with a backlog doubles its processors, up to so many.
	backlogProcessors = 4
)

// Gather lets about that many bytes of garbage gather before a collection, however
// little is live, until ctx ends.
func Gather(ctx context.Context, garbage int) {
	ballast := make([]byte, garbage) // never touched, so never resident
	context.AfterFunc(ctx, func() { runtime.KeepAlive(ballast) })
}

// CollectSeldom is for a process whose live memory is mostly connections, each with a stack to
// scan. It lets garbage grow to twice that, unless GOGC says otherwise.
func CollectSeldom() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
}

// Run is for a process whose jobs are all short. It fits the processors to the load
// at each interval, until ctx ends.
func Run(ctx context.Context, interval time.Duration) { NewGovernor().run(ctx, interval) }

// RunBursty is Run for a process whose load comes in bursts. It keeps more room.
func RunBursty(ctx context.Context, interval time.Duration) {
	g := NewGovernor()
	g.bursty = true
	g.run(ctx, interval)
}

func (g *Governor) run(ctx context.Context, interval time.Duration) {
	defer Use(g.all)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case due := <-ticker.C:
			g.look(due, false)
		case <-ctx.Done():
			return
		}
	}
}

// A Governor sets the number of processors. It is for one goroutine at a time.
type Governor struct {
	all     int
	bursty  bool
	mean    float64       // how many processors have lately been busy
	at      time.Time     // of the last look
	used    time.Duration // the process's CPU time then
	wasLate bool
	wasFull bool
	backlog bool // one was reported before this look
	// excess is the recent CPU time that short jobs would not explain.
	excess time.Duration
	// needs holds the latest need of each size that no later one has reached, largest first.
	needs []need
}

type need struct {
	processors int
	at         time.Time
}

// NewGovernor returns a Governor for a process that runs on all its processors.
func NewGovernor() *Governor {
	now := time.Now()
	return &Governor{all: processors, at: now, used: CPUTime(), needs: []need{{processors, now}}}
}

const (
	// shortJob is the CPU time of a job that others can afford to wait behind.
	shortJob = 2 * time.Millisecond
	// upkeep is what a job that goes on may take between two looks, to send its output.
	upkeep = 300 * time.Microsecond
	// maxExcess lets a collection, or one odd job, pass without calling the jobs long.
	maxExcess = 10 * time.Millisecond
)

// Look is for a process whose jobs may be long, and which then needs every
// processor however few jobs there are. It fits the processors to the load since
// the last look, from how many jobs began meanwhile and how many are running. This look
// was due at the given time.
func (g *Governor) Look(due time.Time, began, running int) {
	if g.all > 1 {
		g.look(due, g.jobsAreLong(CPUTime()-g.used, began, running))
	}
}

func (g *Governor) jobsAreLong(used time.Duration, began, running int) bool {
	explained := time.Duration(began)*shortJob + time.Duration(running)*upkeep
	g.excess = min(max(g.excess+used-explained, 0), maxExcess)
	return g.excess == maxExcess
}

func (g *Governor) look(due time.Time, long bool) {
	now, used := time.Now(), CPUTime()
	busy := float64(used-g.used) / float64(max(now.Sub(g.at), 1))
	g.at, g.used = now, used
	g.backlog = backlog.Swap(false)
	Use(g.next(now, load{g.needs[0].processors, busy, now.Sub(due) > tooLate, long}))
}

// A load is what one look saw.
type load struct {
	have       int     // processors in use
	busy       float64 // how many of them were busy, on average
	late, long bool
}

// next returns how many processors to run on.
func (g *Governor) next(now time.Time, l load) int {
	n, full := max(1, int(math.Ceil(l.busy/busyShare))), l.busy > 0.9*float64(l.have)
	if g.bursty {
		g.mean += (l.busy - g.mean) / meanLooks
		n = max(n, int(math.Ceil(g.mean/burstyShare)))
	}
	switch {
	case l.long:
		n = g.all
	case full && g.wasFull:
		n = max(n, 4*l.have) // nothing shows how much more is waiting
	case full:
		n = max(n, 2*l.have)
	case l.late && g.wasLate:
		// Threads beyond these would only queue behind one another, each with goroutines that it holds up.
		n = max(n, int(math.Ceil(l.busy/starvedShare)))
	}
	if g.backlog {
		n = max(n, min(2*l.have, backlogProcessors))
	}
	n, g.wasLate, g.wasFull = min(n, g.all), l.late, full
	for last := len(g.needs) - 1; last >= 0 && g.needs[last].processors <= n; last-- {
		g.needs = g.needs[:last]
	}
	for g.needs = append(g.needs, need{n, now}); now.Sub(g.needs[0].at) >= calmTime; {
		g.needs = g.needs[1:]
	}
	return g.needs[0].processors
}

// CPUTime returns how much the process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
