package controller

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// stepEvery is also the least time between two manifests that no order caused. A large fleet skips most steps while it is at rest.
const stepEvery = health.LeastGap

type app struct {
	http.Handler
	*controller
}

// A leader is the controller during one term. One goroutine changes its state.
type leader struct {
	*controller
	term log.Term
	// number is the Term of its orders.
	number uint64
	// unannounced says that some platforms have yet to be sent their changed orders.
	unannounced bool
	// gatewaysHeard is when a gateway's report last counted, or else when this leader first planned.
	gatewaysHeard time.Time
	watch         *watch
	// shards and upgrade are what this leader has heard of the ledger.
	shards  shardWatch
	upgrade upgradeWatch
	uptimes uptimes
	// rotationHeld is the last step's api.LedgerStatus.RotationHeld.
	rotationHeld atomic.Pointer[string]
	began        time.Time
	state        atomic.Pointer[state] // the last one committed; never changed in place
	// root is the one that phones will hold once they have the last entry, which may still wait for witnesses.
	root atomic.Pointer[trustroot.Root]
	// lost holds the digest of each release's binary that no replica in reach has.
	lost      atomic.Pointer[map[attest.Measurement]api.Digest]
	described atomic.Pointer[description]
	orders    chan order
	done      chan struct{}
}

// An order changes a draft. It returns an error to refuse, or errPreview.
type order struct {
	// id is the same in every copy of the order, or empty. reply points to what apply fills in for the caller, or is nil.
	id    string
	reply any
	apply func(*draft) error
	done  chan error
}

var errPreview = errors.New("only a preview")

// Lead implements log.App.
func (c *controller) Lead(ctx context.Context, term log.Term) {
	l := &leader{controller: c, term: term, watch: newWatch(), began: time.Now(), orders: make(chan order), done: make(chan struct{})}
	defer close(l.done)
	if err := l.run(ctx); ctx.Err() == nil {
		c.env.Log.Error("the controller starts over", "error", err)
		_ = sleep.For(ctx, time.Second)
	}
}

// ReplicasIn implements log.App.
func (*controller) ReplicasIn(entry []byte) []byte {
	m, err := manifest.Parse(entry)
	if err != nil {
		return nil // the rebuilder refuses a log that ends so
	}
	return memo.LogReplicas(m)
}

func (l *leader) run(ctx context.Context) error {
	s, err := loadState(l.term, l.cfg.Controller, l.firstRoot)
	if err != nil {
		return err
	}
	if s.manifest == nil {
		if s.manifest, err = l.firstManifest(ctx, s.root); err != nil {
			return err
		}
	}
	if err := s.followApproval(); err != nil {
		return err
	}
	s.fleet.Resume(l.clock())
	memo.SetLogReplicas(s.manifest, l.term.Replicas())
	// The last leader's final entries may never have been cosigned. A manifest
	// on top of them is, so an order that is repeated can be acknowledged.
	first := l.newDraft(s)
	if err := l.commit(ctx, first, true); err != nil {
		return err
	}
	l.number = first.logSize + 1
	l.term.Require(log.Readers{
		Check:     func(s log.Signing) error { return CheckSigning(l.root.Load(), s) },
		Witnesses: func() []checkpoint.WitnessKey { return l.root.Load().Witnesses },
	})
	l.takeOver(first.state)
	defer l.leader.Store(nil)
	// This goroutine may be waiting for a disk that hangs, and callers must then look elsewhere.
	defer context.AfterFunc(ctx, func() { l.leader.CompareAndSwap(l, nil) })()

	ctx, stop := context.WithCancel(ctx)
	var aside sync.WaitGroup
	defer aside.Wait()
	defer stop()
	aside.Go(func() { l.watchLost(ctx) })
	aside.Go(func() { l.watchUpgrade(ctx) })

	tick := time.NewTicker(stepEvery)
	defer tick.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case o := <-l.orders:
			err = l.obey(ctx, o)
		case <-tick.C:
			if l.unannounced {
				l.announce(l.state.Load())
			}
			if l.watch.isDue() {
				err = l.step(ctx)
			}
		}
	}
	return err
}

func (l *leader) step(ctx context.Context) error {
	d := l.newDraft(l.state.Load())
	l.judge(d.state)
	l.plan(d)
	l.followSchedule(ctx, d)
	return l.commit(ctx, d, false)
}

// plan runs the planner on a draft, once.
func (l *leader) plan(d *draft) {
	if !d.planned {
		d.planned = true
		d.fleet.GiveFirstReleases()
		now := l.clock()
		for part := range d.fleet.Each() {
			d.evicted = append(d.evicted, part.Step(now, l.picture(part), l.limits(part))...)
		}
		d.fleet.RestSlowSeats(now, l.watch.picture.Load())
		d.fleet.CloseDeadPools(l.watch.picture.Load())
		picture := l.watch.picture.Load()
		if picture.Gateways > 0 || l.gatewaysHeard.IsZero() {
			l.gatewaysHeard = now
		}
		d.markUnheard(picture, now.Sub(l.gatewaysHeard))
	}
}

// clock is the planner's time. It never steps, whatever the machine's wall clock does.
func (l *leader) clock() time.Time { return l.began.Round(0).Add(time.Since(l.began)) }

func (l *leader) picture(part plan.Part) *health.Picture { return part.Picture(l.watch.picture.Load()) }

func (l *leader) limits(part plan.Part) plan.Limits {
	drain := l.cfg.Controller.Drain.Or(servertiming.Drain)
	return plan.Limits{
		Floor: part.Pool.Floor(), Drain: drain,
		Restart: l.cfg.Controller.Restart.Or(timing.Restart), Prove: l.cfg.Controller.Prove.Or(drain / 3),
	}
}

// obey answers an order only after a majority has taken a write from this leader. One that has been
// replaced does not know it yet, and its state may make an order look done, or wrong, when it is neither.
func (l *leader) obey(ctx context.Context, o order) error {
	d := l.newDraft(l.state.Load())
	l.judge(d.state) // the last commit may have waited long
	earlier, apply := d.fleet.Receipt(o.id), o.apply
	if earlier != nil {
		apply = func(*draft) error { return o.recall(earlier) }
	}
	refusal := apply(d)
	if refusal == nil {
		l.plan(d)
	} else {
		d = l.newDraft(d.base)
	}
	if o.id != "" && earlier == nil && api.Final(refusal) {
		d.fleet.AddReceipt(o.receipt(refusal))
	}
	d.ordered = true
	if err := l.commit(ctx, d, false); err != nil {
		o.done <- problem.New(problem.Unavailable, "the log did not confirm the order")
		return err
	}
	o.done <- refusal
	return nil
}

func (o order) receipt(refusal error) plan.Receipt {
	if refusal != nil {
		return plan.Receipt{Order: o.id, Refusal: outgoing.Problem(refusal)}
	}
	reply, _ := json.Marshal(o.reply) // as it will be for the caller
	return plan.Receipt{Order: o.id, Reply: reply}
}

func (o order) recall(r *plan.Receipt) error {
	if r.Refusal != nil {
		return r.Refusal
	}
	return json.Unmarshal(r.Reply, &o.reply)
}

// order runs apply on the leader's goroutine, and waits until its change is
// acknowledged.
func (l *leader) order(r *http.Request, reply any, apply func(*draft) error) error {
	const maxID = 64
	id := r.Header.Get(api.OrderHeader)
	if len(id) > maxID {
		return problem.New(problem.Malformed, "an order's ID has at most %d bytes", maxID)
	}
	o := order{id, reply, apply, make(chan error, 1)}
	select {
	case l.orders <- o:
	case <-l.done:
		return problem.NotLeader
	case <-r.Context().Done():
		return problem.Unavailable
	}
	if err := <-o.done; !errors.Is(err, errPreview) {
		return err
	}
	return nil
}

// commit logs whatever d changed.
func (l *leader) commit(ctx context.Context, d *draft, logManifest bool) error {
	before := d.encoded
	if err := d.encode(); err != nil {
		return err
	}
	l.root.Store(d.root)
	entries := d.entries
	if logManifest || d.named != nil || len(entries) > 0 || !bytes.Equal(d.encoded.manifest, before.manifest) {
		if err := d.stamp(l.nameSeal); err != nil {
			return err
		}
		entries = append(entries, d.encoded.manifest)
	}
	if d.ordered || len(entries) > 0 || !bytes.Equal(d.encoded.fleet, before.fleet) {
		// The commit point. If the outcome is unknown, the next term reads it back.
		if err := l.term.Append(ctx, entries, d.encoded.fleet); err != nil {
			return err
		}
		if len(entries) > 0 {
			d.newKeys = keysChanged(d.base.manifest, d.manifest, l.witnessed())
		}
		if lives.In(d.manifest).Required { // so the fleet can no longer go back to release 3c689641
			l.term.AllowPatches()
		}
		defer l.watch.stir()
		defer l.announce(d.state)
	}
	l.state.Store(d.state)
	if !bytes.Equal(d.encoded.fleet, before.fleet) {
		l.noteRollouts(d)
	}
	if resting := d.fleet.RestingSeats(); resting != d.base.fleet.RestingSeats() {
		l.env.Log.Info("the slow seats that rest have changed", "seats", resting)
	}
	if len(d.evicted) > 0 {
		l.evictions.Add(int64(len(d.evicted)))
		l.env.Log.Warn("sick seats were taken out", "seats", manifest.NewRoster(d.evicted...), "out_of_reach", l.watch.picture.Load().LostAmong(d.evicted))
	}
	return nil
}

func (l *leader) noteRollouts(d *draft) {
	before := d.base.fleet.Parts()
	for i, part := range d.fleet.Parts() {
		if p := part.Progress(); i < len(before) && !reflect.DeepEqual(p, before[i].Progress()) {
			l.env.Log.Info("the rollout changed", "pool", part.Pool.Name, "progress", p)
		}
	}
}
