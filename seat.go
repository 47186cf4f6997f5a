package blindlot

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/probe"
)

// This file joins a question to the rules in package draw. Each change of seat is stored
// before anything that names the seat is sent.

// spacingPoll is how often a question that waits for a spaced draw looks whether an answer has ended the alarm.
const spacingPoll = 500 * time.Millisecond

var drawKinds = map[draw.Kind]probe.DrawKind{draw.Free: probe.Free, draw.Prepared: probe.Prepared, draw.Retry: probe.Remembered}

// claim takes the seat of an identical question, or else the prepared draw, if there is either.
func (q *question) claim() error {
	c := q.client
	asked := c.now()
	content := sha256.New() // outside the lock, since a question may be large
	_, _ = io.WriteString(content, q.head.Path+"\x00")
	content.Write(q.body)

	var (
		pick        draw.Pick
		kind        draw.Kind
		token       *device.Token
		needsIssuer bool
	)
	err := c.update(func(st *device.State) error {
		mac := hmac.New(sha256.New, st.Key[:])
		mac.Write(content.Sum(nil))
		copy(q.digest[:], mac.Sum(nil))
		pick, kind = st.Draws.Claim(q.digest, asked)
		if snap := c.latest.Load(); kind == draw.Prepared && snap != nil && snap.current(st) == nil {
			token = takeToken(st, snap)
		}
		// Tokens can be asked for only once the manifest names their key, but the handshake need not wait.
		needsIssuer = kind != draw.Prepared && (len(st.Wallet.Tokens) == 0 || asked.Sub(st.Draws.Clock) > tokenLife && st.Draws.Clock.Unix() > 0)
		return nil
	})
	if needsIssuer {
		c.connectEarly(q.ctx)
	}
	if err != nil || kind == draw.None {
		return err
	}
	q.token = token
	if kind == draw.Prepared {
		q.early = c.takePrepared(pick)
	}
	q.hold(pick, drawKinds[kind])
	return nil
}

// settle gives the question a seat that the manifest lets it seal to. It returns the manifest that it used.
func (q *question) settle(snap *snapshot) (*snapshot, error) {
	if q.draws == 0 {
		var err error
		if snap, err = q.drawFirst(snap); err != nil {
			return nil, err
		}
	}
	if !q.plan.move && snap.allows(q.pick.Seat) {
		return snap, nil
	}
	// A prepared question may have come this far on a manifest too old to draw from.
	snap, err := q.client.view(q.ctx, q.failedAt)
	if err != nil {
		return nil, err
	}
	if err := q.move(snap); err != nil {
		return nil, err
	}
	return snap, nil
}

// An opening is the outcome of a try at a question's free draw.
type opening struct {
	snap  *snapshot
	pick  draw.Pick
	kind  draw.Kind // None if draws are being spaced, for so long a wait
	wait  time.Duration
	token *device.Token
}

// open draws, and takes a token. It changes only st, which must be stored before the opening is adopted.
func (q *question) open(st *device.State, snap *snapshot) opening {
	o := opening{snap: snap, token: q.token}
	o.pick, o.kind, o.wait = st.Draws.Begin(q.digest, snap, q.client.now(), snap.Time())
	if o.token == nil {
		o.token = takeToken(st, snap)
	}
	return o
}

// adopt reports whether the question now holds a seat.
func (q *question) adopt(o opening) bool {
	if q.token = o.token; o.kind != draw.None {
		q.hold(o.pick, drawKinds[o.kind])
	}
	return o.kind != draw.None
}

// drawFirst makes the question's one free draw, waiting its turn if draws are being spaced.
func (q *question) drawFirst(snap *snapshot) (*snapshot, error) {
	c := q.client
	for {
		var first opening
		err := c.update(func(st *device.State) error {
			if err := snap.current(st); err != nil {
				return err
			}
			first = q.open(st, snap)
			return nil
		})
		if err != nil {
			return nil, err
		}
		if q.adopt(first) {
			return snap, nil
		}
		wait := first.wait
		// If the trouble is the account's, the user should hear that instead.
		if err := q.awaitToken(snap, nil); err != nil {
			return nil, err
		}
		spaced := errorf(SteeringSuspected, "many questions have gone unanswered, and the next new one must wait %v", wait.Round(time.Second/10))
		if wait >= time.Until(q.plan.deadline) || sleep.For(q.ctx, min(wait, spacingPoll)) != nil {
			return nil, spaced
		}
		if snap, err = c.view(q.ctx, 0); err != nil {
			return nil, err
		}
	}
}

// move pays for another seat. If it cannot, the question waits once, and then tries its own seat again.
func (q *question) move(snap *snapshot) error {
	c := q.client
	var (
		to      draw.Pick
		paid    bool
		allowed = snap.allows(q.pick.Seat)
		reserve = q.plan.reserve
	)
	if !allowed {
		reserve = 0
	}
	err := c.update(func(st *device.State) error {
		if err := snap.current(st); err != nil {
			return err
		}
		to, paid = st.Draws.Move(q.digest, q.pick, snap, reserve, c.now())
		return nil
	})
	switch {
	case err != nil:
		return err
	case to.Seat != q.pick.Seat:
		kind := probe.Remembered
		if paid {
			kind = probe.Paid
		}
		q.hold(to, kind)
		q.plan.moved()
		q.recipient, q.newBundle, q.rekeys, q.stuck = nil, nil, 0, false
		return nil
	case allowed && q.stuck:
		q.stuck, q.plan.move = false, false
		return nil
	default:
		q.stuck = true
		return &fault{blame: blameBudget, err: errorf(Unavailable, "seat %d is out of service, and this device has no redraw left", q.pick.Seat)}
	}
}

func (q *question) hold(pick draw.Pick, kind probe.DrawKind) {
	q.pick = pick
	q.draws++
	if hook := q.client.opts.Probe.Draw; hook != nil {
		hook(q.ctx, probe.Draw{Kind: kind, Seat: pick.Seat, LiveSeats: int(pick.Live)})
	}
}
