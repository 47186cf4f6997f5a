package log

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/base/slow"
	"larchmere.example/blindlot/internal/operator/log/merkle"
)

// A leadership is one Raft term in which this replica leads, for as long as its witnesses stay the same.
type leadership struct {
	*replica
	notary *notary
	term   uint64

	required atomic.Pointer[Readers]
	// outheard says that more gateways reported to some peer than to this leader, when it last compared.
	outheard atomic.Bool
	// looked is when the watchdog last found that the process had not been paused.
	looked atomic.Pointer[time.Time]
	// leapLogged is when cosign last said that the witnesses' clocks have leapt.
	leapLogged time.Time
}

func (r *replica) leadWhenElected(ctx context.Context, app App) {
	for ctx.Err() == nil {
		v, err := r.await(ctx, func(v *view) bool { return v.Leader == r.id })
		if err != nil {
			return
		}
		l := &leadership{replica: r, notary: r.latest.Load(), term: v.Term}
		mark(&l.looked)
		leading, cancel := context.WithCancel(ctx)
		var wg sync.WaitGroup
		wg.Go(func() { l.lead(leading, app) })
		wg.Go(func() {
			l.watch(leading)
			cancel()
		})
		_, _ = r.await(leading, func(v *view) bool { return v.Leader != r.id || v.Term != l.term })
		cancel()
		wg.Wait()
		// While the loop hangs, the view still says that this replica leads.
		_ = r.call(ctx, func() error { return nil })
	}
}

// lead hosts the App and keeps the log cosigned, once the witnesses have shown that the replicas lack nothing.
func (l *leadership) lead(ctx context.Context, app App) {
	reclaim := func(s survey) bool { return l.reclaim(ctx, s, app) }
	confirm := func(s survey) { l.confirm(ctx, s) }
	if !l.settle(ctx) || !l.notary.clears(ctx, l.store, l.view.Load().machine, reclaim, confirm) {
		return
	}
	var cosigning sync.WaitGroup
	cosigning.Go(func() { l.cosign(ctx) })
	l.host(ctx, app)
	cosigning.Wait()
}

// confirm commits the published checkpoint again, if the leader can tell without a quorum that there is no later one.
// Every replica is then confirmed in this term.
func (l *leadership) confirm(ctx context.Context, s survey) {
	v := l.view.Load()
	if v.cosigned > 0 && !v.confirmed() && (s.confirms() || s.count(pending, parts, claimsMore) == 0 && l.lostNothing(ctx)) {
		_ = l.commit(ctx, l.term, checkpointCommand(v.checkpoint)) // it fails only when the leadership ends
	}
}

// lostNothing reports whether at most one replica has restarted since it was confirmed. The recovery rule bears one damaged disk.
func (l *leadership) lostNothing(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyStragglers)
	defer cancel()
	var doubtful atomic.Int64
	if !l.view.Load().wasConfirmed {
		doubtful.Add(1)
	}
	var asking sync.WaitGroup
	for _, peer := range l.links {
		asking.Go(func() {
			if s, _ := peer.standing(ctx, false); !s.WasConfirmed { // as is one that does not answer
				doubtful.Add(1)
			}
		})
	}
	asking.Wait()
	return doubtful.Load() <= 1
}

// settle waits until all that was ever proposed is applied or lost for good.
func (l *leadership) settle(ctx context.Context) bool {
	for l.commit(ctx, l.term, nil) != nil {
		if sleep.For(ctx, tick) != nil {
			return false
		}
	}
	return true
}

// host calls the App's Lead for as long as the leadership lasts.
func (l *leadership) host(ctx context.Context, app App) {
	for l.awaitCosigned(ctx) == nil {
		t := &term{leadership: l}
		t.ctx, t.end = context.WithCancel(ctx)
		app.Lead(t.ctx, t)
		t.end()
		if sleep.For(ctx, tick) != nil || !l.settle(ctx) {
			return
		}
	}
}

func (l *leadership) awaitCosigned(ctx context.Context) error {
	size := l.tree().Size()
	_, err := l.await(ctx, func(v *view) bool { return v.cosigned >= size })
	return errors.Join(err, ctx.Err())
}

func (r *replica) tree() merkle.Tree { return r.view.Load().tree }

// A term implements Term for one call of Lead.
type term struct {
	*leadership
	ctx       context.Context
	end       context.CancelFunc
	appending slow.Mutex
	patches   atomic.Bool
}

func (t *term) Size() uint64  { return uint64(t.tree().Size()) }
func (t *term) State() []byte { return t.view.Load().state }

func (t *term) Witnessed() time.Time { return t.view.Load().witnessed() }

func (t *term) Outheard() bool { return t.outheard.Load() }

func (t *term) AllowPatches() { t.patches.Store(true) }

func (t *term) Entry(index uint64) ([]byte, error) { return t.store.Entry(t.ctx, t.tree(), index) }

func (t *term) Append(ctx context.Context, entries [][]byte, state []byte) error {
	t.appending.Lock()
	defer t.appending.Unlock()
	command, err := t.view.Load().appendCommand(entries, state, t.patches.Load())
	if err != nil {
		return err
	}
	// An Append that fails leaves the log in doubt, so it ends the term.
	defer context.AfterFunc(ctx, t.end)()
	if err = ctx.Err(); err == nil {
		err = t.append(command)
	}
	if err != nil {
		t.end()
	}
	return err
}

func (t *term) append(command []byte) error {
	if err := t.commit(t.ctx, t.term, command); err != nil {
		return err
	}
	return t.awaitCosigned(t.ctx)
}
