package link

// A roll call probes every quiet link, so that the dead among the idle ones are found before a request meets them.
//
// Its pongs must not make a queue. A quiet link's kernel expects an answer within milliseconds, so behind a queue both
// ends send each packet about five times, which lengthens the queue. So a roll call goes only as fast as its pongs come back.

const (
	// The first panelSize links of a roll call are a random sample of them all, and are probed at once.
	panelSize = 64
	// The call goes on to the rest only once so many of those are silent. Probes that are merely late would otherwise
	// bring one call after another, each of which makes more probes late.
	leastSilent = 4
	// Each tick then probes leastCalls more, and callsPerPong for each pong that came promptly in the last tick.
	leastCalls, callsPerPong = 16, 3
)

// A rollCall is the watcher's, and uses its lock.
type rollCall struct {
	left       []*Link // that the call under way has yet to come to
	sweeping   bool    // it has gone on beyond its panel
	due        bool
	restTicks  int  // until the next may begin
	calledDeaf bool // the present silence of all links has had its call
}

// callRoll does one tick's share of the roll call. It begins one if probes are late, or all links may be lost. It needs w.mu.
func (w *Watcher) callRoll(r *round, probesLate, allLost bool) {
	c := &w.roll
	if c.restTicks--; allLost && !c.calledDeaf { // A call just before may have left out the links that had datagrams.
		c.calledDeaf, c.restTicks, c.sweeping = true, 0, false
	}
	if c.due = (c.due || probesLate || allLost) && w.Lag() == 0 && !c.sweeping; w.Lag() > 0 {
		return
	}
	calls := 0
	if c.sweeping {
		calls = leastCalls + callsPerPong*r.prompt
	} else if r.panelSilent >= leastSilent {
		c.sweeping, calls = true, panelSize
	}
	if c.due && c.restTicks <= 0 {
		c.due, c.restTicks, calls = false, int(w.patience.RollCall/w.patience.Tick), panelSize
		c.left = make([]*Link, 0, len(w.links))
		for l, s := range w.links { // A map's order is random.
			if s.inPanel = false; l.behindQueue() {
				continue
			}
			s.inPanel = len(c.left) < panelSize && len(w.links) > panelSize
			c.left = append(c.left, l)
		}
	}
	deaf := w.deaf > 0 && w.deaf >= w.patience.Asked // No queue then holds pongs up.
	for ; len(c.left) > 0 && (calls > 0 || deaf); c.left = c.left[1:] {
		l := c.left[0]
		w.rouse(l, w.ticks.Load())
		if s := w.links[l]; s != nil && !s.probed && !l.behindQueue() && (s.quiet > 0 || deaf) {
			s.probed, s.called, calls = true, true, calls-1
			l.Ping(&r.batch)
		}
	}
	if len(c.left) == 0 {
		c.left, c.sweeping = nil, false
	}
}
