package blindlot

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// detourSpread is the longest pause on each side of a refill that a question makes between two attempts.
const detourSpread = 4 * time.Second

func (c *Client) borrow(ctx context.Context, snap *snapshot) *device.Token {
	if lend := c.opts.Probe.Lend; lend != nil {
		if t, ok := lend(ctx, snap.tokenEpochs); ok {
			return (*device.Token)(&t)
		}
	}
	return nil
}

// takeToken removes a token from the wallet. The state must be saved before the token is sent.
func takeToken(st *device.State, snap *snapshot) *device.Token {
	st.Wallet.Keep(snap.tokenEpochs)
	if t, ok := st.Wallet.Take(); ok {
		t.Bytes = bytes.Clone(t.Bytes) // or it would keep the whole record alive
		return &t
	}
	return nil
}

// orderToken finds the question a token, or else starts a refill, which runs while the bundle is fetched.
func (q *question) orderToken(snap *snapshot) (*refill, error) {
	if q.token != nil {
		return nil, nil
	}
	t, err := q.tokenAtHand(snap)
	if err != nil {
		return nil, err
	}
	if q.token, q.tokenLeft = t, false; t != nil {
		return nil, nil
	}
	if err := q.dawdle(); err != nil {
		return nil, err
	}
	return q.client.startRefill(q.ctx, 0), nil
}

// tokenAtHand takes a token that needs no issuer, if there is one.
func (q *question) tokenAtHand(snap *snapshot) (t *device.Token, err error) {
	err = q.client.update(func(st *device.State) error {
		if err := snap.current(st); err != nil {
			return err
		}
		t = takeToken(st, snap)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if t == nil {
		t = q.client.borrow(q.ctx, snap)
	}
	return t, nil
}

// maxSwaps is how many unspent tokens one call may give up.
const maxSwaps = 3

// swapToken gives up a token whose shard of the ledger is down, for one that may lie on another.
// It sends nobody to the issuer for that, and keeps a token that no ledger can have seen.
func (q *question) swapToken() {
	snap := q.client.latest.Load()
	if q.token == nil || !q.tokenLeft || q.swaps == maxSwaps {
		return
	}
	if epoch, _ := snap.Manifest().LedgerEpoch(manifest.Tokens, q.token.Epoch); len(epoch.Shards) < 2 {
		return
	}
	if t, _ := q.tokenAtHand(snap); t != nil { // on an error it keeps the one that it has
		q.token, q.tokenLeft = t, false
		q.swaps++
	}
}

// dawdle pauses a question that a gateway has already had, on its way to the issuer or back.
// A gateway can use up a wallet, and could otherwise ask the issuer whose account came at that instant.
func (q *question) dawdle() error {
	if q.plan.attempts == 0 {
		return nil
	}
	return sleep.For(q.ctx, rand.N(1+max(0, min(detourSpread, time.Until(q.plan.deadline)/4))))
}

// awaitToken returns once the question has a token. r is what orderToken returned, or nil.
func (q *question) awaitToken(snap *snapshot, r *refill) (err error) {
	for q.token == nil && err == nil {
		if r != nil {
			if err := await(q.ctx, r.done); err != nil {
				return err
			}
			if r.err != nil {
				return r.err
			}
			if err := q.dawdle(); err != nil {
				return err
			}
			snap = q.client.latest.Load()
		}
		r, err = q.orderToken(snap)
	}
	return err
}

// dropToken discards a token that was refused. A second refusal condemns the wallet:
// it came from a backup, or its epoch is void.
func (q *question) dropToken() {
	q.token = nil
	if q.tokenRefusals++; q.tokenRefusals == 2 {
		_ = q.client.update(func(st *device.State) error { st.Wallet = device.Wallet{}; return nil }) // at worst, more refusals
	}
}
