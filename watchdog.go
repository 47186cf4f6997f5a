package blindlot

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/textproto"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/outer"
)

// A relay sends pulses until its reply begins. A node that has a question sends a chunk at least each second
// until its answer starts, and then at its pace. So silence is never slow inference, though it may be a slow link.
// When an attempt has been silent for a while, the client asks its relay for something small on the side.
// A relay that does not answer is given up on soon, and sooner if another does. One that answers is given
// longer, since relays and gateways watch the hops beyond them.
const (
	pulseSlack = 100 * time.Millisecond  // how late a pulse may be, beside a few round trips
	quiet      = 1250 * time.Millisecond // before a check once the reply has begun, and between checks
	checkWait  = 750 * time.Millisecond  // for the relay's answer to a check, at the least
	// checkSlack is the relay's head start over another, beside the round trips of a new connection.
	checkSlack = 50 * time.Millisecond
	// slowLink, in bytes a second, stretches the limits for a large question whose relay says nothing of its upload.
	slowLink     = 32 << 10
	maxCheckWait = 20 * time.Second

	maxSilence     = 4 * time.Second // twice the slowest pace
	maxFirstOutput = 5 * time.Minute
)

var (
	errOnlyRelay      = errors.New("the relay went silent, while another answered")
	errSilentRelay    = errors.New("the relay went silent")
	errLostConnection = errors.New("the relay's pulse stopped")
	errSilentPath     = errors.New("the connection went silent")
	errSilentSeat     = errors.New("the seat went silent")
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

// vitals are an attempt's signs of life.
type vitals struct {
	heard   activity // by the reply's bytes, by a receipt, and by word that the upload goes on
	pulsed  activity // at rest until the first pulse
	replied atomic.Bool
	copied  atomic.Bool // the question has gone to a second relay too
}

// interim hears a relay's interim responses.
func (v *vitals) interim(status int, header textproto.MIMEHeader) error {
	if v.replied.Load() {
		return nil
	}
	if status == http.StatusProcessing {
		v.pulsed.touch()
	}
	if status == http.StatusContinue || header.Get(outer.UploadField) == outer.UploadOpen {
		v.heard.touch()
	}
	return nil
}

// pulsing reports whether the relay has sent a pulse, and owes more.
func (v *vitals) pulsing() bool { return v.pulsed.since.Load() != 0 && !v.replied.Load() }

// unseen is the time since anything at all came from the relay.
func (v *vitals) unseen() time.Duration {
	if v.pulsing() {
		return min(v.heard.silence(), v.pulsed.silence())
	}
	return v.heard.silence()
}

func (a *attempt) watchAfter(d time.Duration) { a.timer.Store(time.AfterFunc(d, a.watch)) }

// hasty reports whether the attempt may be given up early. That costs its token if the guess is wrong,
// and new connections in any case, which overloaded relays can least afford.
func (a *attempt) hasty() bool {
	c := a.question.client
	if a.last || a.started.Load() || a.copied.Load() && !a.pulsing() { // then either relay may be the one that has it
		return false
	}
	return len(a.relays) > 1 && c.relays.path.roundTrip() > 0 && !c.strained(waryFor)
}

// checkAfter is how long the relay may go unseen before it is checked.
func (a *attempt) checkAfter() time.Duration {
	if a.replied.Load() || !a.hasty() {
		return quiet
	}
	trip := a.question.client.relays.path.roundTrip()
	return min(quiet, (outer.PulseEvery+pulseSlack+receiptTrips*trip)<<a.doublings())
}

// Each limit doubles with each silence that the question has met, in case the link is just very slow.
func (a *attempt) doublings() int { return min(a.silences, 4) }

// watch runs on the attempt's timer. It cancels the attempt, or sets the timer again.
func (a *attempt) watch() {
	if a.ctx.Err() != nil {
		return
	}
	if !a.started.Load() && time.Since(a.began) > maxFirstOutput+a.uploadTime()*4 {
		a.cancel(errSilentSeat)
		return
	}
	var err error
	heard, silence := a.heard.since.Load(), a.heard.silence()
	next := a.checkAfter() - a.unseen()
	if next <= 0 {
		err, next = a.checkRelay(), a.checkAfter()
		if unseen := a.unseen(); unseen >= next {
			next = max(quiet, unseen/4)
		} else {
			next -= unseen
		}
	}
	if err == nil && silence >= 2*quiet {
		if err = a.checkSeat(silence); a.heard.since.Load() != heard {
			err = nil
		}
	}
	if err != nil {
		a.cancel(err)
	} else {
		a.watchAfter(next)
	}
}

func (a *attempt) uploadTime() time.Duration {
	return time.Duration(a.size) * time.Millisecond / (slowLink / 1000)
}

// unknownUpload is the time that the question may still be taking to leave, for all that the phone can tell.
func (a *attempt) unknownUpload() time.Duration {
	if a.pulsing() || a.replied.Load() {
		return 0
	}
	return a.uploadTime()
}

// checkRelay returns why the attempt should leave its relay, if it should.
func (a *attempt) checkRelay() error {
	began, unseen := time.Now(), a.unseen()
	err := a.askAside()
	took := time.Since(began)
	switch {
	case a.unseen() <= took: // it has been heard from meanwhile
		return nil
	case err == nil && a.pulsing() && unseen >= quiet<<a.doublings()+2*took:
		// The relay has restarted, or the phone has changed networks. A queue on the link would have held the check up too.
		return errLostConnection
	default:
		return err
	}
}

// askAside returns nil if the relay answers a small request. If it is slow to, a second relay shows whether the
// phone's own link is the cause: both requests wait behind the same upload, or for the same signal.
func (a *attempt) askAside() error {
	c, relay := a.question.client, *a.relay.Load()
	// The check may need a new connection, which takes three round trips. One that is made early does not end early.
	wait := max(checkWait, 3*c.relays.slowAfter(0))<<a.doublings() + max(quiet-a.unseen(), 0)
	if !a.replied.Load() {
		wait += a.uploadTime()
	}
	hasty := a.hasty()
	if hasty || a.copied.Load() && !a.replied.Load() {
		wait += quiet // if a second relay is silent too, the link has turned slow, and a new attempt would be no quicker
	}
	ctx, cancel := context.WithCancelCause(a.ctx)
	defer cancel(nil)
	if hasty {
		headStart := (checkSlack + receiptTrips*c.relays.path.roundTrip()) << a.doublings()
		defer time.AfterFunc(headStart, func() {
			began := time.Now()
			if c.answers(ctx, pick(a.relays, c.relays.after(relay)), maxCheckWait) && sleep.For(ctx, time.Since(began)) == nil && a.hasty() {
				cancel(errOnlyRelay)
			}
		}).Stop()
	}
	if c.answers(ctx, relay, min(wait, maxCheckWait)) {
		return nil
	}
	return cmp.Or(context.Cause(ctx), errSilentRelay)
}

// checkSeat returns why the attempt should be given up although its relay is there, if it should.
func (a *attempt) checkSeat(silence time.Duration) error {
	if c := a.question.client; time.Since(a.viewed) >= quiet {
		a.viewed = time.Now()
		if snap, err := c.view(a.ctx, c.fetches.Load()); err == nil && !snap.allows(a.seal.Seat) {
			return errSilentSeat
		}
	}
	if silence >= maxSilence<<a.doublings()+2*a.unknownUpload() {
		return errSilentPath
	}
	return nil
}
