package link

import (
	"context"
	"slices"
	"testing"
	"time"
)

// unconnected returns a stopped watcher with links whose pings go nowhere.
func unconnected(t *testing.T, p Patience, n int) (*Watcher, []*Link) {
	stopped, stop := context.WithCancel(t.Context())
	stop() // The test makes the ticks.
	w, links := Watch(stopped, p), make([]*Link, n)
	for i := range links {
		links[i] = &Link{opts: Options{Watcher: w}, streams: map[uint32]*stream{}, writing: true}
		w.add(links[i])
	}
	return w, links
}

func (l *Link) hear() {
	l.heardAt.Store(l.opts.Watcher.ticks.Load())
	l.reads.Add(1)
	l.echo.pongs = l.echo.pings
}

var restingPatience = Patience{Tick: time.Millisecond, Open: time.Hour, Idle: 100 * time.Millisecond, Abandon: time.Hour, Dead: time.Hour}

func TestATickLooksOnlyAtLinksThatAreInUse(t *testing.T) {
	w, links := unconnected(t, restingPatience, 1000)
	if w.tick(0); len(w.awake) != 0 {
		t.Fatalf("%d idle links are awake", len(w.awake))
	}
	links[0].Open(nil)
	links[1].Doubt()
	if w.tick(0); len(w.awake) != 2 || links[0].echo.pings != 1 || links[1].echo.pings != 1 {
		t.Fatalf("%d links are awake, and the two in use had %d and %d pings", len(w.awake), links[0].echo.pings, links[1].echo.pings)
	}
	links[0].hear()
	links[1].hear()
	w.tick(0)
	if w.tick(0); len(w.awake) != 1 || w.awake[links[0]] == nil {
		t.Errorf("%d links are awake, of which one has a stream", len(w.awake))
	}
}

func TestARestingLinkIsProbedWhenItHasBeenQuietForItsIdleTime(t *testing.T) {
	for _, c := range []struct{ crowd, heardAt, want int }{{0, 0, 100}, {0, 30, 131}, {0, 99, 200}, {2, 0, 200}} {
		p := restingPatience
		p.Crowd = c.crowd
		w, links := unconnected(t, p, 4)
		for _, s := range w.links {
			s.spread = 1
		}
		tick := 0
		for links[0].echo.pings == 0 && tick < 1000 {
			w.tick(0)
			if tick++; tick == c.heardAt {
				links[0].hear()
			}
		}
		if tick != c.want {
			t.Errorf("%+v: the ping left at tick %d", c, tick)
		}
	}
}

func BenchmarkATickOfTenThousandIdleLinks(b *testing.B) {
	w := &Watcher{patience: restingPatience, links: map[*Link]*silence{}, awake: map[*Link]*silence{}, alarms: map[int64][]*Link{}}
	w.patience.Idle = 1000 * time.Hour
	for range 10_000 {
		w.add(&Link{opts: Options{Watcher: w}})
	}
	for b.Loop() {
		w.tick(0)
	}
}

func TestARollCallDoesNotPutOffTheOneThatFindsEveryLinkDead(t *testing.T) {
	const tick = 50 * time.Millisecond
	w, links := unconnected(t, Patience{Tick: tick, Asked: 3 * tick, Open: time.Hour, Idle: time.Hour, Abandon: time.Hour, Dead: time.Hour, RollCall: time.Hour}, 2)
	w.checkRoute = func(*Link) {}
	streaming, asked := links[0], links[1]
	streaming.Open(nil)
	for i := range 12 {
		if i < 4 {
			streaming.hear()
		} else if i == 4 {
			asked.Doubt()
		}
		streaming.HeardBeside()
		if w.tick(0); i == 5 && (w.roll.restTicks <= 0 || streaming.echo.pings > 0) {
			t.Fatal("the late probe brought no roll call, or one that pinged the link with datagrams")
		}
	}
	if streaming.echo.pings != 1 {
		t.Errorf("the link with datagrams had %d pings", streaming.echo.pings)
	}
}

// onlyDatagrams plays 20 links that bring nothing while their datagrams pass. The ledger's votes stall from the fifth tick.
func onlyDatagrams(t *testing.T, ticks int, routeClear func(i int) bool) []*Link {
	const tick = 50 * time.Millisecond
	var troubled bool
	w, links := unconnected(t, Patience{
		Tick: tick, Asked: 3 * tick, Idle: time.Hour, Abandon: 4 * tick, Dead: time.Hour, RollCall: time.Hour,
		Troubled: func() bool { return troubled },
	}, 20)
	w.checkRoute = func(l *Link) { l.routeClear.Store(routeClear(slices.Index(links, l))) }
	for i := range ticks {
		troubled = i >= 4
		for _, l := range links {
			l.HeardBeside()
		}
		w.tick(0)
	}
	return links
}

// A sudden queue holds up the ledger's votes and every link at once, and lets some datagrams through.
func TestARollCallOfAllLinksGivesUpNoPeerBehindAQueue(t *testing.T) {
	for i, l := range onlyDatagrams(t, 20, func(int) bool { return false }) {
		if l.echo.pings == 0 || l.Silent() {
			t.Fatalf("link %d had %d pings, and silent is %v", i, l.echo.pings, l.Silent())
		}
	}
}

// A firewall that has lost its state looks like that queue, until a new connection gets through at once.
func TestLinksBehindAFirewallGetNoPatienceFromASurvey(t *testing.T) {
	for i, l := range onlyDatagrams(t, 10, func(i int) bool { return i == 0 }) {
		if l.Silent() != (i == 0) {
			t.Errorf("link %d: silent is %v", i, l.Silent())
		}
	}
}

// rollCallOf plays a roll call of 2,000 idle links, of which so many in three are dead, and of whose pongs so many pass in a tick.
func rollCallOf(t *testing.T, deadInThree, perTick int) (longestQueue, ticks, cutOffAt int) {
	const tick = 50 * time.Millisecond
	w, links := unconnected(t, Patience{Tick: tick, Asked: 3 * tick, Idle: time.Hour, Abandon: 4 * tick, Dead: time.Hour, RollCall: time.Hour}, 2000)
	w.checkRoute = func(*Link) {}
	for range 10 {
		w.tick(0)
	}
	links[0].Doubt()
	var queue []*Link
	queued, busy := map[*Link]bool{}, links[2]
	busy.Open(nil)
	for pinged := 0; pinged < len(links)-1 && ticks < 1000; ticks++ {
		busy.hear()
		if w.tick(0); w.CutOff() && cutOffAt == 0 {
			cutOffAt = ticks
		}
		pinged = 0
		for i, l := range links {
			pinged += int(min(l.echo.pings, 1))
			if i%3 >= deadInThree && (i > 0 || ticks > 0) && l.echo.pings > l.echo.pongs && !queued[l] {
				queue, queued[l] = append(queue, l), true
			}
		}
		longestQueue = max(longestQueue, len(queue))
		for _, l := range queue[:min(perTick, len(queue))] {
			l.hear()
			queue, queued[l] = queue[1:], false
		}
	}
	return longestQueue, ticks, cutOffAt
}

func TestARollCallGoesAsFastAsItsPongsComeBack(t *testing.T) {
	if _, ticks, _ := rollCallOf(t, 1, 10_000); ticks > 13 {
		t.Errorf("with no queue it took %d ticks", ticks)
	}
	if queue, ticks, _ := rollCallOf(t, 1, 40); queue > 300 || ticks > 100 {
		t.Errorf("behind a narrow way, %d pongs waited at once, and it took %d ticks", queue, ticks)
	}
	if _, ticks, _ := rollCallOf(t, 0, 32); ticks < 1000 {
		t.Error("probes that were only late brought a call of every link")
	}
	// The first stream would be given up at tick 4.
	if _, _, at := rollCallOf(t, 3, 10_000); at == 0 || at > 3 {
		t.Errorf("a watcher that is cut off knew it at tick %d", at)
	}
}
