// Package client runs a phone's questions. The root package is its public front.
//
// Package call decides, and this one does the I/O. Each call has a run: one goroutine that performs its actions.
// Requests have goroutines of their own, which only move bytes and post reports to the run. So all that a question
// verifies, stores and seals happens in the order that its call gives.
package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// storageLimit bounds a use of the storage that no caller's context does.
const storageLimit = 10 * time.Second

// Options are what a client is given. Only Storage is required.
type Options struct {
	Storage      device.Storage
	AccountToken func(ctx context.Context) (string, error)
	// Transport replaces the default one. The client uses its Connected, Connect and NetworkChanged methods
	// if it has those of a *transport.Transport, and never closes it.
	Transport http.RoundTripper
	Now       func() time.Time
	Watcher   *Watcher
}

// A Client asks questions for one device. It is safe for concurrent use.
type Client struct {
	config *Config
	opts   Options

	// deviceMu guards device and its calls. See with.
	deviceMu sync.Mutex
	device   *call.Device

	network  network
	askings  openQuestions
	gates    gates
	entrance entrance
	evidence evidenceReview

	refillersMu sync.Mutex
	refillers   map[pool.Tag]*wallet.Refiller

	lastBatch    atomic.Pointer[time.Time] // when tokens were last asked for
	leadRecalled atomic.Bool

	mu            sync.Mutex
	closed        bool
	stopPreparing context.CancelFunc // nil unless a preparation is running
	nextDraft     *Question          // what to prepare once that is over
	background    sync.WaitGroup
}

// New returns a client. It does no I/O.
func New(cfg *Config, opts Options) (*Client, error) {
	switch {
	case cfg == nil || cfg.root == nil:
		return nil, call.Errorf(call.InvalidConfig, "the Config must come from LoadConfig or ParseConfig")
	case opts.Storage == nil:
		return nil, call.Errorf(call.InvalidConfig, "Options.Storage is missing")
	}
	if opts.Now == nil {
		opts.Now = time.Now
	}
	if opts.AccountToken == nil {
		opts.AccountToken = func(context.Context) (string, error) { return cfg.account, nil }
	}
	opts.Watcher = cmp.Or(opts.Watcher, new(Watcher))
	c := &Client{config: cfg, opts: opts, device: call.NewDevice(cfg.root, call.Full{Shipped: cfg.root})}
	c.network = network{config: cfg, given: opts.Transport, now: c.now, givenTrips: new(transport.Trips)}
	c.device.Allow(cfg.regions)
	_, c.device.NoHeartbeats = opts.Transport.(interface{ HearsNoHeartbeats() })
	c.gates.open, c.entrance.places = map[gateKey]*gate{}, make(chan struct{}, maxEntering)
	c.refillers = map[pool.Tag]*wallet.Refiller{}
	return c, nil
}

// Close stops any preparation, completes any cancel and any refill of tokens that is due, which takes at most a few seconds,
// and closes idle connections. Questions in flight go on, and new ones fail.
func (c *Client) Close() error {
	c.askings.awaitCanceled() // so that their cancels are part of the background
	c.mu.Lock()
	c.closed = true
	if c.stopPreparing != nil {
		c.stopPreparing()
	}
	c.mu.Unlock()
	c.closeRefillers()
	c.background.Wait()
	c.network.close()
	return nil
}

func (c *Client) isClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closed
}

// inBackground runs work that ends by itself within seconds, and that Close waits for.
func (c *Client) inBackground(work func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		go work()
		return
	}
	c.background.Go(work)
}

// NetworkChanged drops idle connections and transport tickets.
func (c *Client) NetworkChanged() {
	c.with(func(call.Time) { c.device.NetworkChanged() })
	c.network.changed()
}

// Status is what an app may want to show or log about a device. Tokens and quota are those of the region that it asks in.
type Status struct {
	Tokens            int  // questions that can be asked without reaching an issuer
	DailyQuota        int  // the account's questions for a day, or 0 until an issuer has said
	QuestionsLeft     int  // today, as of this device's last refill, or -1 until an issuer has said
	Redraws           int  // moves to another seat that the budget would pay for
	SteeringSuspected bool // so many questions failed that new draws are being spaced
	// Evidence, if any, holds two checkpoints that the log signed and did not show to be consistent.
	// "blindlot monitor" can check it.
	Evidence []byte
}

// Status reads the device's state.
func (c *Client) Status() (Status, error) {
	ctx, cancel := context.WithTimeout(context.Background(), storageLimit)
	defer cancel()
	refiller, st, err := c.nextRefiller(ctx, "")
	if err != nil {
		return Status{}, call.StorageError(err)
	}
	evidence, err := device.Evidence(ctx, c.opts.Storage)
	if err != nil {
		return Status{}, call.StorageError(err)
	}
	count, err := refiller.CountOf(ctx, &st.Wallet)
	if err != nil {
		return Status{}, call.StorageError(err)
	}
	status := Status{
		Tokens: count.Tokens, DailyQuota: count.Quota, QuestionsLeft: count.Left,
		Redraws: call.Redraws(st), SteeringSuspected: st.Draws.Alarmed(),
	}
	if len(evidence) > 0 {
		status.Evidence = evidence[0]
	}
	return status, nil
}

// Refresh fetches and verifies the newest manifest.
func (c *Client) Refresh(ctx context.Context) error {
	return c.pinned(ctx, func(ctx context.Context) error { return c.refresh(ctx, true) })
}

// Models returns the names that the fleet's pools list, and whether it answers to any other too, as one pool does.
// It goes by a fresh view if one comes within modelsPatience, and otherwise by the last.
func (c *Client) Models(ctx context.Context) (names []string, anyName bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, modelsPatience)
	defer cancel()
	err = c.pinned(ctx, func(ctx context.Context) error { return c.refresh(ctx, false) })
	c.with(func(call.Time) { names, anyName = c.device.Models() })
	if names == nil && c.config.root.DemandsPools() {
		return nil, anyName, err
	}
	return names, anyName, nil
}

const modelsPatience = 3 * time.Second

// RefillFor fetches tokens now for a model's region, unless the wallet holds a whole batch and its reserve for the coming days.
// No model stands for that of the last request.
func (c *Client) RefillFor(ctx context.Context, model string) error {
	return c.pinned(ctx, func(ctx context.Context) error {
		if askDevice(c, c.device.NeedsAdmission) {
			return call.Errorf(call.Busy, "the service is overloaded, and tokens that no question needs yet can wait")
		}
		if err := c.refresh(ctx, false); err != nil {
			return err
		}
		refiller, _, err := c.nextRefiller(ctx, model)
		if err != nil {
			return call.StorageError(err)
		}
		if err := refiller.Refill(ctx); err != nil {
			return call.TokenFault(err).Err
		}
		return nil
	})
}

func (c *Client) refresh(ctx context.Context, newView bool) error {
	r := c.newRun(ctx)
	c.with(func(now call.Time) {
		r.call = c.device.Begin(now, r, question.Call{Goal: question.Refresh, NewView: newView})
	})
	if err := r.update(r.call.Load()); err != nil {
		return err
	}
	return r.drive()
}

// callLimit bounds a Refresh or a Refill whose context has no earlier deadline.
const callLimit = 30 * time.Second

var errOutOfTime, errClosed = errors.New("the call ran out of time on the device"), call.Errorf(call.Canceled, "the client is closed")

// pinned makes a call that waits for the servers, without letting them outwait a prepared draw.
func (c *Client) pinned(ctx context.Context, work func(context.Context) error) error {
	if c.isClosed() {
		return errClosed
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var until time.Time
	stopwatch := startStopwatch()
	err := c.change(ctx, nil, func(now call.Time, st *device.State) { until = c.device.Await(now, &st.Draws, callLimit) })
	if err = storageFault(ctx, err, stopwatch()); err != nil {
		return err
	}
	err = work(ctx)
	stopwatch = startStopwatch()
	pinErr := c.record(ctx, nil, func(_ call.Time, st *device.State) { st.Draws.EndWait(until) })
	if pinErr = storageFault(ctx, pinErr, stopwatch()); err != nil {
		return call.Explain(err, ctx.Err())
	}
	return pinErr
}

// storageFault returns the error for the app, if an update has failed after the process had run for so long.
func storageFault(ctx context.Context, err error, took time.Duration) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil && took < slowStorage:
		return call.Explain(errOutOfTime, ctx.Err())
	default:
		return call.Explain(call.StorageError(err), ctx.Err())
	}
}

// recordGrace is how long a call that is past its end still waits for its outcome to be stored.
const recordGrace = 100 * time.Millisecond

// record stores how a call ended, which must be tried even if ctx has ended too. It then soon stops waiting,
// so change may run after record has returned.
func (c *Client) record(ctx context.Context, question *draw.Content, change func(call.Time, *device.State)) error {
	done := make(chan error, 1)
	c.inBackground(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), call.FarewellLimit)
		defer cancel()
		done <- c.change(ctx, question, change)
	})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(recordGrace):
		return ctx.Err()
	}
}

// with gives use the device and its calls to itself. use must not wait for anything, the storage's lock included.
func (c *Client) with(use func(now call.Time)) {
	c.deviceMu.Lock()
	defer c.deviceMu.Unlock()
	use(call.Time{Steady: time.Now(), Wall: c.now()})
}

// change is with, inside an update of the stored state.
func (c *Client) change(ctx context.Context, question *draw.Content, use func(call.Time, *device.State)) error {
	return device.UpdateFor(ctx, c.opts.Storage, question, func(st *device.State) error {
		c.with(func(now call.Time) { use(now, st) })
		return nil
	})
}

// askDevice is with, for one result.
func askDevice[T any](c *Client, ask func(call.Time) T) (result T) {
	c.with(func(now call.Time) { result = ask(now) })
	return result
}

func (c *Client) manifest() *manifest.Manifest {
	return askDevice(c, func(call.Time) *manifest.Manifest { return c.device.Manifest() })
}

// now is wall time alone: a monotonic clock may stand still while a phone sleeps.
func (c *Client) now() time.Time { return c.opts.Now().Round(0) }
