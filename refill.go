package blindlot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/server/stack"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

const (
	// slowIssuer is the least wait before another issuer is asked too, which may cost the account a batch of quota.
	slowIssuer = 400 * time.Millisecond
	// refillSpread is the longest that a refill is put off. The issuer knows the account,
	// so a refill that followed each question at once would tell it when that account asks.
	refillSpread = 20 * time.Second
)

// A refill is one batch on its way from an issuer to the wallet. A client has one at a time.
type refill struct {
	hurry func() // ends any delay
	done  chan struct{}
	err   error
}

var errCanWait = errorf(Busy, "the service is overloaded, and tokens that no question needs yet can wait")

// Refill fetches a batch of tokens now, if half of the last has gone. The client refills by itself, later.
// An app that calls Refill from a background job moves that work off peak, and away from the time of any question.
// While the service is overloaded it fails with [Busy].
func (c *Client) Refill(ctx context.Context) error {
	return c.pinned(ctx, func() error {
		if c.givesWay(strainLasts) {
			return errCanWait
		}
		snap, err := c.view(ctx, 0)
		if err != nil {
			return err
		}
		if c.givesWay(strainLasts) {
			return errCanWait
		}
		return c.fetchTokens(ctx, snap, false)
	})
}

// refillAhead refills the wallet in the background, after a while, even if it is empty:
// the issuer can see to it that it always is.
func (c *Client) refillAhead(ctx context.Context) {
	if c.opts.Probe.Surplus == nil && c.opts.Probe.Lend == nil {
		c.startRefill(ctx, 1+rand.N(refillSpread)) // the runtime's generator is unpredictable
	}
}

// startRefill starts a refill after a delay, or returns the one under way.
func (c *Client) startRefill(ctx context.Context, delay time.Duration) *refill {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.refilling; r != nil {
		if delay == 0 {
			r.hurry()
		}
		return r
	}
	hurry := make(chan struct{})
	r := &refill{hurry: sync.OnceFunc(func() { close(hurry) }), done: make(chan struct{})}
	c.refilling = r
	work := func() {
		stack.Grow()
		ctx := context.WithoutCancel(ctx)
		if delay > 0 {
			c.putOff(delay, hurry)
		}
		r.err = c.fetchTokens(ctx, c.latest.Load(), true)
		c.mu.Lock()
		c.refilling = nil
		c.mu.Unlock()
		close(r.done)
	}
	if c.closed() {
		go work() // for a question that outlasts Close
	} else {
		c.background.Go(work)
	}
	return r
}

// putOff waits out a refill's delay, and then any overload, unless a question needs it or the client closes.
func (c *Client) putOff(delay time.Duration, hurry <-chan struct{}) {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-hurry:
			return
		case <-c.closing:
			return
		}
		if !c.givesWay(waryFor) {
			return
		}
		timer.Reset(1 + rand.N(refillSpread))
	}
}

// fetchTokens adds a batch to the wallet if it is low, or for a refill that is not yet needed, half empty.
func (c *Client) fetchTokens(ctx context.Context, snap *snapshot, needed bool) error {
	st, err := device.Read(c.opts.Storage)
	if err != nil {
		return storageError(err)
	}
	if st.Wallet.Keep(snap.tokenEpochs); needed && !st.Wallet.Low() || len(st.Wallet.Tokens) > st.Wallet.Batch()/2 {
		return nil
	}
	hooks, count := c.opts.Probe, st.Wallet.Batch()
	if hooks.Batch > 0 {
		count = hooks.Batch
	}
	tokens, err := c.issue(ctx, snap, count, needed)
	if err != nil {
		return err
	}
	if hooks.Surplus != nil {
		keep := 0
		if needed {
			keep = 1
		}
		var surplus []probe.Token
		for _, t := range tokens[keep:] {
			surplus = append(surplus, probe.Token(t))
		}
		hooks.Surplus(ctx, surplus)
		tokens = tokens[:keep]
	}
	return c.update(func(st *device.State) error {
		st.Wallet.Add(tokens...)
		return nil
	})
}

// issue gets at least one and at most count tokens, under the manifest's one key.
func (c *Client) issue(ctx context.Context, snap *snapshot, count int, urgent bool) ([]device.Token, error) {
	account, err := c.account(ctx)
	if err != nil {
		return nil, err
	}
	epoch, key, err := snap.tokenKey()
	if err != nil {
		return nil, err
	}
	request, err := token.NewRequest(key, count)
	if err != nil {
		return nil, err
	}
	var (
		tokens  []device.Token
		failure error
		allow   allowance
	)
	if urgent {
		allow = c.allow(ctx, issuerSlack+receiptTrips*c.issuers.path.roundTrip())
	}
	last := c.lastBatchForNow()
	race[[]byte]{
		allow: allow,
		among: &c.issuers, urls: snap.Root().Issuers, slow: c.relays.slowAfter(slowIssuer), reconnect: c.NetworkChanged,
		fetch: func(ctx context.Context, url string) ([]byte, error) {
			header := http.Header{"Content-Type": {token.BatchRequestType}, "Authorization": {"Bearer " + account}}
			if last {
				header.Set("Connection", "close")
			}
			via, done := c.toIssuer(ctx, url)
			defer done()
			resp, err := send(ctx, via, url+token.RequestPath, header, bytes.NewReader(request.Body()))
			if err != nil {
				return nil, err
			}
			c.issuerStrain.note(resp)
			if s := resp.StatusCode; s == http.StatusUnauthorized || s == http.StatusTooManyRequests {
				defer resp.Body.Close()
				return nil, problem.Read(resp) // its words say what is wrong with the account
			}
			return readBody(resp, token.MaxBatchSize)
		},
		judge: func(s server, reply []byte, err error) verdict {
			var signed []token.Token
			if err == nil {
				if signed, err = request.Finalize(reply); err == nil && len(signed) == 0 {
					err = problem.New(problem.Unavailable, "it signed nothing")
				}
			}
			if err != nil {
				f := issuerFault(err)
				if failure = worse(failure, f); f.err.Code == QuotaExceeded {
					return best // issuers share the count
				}
				return useless
			}
			for _, t := range signed {
				tokens = append(tokens, device.Token{Epoch: epoch, Bytes: t.Marshal()})
			}
			c.issuers.at.Store(s.at)
			failure = nil
			return best
		},
	}.run(ctx)
	return tokens, failure
}

// lastBatchForNow notes a request for tokens, and reports whether the default transport should close its connection
// afterwards. Most devices need no other batch for hours, and their idle connections would fill the issuers.
func (c *Client) lastBatchForNow() bool {
	before := c.lastBatch.Swap(new(time.Now()))
	return c.opts.Transport == nil && (before == nil || time.Since(*before) > idleTime)
}

func issuerFault(err error) *fault {
	f := faultOf(err)
	err = fmt.Errorf("issuer: %w", f.err.Err)
	switch {
	case f.blame == blameLoad:
		return &fault{blameLoad, &Error{Busy, err}, f.retryAfter}
	case errors.Is(err, problem.Unauthorized), errors.Is(err, problem.Forbidden):
		return blamed(hopeless, Unauthorized, err)
	case errors.Is(err, problem.QuotaExceeded):
		return blamed(hopeless, QuotaExceeded, err)
	default:
		return blamed(blameIssuer, Unavailable, err)
	}
}

func (c *Client) account(ctx context.Context) (string, error) {
	account := c.config.account
	if c.opts.AccountToken != nil {
		var err error
		if account, err = c.opts.AccountToken(ctx); err != nil {
			return "", errorf(Unauthorized, "getting the account token: %w", err)
		}
	}
	if account == "" {
		return "", errorf(Unauthorized, "there is no account token")
	}
	return account, nil
}

// stock sees to it that an empty wallet will have a token.
func (c *Client) stock(ctx context.Context, snap *snapshot) {
	t := c.borrow(ctx, snap)
	if t == nil {
		c.startRefill(ctx, 0)
		return
	}
	_ = c.update(func(st *device.State) error { st.Wallet.Add(*t); return nil }) // the question will ask again
}
