package blindlot

import (
	"errors"
	"sync/atomic"
	"time"
)

// A node that has a question sends a chunk at least each second until its answer starts, and then at its pace.
// So silence is never slow inference, though it may be a slow link. When an attempt has been silent for a while,
// the client asks its relay for something small on the side. A relay that does not answer is given up on soon.
// One that does is given longer, since relays and gateways watch the hops beyond them.
const (
	quiet     = 1250 * time.Millisecond // before the first check, and between checks
	checkWait = 750 * time.Millisecond  // for the relay's answer to a check, at the least
	// slowLink, in bytes a second, stretches the limits for a large question, behind which a check may queue.
	slowLink     = 32 << 10
	maxCheckWait = 20 * time.Second

	maxSilence     = 4 * time.Second // twice the slowest pace
	maxFirstOutput = 5 * time.Minute
)

var (
	errSilentRelay = errors.New("the relay went silent")
	errSilentPath  = errors.New("the connection went silent")
	errSilentSeat  = errors.New("the seat went silent")
)

// An activity is when a wait for the network began, or 0 while the app is not waiting.
type activity struct{ since atomic.Int64 }

var epoch = time.Now().Add(-time.Second)

func (a *activity) touch() { a.since.Store(int64(time.Since(epoch))) }
func (a *activity) rest()  { a.since.Store(0) }

func (a *activity) silence() time.Duration {
	if since := a.since.Load(); since != 0 {
		return time.Since(epoch) - time.Duration(since)
	}
	return 0
}

func (a *attempt) watchAfter(d time.Duration) { a.timer.Store(time.AfterFunc(d, a.watch)) }

// watch runs on the attempt's timer. It cancels the attempt, or sets the timer again.
func (a *attempt) watch() {
	heard, silence := a.heard.since.Load(), a.heard.silence()
	switch {
	case a.ctx.Err() != nil:
	case !a.started.Load() && time.Since(a.began) > maxFirstOutput+a.uploadTime()*4:
		a.cancel(errSilentSeat)
	case silence < quiet:
		a.watchAfter(quiet - silence)
	default:
		if err := a.check(); err != nil && a.heard.since.Load() == heard {
			a.cancel(err)
		} else {
			a.watchAfter(max(quiet, silence/4))
		}
	}
}

func (a *attempt) uploadTime() time.Duration {
	return time.Duration(a.size) * time.Millisecond / (slowLink / 1000)
}

// check returns why the attempt should be given up, if it should.
// Each limit doubles with each silence that the question has met, in case the link is just very slow.
func (a *attempt) check() error {
	c, doublings := a.question.client, min(a.silences, 4)
	// The check may need a new connection, which takes three round trips.
	wait, limit := max(checkWait, 3*c.relays.slowAfter(0))<<doublings, maxSilence<<doublings
	if !a.started.Load() {
		wait += a.uploadTime()
		limit += 2 * a.uploadTime()
	}
	silence := a.heard.silence()
	if !c.answers(a.ctx, *a.relay.Load(), min(wait, maxCheckWait)) {
		return errSilentRelay
	}
	if silence >= 2*quiet {
		if snap, err := c.view(a.ctx, c.fetches.Load()); err == nil && !snap.allows(a.seal.Seat) {
			return errSilentSeat
		}
	}
	if silence >= limit {
		return errSilentPath
	}
	return nil
}
