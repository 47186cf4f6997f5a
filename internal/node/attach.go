package node

import (
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/node/held"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// maxGap is the longest between an answer's ticks. It leaves the grid and the gateway
	// their share of a heartbeat.
	maxGap = timing.NodeHeartbeat - pace.Stride - pace.GatewayLag
	// gapSpread varies a heartbeat's first gap, which would otherwise show where the node's
	// clock stands on the grid.
	gapSpread = 2 * pace.Stride
	// An answer is stopped once it has waited for its readers for maxHeldBack. Each slowestRead bytes of output take a second
	// off that count. Without this bound, a phone that resumes and never reads would keep a slot for ever with one token.
	maxHeldBack = 10 * time.Minute
	slowestRead = 16 << 10
)

var (
	errSuperseded = problem.New(problem.Replayed, "a later message has taken the answer")
	errNoPart     = problem.New(problem.PartMissing, "the node holds the question, but its part has not come")
)

// An attachment is an answer's present reader and the times that go with it. The
// answer's lock guards it.
type attachment struct {
	reader  *reader   // nil while there is none
	counter uint32    // the newest reader's
	leftAt  time.Time // when the last reader went
	// awaitsPart is set until the question's part has come, and lacksPart while that is
	// overdue. Readers are then told so.
	awaitsPart, lacksPart bool

	grid    pace.Grid // the newest reader's
	flushAt time.Time // when the next flush of output is due, once there has been one
	tickAt  time.Time // the instant at which the wheel will call
	tick    tick

	tickedAt time.Time     // when the wheel last called
	heldBack time.Duration // how long the answer has waited for its readers, less what its output has taken off
}

// A tick is zero, except while the wheel makes a chunk that may leave as a datagram.
type tick struct {
	now time.Time
	// untilNext is the time until the answer's next tick.
	untilNext time.Duration
}

// begin gives the answer its chunks and its first reader. The caller holds the answer's lock.
func (a *answer) begin(chunks *held.Answer[*answer], r *reader) {
	a.chunks, a.counter, a.leftAt, a.grid = chunks, r.counter, time.Now(), r.grid
	a.tickedAt = a.leftAt
	if (a.named || a.linger > timing.ReaderWait) && !chunks.Linger(a.linger, a.named) {
		a.linger, a.named = 0, false
		a.addField(layout.Linger(timing.ReaderWait))
	}
	if r.follow(chunks, a, 0) {
		a.reader = r
	}
	a.node.unfinished.Add(1)
	a.drawPhase()
}

// attach makes r the answer's reader in place of any other, and sends it a chunk at once.
func (a *answer) attach(b *link.Batch, r *reader, offset uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.counter <= a.counter { // A later message came by another gateway meanwhile.
		r.refuse(b, held.ErrOld)
		return
	}
	a.counter, a.grid = r.counter, r.grid
	a.dismiss(b, errSuperseded)
	if a.lacksPart && !a.ended {
		r.refuse(b, errNoPart)
		return
	}
	if !r.follow(a.chunks, a, offset) {
		return
	}
	sent := r.pump(b, tick{})
	if a.ended {
		return
	}
	a.reader = r
	if !sent {
		a.seal(b, nil, false)
	}
	a.changed.Broadcast()
	a.drawPhase()
}

// dismiss ends the present reader's stream, and starts the wait for another reader.
func (a *answer) dismiss(b *link.Batch, cause *problem.Error) {
	if a.reader != nil {
		a.reader.refuse(b, cause)
	}
	a.reader, a.leftAt = nil, time.Now()
}

// detach takes note that a reader's stream has ended. That is no cancel, if the phone can resume.
func (a *answer) detach(b *link.Batch, r *reader) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.reader != r {
		return
	}
	a.reader, a.leftAt = nil, time.Now()
	if !a.resumable {
		a.stop(b, held.ErrNotHeld)
	}
}

// cancelled stops the answer at the phone's word.
func (a *answer) cancelled(b *link.Batch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stop(b, held.ErrNotHeld)
}

// setLacksPart says whether the phone must send the question's part again.
func (a *answer) setLacksPart(lacks bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lacksPart = lacks
	if lacks && a.reader != nil {
		a.dismiss(nil, errNoPart)
	}
}

// giveWay stops a question that still waits for its part, in favour of a newly paid envelope,
// and reports whether it did. A phone that cannot get the part through can thus send the
// question whole under the same secret, and it runs once even if the part does come.
func (a *answer) giveWay(b *link.Batch, to envelope.Resume) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.awaitsPart || a.ended || to.Kind != envelope.KindRead {
		return false
	}
	a.chunks.GiveWay(to, time.Now())
	a.stop(b, errSuperseded)
	return true
}

// gotPart ends the wait for the question's part, and reports whether the question is still wanted.
func (a *answer) gotPart() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.awaitsPart, a.leftAt = false, time.Now()
	return !a.ended
}

// drawPhase starts the answer's ticks afresh, at a random instant of the grid. Neither the
// seat nor the phase of an earlier reader has any bearing on it.
func (a *answer) drawPhase() {
	a.node.wheel.Remove(a, a.tickAt)
	now := time.Now()
	due := now.Add(maxGap - rand.N(gapSpread))
	if a.started {
		a.flushAt = now.Add(rand.N(time.Duration(a.node.config.Pace)))
		due = earlier(due, a.flushAt)
	}
	a.tickAt = a.node.wheel.Add(a, a.grid, due)
}

// nextTick is Question.NextTick.
func (a *answer) nextTick(after time.Time) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.tickAt.After(after) {
		return a.tickAt
	}
	every := time.Duration(a.node.config.Pace)
	return a.tickAt.Add((after.Sub(a.tickAt)/every + 1) * every)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Tick implements pace.Ticker. It seals the next flush if that is due, and otherwise a heartbeat.
func (a *answer) Tick(b *link.Batch, at, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended || !at.Equal(a.tickAt) {
		return
	}
	if a.awaitsPart && !a.lacksPart {
		a.leftAt = now // The upload shows that the phone is there, and may leave its link no room for a resume.
	}
	wait := timing.ReaderWait
	if a.awaitsPart {
		wait = partWait // No later process has the part's key, so a name adds nothing to that.
	} else if a.named {
		wait = timing.NamedLife
	}
	farAhead := a.farAhead()
	if farAhead {
		a.heldBack += now.Sub(a.tickedAt)
	}
	a.tickedAt = now
	if a.heldBack > maxHeldBack || a.reader == nil && now.Sub(a.leftAt) >= max(wait, a.linger) || a.holdsUpStop(now) {
		a.stop(b, held.ErrNotHeld)
		return
	}
	flushing := a.started && !now.Before(a.flushAt)
	if flushing {
		// Of the flushes that a paused process has missed, only this one happens.
		every := time.Duration(a.node.config.Pace)
		a.flushAt = a.flushAt.Add((now.Sub(a.flushAt)/every + 1) * every)
	}
	due := now.Add(maxGap)
	if a.started {
		due = earlier(due, a.flushAt)
	}
	a.tickAt = a.node.wheel.Add(a, a.grid, due)
	// Heartbeats before the first output stay on the link, or that could wait behind one at the gateway.
	// So do answers of version 1, since a stopping node does not stay to send their last piece again.
	if a.started && a.resumable {
		a.tick = tick{now, a.tickAt.Sub(now)}
	}
	switch {
	case farAhead:
	case flushing:
		a.flush(b, nil)
	case a.reader != nil:
		a.seal(b, nil, false)
	}
	a.tick = tick{}
}
