package admit

import "time"

// An aim says how short a relay tries to keep its wait.
type aim int

const (
	// With no backlog, a refusal costs a user more than any queue but a long one.
	noAim aim = iota
	// Booked questions need all that the fleet can do, so it is kept just full.
	fullAim
	// Once those have been served and many are still refused, refusing a few more spares all others a queue.
	shortAim
)

// aims holds the wait of each aim. A question waits for a core at about turnWeight times as many places
// as it waits for the relay's loops, so a wait is the loops' lag and that many turns.
var aims = [...]time.Duration{fullAim: 50 * time.Millisecond, shortAim: 6 * time.Millisecond}

const (
	turnWeight = 3
	// An aim may lower the rate to keptShare of what was carried without it.
	// If that is not enough, or it has been missed for trialTicks, it is given up for retryTicks.
	keptShare, trialTicks, retryTicks = 0.55, 100, 200
	// lateLag is the mean lag at which phones begin to copy their requests and to dial TCP.
	lateLag = 25 * time.Millisecond
)

// A waitJudge turns a relay's waits into a load.
//
// No measure tells a queue of the fleet's own making from a machine that others keep busy: only refusing does.
// So a relay has an aim only while it is refusing anyway, and what an aim may cost is bounded.
type waitJudge struct {
	lag     time.Duration // the mean
	carried float64       // a second
	missed  int           // ticks in a row
	failed  aim
	retry   int // ticks until that is tried again
}

// load ends a tick, in which the relay wanted an aim, and restores m's rate if that has failed. other is the load by all other measures.
func (j *waitJudge) load(lag, turn time.Duration, a aim, m *meter, other float64) float64 {
	j.lag += (min(lag, longestTurn) - j.lag) / loadTicks
	if j.retry > 0 {
		j.retry, a = j.retry-1, min(a, j.failed-1)
	}
	queue := ratio(max(lag-turn, 0), longestTurn)
	switch {
	case a == noAim, max(queue, other) > 1:
		j.carried, j.missed = min(m.usual, m.rate), 0
	case m.load <= 1:
		if j.missed = 0; a == fullAim || m.usual > j.carried {
			j.carried = m.usual
		}
	case j.missed < trialTicks && m.rate > keptShare*j.carried:
		j.missed++
	default:
		j.failed, j.retry, j.missed = a, retryTicks, 0
		m.rate, m.load, m.lastLoad, m.room = max(m.rate, j.carried), 0, 0, headStart
	}
	if a == noAim {
		return queue
	}
	return max(queue, ratio(lag+turnWeight*turn, aims[a]))
}

// late reports whether phones hear late, whoever is to blame. Their early copies and second dials would then only add work.
func (j *waitJudge) late() bool { return j.lag > lateLag }
