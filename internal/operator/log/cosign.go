package log

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	defaultRecosign = 10 * time.Second

	// After a checkpoint is published with a bare quorum, it is published once
	// more with the cosignatures that come within this time.
	stragglerWait = time.Second

	// A quorum's timestamps must lie this close together. Phones would refuse a
	// quorum that includes a witness whose clock is far off. Each clock may be a minute
	// off either way, and its witness may take its time to answer.
	clockAgreement = 2*time.Minute + witnessTimeout
)

type prover interface {
	// proveFrom returns the proof that the tree extends its first old entries.
	proveFrom(ctx context.Context, old int64) (tlog.TreeProof, error)
}

// A provable tree gives what witnesses need to cosign it.
type provable interface {
	Size() int64
	prover
	// rootAt returns the root of its first entries.
	rootAt(ctx context.Context, size int64) (tlog.Hash, error)
	// bundle returns the entries of one bundle, and the inclusion proof of the first.
	bundle(ctx context.Context, index uint64) ([][]byte, tlog.RecordProof, error)
}

// stored is a tree on a replica's own disk.
type stored struct {
	merkle.Tree
	store *merkle.Store
}

func (s stored) proveFrom(ctx context.Context, old int64) (tlog.TreeProof, error) {
	return s.store.ProveTree(ctx, s.Tree, old)
}

func (s stored) rootAt(ctx context.Context, size int64) (tlog.Hash, error) {
	prefix, err := s.store.Prefix(ctx, s.Tree, size)
	return prefix.Root(), err
}

func (s stored) bundle(ctx context.Context, index uint64) ([][]byte, tlog.RecordProof, error) {
	read := func(t tlog.Tile) ([]byte, error) { return s.store.Tile(ctx, s.Tree, t) }
	entries, err := readEntries(read, index*tiles.Width, uint64(s.Size()))
	if err != nil {
		return nil, nil, err
	}
	proof, err := s.store.ProveEntry(ctx, s.Tree, int64(index)*tiles.Width)
	return entries, proof, err
}

// A request asks a witness to cosign a tree.
type request struct {
	tree       provable
	published  uint64 // how many of its entries an earlier quorum has cosigned
	text       string // the checkpoint's body
	checkpoint []byte // the same, signed by the log
	// forWitnesses is checkpoint with the signatures of the keys that only witnesses know.
	forWitnesses []byte
	// withdrawn, unless it is nil, says that nothing more of the request may be sent.
	withdrawn func() bool
	settled   settler
}

// A cosignature is a witness's checked answer.
type cosignature struct {
	witness int
	size    int64
	line    []byte // as it stands in a note
	time    time.Time
}

// A round gathers the cosignatures for one checkpoint.
type round struct {
	request
	sigs     []cosignature
	included int // how many of them are in the log's checkpoint
}

// cosign keeps the newest tree cosigned and fresh. Each witness has its own
// goroutine, so a slow one delays only itself.
func (l *leadership) cosign(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	answers := make(chan cosignature)
	var desks []chan request
	for _, w := range l.notary.all() {
		desk := make(chan request, 1)
		desks = append(desks, desk)
		wg.Go(func() { w.serve(ctx, desk, answers) })
	}

	r := round{request: request{tree: stored{}}}
	var again, stragglers <-chan time.Time
	var asked int
	settled := settlerOf(l.store, func() machine { return l.view.Load().machine })
	ask := func() {
		if r.included > 0 {
			r = round{request: r.request}
			r.published = uint64(r.tree.Size())
		}
		asked, r.withdrawn = l.dismiss(), l.wasPaused
		for _, desk := range desks {
			replace(desk, r.request)
		}
		again, stragglers = time.After(l.cfg.Recosign.Or(defaultRecosign)), nil
	}
	publish := func() {
		if l.clocksLeapt(ctx, r.time()) {
			return
		}
		// Only a leader on its way out fails to commit, and the next one
		// cosigns anew.
		_ = l.commit(ctx, l.term, checkpointCommand(r.note()))
		r.included, stragglers = len(r.sigs), nil
	}
	for {
		v := l.view.Load()
		if v.tree.Size() != r.tree.Size() {
			r = round{request: l.notary.sign(l.store, v.tree, v.cosigned, settled)}
			ask()
		}
		select {
		case <-ctx.Done():
			return
		case <-v.changed:
		case <-again:
			if r.included == 0 && len(r.sigs) >= l.notary.quorum && !r.hasQuorum(l.notary.quorum) {
				l.env.Log.Error("no checkpoint is published, since no quorum of witnesses agrees on the time", "newest", r.sigs[0].time, "oldest", r.sigs[len(r.sigs)-1].time)
			}
			ask()
		case <-stragglers:
			if len(r.sigs) > r.included {
				publish()
			}
		case c := <-answers:
			switch {
			case !r.add(c) || !r.agree(l.enough):
			case len(r.sigs) >= asked:
				publish()
			case r.included == 0:
				publish()
				stragglers = time.After(stragglerWait)
			}
		}
	}
}

// replace puts v in a channel of capacity one, dropping what waited there.
func replace[T any](c chan T, v T) {
	for {
		select {
		case c <- v:
			return
		case <-c:
		}
	}
}

// add keeps a witness's newest cosignature, if it is for this round's tree.
func (r *round) add(c cosignature) bool {
	if c.size != r.tree.Size() {
		return false
	}
	r.sigs = append(slices.DeleteFunc(r.sigs, func(old cosignature) bool { return old.witness == c.witness }), c)
	slices.SortFunc(r.sigs, func(a, b cosignature) int { return b.time.Compare(a.time) })
	return true
}

// hasQuorum reports whether enough witnesses agree on the time. The log's own
// clock has no say, since it may be the wrong one.
func (r *round) hasQuorum(quorum int) bool {
	return r.agree(func(witnesses []int) bool { return len(witnesses) >= quorum })
}

// agree is hasQuorum for any rule of which witnesses are enough.
func (r *round) agree(enough func(witnesses []int) bool) bool {
	for i, newest := range r.sigs {
		var agreeing []int
		for _, c := range r.sigs[i:] {
			if newest.time.Sub(c.time) <= clockAgreement {
				agreeing = append(agreeing, c.witness)
			}
		}
		if enough(agreeing) {
			return true
		}
	}
	return false
}

// time returns the median of the cosignatures' times, which is what readers go by.
func (r *round) time() time.Time { return r.sigs[len(r.sigs)/2].time }

// note returns the checkpoint with every cosignature, newest first.
func (r *round) note() []byte {
	n := slices.Clone(r.checkpoint)
	for _, c := range r.sigs {
		n = append(n, c.line...)
	}
	return n
}
