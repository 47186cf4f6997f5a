package blindlot

import (
	"cmp"
	"context"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/server/stack"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/view"
)

// A preparation is the work of one call to Prepare. The draw itself is in the device's state,
// so it stands whatever becomes of this.
type preparation struct {
	cancel context.CancelFunc
	pick   draw.Pick

	done      chan struct{}   // recipient is set before it closes
	recipient *view.Recipient // nil unless the bundle came and was good
}

// Prepare gets ready for a question, so that one asked in the next 20 seconds takes a single round trip.
// Call it while the user types, as often as is convenient. It returns at once and reports nothing.
func (c *Client) Prepare() { c.PrepareContext(context.Background()) }

// PrepareContext is Prepare, with ctx's values passed to the Transport and to AccountToken.
// Cancelling ctx has no effect.
func (c *Client) PrepareContext(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.preparing != nil || c.inFlight.Load() > 0 || c.closed() {
		return
	}
	p := &preparation{done: make(chan struct{})}
	ctx, p.cancel = context.WithTimeout(context.WithoutCancel(ctx), draw.HoldFor)
	c.preparing = p
	c.background.Go(func() {
		stack.Grow()
		// A failure needs no report: the question will meet it again, or will not need to.
		_ = c.prepare(ctx, p)
		p.cancel()
		c.mu.Lock()
		c.preparing = nil
		c.mu.Unlock()
		close(p.done)
	})
}

func (c *Client) prepare(ctx context.Context, p *preparation) error {
	st, err := device.Read(c.opts.Storage)
	if err != nil || !st.Draws.CanPrepare(c.now()) {
		return err
	}
	snap, err := c.view(ctx, c.admission())
	if err != nil {
		return err
	}
	var drew, empty bool
	err = c.update(func(st *device.State) error {
		// A question counts itself before it takes this lock, so it either stops this draw or gets it.
		if err := snap.current(st); err != nil || c.inFlight.Load() > 0 {
			return err
		}
		if p.pick, drew = st.Draws.Prepare(snap, c.now(), snap.Time()); drew {
			c.mu.Lock()
			c.prepared = p
			c.mu.Unlock()
		}
		st.Wallet.Keep(snap.tokenEpochs)
		empty = len(st.Wallet.Tokens) == 0
		return nil
	})
	if err != nil || !drew {
		return err
	}
	if empty {
		c.stock(ctx, snap)
	}
	bundle, err := c.fetchBundle(ctx, snap, p.pick.Seat)
	if err != nil {
		return err
	}
	if p.recipient, err = snap.Admit(attest.Seat(p.pick.Seat), bundle, c.now()); err != nil {
		return c.refusal(err)
	}
	return nil
}

// pinned makes a call that waits for the servers, without letting them outwait a prepared draw.
func (c *Client) pinned(ctx context.Context, call func() error) error {
	began := c.now()
	pin := func() error { return c.update(func(st *device.State) error { st.Draws.Pin(began); return nil }) }
	err := pin()
	if err == nil {
		err = call()
		err = cmp.Or(pin(), err) // Prepare may have drawn meanwhile
	}
	return public(ctx, err)
}

// takePrepared returns this client's preparation for a draw. There is none if another process made the draw.
func (c *Client) takePrepared(pick draw.Pick) *preparation {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.prepared
	c.prepared = nil
	if p == nil || p.pick != pick {
		return nil
	}
	return p
}
