package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/inline"
	"larchmere.example/blindlot/internal/operator/ledger/journal"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// commitEvery is how long spends gather for one commit. No ballot waits for it, except in life 0.
	commitEvery = 100 * time.Millisecond
	// commitGap takes its place in life 0, for a busy replica. A commit costs as much CPU as hundreds of votes.
	commitGap = 500 * time.Microsecond
	// failurePause is the time between tries at a disk that has failed.
	failurePause = time.Second
	extractSize  = 2 << 20
	// recitedAtOnce bounds the digests that are listed from memory while votes wait.
	recitedAtOnce = 1 << 16
)

var (
	errStopping = problem.New(problem.LedgerUnavailable, "the replica is stopping")
	errHung     = errors.New("a write to the disk has hung")
	errStalled  = errors.New("too many of its votes wait for the disk")
)

// A store is a replica's rules and its disk, joined by group commit.
type store struct {
	journal  *journal.Journal
	lock     *flock.Flock
	dir      string
	log      *slog.Logger
	syncTime prometheus.Histogram
	// wake tells commit that there may be something to write.
	wake chan struct{}
	// repinned tells recordPins the same.
	repinned chan struct{}

	mu      sync.Mutex
	replica *core.Replica
	synced  core.Ticket
	// pinned is what keysFile should hold. It is replaced, never changed.
	pinned keyChecks
	// writing is when the commit under way began, or zero.
	writing time.Time
	// failure is why the last commit failed, or nil.
	failure error
	// owed lists the spenders that have ballots of life 0 waiting for a commit.
	owed []*spender
	// advanced is closed, and replaced, when synced moves or stopped is set.
	advanced chan struct{}
	stopped  bool
}

func journalConfig(cfg Config) journal.Config {
	return journal.Config{
		Disk: journal.Dir(cfg.DataDir), Shard: cfg.Shard.ID, Shape: cfg.Shard.shape(), Index: cfg.Shard.index(cfg.Name),
		SegmentSize: 4 << 20, ExtractSize: extractSize,
	}
}

// Create makes a replica's data folder. Starting the replica does that too, since the log, and no disk, says that a shard is new.
func Create(cfg Config) error {
	if err := cfg.validateReplica(); err != nil {
		return err
	}
	if cfg.Generation > 0 {
		return fmt.Errorf("%s is a replacement, and catches up from its peers: start it without creating it", cfg.Name)
	}
	return durable.MkdirAll(string(cfg.DataDir))
}

func lockFolder(dir string) (*flock.Flock, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	held, err := lock.TryLock()
	if err == nil && !held {
		err = fmt.Errorf("%s is in use by another process", dir)
	}
	return lock, err
}

func openStore(cfg Config, machine core.Machine, keys keyChecks, log *slog.Logger) (s *store, err error) {
	s = &store{dir: string(cfg.DataDir), log: log, wake: make(chan struct{}, 1), repinned: make(chan struct{}, 1), advanced: make(chan struct{})}
	if s.lock, err = lockFolder(string(cfg.DataDir)); err != nil {
		return nil, err
	}
	disk := journalConfig(cfg)
	s.replica = core.New(core.Config{
		Shard: disk.Shard, Shape: disk.Shape, Index: disk.Index, Machine: machine, Lag: copyLag, Chunk: recitedAtOnce, Rand: rand.Reader,
	})
	var damage string
	if s.journal, damage, err = journal.Open(disk, s.replica); err != nil {
		s.replica.Close()
		return nil, errors.Join(fmt.Errorf("%s: %w", cfg.DataDir, err), s.lock.Close())
	}
	if s.pinned, err = readPins(s.dir); err == nil {
		err = s.pin(keys)
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	if damage != "" {
		log.Warn("the disk holds no usable journal, so the replica will copy everything from its peers", "cause", damage)
	}
	return s, nil
}

func (s *store) close() error {
	s.with((*core.Replica).Close)
	return errors.Join(s.journal.Close(), s.lock.Close())
}

// with runs f on the replica, and has whatever it changes committed.
func (s *store) with(f func(*core.Replica)) {
	s.mu.Lock()
	f(s.replica)
	pending := s.replica.Pending()
	s.mu.Unlock()
	if pending {
		offer(s.wake, struct{}{})
	}
}

// offer sends v unless c is full.
func offer[T any](c chan<- T, v T) {
	select {
	case c <- v:
	default:
	}
}

// await returns nil once the ticket's commit is durable.
func (s *store) await(ctx context.Context, ticket core.Ticket) error {
	for {
		s.mu.Lock()
		synced, stopped, advanced := s.synced, s.stopped, s.advanced
		s.mu.Unlock()
		switch {
		case synced >= ticket:
			return nil
		case stopped:
			return errStopping
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return errStopping
		}
	}
}

// commit writes changes as they gather. When ctx ends it stops the replica, and writes its seal.
func (s *store) commit(ctx context.Context) {
	defer s.advance(func() { s.stopped = true })
	for previous := (time.Time{}); ; {
		select {
		case <-s.wake:
		case <-ctx.Done():
			s.with((*core.Replica).Stop)
			for wrote, _ := s.write(); wrote; wrote, _ = s.write() {
			}
			return
		}
		runtime.Gosched() // the other links that are ready join this commit
		began := time.Now()
		_, voted := s.write()
		var failed, pressing bool
		s.with(func(r *core.Replica) { failed, pressing = s.failure != nil, r.Pressing() })
		switch rest := commitGap - time.Since(began); {
		case failed:
			_ = sleep.For(ctx, failurePause)
		case !pressing:
			_ = sleep.For(ctx, commitEvery)
		case voted && rest > 0 && began.Sub(previous) < 2*commitGap:
			inline.Sleep(rest)
		}
		previous = began
	}
}

// write makes one commit, if one is pending. It reports whether that is durable, and whether ballots were waiting for it.
func (s *store) write() (wrote, voted bool) {
	s.mu.Lock()
	if !s.replica.Pending() {
		s.mu.Unlock()
		return false, false
	}
	c, ticket := s.replica.Take()
	began := time.Now()
	s.writing = began
	s.mu.Unlock()
	head, err := s.journal.Append(c)
	s.syncTime.Observe(time.Since(began).Seconds())
	var b link.Batch
	defer b.Flush()
	s.advance(func() {
		if err != nil && s.failure == nil {
			s.log.Error("the disk has failed; the replica goes on from memory, and keeps trying to write its journal again", "error", err)
		}
		if s.writing, s.failure = (time.Time{}), err; err != nil {
			s.replica.LoseJournal()
			return
		}
		s.replica.Synced(head)
		s.synced, voted = ticket, len(s.owed) > 0
		s.owed = slices.DeleteFunc(s.owed, func(p *spender) bool { return !p.release(&b, ticket) })
	})
	return err == nil, voted
}

// lose has the journal written again from memory, since part of it has gone bad.
func (s *store) lose(cause error) {
	s.with(func(r *core.Replica) {
		if !r.Rewriting() {
			s.log.Warn("part of the journal has gone bad; writing it again from memory", "cause", cause)
			r.LoseJournal()
		}
	})
}

// complete adds the digests to the reply that has granted a peer's Copy: from the journal if it can give them, or else from memory.
func (s *store) complete(from int, req core.Request, reply *core.Reply) {
	var reciting bool
	if s.with(func(r *core.Replica) { reciting = r.IsReciting(from, req) }); !reciting && s.trouble() == nil {
		held, err := s.journal.Complete(req, reply)
		if held {
			return
		} else if err != nil {
			s.lose(err)
		}
	}
	s.with(func(r *core.Replica) { r.Recite(from, req, reply) })
}

func (s *store) advance(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	close(s.advanced)
	s.advanced = make(chan struct{})
}

// trouble returns why the disk takes no commits just now.
func (s *store) trouble() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.writing.IsZero() && time.Since(s.writing) > 2*voteTimeout {
		return errHung
	}
	return s.failure
}
