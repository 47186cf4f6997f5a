package wallet

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// MaxPause is the longest random pause between an issuer's reply and the question that waited for it.
	MaxPause = 250 * time.Millisecond
	// maxDetour replaces MaxPause, on both sides of the visit, for a question that a gateway has already had.
	// A gateway can use up a wallet, and could otherwise ask the issuer whose account came at that instant.
	maxDetour = 2 * time.Second
	// maxGap is the time between questions that a schedule assumes until it has seen a shorter one.
	maxGap = 30 * time.Second
	// maxSpread is the longest that a refill is put off. doubtedSpread replaces it while every token is doubted.
	maxSpread, doubtedSpread = 2 * time.Minute, 4 * time.Second
	// overloadLasts is how long after meeting overload a phone makes no refill that can wait.
	overloadLasts = 30 * time.Second
	// VisitLimit bounds one visit to the issuers. The largest batch takes 10 s of a throttled link.
	VisitLimit = 25 * time.Second
	// accountLimit bounds the app's AccountToken, so that one that hangs is called again.
	accountLimit = 10 * time.Second
	// closeLimit bounds the refill that Close completes.
	closeLimit = 3 * time.Second
)

// Config is what a Refiller works with. All but Home is required.
type Config struct {
	// Home is the tag of the region whose issuers Exchange asks.
	Home         pool.Tag
	Storage      device.Storage
	AccountToken func(ctx context.Context) (string, error)
	// Exchange asks issuers until one's reply is accepted, or each has failed. The Refiller passes its error on.
	Exchange func(ctx context.Context, r Request) error
	// Manifest returns the newest that the client has verified. The client uses the Refiller only once it has one.
	Manifest func() *manifest.Manifest
	Now      func() time.Time
}

// A Refiller fetches one device's tokens for one region, one batch at a time. It is safe for concurrent use.
type Refiller struct {
	Config
	turn         chan struct{} // holds a value while a batch is on its way
	awaitsSignIn atomic.Bool
	// Only the turn's holder uses these two. unsaved is a batch that the storage would not take. No other is bought until it does.
	unsaved *batch
	ordered [32]byte // the seed of the last order that this Refiller sent

	mu        sync.Mutex
	lastAsked time.Time
	asked     int
	ended     time.Time   // of the first question, or zero
	timer     *time.Timer // nil unless a refill is scheduled
	due       time.Time
	values    context.Context // of the last question
	trusting  bool            // that question found tokens that were not doubted
	closed    bool
}

// NewRefiller returns a Refiller that has nothing scheduled.
func NewRefiller(c Config) *Refiller { return &Refiller{Config: c, turn: make(chan struct{}, 1)} }

// Await takes a token for a question that found none, and asks the issuers once if it has to. The issuer knows
// the account and chooses when to reply, so Await then pauses at random, and the caller must name no seat before
// it returns. seen says that a gateway has already had the question or its seat.
func (r *Refiller) Await(ctx context.Context, seen bool) (device.Token, error) {
	return r.await(ctx, seen, false)
}

func (r *Refiller) await(ctx context.Context, seen, renew bool) (device.Token, error) {
	longest := MaxPause
	if seen {
		longest = maxDetour
		if err := pause(ctx, rand.N(longest)); err != nil {
			return device.Token{}, err
		}
	}
	t, firstContact, err := r.takeOrFetch(ctx, renew)
	if err == nil && !firstContact {
		// If ctx ends meanwhile the caller finds that out next, and puts the token back.
		_ = pause(ctx, rand.N(longest))
	}
	return t, err
}

func (r *Refiller) takeOrFetch(ctx context.Context, renew bool) (device.Token, bool, error) {
	if err := r.takeTurn(ctx); err != nil {
		return device.Token{}, false, err
	}
	defer r.endTurn()
	take := Take
	if renew {
		take = TakeNewest
		// Another question may have renewed the wallet while this one waited for its turn.
		known, err := device.ReadRefills(ctx, r.Storage)
		if renew = err == nil && !r.renewedLately(known); !renew {
			r.awaitScheduled(ctx)
		}
	}
	for mustBuy := renew && r.unsaved == nil; ; mustBuy = false {
		var (
			t                   device.Token
			size                int
			taken, firstContact bool
		)
		m := r.Manifest()
		err := r.save(ctx, func(w *device.Wallet) {
			firstContact = w.Used == 0
			if !mustBuy {
				t, taken = take(w, m, r.Home)
			}
			size = batchAfter(w.Used, anyQuota) // the issuer cuts it to the quota
		})
		if err != nil {
			return device.Token{}, false, err
		}
		if taken {
			return t, firstContact, nil
		}
		// The keys of a reserve would cost the question a round trip.
		if err := r.buy(ctx, m, Need{Now: size}, mustBuy); err != nil {
			return device.Token{}, false, err
		}
	}
}

// Refill fetches tokens now unless the wallet holds a whole batch. That is sooner than the schedule would,
// so an app that calls it off peak seldom refills at any other time.
func (r *Refiller) Refill(ctx context.Context) error { return r.refill(ctx, true) }

func (r *Refiller) refill(ctx context.Context, early bool) error {
	if err := r.takeTurn(ctx); err != nil {
		return err
	}
	defer r.endTurn()
	return r.refillInTurn(ctx, early)
}

func (r *Refiller) refillInTurn(ctx context.Context, early bool) error {
	unchanged := func(*device.Wallet) {}
	if r.unsaved != nil {
		if err := r.save(ctx, unchanged); err != nil {
			return err
		}
	}
	st, err := device.Read(ctx, r.Storage)
	if err != nil {
		return err
	}
	known, err := device.ReadRefills(ctx, r.Storage)
	if err != nil {
		return err
	}
	m, quota := r.Manifest(), quotaOf(*known.QuotaAt(r.Home))
	need := withoutRefused(needUnder(quota, &st.Wallet, m, r.Home), *known.QuotaAt(r.Home), m, r.Now())
	// The batch may grow with the next few questions.
	if early && need.Trusted < batchAfter(st.Wallet.Used+firstBatch, quota) {
		need.Now = batchAfter(st.Wallet.Used, quota)
	}
	if !need.Any() {
		return nil
	}
	if err := r.buy(ctx, m, need, false); err != nil {
		if need.Now == 0 && errors.Is(err, problem.QuotaExceeded) {
			return nil // the account's other devices have the reserve, which says nothing of today
		}
		return err
	}
	return r.save(ctx, unchanged)
}

// Asked schedules a refill if the wallet needs one. The client calls it once for each question, when that has its
// first token, with a context that ends with it. The time is random, within half of how long the trusted tokens would last at the user's pace.
// So it follows from the app's calls alone, and says little about when any of them was made.
func (r *Refiller) Asked(ctx context.Context, need Need) {
	r.mu.Lock()
	defer r.mu.Unlock()
	gap := min(time.Since(r.lastAsked), maxGap)
	r.lastAsked = time.Now()
	r.asked++
	if r.asked == 1 {
		context.AfterFunc(ctx, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.ended = time.Now()
		})
	}
	r.values, r.trusting = context.WithoutCancel(ctx), need.Trusted > 0
	if need.Any() {
		if need.allDoubted() {
			gap = min(gap, 2*doubtedSpread)
		}
		r.schedule(min(time.Duration(need.Trusted+1)*gap/2, maxSpread))
		go r.hurryIfBrief(r.values, r.asked)
	}
}

// hurryIfBrief has a program that ends after each question refill as the question starts.
// Close would do it as the answer ends, at a time that a gateway can choose.
func (r *Refiller) hurryIfBrief(ctx context.Context, asked int) {
	ctx, cancel := context.WithTimeout(ctx, closeLimit)
	defer cancel()
	if asked > 1 {
		_ = device.UpdateRefills(ctx, r.Storage, func(known *device.Refills) { known.Brief = false }) // or a later question does it
		return
	}
	if known, err := device.ReadRefills(ctx, r.Storage); err == nil && known.Brief {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.schedule(MaxPause)
	}
}

// schedule brings the next refill forward to a random time within spread. The caller holds r.mu.
func (r *Refiller) schedule(spread time.Duration) {
	delay := rand.N(spread + 1) // the runtime's generator is unpredictable
	due := time.Now().Add(delay)
	switch {
	case r.closed:
	case r.timer == nil:
		r.timer = time.AfterFunc(delay, r.background)
		r.due = due
	case due.Before(r.due):
		r.timer.Reset(delay)
		r.due = due
	}
}

// unschedule cancels any scheduled refill, and returns the context that it would have had, or nil.
func (r *Refiller) unschedule() context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.timer == nil {
		return nil
	}
	r.timer.Stop()
	r.timer = nil
	return r.values
}

// background takes its turn before it takes the refill off the schedule, so that Close always finds one or the other.
func (r *Refiller) background() {
	r.turn <- struct{}{}
	defer r.endTurn()
	values := r.unschedule()
	if values == nil {
		return
	}
	ctx, cancel := context.WithTimeout(values, VisitLimit)
	defer cancel()
	st, err := device.Read(ctx, r.Storage)
	if err == nil && r.Now().Sub(st.Overloaded).Abs() < overloadLasts {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.schedule(maxSpread)
		return
	}
	// After a failure the next question schedules another. A retry would let the issuer choose its time.
	_ = r.refillInTurn(ctx, false)
}

// Close completes a refill that is scheduled or under way, within a few seconds, since the process may be about to end.
func (r *Refiller) Close() {
	r.mu.Lock()
	r.closed = true
	brief := r.asked == 1 && (r.ended.IsZero() || time.Since(r.ended) < time.Second)
	r.mu.Unlock()
	values := r.unschedule()
	scheduled := values != nil
	if !scheduled {
		values = context.Background()
	}
	ctx, cancel := context.WithTimeout(values, closeLimit)
	defer cancel()
	if brief {
		_ = device.UpdateRefills(ctx, r.Storage, func(known *device.Refills) { known.Brief = true }) // or the next run does it
	}
	if scheduled && pause(ctx, rand.N(MaxPause)) == nil {
		_ = r.refill(ctx, false) // the next question will find out what is wrong
	} else if r.takeTurn(ctx) == nil {
		r.endTurn()
	}
}

func (r *Refiller) takeTurn(ctx context.Context) error {
	select {
	case r.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Refiller) endTurn() { <-r.turn }
