package load

import (
	"math"
	"time"
)

const (
	// A share runs on at least leastCores processors, if its host has them. It collects its garbage on
	// at most mostCores, unless its load needs more: a collection takes every idle one, which servers may need next.
	leastCores, mostCores = 3, 10
	// loadMemory is the time over which a share's load is averaged.
	loadMemory = 500 * time.Millisecond
	// calmTime is how long a processor is kept without need of it. Each change stops the process for a moment.
	calmTime = 5 * time.Second
)

// A staff decides how many processors a share runs on.
//
// While one is idle, each chunk that arrives wakes a thread, on a core whose caches hold nothing of
// use. So a share keeps as many as are busy, plus the square root of that, which keeps its queue short.
type staff struct {
	// light says that the share does nearly all its work on one goroutine.
	light     bool
	all, have int
	busy      float64 // processors, on average
	at        time.Time
	used      time.Duration // the process's CPU time then
	needed    time.Time     // when all that it has were last needed
}

// look takes the CPU time used so far and whether questions are starting late,
// and returns the number of processors to run on.
func (s *staff) look(now time.Time, used time.Duration, late, collecting bool) int {
	passed := max(now.Sub(s.at), 1)
	latest := float64(used-s.used) / float64(passed)
	if s.at, s.used = now, used; collecting {
		// Questions wait for most of a collection, so it should be short. It says nothing of the load.
		return min(max(s.have, mostCores), s.all)
	}
	if s.light {
		return 1
	}
	if late {
		// On a full host its threads wait for cores, and their CPU time says less than they would take.
		latest = max(latest, float64(min(s.have, mostCores)))
	}
	s.busy += (latest - s.busy) * min(float64(passed)/float64(loadMemory), 1)
	need := min(max(int(math.Ceil(s.busy+math.Sqrt(s.busy))), leastCores), s.all)
	if need >= s.have || now.Sub(s.needed) >= calmTime {
		s.have, s.needed = need, now
	}
	return s.have
}
