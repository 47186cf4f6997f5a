package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// A witness that runs this software gets the entries before it cosigns them. So what the log's own disks
// lose can be reclaimed from the witnesses, by a leader or by a restore.

// A leader that no quorum has cosigned for looks for lost entries every reclaimEvery, or after a failure every reclaimRetry.
const reclaimEvery, reclaimRetry = 500 * time.Millisecond, 10 * time.Second

// A loss is the entries that follow a tree, and that the log once signed.
type loss struct {
	after   merkle.Tree
	entries [][]byte
	note    []byte // the log's checkpoint over the last of them
}

// findLoss returns all that the witnesses can prove to follow a tree. It trusts none of them.
func (n *notary) findLoss(ctx context.Context, tree merkle.Tree) loss {
	found := loss{after: tree}
	for entries := [][]byte(nil); ; {
		held := int(tree.Size() % tiles.Width)
		var filling [][]byte // what fills the bundle, under the largest checkpoint
		var largest uint64
		for _, p := range n.parcels(ctx, uint64(tree.Size())/tiles.Width) {
			all, err := p.Entries()
			if err != nil || !n.hasSigned(p.Note) || len(all) <= held {
				continue
			}
			more := all[held:]
			if len(entries)+len(more) > len(found.entries) && tree.With(more).Head() == p.Checkpoint.Tree {
				found.entries, found.note = slices.Concat(entries, more), p.Note
			}
			if len(all) == tiles.Width && p.Checkpoint.Size > largest {
				filling, largest = more, p.Checkpoint.Size
			}
		}
		if filling == nil {
			return found
		}
		tree, entries = tree.With(filling), append(entries, filling...)
	}
}

// parcels returns each witness's parcel of one bundle, unchecked.
func (n *notary) parcels(ctx context.Context, index uint64) []parcel.Parcel {
	found := make([]parcel.Parcel, len(n.witnesses))
	var asking sync.WaitGroup
	for i, w := range n.witnesses {
		if w.limited {
			continue
		}
		asking.Go(func() {
			source := tiles.Client{HTTP: n.client, Prefix: w.url + "/parcel/"}
			_, data, _ := source.Get(ctx, fmt.Sprint(index), parcel.MaxSize) // any other witness will do
			found[i], _ = parcel.Parse(data)
		})
	}
	asking.Wait()
	return slices.DeleteFunc(found, func(p parcel.Parcel) bool { return p.Checkpoint == nil || p.Index != index })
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

// awaitLoss returns entries that this replica lacks, if so many witnesses have seen them that no quorum would
// cosign its tree. Once a quorum has, nothing is missing, and it only waits for ctx to end.
func (l *leadership) awaitLoss(ctx context.Context, every time.Duration) (loss, bool) {
	for warned, witnessed := false, l.witnessed; ; {
		var again <-chan time.Time
		if witnessed != nil {
			again = time.After(every)
		}
		select {
		case <-ctx.Done():
			return loss{}, false
		case <-witnessed:
			witnessed = nil
		case <-again:
			tree := l.tree()
			if len(l.notary.witnesses)-l.notary.ahead(tree.Size()) >= l.notary.quorum {
				continue
			}
			if lost := l.notary.findLoss(ctx, tree); len(lost.entries) > 0 {
				return lost, true
			}
			if !warned && ctx.Err() == nil {
				l.env.Log.Error("the witnesses have seen more entries than this replica has, and none in reach can supply them", "size", tree.Size())
				warned = true
			}
		}
	}
}

// ahead counts the witnesses that last claimed to have seen more entries than size.
func (n *notary) ahead(size int64) (count int) {
	for _, w := range n.witnesses {
		if w.claimed.Load() > size {
			count++
		}
	}
	return count
}

// reclaim commits lost entries again, with the App's state as they imply it. The App must not be leading.
func (l *leadership) reclaim(ctx context.Context, lost loss, app Rebuilder) error {
	if !l.settle(ctx) || l.tree().Head() != lost.after.Head() {
		return errors.New("the log went on meanwhile")
	}
	size := uint64(lost.after.Size())
	read := func(t tlog.Tile) ([]byte, error) { return l.store.Tile(ctx, lost.after, t) }
	for from := uint64(0); from < size; from += tiles.Width {
		entries, err := readEntries(read, from, size)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		visitAll(app.Visit, from, entries)
	}
	visitAll(app.Visit, size, lost.entries)
	state, err := app.State()
	if err != nil {
		return err
	}
	// The last command is the fullest, so that a leader that stops halfway leaves a tree which the witnesses still refuse.
	for entries := lost.entries; len(entries) > 0; {
		n := (len(entries)-1)%MaxEntries + 1
		command, err := l.view.Load().appendCommand(entries[:n], state)
		if err == nil {
			err = l.commit(ctx, l.term, command)
		}
		if err != nil {
			return err
		}
		entries = entries[n:]
	}
	l.reclaimed.Add(int64(len(lost.entries)))
	l.env.Log.Error("the replicas had lost entries, which the witnesses supplied: go on as after a restore", "from", size, "entries", len(lost.entries))
	return nil
}
