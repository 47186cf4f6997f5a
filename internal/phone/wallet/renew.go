package wallet

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
)

// renewEvery is how often refusals may send a phone that holds tokens to an issuer, under one key.
const renewEvery = 24 * time.Hour

// MayRenew reports whether Renew may be called, after the wallet's newest token has been refused.
//
// A gateway can refuse any token, and must not choose the times of a phone's refills. So the phone needs a reason
// of its own to doubt its wallet: it has no token of the key that has replaced this one's, the storage shows a restore, or a question has failed.
func (r *Refiller) MayRenew(ctx context.Context, refused device.Token) bool {
	// Another region's purchase may have cast doubt on the wallet since that token was taken.
	need := r.Need(ctx)
	if refused.Doubted || need.allDoubted() {
		return true // Renew buys no more often for that, but waits for a refill that is on its way
	}
	known, err := device.ReadRefills(ctx, r.Storage)
	doubted := refused.Epoch != r.Manifest().Token.Epoch && need.Current == 0 || known.Restored || known.Failed
	return err == nil && doubted && !r.renewedLately(known)
}

func (r *Refiller) renewedLately(known device.Refills) bool {
	return known.RenewedEpoch == r.Manifest().Token.Epoch && r.Now().Sub(known.Renewed).Abs() < renewEvery
}

// Renew is Await for a question to which the wallet has given only dead tokens. It buys a batch like any other
// and takes one of those. The old tokens stay, since only a gateway's word is against them.
func (r *Refiller) Renew(ctx context.Context) (device.Token, error) { return r.await(ctx, true, true) }

// Need returns what the stored wallet lacks, or nothing if it cannot be read.
func (r *Refiller) Need(ctx context.Context) Need {
	st, err := device.Read(ctx, r.Storage)
	if err != nil {
		return Need{}
	}
	return NeedOf(&st.Wallet, r.Manifest(), r.Home)
}

// awaitScheduled makes the refill that Asked has scheduled, at its own time, if every token is doubted.
// If the doubt came after Asked, it first schedules that refill as Asked would have. It needs the turn.
func (r *Refiller) awaitScheduled(ctx context.Context) {
	if !r.Need(ctx).allDoubted() {
		return
	}
	r.mu.Lock()
	if r.trusting {
		r.trusting = false
		r.schedule(doubtedSpread)
	}
	wait := time.Until(r.due)
	r.mu.Unlock()
	if wait <= doubtedSpread && pause(ctx, wait) == nil && r.unschedule() != nil {
		_ = r.refillInTurn(ctx, false) // or the question tries a doubted token
	}
}

// Failed notes that a question has failed for which MayRenew was false. The wallet may be a backup that left no trace.
func (r *Refiller) Failed(ctx context.Context) {
	_ = device.UpdateRefills(ctx, r.Storage, func(known *device.Refills) { known.Failed = true }) // or the next failure is noted
}

// pause waits for d, and returns ctx's error if that has ended. Package sleep does this for servers, whose timers a simulation may put off.
func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
