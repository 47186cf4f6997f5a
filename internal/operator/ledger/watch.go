package ledger

import (
	"time"

	"larchmere.example/blindlot/internal/server/link/sock"
)

const (
	// idleTicks is how long a voting replica that owes nothing may be quiet before it is probed.
	// While spends flow, their ballots show that it lives.
	idleTicks     = 2
	patienceTicks = int(voteTimeout / watchInterval)
	// stuckTicks is how long a replica owes an answer in silence before its link is checked for a dead connection.
	stuckTicks = int(sock.StuckAfter / watchInterval)
	// slowTicks is how long an overdue replica keeps its link while a spend hangs on its vote. It may
	// have stored that spend, so giving up on a disk that is only slow would lose the token.
	slowTicks = 6 * patienceTicks
)

var firstTick = time.Now()

// A count is how many ballots, and how many votes in them, have come from a replica.
type count struct{ ballots, votes int }

// A watch follows one link to a replica from tick to tick. It does no I/O and reads no clock.
type watch struct {
	seen count // at the last tick
	owed count // what must have come for the replica to be up to date

	late   int // ticks for which it has been behind owed
	silent int // of those, the latest in a row in which no ballot came
	idle   int // ticks in a row in which no ballot came
}

// tick takes what has come so far and how many spends wait, and reports whether to send a probe.
func (w *watch) tick(now count, waiting int, voting bool) (probe bool) {
	w.idle++
	w.silent++
	if now.ballots > w.seen.ballots {
		w.idle, w.silent = 0, 0
	}
	w.seen = now
	if now.ballots < w.owed.ballots || now.votes < w.owed.votes {
		w.late++
		return false
	}
	w.late, w.silent = 0, 0
	w.owed = count{now.ballots, now.votes + waiting}
	probe = waiting == 0 && (!voting || w.idle >= idleTicks)
	if probe {
		w.owed.ballots++
	}
	return probe
}

// mute reports whether the replica should be sent no more spends until it has answered.
func (w *watch) mute() bool { return w.silent >= patienceTicks }

func (w *watch) overdue() bool { return w.mute() || w.late >= 2*patienceTicks }

// hopeless reports whether even the spends that hang on the replica's vote should wait no longer.
func (w *watch) hopeless() bool { return w.late >= slowTicks }
