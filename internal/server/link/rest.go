package link

import (
	"sync"
	"time"
)

// A link rests while it has no stream and owes no answer. Its watcher does not look at it until that changes or its
// idle probe is due, so a tick costs the same however many idle links there are.

// A wakeList holds the resting links that have been used since the last tick. Its lock is taken after a link's.
type wakeList struct {
	mu    sync.Mutex
	links []*Link
}

func (list *wakeList) take() (links []*Link) {
	list.mu.Lock()
	defer list.mu.Unlock()
	links, list.links = list.links, nil
	return links
}

// wake has the watcher look at the link from its next tick on. It needs l.mu.
func (l *Link) wake() {
	if !l.resting {
		return
	}
	l.resting = false
	list := &l.opts.Watcher.woken
	list.mu.Lock()
	defer list.mu.Unlock()
	list.links = append(list.links, l)
}

// rest leaves a link alone for at most d. It needs w.mu and l.mu.
func (w *Watcher) rest(l *Link, s *silence, d time.Duration) {
	l.resting, s.restedAt = true, w.ticks.Load()
	delete(w.awake, l)
	// An earlier alarm that is still to come serves as well, so a link has one at most.
	if at := s.restedAt + int64((d+w.patience.Tick-1)/w.patience.Tick); s.alarm <= s.restedAt || at < s.alarm {
		s.alarm, w.alarms[at] = at, append(w.alarms[at], l)
	}
}

// wakeDue rouses the links that a tick must look at. It needs w.mu.
func (w *Watcher) wakeDue(tick int64) {
	for _, l := range append(w.woken.take(), w.alarms[tick]...) {
		w.rouse(l, tick-1)
	}
	delete(w.alarms, tick)
}

// rouse ends a link's rest, and brings its silence to what the ticks up to the given one would have made it. It needs w.mu.
func (w *Watcher) rouse(l *Link, tick int64) {
	s := w.links[l]
	if s == nil || w.awake[l] != nil {
		return
	}
	l.mu.Lock()
	l.resting = false
	l.mu.Unlock()
	w.awake[l] = s
	s.quiet += time.Duration(tick-s.restedAt) * w.patience.Tick
	// The tick after a read would have noticed it. If that is yet to come, it still will.
	if reads, noticed := l.reads.Load(), l.heardAt.Load()+1; reads != s.reads && noticed <= tick {
		s.reads, s.excused, s.quiet = reads, 0, time.Duration(tick-noticed)*w.patience.Tick
	}
}
