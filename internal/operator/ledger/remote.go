package ledger

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/serve"
)

var (
	errNoAnswer = errors.New("no answer in time")
	errLifeZero = errors.New("it votes in life 0, which the log has ended")
)

// A remote is a client's link to one replica. Ballots come back in the order of
// the spends, so neither carries an ID.
type remote struct {
	shard    uint16
	shape    core.Shape
	index    int
	endpoint serve.Endpoint
	tls      *tls.Config
	log      *slog.Logger

	voting atomic.Bool
	late   atomic.Bool // it has owed an answer for a watchInterval or more
	// nextFor counts the spends that hold it in reserve.
	nextFor atomic.Int64
	// voteTime is a moving average of how long its votes take, in nanoseconds.
	voteTime atomic.Int64
	// changed is called when the replica begins or ceases to vote, or stamps its votes with other runs. quorum is its shard's.
	changed      func()
	quorum       *atomic.Bool
	lifeZeroOver func(shard uint16) bool
	backlog      backlog

	mu   sync.Mutex
	link *link.Link
	// runs is from the replica's last ballot.
	runs core.Runs
	// waiting holds the spends that were sent on link and have no vote yet.
	waiting []request
	// ballots counts ballots, and votes their verdicts.
	ballots, votes int
	message        []byte
	// trip is how long the latest vote took, which came at tripAt.
	trip   time.Duration
	tripAt time.Time
}

// A request is a spend that one replica was sent. An entry that only names an owner has no attempt.
type request struct {
	*attempt
	sent time.Time
}

// run keeps a link to the replica until ctx ends.
func (r *remote) run(ctx context.Context) {
	// A link that has lasted is dialled again at once.
	var began time.Time
	for ok, refused := true, false; ok; ok = sleep.For(ctx, watchInterval-time.Since(began)) == nil && ctx.Err() == nil {
		began = time.Now()
		err := r.connect(ctx)
		if ctx.Err() != nil {
			err = nil
		}
		if !refused && errors.Is(err, errLifeZero) {
			r.log.Warn("refusing a ledger replica", "replica", r.endpoint.Name, "error", err)
		}
		refused = errors.Is(err, errLifeZero)
		r.setVoting(false, err)
		r.mu.Lock()
		lost := r.waiting
		r.link, r.waiting = nil, nil
		r.mu.Unlock()
		for _, a := range lost {
			a.vote(nil, r.index, core.Silent, core.Runs{})
		}
	}
}

func (r *remote) connect(ctx context.Context) error {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	var ballot core.Ballot
	dialling, cancel := context.WithTimeout(ctx, voteTimeout)
	defer cancel()
	l, err := link.Dial(dialling, r.endpoint.Address(), r.tls, link.Options{Notice: func(b *link.Batch, p []byte) {
		if ctx.Err() != nil {
			return // after a bad ballot, later ones would meet the wrong spends
		}
		if err := r.receive(b, p, &ballot); err != nil {
			hangUp(err)
		}
	}})
	if err != nil {
		return err
	}
	l.Notify(nil, core.Greeting(r.shape))
	r.mu.Lock()
	r.link = l
	r.mu.Unlock()
	go func() {
		hangUp(r.watch(ctx, l))
		l.Abort()
	}()
	hangUp(l.Run())
	return context.Cause(ctx)
}

// watch probes a quiet replica, and returns once the replica has said nothing for voteTimeout,
// or owed an answer for twice that, unless a spend hangs on its vote. That bounds both a spend's wait and the memory held for a
// paused replica. It counts ticks, so that its own pause is not blamed on another.
func (r *remote) watch(ctx context.Context, l *link.Link) error {
	r.mu.Lock()
	w := watch{seen: count{r.ballots, r.votes}}
	r.mu.Unlock()
	for {
		r.mu.Lock()
		before, now := w.seen, count{r.ballots, r.votes}
		waiting := len(r.waiting)
		// While the shard has no quorum, a voter's next ballot may show that its votes pair again.
		probe := w.tick(now, waiting, r.voting.Load() && r.quorum.Load())
		if now.ballots > before.ballots {
			r.backlog.answered(now.votes - before.votes)
		}
		r.backlog.tick(waiting, w.late)
		needed := w.overdue() && (r.nextFor.Load() > 0 || slices.ContainsFunc(r.waiting, request.open))
		r.mu.Unlock()
		if probe {
			l.Notify(nil, core.AppendSpends(nil, r.shard, nil))
		}
		if w.silent == stuckTicks {
			go l.CloseIfOvertaken(ctx, nil)
		}
		r.late.Store(w.late > 0)
		if w.overdue() && !needed || w.hopeless() {
			return errNoAnswer
		}
		if w.mute() {
			r.setVoting(false, errNoAnswer)
		}
		// The ticks of all links fall together, and so share one wake-up.
		if sleep.For(ctx, watchInterval-time.Since(firstTick)%watchInterval) != nil {
			return nil //nolint:nilerr // being told to stop is no failure
		}
	}
}

// ask gets the replica's vote on a, without waiting for it. b is not nil.
func (r *remote) ask(b *link.Batch, a *attempt) (sent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.link == nil {
		return false
	}
	now, entries := time.Now(), []core.Spend{a.spend}
	if len(a.owners) > 0 {
		entries = a.spend.ClaimedBy(a.owners)
	}
	for range a.owners {
		r.waiting = append(r.waiting, request{nil, now})
	}
	r.waiting = append(r.waiting, request{a, now})
	r.message = core.AppendSpends(r.message[:0], r.shard, entries)
	r.link.Notify(b, r.message)
	return true
}

// owesSince reports whether the replica has yet to vote on a spend that it was sent before t.
func (r *remote) owesSince(t time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.waiting) > 0 && r.waiting[0].sent.Before(t)
}

func (r *remote) receive(b *link.Batch, p []byte, ballot *core.Ballot) error {
	if err := ballot.Parse(p); err != nil {
		return err
	}
	if ballot.Shape != r.shape {
		return fmt.Errorf("its shard has %d replicas, and this server's config lists %d", ballot.Shape.Replicas(), r.shape.Replicas())
	}
	if ballot.OfLifeZero() && r.lifeZeroOver(r.shard) {
		return errLifeZero
	}
	n := len(ballot.Verdicts)
	r.mu.Lock()
	if n > len(r.waiting) {
		r.mu.Unlock()
		return errors.New("more votes than spends")
	}
	decided, otherRuns := r.waiting[:n], r.runs != ballot.Runs
	r.waiting, r.ballots, r.votes = r.waiting[n:], r.ballots+1, r.votes+n
	r.runs = ballot.Runs
	if n > 0 {
		r.tripAt = time.Now()
		r.trip = r.tripAt.Sub(decided[n-1].sent)
	}
	r.mu.Unlock()
	if otherRuns {
		r.changed()
	}
	if r.late.Load() {
		r.late.Store(false)
	}
	r.setVoting(ballot.Voting, nil)
	if n > 0 {
		// The cap lets a replica that has paused once be chosen again soon.
		mean := r.voteTime.Load()
		r.voteTime.Store(mean + (int64(min(time.Since(decided[0].sent), 4*maxHedge))-mean)/8)
	}
	for i, a := range decided {
		a.vote(b, r.index, ballot.Verdicts[i], ballot.Runs)
	}
	clear(decided)
	return nil
}

func (r *remote) lastRuns() core.Runs {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.runs
}

func (r *remote) setVoting(voting bool, cause error) {
	if r.voting.Load() == voting {
		return
	}
	r.voting.Store(voting)
	r.changed()
	r.log.Info("ledger replica changed", "replica", r.endpoint.Name, "voting", voting, "error", cause)
}

// Stalled reports whether no shard has a quorum that votes and is prompt. It
// is so well before Reachable turns false, and also while the disks are only slow.
func (c *Client) Stalled() bool {
	for _, s := range c.known.Load().shards {
		if s.most(func(r *remote) bool { return r.voting.Load() && !r.late.Load() }) {
			return false
		}
	}
	return true
}

// QuickestVote returns the shortest of the times that each replica took over its latest vote. It is 0 if none has voted for a second.
func (c *Client) QuickestVote() (quickest time.Duration) {
	for _, s := range c.known.Load().shards {
		for _, r := range s.remotes {
			r.mu.Lock()
			if time.Since(r.tripAt) < time.Second && (quickest == 0 || r.trip < quickest) {
				quickest = max(r.trip, 1)
			}
			r.mu.Unlock()
		}
	}
	return quickest
}
