package log

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// Raft cannot tell whether a majority's disks have gone back. So before a leader signs anything but the checkpoint
// that is already published, it finds out what the witnesses have seen.

// While witnesses have seen what a replica lacks, it looks for that after a wait that doubles.
const firstReclaim, longestReclaim = 500 * time.Millisecond, 10 * time.Second

// surveyStragglers is how long the other witnesses are waited for once a quorum agrees. One that hangs adds it to each election.
const surveyStragglers = 500 * time.Millisecond

// A stance says how what a witness has seen lies to a replica's tree.
type stance int

const (
	pending    stance = iota
	silent            // it has failed to answer
	level             // it has seen nothing beyond the published checkpoint
	shares            // it shows a later checkpoint of this tree
	unproven          // it has seen more, which it does not show, and which would fit into this tree
	claimsMore        // the same, and too much to fit
	parts             // it shows a checkpoint that the log signed, and that is not of this tree
)

var agreeing = []stance{level, shares, unproven}

// A survey compares a replica's tree with the witnesses'.
type survey struct {
	notary          *notary
	store           *merkle.Store
	tree, published merkle.Tree
	stances         []stance // by witness
	// largest is the size of the largest checkpoint of the log's that any witness has shown.
	largest *atomic.Uint64
	settled settler
}

func (s survey) count(of ...stance) (n int) {
	for _, stance := range s.stances {
		if slices.Contains(of, stance) {
			n++
		}
	}
	return n
}

// confirms reports whether so many witnesses have seen nothing beyond the published checkpoint that no quorum
// can have cosigned a later one, even if one of them lies. Of seven with a quorum of five, that takes four.
func (s survey) confirms() bool {
	return s.count(level) >= min(s.notary.quorum, len(s.stances)-s.notary.quorum+2)
}

// clears reports whether m's tree may be signed. It waits until a quorum of witnesses has seen nothing that the tree lacks.
// If any has, it calls reclaim first, and again now and then, and gives up once that returns true.
// If it has to wait, it shows waiting the survey now and then.
func (n *notary) clears(ctx context.Context, store *merkle.Store, m machine, reclaim func(survey) bool, waiting func(survey)) bool {
	published, err := store.Prefix(ctx, m.tree, m.cosigned)
	for ; err != nil; published, err = store.Prefix(ctx, m.tree, m.cosigned) { // a peer has yet to mend a tile
		if sleep.For(ctx, maxWitnessRetry) != nil {
			return false
		}
	}
	type answer struct {
		witness int
		stance  stance
	}
	s, answers := survey{n, store, m.tree, published, make([]stance, len(n.witnesses)), new(atomic.Uint64), m.settler(store)}, make(chan answer)
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i, w := range n.witnesses {
		asking.Go(func() {
			s.keepAsking(ctx, w, func(found stance) {
				select {
				case answers <- answer{i, found}:
				case <-ctx.Done():
				}
			})
		})
	}
	wait := firstReclaim
	again := time.After(wait)
	var stragglers <-chan time.Time
	for late := false; s.count(agreeing...) < n.quorum || s.count(pending) > 0 && !late; {
		if stragglers == nil && s.count(agreeing...) >= n.quorum {
			stragglers = time.After(surveyStragglers)
		}
		select {
		case <-ctx.Done():
			return false
		case <-stragglers:
			late = true
		case a := <-answers:
			s.stances[a.witness] = a.stance
		case <-again:
			if stragglers == nil {
				waiting(s)
			}
			if stragglers == nil && s.count(parts, claimsMore) > 0 {
				if reclaim(s) {
					return false
				}
				wait = min(2*wait, longestReclaim)
			}
			again = time.After(wait)
		}
	}
	// Even entries that no quorum has cosigned are taken back, or the witnesses that did would be stranded.
	return (s.count(parts) == 0 || !reclaim(s)) && ctx.Err() == nil
}

// keepAsking tells of a witness's stance until it agrees.
func (s survey) keepAsking(ctx context.Context, w *witness, tell func(stance)) {
	for wait := minWitnessRetry; ; {
		found, err := s.ask(ctx, w)
		if ctx.Err() != nil {
			return
		}
		if early, ok := errors.AsType[*tooEarly](err); ok {
			_ = sleep.For(ctx, early.wait)
			continue
		}
		if tell(found); err == nil {
			return
		}
		w.record(cosignature{}, err)
		longest := maxWitnessRetry
		if found != silent {
			longest = longestReclaim // each try may fetch a parcel
		}
		wait = min(2*wait, longest)
		_ = sleep.For(ctx, wait)
	}
}

// ask returns a witness's stance, and an error unless it agrees.
func (s survey) ask(ctx context.Context, w *witness) (stance, error) {
	more := &seenMore{}
	if w.size > s.published.Size() {
		w.size = 0 // no proof leads from there, which may even be of another era
	}
	if s.published.Size() > 0 {
		c, err := w.cosign(ctx, s.notary.sign(s.store, s.published, s.published.Size(), s.settled))
		if err == nil {
			w.record(c, nil)
			return level, nil
		}
		if !errors.As(err, &more) {
			return silent, err
		}
	}
	if more.atLeast <= s.tree.Size() {
		w.size = more.atLeast // so that it is not sent entries that it has
	}
	shown, err := s.shownBy(ctx, w, uint64(more.atLeast))
	if err != nil {
		return silent, err
	}
	for was := s.largest.Load(); was < shown.Size && !s.largest.CompareAndSwap(was, shown.Size); {
		was = s.largest.Load()
	}
	switch ours, err := s.holds(ctx, shown); {
	case err != nil:
		return silent, err
	case !ours && shown.Size > uint64(s.published.Size()):
		return parts, fmt.Errorf("it has seen %d entries that are not this replica's %d", shown.Size, s.tree.Size())
	case more.atLeast > s.tree.Size():
		return claimsMore, fmt.Errorf("%w, and this replica has %d", more, s.tree.Size())
	case shown.Size > uint64(s.published.Size()):
		return shares, nil
	}
	return unproven, nil
}

// shownBy returns the largest of the log's checkpoints that a witness shows: the one that it cosigned last, or that of a parcel.
func (s survey) shownBy(ctx context.Context, w *witness, atLeast uint64) (largest checkpoint.Tree, err error) {
	if w.limited {
		return largest, nil
	}
	take := func(note []byte) {
		if c, err := checkpoint.ParseNote(note); err == nil && c.Size > largest.Size && s.notary.hasSigned(note) {
			largest = c.Tree
		}
	}
	note, err := w.fetch(ctx, fmt.Sprintf("/%x/checkpoint", sha256.Sum256([]byte(s.notary.origin))), checkpoint.MaxNoteSize)
	if take(note); err != nil || largest.Size >= max(atLeast, 1) {
		return largest, err
	}
	// One that has restarted has only its parcels to show.
	for index := (max(atLeast, 1) - 1) / tiles.Width; ; index++ {
		p, err := w.parcelAt(ctx, index)
		if take(p.Note); err != nil || largest.Size < (index+1)*tiles.Width || largest.Size > uint64(s.tree.Size()) {
			return largest, err
		}
	}
}

// holds reports whether head is of the replica's tree, or of its beginning.
func (s survey) holds(ctx context.Context, head checkpoint.Tree) (bool, error) {
	if head.Size == 0 || head.Size > uint64(s.tree.Size()) {
		return head.Size == 0, nil
	}
	prefix, err := s.store.Prefix(ctx, s.tree, int64(head.Size))
	return err == nil && prefix.Head() == head, err
}
