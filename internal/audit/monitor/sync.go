package monitor

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/view"
)

// Sync asks every relay for its view, reads the log up to the newest, and updates
// the Report. Whatever the servers do wrong is a finding; an error means that
// ctx ended or that the state could not be stored.
func (m *Monitor) Sync(ctx context.Context) error {
	m.syncing.Lock()
	defer m.syncing.Unlock()
	root := m.state.Audit.root
	offers := askRelays(ctx, m.httpClient(root), root)
	askForNotes(ctx, offers)
	current := false
	for _, o := range best(offers) {
		if o.err = m.follow(ctx, o); o.err == nil {
			current = true
			break
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}

	var err error
	if m.savedLeaves < m.hashes.Size() {
		if err = tiles.SaveLeaves(filepath.Join(m.dir, leavesFile), m.hashes, m.savedLeaves); err == nil {
			m.savedLeaves = m.hashes.Size()
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteStaleness()
	m.trouble = nil
	m.judgeLog(offers)
	for _, o := range offers {
		if o.err != nil {
			// One bad relay is no reason to wake anybody while another serves the log.
			m.trouble = append(m.trouble, o.unreachable(!current))
		}
		// What a relay offered is held against the log even if no phone would take it.
		if root := m.state.Audit.root; o.view != nil && o.view.Checkpoint.SignedBy(root.Log.Origin, root.Log.Keys) {
			_, judgeErr := m.judge(o.view.Checkpoint, m.state.Audit.root)
			err = errors.Join(err, judgeErr)
		}
	}
	err = errors.Join(err, m.judgeSalvaged(), m.judgeAhead(), m.save())
	m.announce(m.publish())
	return err
}

// noteStaleness puts a time without confirmation into the history, once it is over. It needs mu.
func (m *Monitor) noteStaleness() {
	a, last := &m.state.Audit, m.Report()
	if _, wasStale := m.announced[condition{kind: KindStale}]; wasStale && a.Cosigned.After(last.Cosigned) {
		a.report(false, KindStale, "nothing was confirmed from %s until %s", stamp(last.Cosigned), stamp(a.Cosigned))
	}
}

// follow makes o's checkpoint the monitor's, and reads the entries under it.
func (m *Monitor) follow(ctx context.Context, o *offer) error {
	c := o.snapshot.Checkpoint()
	if c.Size < m.head.Size {
		return fmt.Errorf("it serves %d entries, and the log had %d before", c.Size, m.head.Size)
	}
	hashes, err := rebuild(ctx, o.log, m.hashes, c.Tree)
	if err != nil {
		return err
	}
	if m.head.Size > 0 && hashes.Tree(m.head.Size) != m.head.Tree {
		m.mu.Lock()
		defer m.mu.Unlock()
		err := m.recordFork([]byte(m.state.Checkpoint), o.snapshot.Root().Note(c), m.head.Tree, hashes)
		return errors.Join(errors.New("it serves a fork"), err)
	}
	c = withAllCosignatures(o)

	m.mu.Lock()
	m.hashes, m.head, m.state.Checkpoint = hashes, c, string(o.snapshot.Root().Note(c))
	m.state.Audit.now = o.snapshot.Time()
	m.mu.Unlock()
	if err := m.readEntries(ctx, o.log); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.read = o.snapshot
	return nil
}

// rebuild returns the hashes of tree: have with the relay's newer tiles if that
// fits, and otherwise the relay's tiles alone.
func rebuild(ctx context.Context, log tiles.Client, have tiles.Hashes, tree checkpoint.Tree) (tiles.Hashes, error) {
	leaves, err := log.Leaves(ctx, have.Size(), tree.Size)
	if err != nil {
		return have, err
	}
	if hashes := have.Append(leaves...); hashes.Tree(tree.Size) == tree {
		return hashes, nil
	}
	if have.Size() == 0 {
		return have, errors.New("its tiles do not match its checkpoint")
	}
	return rebuild(ctx, log, tiles.Hashes{}, tree)
}

// withAllCosignatures returns o's checkpoint. A view carries a bare quorum, and
// the page wants every witness, so it takes the relay's note if that still matches.
func withAllCosignatures(o *offer) checkpoint.Cosigned {
	root, c := o.snapshot.Root(), o.snapshot.Checkpoint()
	if whole, err := parseSigned(root, o.note); err == nil && whole.Tree == c.Tree {
		c.Cosignatures = append(whole.Cosignatures, c.Cosignatures...)
		c.Cosignatures = view.Cosignatures(root, c)
	}
	return c
}

// readEntries passes the unread entries to the audit, in order, while later
// bundles are being fetched and hashed.
func (m *Monitor) readEntries(ctx context.Context, log tiles.Client) error {
	a, hashes := &m.state.Audit, m.hashes
	first := a.Next
	queue := make(chan chan [][]byte, tiles.Parallel)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		defer close(queue)
		for from := first; from < hashes.Size() && ctx.Err() == nil; from += tiles.Width - from%tiles.Width {
			result, skip, t := make(chan [][]byte, 1), from%tiles.Width, tiles.At(tiles.Entries, from, hashes.Size())
			queue <- result
			g.Go(func() error {
				defer close(result)
				entries, err := log.Entries(ctx, t, hashes)
				if err == nil {
					result <- entries[skip:]
				}
				return err
			})
		}
		return ctx.Err()
	})
	intact := true
	for result := range queue {
		entries, ok := <-result
		if intact = intact && ok; intact {
			m.mu.Lock()
			for _, e := range entries {
				a.read(e)
			}
			m.mu.Unlock()
		}
	}
	if err := g.Wait(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	a.finish()
	return nil
}
