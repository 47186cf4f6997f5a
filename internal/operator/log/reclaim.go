package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// A witness that runs this software gets the entries before it cosigns them. So what the log's own disks
// lose can be reclaimed from the witnesses, by a leader or by a restore.

// A loss is the entries that follow a tree, and that the log once signed.
type loss struct {
	after   merkle.Tree
	entries [][]byte
	note    []byte // the log's checkpoint over the last of them
}

// findLoss returns all that the witnesses can prove to follow a tree. It trusts none of them.
//
// Bundles in the middle may be under a key that the log has since retired. The checkpoint at the end proves them too,
// but anybody can make such bundles up, so they are followed only below the size upTo.
func (n *notary) findLoss(ctx context.Context, tree merkle.Tree, upTo uint64) loss {
	entries, note := continuation(ctx, n, n.hasSigned, tree, upTo)
	return loss{tree, entries, note}
}

// A growable tree says what its head would be with more entries.
type growable[T any] interface {
	Size() int64
	With(entries [][]byte) T
	Head() checkpoint.Tree
}

// continuation is findLoss for any kind of tree. byLog says whether the log has signed a note.
//
// If witnesses disagree on a bundle that no present key has signed, and the one chosen leads to no checkpoint of the size upTo,
// it tries again without each one or two of them, since that many may lie.
func continuation[T growable[T]](ctx context.Context, n *notary, byLog func(note []byte) bool, tree T, upTo uint64) (found [][]byte, note []byte) {
	found, note, disputed := follow(ctx, n, byLog, tree, upTo)
	for i, first := range n.witnesses {
		for _, second := range n.witnesses[i:] {
			if !disputed || uint64(tree.Size())+uint64(len(found)) >= upTo || ctx.Err() != nil {
				return found, note
			}
			rest := n.only(func(w *witness) bool { return w != first && w != second })
			if more, signed, _ := follow(ctx, rest, byLog, tree, upTo); len(more) > len(found) {
				found, note = more, signed
			}
		}
	}
	return found, note
}

// follow goes from bundle to bundle, and also reports whether it had to choose among versions that no present key has signed.
func follow[T growable[T]](ctx context.Context, n *notary, byLog func(note []byte) bool, tree T, upTo uint64) (found [][]byte, note []byte, disputed bool) {
	for entries := [][]byte(nil); ; {
		held := int(tree.Size() % tiles.Width)
		var filling [][]byte // what fills the bundle: under the largest checkpoint that is signed, or else as most witnesses have it
		var largest uint64
		anySigned, votes, most := false, map[tlog.Hash]int{}, 0
		for _, p := range n.parcels(ctx, uint64(tree.Size()), upTo) {
			all, err := p.Entries()
			if err != nil || len(all) <= held {
				continue
			}
			more, full, signed := all[held:], len(all) == tiles.Width, byLog(p.Note)
			head := tree.With(more).Head()
			if signed && len(entries)+len(more) > len(found) && head == p.Checkpoint.Tree {
				found, note = slices.Concat(entries, more), p.Note
			}
			switch votes[head.Root]++; {
			case signed && full && p.Checkpoint.Size > largest:
				filling, largest = more, p.Checkpoint.Size
			case !signed && full && largest == 0 && votes[head.Root] > most && head.Size < upTo:
				filling, most = more, votes[head.Root]
			}
			anySigned = anySigned || signed
		}
		if filling == nil || anySigned && largest == 0 {
			return found, note, disputed
		}
		disputed = disputed || largest == 0 && len(votes) > 1
		tree, entries = tree.With(filling), append(entries, filling...)
	}
}

// parcels returns each witness's parcel of the bundle that holds an entry, unchecked. Once a quorum has answered,
// the rest get no time for a slow link, unless they alone may have entries below upTo.
func (n *notary) parcels(ctx context.Context, entry, upTo uint64) (found []parcel.Parcel) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	index, answers := entry/tiles.Width, make(chan parcel.Parcel)
	for _, w := range n.witnesses {
		go func() {
			var p parcel.Parcel
			if !w.limited {
				p, _ = w.parcelAt(ctx, index) // any other witness will do
			}
			answers <- p
		}()
	}
	reached := entry
	for answered := range n.witnesses {
		if answered >= n.quorum && reached >= min(upTo, (index+1)*tiles.Width) {
			defer time.AfterFunc(witnessTimeout, cancel).Stop()
		}
		if p := <-answers; p.Checkpoint != nil {
			found, reached = append(found, p), max(reached, p.Checkpoint.Size)
		}
	}
	return found
}

// parcelAt returns a witness's parcel of one bundle, unchecked.
func (w *witness) parcelAt(ctx context.Context, index uint64) (parcel.Parcel, error) {
	data, err := w.fetch(ctx, fmt.Sprint("/parcel/", index), parcel.MaxSize)
	if p, bad := parcel.Parse(data); bad == nil && p.Index == index {
		return p, nil
	}
	return parcel.Parcel{}, err
}

// fetch returns nothing if a witness does not serve path, and an error only if it gives no whole reply.
func (w *witness) fetch(ctx context.Context, path string, limit int64) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, deadline := time.Now(), time.AfterFunc(witnessTimeout, cancel)
	defer deadline.Stop()
	get, err := http.NewRequestWithContext(ctx, http.MethodGet, w.url+path, nil)
	if err != nil {
		return nil, err
	}
	resp, err := w.direct.Do(get)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, nil
	}
	return io.ReadAll(parcel.Paced(io.LimitReader(resp.Body, limit), func(earned time.Duration) {
		deadline.Reset(witnessTimeout + earned - time.Since(began))
	}))
}

// hasSigned reports whether one of the log's present keys signed a note. The signatures that it makes to compare go nowhere.
func (n *notary) hasSigned(note []byte) bool {
	text, signatures, ok := bytes.Cut(note, []byte("\n\n"))
	if !ok || !bytes.HasPrefix(text, []byte(n.origin+"\n")) {
		return false
	}
	own := bytes.TrimPrefix(signNote(string(text)+"\n", n.signers)[len(text):], []byte("\n\n"))
	return slices.ContainsFunc(slices.Collect(bytes.Lines(own)), func(line []byte) bool { return bytes.Contains(signatures, line) })
}

// only returns n with some of its witnesses.
func (n *notary) only(keep func(*witness) bool) *notary {
	some := *n
	some.witnesses = slices.DeleteFunc(slices.Clone(n.witnesses), func(w *witness) bool { return !keep(w) })
	return &some
}

// losses yields the logs that a survey suggests in place of its own tree: first one that continues it, and then one that parts from it.
func (s survey) losses(ctx context.Context) iter.Seq[loss] {
	return func(yield func(loss) bool) {
		if lost := s.notary.findLoss(ctx, s.tree, s.largest.Load()); len(lost.entries) > 0 && !yield(lost) {
			return
		}
		// Entries beyond the published checkpoint may be a tail that the lost disks had overwritten.
		if s.published.Size() == s.tree.Size() || s.count(parts, claimsMore) <= s.count(shares) {
			return
		}
		others := s.notary.only(func(w *witness) bool { return !slices.Contains(agreeing, s.stances[w.index]) })
		lost := others.findLoss(ctx, s.published, s.largest.Load())
		if ours, err := s.holds(ctx, s.published.With(lost.entries).Head()); err == nil && !ours {
			yield(lost)
		}
	}
}

// reclaim reports whether it has found entries that the replicas had lost. If so, the log has begun anew with them, or ctx has ended.
func (l *leadership) reclaim(ctx context.Context, s survey, app App) bool {
	err := errors.New("none in reach can supply them")
branches:
	for lost := range s.losses(ctx) {
		if l.replacedBy(parseLineup(app.ReplicasIn(lost.entries[len(lost.entries)-1]))) {
			l.fail(consensus.ErrReplaced)
			<-ctx.Done()
			return true
		}
		var state []byte
		if state, err = l.rebuild(ctx, lost, app.Rebuilder(l.view.Load().state)); err != nil {
			continue
		}
		// A witness that is offered the entries may be bound by them, whatever it answers. So there is no way back while they can get a quorum.
		for wait := firstReclaim; ; wait = min(2*wait, longestReclaim) {
			if err = l.refound(ctx, lost, state); err == nil {
				break
			}
			if dead, ok := errors.AsType[deadBranch](err); ok {
				// Being longer, it may have hidden the branch of those that refuse it.
				rest := s
				rest.notary = s.notary.only(func(w *witness) bool { return slices.Contains(dead, w.index) })
				if len(rest.notary.witnesses) < len(s.notary.witnesses) && l.reclaim(ctx, rest, app) {
					return true
				}
				continue branches
			}
			if ctx.Err() == nil {
				l.env.Log.Error("the replicas have lost entries, which the witnesses supplied, and the log cannot go on from them yet", "error", err)
			}
			if sleep.For(ctx, wait) != nil {
				return true
			}
		}
		l.reclaimed.Add(int64(len(lost.entries)))
		l.env.Log.Error("the replicas had lost entries, which the witnesses supplied: go on as after a restore",
			"from", lost.after.Size(), "entries", len(lost.entries), "discarded", s.tree.Size()-lost.after.Size())
		return true
	}
	if ctx.Err() == nil {
		l.env.Log.Error("witnesses have seen entries that this replica lacks, and it cannot take them back", "size", s.tree.Size(), "error", err)
	}
	return false
}

// rebuild returns the App's state as the log implies it, with the lost entries.
func (l *leadership) rebuild(ctx context.Context, lost loss, app Rebuilder) ([]byte, error) {
	size := uint64(lost.after.Size())
	read := func(t tlog.Tile) ([]byte, error) { return l.store.Tile(ctx, lost.after, t) }
	for from := uint64(0); from < size; from += tiles.Width {
		entries, err := readEntries(read, from, size)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		visitAll(app.Visit, from, entries)
	}
	visitAll(app.Visit, size, lost.entries)
	return app.State()
}

// A deadBranch lists the witnesses that are on another branch, and are too many for a quorum to be left.
type deadBranch []int

func (deadBranch) Error() string {
	return "too many witnesses are on another branch for a quorum ever to cosign them"
}

// refound opens an era with the lost entries. The lost disks have used Raft terms that no replica knows of, so the old era cannot go on.
func (l *leadership) refound(ctx context.Context, lost loss, state []byte) (err error) {
	m := l.view.Load().machine
	m.state = state
	if m.tree, err = l.store.Append(lost.after, lost.entries); err != nil {
		return err
	}
	vouched, refusals := l.notary.apart().tryAll(ctx, l.notary.sign(l.store, m.tree, m.cosigned, m.settler(l.store)))
	if !vouched.agree(l.notary.isQuorum) {
		why, elsewhere := errors.New("no quorum cosigns them"), deadBranch{}
		for _, refusal := range refusals {
			if other, ok := errors.AsType[*otherBranch](refusal); ok {
				elsewhere = append(elsewhere, other.witness)
			}
		}
		if len(l.notary.all())-len(elsewhere) < l.notary.quorum {
			why = elsewhere
		}
		return errors.Join(append(refusals, why)...)
	}
	// To a leader that has been replaced, its successor's entries look lost too.
	if err := l.commit(ctx, l.term, nil); err != nil {
		return err
	}
	stopped := l.call(ctx, func() error {
		// A reader of a discarded tail may have mended a tile back.
		if _, err = l.store.Append(lost.after, lost.entries); err == nil {
			err = l.core.Refound(l.term, l.cfg.eraOf(vouched.note()), uint64(m.tree.Size()), m.marshal())
		}
		return nil
	})
	return errors.Join(stopped, err)
}
