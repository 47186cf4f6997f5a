package link

import (
	"context"
	"testing"
	"time"
)

// Look makes one tick, for a test whose Watcher has been stopped. It returns the number of links.
func (w *Watcher) Look() int {
	w.tick(0)
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.links)
}

// Pings returns how many have been sent.
func (l *Link) Pings() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.echo.pings
}

// plant adds a link that has no connection.
func (w *Watcher) plant(l *Link, s silence) { w.links[l], w.awake[l] = &s, &s }

func TestPatienceFollowsTheRecentDelays(t *testing.T) {
	const ms = time.Millisecond
	stopped, stop := context.WithCancel(t.Context())
	stop() // the test makes the ticks
	w := Watch(stopped, Patience{Tick: time.Second, Suspect: 20 * ms, Abandon: 60 * ms, Dead: time.Hour, Stretch: 8})
	want := func(when string, abandon time.Duration) {
		t.Helper()
		if p := w.patience.stretched(w.stretch); p.Abandon != abandon || p.Suspect != 20*ms || p.Dead != time.Hour {
			t.Errorf("%s: got %+v, want to abandon after %v", when, p, abandon)
		}
	}
	calm := func() {
		for range 30 {
			w.tick(0)
		}
	}
	want("at the start", 480*ms)
	calm()
	want("on a quiet fleet", 60*ms)
	w.tick(30 * ms)
	want("after a late tick", 180*ms)
	w.tick(time.Minute)
	want("after a pause", 480*ms)
	calm()
	w.tick(2 * time.Hour)
	want("after a pause longer than any link lasts", 60*ms)

	l := &Link{}
	w.plant(l, silence{probed: true, unanswered: 40 * ms})
	l.reads.Add(1)
	w.tick(0)
	want("after a slow answer", 240*ms)
}

func TestOneSlowPeerDelaysTheWatchOnOthersOnlySoFar(t *testing.T) {
	const abandon = 200 * time.Millisecond
	stopped, stop := context.WithCancel(t.Context())
	stop() // The test makes the ticks.
	w := Watch(stopped, Patience{Tick: time.Millisecond, Abandon: abandon, Dead: time.Hour, Stretch: 8, PeerStretch: 2})
	paused := &Link{}
	w.plant(paused, silence{probed: true, unanswered: 1500 * time.Millisecond})
	paused.reads.Add(1)
	w.tick(0)
	if got := w.patience.stretched(w.stretch).Abandon; got != 2*abandon {
		t.Errorf("after a peer's pause, streams are abandoned after %v", got)
	}
}

func TestOnlyAShareOfLateProbesBringsARollCall(t *testing.T) {
	for late, want := range map[int]bool{0: false, 1: false, 9: false, 10: true, 40: true} {
		const tick = 50 * time.Millisecond
		w := &Watcher{
			patience: Patience{Tick: tick, Abandon: time.Hour, Dead: time.Hour, RollCall: time.Second},
			links:    map[*Link]*silence{}, awake: map[*Link]*silence{},
		}
		for i := range 40 {
			l := new(Link)
			w.plant(l, silence{probed: true})
			if i >= late {
				l.reads.Add(1)
			}
		}
		if w.tick(0); (w.roll.restTicks > 0) != want {
			t.Errorf("with %d of 40 probes late, a roll call is %v", late, !want)
		}
	}
}
