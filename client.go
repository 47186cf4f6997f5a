package blindlot

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/http1"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Options are what an app supplies. Only Storage is required.
type Options struct {
	// Storage holds the device's state. Every client on one device should be given the same one.
	Storage Storage
	// AccountToken returns the user's JWT, which only issuers see. It is called for each batch of tokens,
	// so it can return a fresh one. The default is the Config's account_token.
	AccountToken func(ctx context.Context) (string, error)
	// Transport carries requests to relays and issuers. To change the default, start from [Config.NewTransport].
	Transport http.RoundTripper
	// Now is the wall clock. The default is [time.Now].
	Now func() time.Time
	// MaxAttempts limits how often one call sends its question. By default it stops after using up 6 tokens.
	MaxAttempts int
	// Probe is for this module's own test harness.
	Probe *probe.Hooks
}

// A Client asks questions for one device. It is safe for concurrent use,
// and runs nothing in the background except to prepare a question or refill its tokens.
type Client struct {
	config *Config
	opts   Options

	relays, issuers rotation
	latest          atomic.Pointer[snapshot] // the newest verified view; never goes back
	size            atomic.Uint64            // of the largest checkpoint accepted, which may have been below the floor
	fetches         atomic.Uint64            // counts the fetches of a view that have begun
	fetching        chan struct{}            // holds a value while a view is being fetched
	inFlight        atomic.Int32             // questions
	relayStrain     strain
	issuerStrain    strain
	lastBatch       atomic.Pointer[time.Time] // when tokens were last asked for
	turnedAway      turnedAway
	retries         pacer

	mu         sync.Mutex
	root       *trustroot.Root  // the newest known
	transport  *http1.Transport // the default one, once made
	preparing  *preparation
	prepared   *preparation // the last that drew, until a question takes it
	refilling  *refill
	early      *earlyConn // to an issuer
	closing    chan struct{}
	background sync.WaitGroup
}

var noHooks probe.Hooks

// New returns a client. It does no I/O.
func New(cfg *Config, opts Options) (*Client, error) {
	switch {
	case cfg == nil || cfg.root == nil:
		return nil, errorf(InvalidConfig, "the Config must come from LoadConfig or ParseConfig")
	case opts.Storage == nil:
		return nil, errorf(InvalidConfig, "Options.Storage is missing")
	case opts.MaxAttempts < 0:
		return nil, errorf(InvalidConfig, "Options.MaxAttempts is negative")
	}
	if opts.Now == nil {
		opts.Now = time.Now
	}
	if opts.Probe == nil {
		opts.Probe = &noHooks
	}
	c := &Client{config: cfg, root: cfg.root, opts: opts, fetching: make(chan struct{}, 1), closing: make(chan struct{})}
	c.relays.start()
	c.issuers.start()
	c.retries.start()
	if i := slices.Index(cfg.root.Relays, opts.Probe.NearRelay); i >= 0 {
		c.relays.startAt(i, len(cfg.root.Relays))
	}
	return c, nil
}

// Close stops any preparation, completes any refill of tokens that is due, which takes at most a few seconds,
// and closes idle connections. Questions in flight go on, and new ones fail.
func (c *Client) Close() error {
	c.mu.Lock()
	if !c.closed() {
		close(c.closing)
	}
	if c.preparing != nil {
		c.preparing.cancel()
	}
	c.mu.Unlock()
	c.background.Wait()
	c.NetworkChanged()
	return nil
}

func (c *Client) closed() bool {
	select {
	case <-c.closing:
		return true
	default:
		return false
	}
}

// Status is what an app may want to show or log about a device.
type Status struct {
	Tokens            int  // questions that can be asked without reaching an issuer
	Redraws           int  // moves to another seat that the budget would pay for
	SteeringSuspected bool // so many questions failed that new draws are being spaced
	// Evidence, if any, proves that the log contradicted itself. "blindlot monitor" can check it.
	Evidence []byte
}

// Status reads the device's state.
func (c *Client) Status() (Status, error) {
	st, err := device.Read(c.opts.Storage)
	if err != nil {
		return Status{}, storageError(err)
	}
	evidence, err := device.Evidence(c.opts.Storage)
	if err != nil {
		return Status{}, storageError(err)
	}
	return Status{len(st.Wallet.Tokens), st.Draws.Budget / draw.Unit, st.Draws.Alarm.Raised(), evidence}, nil
}

// now is wall time alone: a monotonic clock may stand still while a phone sleeps.
func (c *Client) now() time.Time { return c.opts.Now().Round(0) }

func (c *Client) update(change func(*device.State) error) error {
	if err := device.Update(c.opts.Storage, change); err != nil {
		return storageError(err)
	}
	return nil
}

func await[T any](ctx context.Context, done <-chan T) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
