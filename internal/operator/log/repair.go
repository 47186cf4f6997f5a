package log

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	scrubEvery = 6 * time.Hour
	scrubRetry = 10 * time.Second
	scrubPause = 10 * time.Millisecond // between tiles
	copiers    = 8                     // tiles fetched at once for a snapshot
)

// copies yields the peers' copies of a full tile, the leader's first, since it
// is known to be up.
func (r *replica) copies(ctx context.Context, tile tlog.Tile) iter.Seq[[]byte] {
	links, leader := slices.Clone(r.links), r.view.Load().Leader
	if i := slices.IndexFunc(links, func(l *link) bool { return l.id == leader }); i > 0 {
		links[0], links[i] = links[i], links[0]
	}
	return func(yield func([]byte) bool) {
		for _, l := range links {
			data, err := l.do(ctx, http.MethodGet, peerTiles+tiles.Path(tile), nil, tiles.MaxBundleSize)
			if err == nil && !yield(data) {
				return
			}
		}
	}
}

// peersHave reports whether a majority of the replicas, without this one, soon serve that checkpoint or a later one.
// Only then may this replica give up its disk: a bad command would otherwise empty every replica that it reaches.
func (r *replica) peersHave(ctx context.Context, cosigned checkpoint.Tree) bool {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	var have atomic.Int64
	var asking sync.WaitGroup
	majority := int64(len(r.cfg.Peers)/2 + 1)
	for _, l := range r.links {
		asking.Go(func() {
			for {
				news, _ := Ask(ctx, tiles.Client{HTTP: l.client, Prefix: l.URL("/log/")}, "") // it is asked again
				if news.Led && (news.tree == cosigned || news.tree.Size > cosigned.Size) {
					break
				}
				if sleep.For(ctx, tick) != nil {
					return
				}
			}
			if have.Add(1) == majority {
				cancel()
			}
		})
	}
	asking.Wait()
	return have.Load() >= majority
}

// installSnapshots lets the core see a snapshot only once the full tiles under
// it are on disk, so that acknowledging it means holding every entry. A snapshot
// covers committed entries alone, so its tiles are right whoever sent it, unless a restore lies between.
func (r *replica) installSnapshots(ctx context.Context) {
	var have merkle.Tree
	var term uint64 // in which the disk came to have that
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-r.snapshots:
			v := r.view.Load()
			if !consensus.SameBeginning(m.Raft.GetTerm(), v.Term) {
				continue
			}
			if v.tree.Size() > have.Size() || !consensus.SameBeginning(term, v.Term) {
				have, term = v.tree, v.Term
			}
			next, err := parseMachine(m.Raft.GetSnapshot().GetData())
			if err == nil {
				err = r.copyTiles(ctx, have, next.tree)
			}
			if err == nil {
				have, err = next.tree, r.step(ctx, m)
			}
			if err != nil && ctx.Err() == nil {
				r.env.Log.Warn("cannot install the leader's snapshot yet", "error", err)
			}
		}
	}
}

func (r *replica) copyTiles(ctx context.Context, have, want merkle.Tree) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(copiers)
	for tile := range want.FullTilesSince(have) {
		if ctx.Err() != nil {
			break
		}
		g.Go(func() error { return r.store.Check(ctx, want, tile) })
	}
	// The loop can end early with no failure, if the replica is stopping.
	stopped := context.Cause(ctx)
	if err := g.Wait(); err != nil {
		return err
	}
	return stopped
}

// scrub reads every full tile now and then, which repairs damage that no
// reader has met while the other copies are still sound.
func (r *replica) scrub(ctx context.Context) {
	v, err := r.await(ctx, func(v *view) bool { return v.Current })
	for ; err == nil; v, err = r.view.Load(), ctx.Err() {
		var damaged int64
		for tile := range v.tree.FullTilesSince(merkle.Tree{}) {
			err := r.store.Check(ctx, r.tree(), tile) // a new era may have replaced the newest
			if sleep.For(ctx, scrubPause) != nil {
				return
			}
			if err != nil && !errors.Is(err, merkle.ErrNoTile) {
				r.env.Log.Error("a tile is damaged", "error", err)
				damaged++
			}
		}
		if r.damaged.Store(damaged); damaged > 0 {
			_ = sleep.For(ctx, scrubRetry)
		} else {
			_ = sleep.For(ctx, scrubEvery)
		}
	}
}
