package node

import "time"

// A named answer runs on for ten minutes with no reader. A rollout ends it, and must not wait for it.

// abandonedAfter gives an app that was killed the time to start again.
const abandonedAfter = 30 * time.Second

// holdsUpStop notes whether an answer is abandoned, and reports whether it must end for that reason. The caller holds the answer's lock.
func (a *answer) holdsUpStop(now time.Time) bool {
	a.setAbandoned(a.named && !a.awaitsPart && a.reader == nil && now.Sub(a.leftAt) >= max(abandonedAfter, a.linger))
	return a.abandoned && a.node.draining.Load()
}

func (a *answer) setAbandoned(abandoned bool) {
	switch {
	case abandoned && !a.abandoned:
		a.node.abandoned.Add(1)
	case !abandoned && a.abandoned:
		a.node.abandoned.Add(-1)
	}
	a.abandoned = abandoned
}
