package link

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/problem"
)

// maxRouteChecks bounds the connections that a watcher has under way to find out whether a silent peer's route works.
const maxRouteChecks = 64

// A sparse link's kernel sends a lost probe again only two or three times before the link counts as overtaken. So until its
// first time, each tick sends another probe, whose acknowledgement has the kernel repair the loss at once.
// Many late probes are a queue or a cut, so a tick repeats at most maxRepeats.
const maxRepeats = 8

// queuedDead is how much longer an idle link lasts behind its peer's queue. A new one would cost that peer a handshake.
const queuedDead = 6 * time.Second

// A Watcher probes any number of links from one timer. A tick looks only at those that are awake, and rest.go says which those are.
type Watcher struct {
	patience Patience
	ticks    atomic.Int64
	// checkRoute closes a link, in the background, if its connection is dead and its route is not.
	checkRoute func(*Link)

	mu       sync.Mutex
	links    map[*Link]*silence
	awake    map[*Link]*silence
	alarms   map[int64][]*Link // resting links, by the tick at which their idle probes are due
	stretch  float64
	deaf     time.Duration // for how long no link that is awake has been heard
	troubled bool          // at the last tick
	roll     rollCall
	meter    lagMeter

	woken      wakeList
	discounted atomic.Int64
	lag        atomic.Int64
	cutOff     atomic.Bool
}

// A silence is what a watcher knows of one link since it was last heard.
type silence struct {
	spread     float64 // scales Idle, so that links made together are not probed together
	reads      uint64
	quiet      time.Duration
	excused    time.Duration // how long it was quiet before that, with signs of life beside the link
	lives      bool          // something came in the last tick, if only beside the link
	probed     bool
	called     bool // the probe is a roll call's, and so brings no other
	inPanel    bool // of the latest roll call
	unanswered time.Duration
	checked    bool // checkRoute has been called
	silent     bool

	restedAt, alarm int64 // the ticks at which its latest rest began, and at which that ends
}

// Watch returns a Watcher that works until ctx ends.
func Watch(ctx context.Context, p Patience) *Watcher {
	p.PeerStretch = cmp.Or(p.PeerStretch, p.Stretch)
	w := &Watcher{patience: p, stretch: p.PeerStretch, links: map[*Link]*silence{}, awake: map[*Link]*silence{}, alarms: map[int64][]*Link{}}
	turns := make(chan struct{}, maxRouteChecks)
	w.checkRoute = func(l *Link) { go l.CloseIfOvertaken(ctx, turns) }
	go func() {
		ticker := periodic.NewTicker(ctx, p.Tick)
		defer ticker.Stop()
		for ctx.Err() == nil {
			select {
			case due := <-ticker.C:
				w.tick(time.Since(due))
			case <-ctx.Done():
			}
		}
	}()
	return w
}

func (w *Watcher) add(l *Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := &silence{spread: 0.5 + rand.Float64()}
	w.links[l], w.awake[l] = s, s
}

func (w *Watcher) remove(l *Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.links, l)
	delete(w.awake, l)
	if l.discounted.Swap(true) {
		w.discounted.Add(-1)
	}
}

// A round is what one tick has found so far.
type round struct {
	Patience
	batch                         Batch
	overdueAfter                  time.Duration
	overdue, sampled, sampledLate int
	panelOverdue, panelSilent     int
	prompt                        int // the roll call's pongs that came within a tick
	repeats                       int
	heard                         bool
	stuck                         bool // some probe has just been unanswered for sock.StuckAfter
}

func (w *Watcher) tick(late time.Duration) {
	var r round
	defer r.batch.Flush()
	troubled := w.patience.Troubled != nil && w.patience.Troubled()
	w.mu.Lock()
	defer w.mu.Unlock()
	if late >= w.patience.Dead {
		late = 0 // so long a stop was a pause, and says nothing of load
	}
	w.stretch = max(w.stretch*(1-float64(w.patience.Tick)/float64(memory)), w.patience.stretchBy(late))
	// A watcher that hears its peers and cannot reach them is cut off too, so an open survey does not put that news off.
	ended, open := w.meter.allowances()
	p := w.patience.stretched(w.stretch)
	if p.Sparing != nil && p.Sparing() {
		p.Asked, p.Idle = p.Open, 2*p.Idle
	}
	r.Patience, r.overdueAfter = p.allowing(open), (p.Abandon+ended)/overdueShare

	w.wakeDue(w.ticks.Add(1))
	for l, s := range w.awake {
		w.look(&r, l, s)
	}
	if w.deaf += p.Tick; r.heard {
		w.deaf, w.roll.calledDeaf = 0, false
	}
	w.cutOff.Store(2*r.overdue > len(w.links)-int(w.discounted.Load()) || 2*r.panelOverdue > panelSize)
	probesLate := p.RollCall > 0 && r.sampledLate > 0 && lateShare*r.sampledLate >= r.sampled
	// If no link at all is heard, a firewall may have dropped the idle ones too, and each would be found only when it is needed.
	allLost := r.stuck && w.deaf >= sock.StuckAfter || troubled && !w.troubled && w.deaf >= p.Asked
	w.troubled = troubled
	if p.RollCall > 0 {
		// A sudden queue looks like that too. The roll call's probes are no sample, so none would show it before the links were given up.
		w.meter.tick(&r.batch, w.links, p.Tick, r.sampledLate > 0 || allLost)
		w.lag.Store(int64(w.meter.lag()))
	}
	w.callRoll(&r, probesLate, allLost)
}

// look does one tick's work on a link that is awake.
func (w *Watcher) look(r *round, l *Link, s *silence) {
	counts := !l.discounted.Load()
	s.lives = l.heardBeside.Load() && l.heardBeside.Swap(false)
	inSample := counts && s.probed && s.unanswered == 0 && !s.called
	if inSample {
		r.sampled++
	}
	if reads := l.reads.Load(); reads != s.reads {
		w.stretch = max(w.stretch, min(w.patience.stretchBy(s.unanswered), r.PeerStretch))
		if s.called && s.unanswered == 0 {
			r.prompt++
		}
		wasSilent := s.silent
		*s, r.heard = silence{spread: s.spread, alarm: s.alarm, reads: reads, lives: true}, true
		if l.suspect.Store(false); wasSilent {
			l.tellSilence()
		}
		return
	}
	if !s.probed {
		s.quiet += r.Tick
		w.probe(r, l, s)
		return
	}
	if inSample {
		r.sampledLate++
	}
	s.unanswered += r.Tick
	if s.unanswered >= r.overdueAfter && counts {
		if r.overdue++; s.inPanel {
			r.panelOverdue++
		}
	}
	if l.opts.Sparse && s.unanswered < sock.StuckAfter && r.repeats < maxRepeats && w.Lag() == 0 && !w.spares(l) && !l.sock.Acknowledged() {
		r.repeats++
		l.Ping(&r.batch)
	}
	if s.unanswered >= r.Suspect {
		l.suspect.Store(true)
	}
	if s.unanswered >= sock.StuckAfter && !s.checked && w.Lag() == 0 && !w.spares(l) {
		s.checked, r.stuck = true, true
		w.checkRoute(l)
	}
	if s.unanswered >= r.Abandon || s.unanswered >= overdueShare*r.overdueAfter && w.behindFirewall(l) {
		if l.silentAt.Store(s.reads + 1); !s.silent {
			s.silent = true
			l.tellSilence()
		}
		if s.inPanel && !l.behindQueue() {
			r.panelSilent++
		}
		l.abandon(&r.batch, r.Unanswered > 0 && s.unanswered >= r.Unanswered)
	}
	if s.unanswered >= r.Dead+queuedDead || s.unanswered >= r.Dead && (!l.behindQueue() || l.Streams() > 0) {
		l.sock.Reset()
	}
}

// behindFirewall reports whether no link is heard, while this one's route is clear. An open survey's patience is
// for a queue, and would only have requests sent into a dead connection. It needs w.mu.
func (w *Watcher) behindFirewall(l *Link) bool {
	return w.deaf >= sock.StuckAfter && l.routeClear.Load()
}

// spares reports whether the link is only behind a queue of its own, as far as the watcher can tell. It needs w.mu.
func (w *Watcher) spares(l *Link) bool {
	return w.deaf < sock.StuckAfter && l.behindQueue()
}

func (l *Link) behindQueue() bool { return l.opts.Queued != nil && l.opts.Queued() }

func (l *Link) tellSilence() {
	if l.opts.Silence != nil {
		l.opts.Silence()
	}
}

// probe sends a ping if the peer has been quiet for too long, and lets the link rest if nothing is expected of it.
func (w *Watcher) probe(r *round, l *Link, s *silence) {
	l.mu.Lock()
	var limit time.Duration
	switch {
	case l.askedAt > l.reads.Load():
		// A peer that lives, and whose kernel has the request, will soon answer by itself. A ping would cost three packets more.
		if s.lives && l.sock.Acknowledged() {
			s.excused, s.quiet = s.excused+s.quiet, 0
		}
		limit = min(r.Asked, r.Open-s.excused)
	case len(l.streams) > 0:
		if limit = r.Open; s.lives {
			s.quiet = 0
		}
	default:
		if limit = time.Duration(s.spread * w.crowding() * float64(r.Idle)); s.quiet < limit && l.echo.pongs >= l.echo.pings {
			w.rest(l, s, limit-s.quiet)
		}
	}
	if s.probed = s.quiet >= limit; !s.probed {
		l.mu.Unlock()
		return
	}
	l.putPing()
	l.release(&r.batch)
}

func (w *Watcher) crowding() float64 {
	if w.patience.Crowd == 0 {
		return 1
	}
	return max(1, float64(len(w.links))/float64(w.patience.Crowd))
}

// Crowding returns the factor by which the number of links lengthens Patience.Idle.
func (w *Watcher) Crowding() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.crowding()
}

// Discount has the link's watcher leave it out of CutOff and Lag, so that a peer with several links has only one vote.
func (l *Link) Discount() {
	if !l.discounted.Swap(true) && l.opts.Watcher != nil {
		l.opts.Watcher.discounted.Add(1)
	}
}

// CutOff reports whether over half of the links, or of a roll call's panel, are overdue with their answers to probes.
func (w *Watcher) CutOff() bool { return w.cutOff.Load() }

// Doubt makes the link's watcher probe the peer soon, even if the link is idle.
func (l *Link) Doubt() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.askedAt = l.reads.Load() + 1
	l.wake()
}

// CloseIfOvertaken closes a link that was dialled, and whose peer has owed an answer for sock.StuckAfter, if sock.Conn.Overtaken
// finds its connection dead. A Watcher calls it. It takes up to a second, beside its wait for one of turns, which may be nil.
func (l *Link) CloseIfOvertaken(ctx context.Context, turns chan struct{}) {
	defer l.routeClear.Store(false)
	if l.sock.Overtaken(ctx, turns, func() { l.routeClear.Store(true) }) {
		l.sock.Reset()
	}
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
