package link

import "time"

// Patience says when a quiet peer is probed, and what follows if it does not
// answer. Anything at all from the peer counts as an answer.
type Patience struct {
	// Tick is how often links are looked at. The other times are counted in
	// ticks, so a process that was itself paused does not blame its peers.
	Tick time.Duration

	// A peer is probed once it has been quiet for Asked if a stream was opened
	// since it was last heard, for Open if it has streams, and otherwise for about Idle.
	Asked, Open, Idle time.Duration
	// Crowd, unless it is 0, is the number of links above which Idle grows in proportion, so that idle probes cost no more.
	Crowd int

	// A probe that is unanswered for Suspect makes the link suspect, which costs
	// nothing if wrong. After Abandon, streams that the peer has probably not
	// seen end with ErrUnread. After Unanswered, unless that is 0, those whose
	// response has not begun end with ErrLost. After Dead, the link fails.
	Suspect, Abandon, Unanswered, Dead time.Duration

	// Abandon and Unanswered are for a quiet fleet. They grow by up to this factor
	// while peers, or the watcher's own ticks, have lately been slow.
	Stretch float64
	// PeerStretch, unless it is 0, is the most that slow peers alone can cause, so that
	// one of them does not delay the watch on all others. The times start stretched by it.
	PeerStretch float64

	// RollCall, unless it is 0, has late answers to a tick's probes bring probes of all the quiet links, at most that often.
	// The watcher so finds that it is itself cut off before it gives up on any stream.
	// It then also measures the Lag, and adds to all the times above while there is one.
	RollCall time.Duration

	// Troubled, if set, reports whether the server's other connections have stopped answering. If that begins while no link has been
	// heard for Asked, all are probed, since neither an idle link nor one whose peer sends datagrams would show that it is dead.
	Troubled func() bool

	// Sparing, if set, reports whether the server is short of packets. Asked is then as long as Open, and Idle twice as long.
	Sparing func() bool
}

const (
	// margin is how many times the slowest recent delay a peer gets before Abandon.
	margin = 6
	// A delay is forgotten at the rate of 1/e in this time.
	memory = 10 * time.Second
	// A probe is overdue after 1/overdueShare of Abandon.
	overdueShare = 4
	// A roll call needs one in lateShare of a tick's probes to be late. They are a sample of the links, of which
	// a watcher that is cut off has lost over half. Among thousands of links, some probe is always late.
	lateShare = 4
)

// stretchBy returns the factor that a delay calls for.
func (p Patience) stretchBy(delay time.Duration) float64 {
	return min(float64(margin*delay)/float64(max(p.Abandon, 1)), p.Stretch)
}

func (p Patience) stretched(factor float64) Patience {
	for _, d := range []*time.Duration{&p.Abandon, &p.Unanswered} {
		*d = time.Duration(max(factor, 1) * float64(*d))
	}
	return p
}

// allowing returns p with more time for each answer. It also probes later, since probes would lengthen the queue.
func (p Patience) allowing(more time.Duration) Patience {
	p.Asked, p.Open = p.Asked+more/4, p.Open+more/4
	p.Suspect, p.Abandon, p.Dead = p.Suspect+more, p.Abandon+more, p.Dead+more
	if p.Unanswered > 0 {
		p.Unanswered += more
	}
	return p
}
