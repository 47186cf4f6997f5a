package link

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Patience says when a quiet peer is probed, and what follows if it does not
// answer. Anything at all from the peer counts as an answer.
type Patience struct {
	// Tick is how often links are looked at. The other times are counted in
	// ticks, so a process that was itself paused does not blame its peers.
	Tick time.Duration

	// A peer is probed once it has been quiet for Asked if a stream was opened
	// since it was last heard, for Open if it has streams, and otherwise for about Idle.
	Asked, Open, Idle time.Duration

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

// A Watcher probes any number of links from one timer.
type Watcher struct {
	patience Patience

	mu      sync.Mutex
	links   map[*Link]*silence
	stretch float64
	// callDue says that a roll call is wanted, and callIn how soon the next may be.
	callDue bool
	callIn  time.Duration
	meter   lagMeter

	lag                atomic.Int64
	cutOff, anyOverdue atomic.Bool
}

type silence struct {
	idle       time.Duration // spread, so that links made together are not probed together
	reads      uint64
	quiet      time.Duration
	excused    time.Duration // how long it was quiet before that, with signs of life beside the link
	lives      bool          // something came in the last tick, if only beside the link
	probed     bool
	called     bool // the probe is a roll call's, and so brings no other
	unanswered time.Duration
}

// Watch returns a Watcher that works until ctx ends.
func Watch(ctx context.Context, p Patience) *Watcher {
	p.PeerStretch = cmp.Or(p.PeerStretch, p.Stretch)
	w := &Watcher{patience: p, stretch: p.PeerStretch, links: map[*Link]*silence{}}
	go func() {
		ticker := periodic.NewTicker(ctx, p.Tick)
		defer ticker.Stop()
		for {
			select {
			case due := <-ticker.C:
				w.tick(time.Since(due))
			case <-ctx.Done():
				return
			}
		}
	}()
	return w
}

func (w *Watcher) add(l *Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.links[l] = &silence{idle: w.patience.Idle/2 + rand.N(w.patience.Idle+1)}
}

func (w *Watcher) remove(l *Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.links, l)
}

func (w *Watcher) tick(late time.Duration) {
	var b Batch
	defer b.Flush()
	w.mu.Lock()
	defer w.mu.Unlock()
	if late >= w.patience.Dead {
		late = 0 // so long a stop was a pause, and says nothing of load
	}
	w.stretch = max(w.stretch*(1-float64(w.patience.Tick)/float64(memory)), w.patience.stretchBy(late))
	// A watcher that hears its peers and cannot reach them is cut off too, so an open survey does not put that news off.
	ended, open := w.meter.allowances()
	p := w.patience.stretched(w.stretch)
	overdueAfter := (p.Abandon + ended) / overdueShare
	p = p.allowing(open)
	var counted, overdue, sampled, sampledLate int
	anyOverdue := false
	for l, s := range w.links {
		counts := !l.discounted.Load()
		if counts {
			counted++
		}
		s.lives = l.heardBeside.Load() && l.heardBeside.Swap(false)
		inSample := counts && s.probed && s.unanswered == 0 && !s.called
		if inSample {
			sampled++
		}
		if reads := l.reads.Load(); reads != s.reads {
			w.stretch = max(w.stretch, min(w.patience.stretchBy(s.unanswered), p.PeerStretch))
			*s = silence{idle: s.idle, reads: reads, lives: true}
			l.suspect.Store(false)
			continue
		}
		if !s.probed {
			s.quiet += p.Tick
			s.probed = l.probe(&b, &p, s)
			continue
		}
		if inSample {
			sampledLate++
		}
		s.unanswered += p.Tick
		if s.unanswered >= overdueAfter {
			if anyOverdue = true; counts {
				overdue++
			}
		}
		if s.unanswered >= p.Suspect {
			l.suspect.Store(true)
		}
		if s.unanswered >= p.Abandon {
			l.silentAt.Store(s.reads + 1)
			l.abandon(&b, p.Unanswered > 0 && s.unanswered >= p.Unanswered)
		}
		if s.unanswered >= p.Dead {
			l.sock.Abort()
		}
	}
	w.cutOff.Store(2*overdue > counted)
	w.anyOverdue.Store(anyOverdue)
	probesLate := sampledLate > 0 && lateShare*sampledLate >= sampled
	if p.RollCall > 0 {
		w.meter.tick(&b, w.links, p.Tick, sampledLate > 0)
		w.lag.Store(int64(w.meter.lag()))
	}
	w.callDue = (w.callDue || probesLate) && w.Lag() == 0
	w.callRoll(&b)
}

// callRoll makes the roll call that is due, if it is time. It needs w.mu.
func (w *Watcher) callRoll(b *Batch) {
	w.callIn = max(0, w.callIn-w.patience.Tick)
	if w.patience.RollCall == 0 || !w.callDue || w.callIn > 0 {
		return
	}
	w.callDue, w.callIn = false, w.patience.RollCall
	for l, s := range w.links {
		if !s.probed && s.quiet > 0 {
			s.probed, s.called = true, true
			l.mu.Lock()
			l.putPing()
			l.release(b)
		}
	}
}

// Discount has the link's watcher leave it out of CutOff and Lag, so that a peer with several links has only one vote.
func (l *Link) Discount() { l.discounted.Store(true) }

// CutOff reports whether over half of the links are overdue with their answers to probes.
func (w *Watcher) CutOff() bool { return w.cutOff.Load() }

// AnyOverdue reports whether any link is.
func (w *Watcher) AnyOverdue() bool { return w.anyOverdue.Load() }

// Doubt makes the link's watcher probe the peer soon, even if the link is idle.
func (l *Link) Doubt() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.askedAt = l.reads.Load() + 1
}

// probe sends a ping if the peer has been quiet for too long.
func (l *Link) probe(b *Batch, p *Patience, s *silence) (sent bool) {
	l.mu.Lock()
	limit := s.idle
	if l.askedAt > l.reads.Load() {
		// A peer that lives, and whose kernel has the request, will soon answer by itself. A ping would cost three packets more.
		if s.lives && l.sock.Acknowledged() {
			s.excused, s.quiet = s.excused+s.quiet, 0
		}
		limit = min(p.Asked, p.Open-s.excused)
	} else if len(l.streams) > 0 {
		limit = p.Open
		if s.lives {
			s.quiet = 0
		}
	}
	if s.quiet < limit {
		l.mu.Unlock()
		return false
	}
	l.putPing()
	l.release(b)
	return true
}

// Abandon ends the streams whose response has not begun, as if the peer had gone silent.
func (l *Link) Abandon() {
	var b Batch
	defer b.Flush()
	l.abandon(&b, true)
}

// abandon ends the streams that the peer has probably not read, and perhaps those
// that it has not begun to answer. Either kind can still be asked again elsewhere.
func (l *Link) abandon(b *Batch, unanswered bool) {
	causes := map[*stream]*problem.Error{}
	l.mu.Lock()
	for _, s := range l.streams {
		switch {
		case s.unread():
			causes[s] = ErrUnread
		case unanswered && s.opener && !s.answered:
			causes[s] = ErrLost
		default:
			continue
		}
		s.reset(causes[s])
	}
	l.release(b)
	for s, cause := range causes {
		s.receiver.Closed(b, cause)
	}
}
