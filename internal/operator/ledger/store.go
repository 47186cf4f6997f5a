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
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/inline"
	"larchmere.example/blindlot/internal/operator/ledger/journal"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// commitGap is the least time between the commits of a busy replica. A commit
	// costs as much CPU as hundreds of votes, so on a fast disk it pays to wait.
	commitGap   = 500 * time.Microsecond
	extractSize = 2 << 20
)

var (
	errStopping = problem.New(problem.LedgerUnavailable, "the replica is stopping")
	errStalled  = errors.New("too many of its votes wait for the disk")
)

// A store is a replica's rules and its disk, joined by group commit.
type store struct {
	journal  *journal.Journal
	lock     *flock.Flock
	dir      string
	syncTime prometheus.Histogram
	// wake tells commit that there may be something to write.
	wake chan struct{}

	mu      sync.Mutex
	replica *core.Replica
	synced  core.Ticket
	// pinned is the content of keysFile. It is replaced, never changed.
	pinned keyChecks
	// writing is when the commit under way began, or zero.
	writing time.Time
	// owed lists the spenders that have ballots waiting for a commit.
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

// Create prepares the data folder of a replica of a new shard. A replica that
// replaces another, or has lost its disk, starts on an empty folder instead.
func Create(cfg Config) error {
	if err := cfg.validateReplica(); err != nil {
		return err
	}
	if cfg.Generation > 0 {
		return fmt.Errorf("%s is a replacement, and would forget spent tokens if it were created: start it on an empty folder", cfg.Name)
	}
	lock, err := lockFolder(string(cfg.DataDir))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := journal.Create(journalConfig(cfg)); err != nil {
		return fmt.Errorf("%s: %w", cfg.DataDir, err)
	}
	return nil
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
	s = &store{dir: string(cfg.DataDir), wake: make(chan struct{}, 1), advanced: make(chan struct{})}
	if s.lock, err = lockFolder(string(cfg.DataDir)); err != nil {
		return nil, err
	}
	disk := journalConfig(cfg)
	s.replica = core.New(core.Config{Shape: disk.Shape, Index: disk.Index, Machine: machine, Lag: copyLag, Rand: rand.Reader})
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
		log.Warn("the disk is damaged; refilling it from the peers", "cause", damage)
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

// commit writes changes as they come. Those that come during one sync share the
// next. It ends at the first failure, since the disk's content is then unknown.
func (s *store) commit(ctx context.Context) error {
	defer s.advance(func() { s.stopped = true })
	var b link.Batch
	var previous time.Time
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return nil
		}
		runtime.Gosched() // the other links that are ready join this commit
		s.mu.Lock()
		if !s.replica.Pending() {
			s.mu.Unlock()
			continue
		}
		c, ticket := s.replica.Take()
		began := time.Now()
		s.writing = began
		s.mu.Unlock()
		if err := s.journal.Append(c); err != nil {
			return err
		}
		s.syncTime.Observe(time.Since(began).Seconds())
		var voted bool
		s.advance(func() {
			s.synced = ticket
			s.writing = time.Time{}
			voted = len(s.owed) > 0
			s.owed = slices.DeleteFunc(s.owed, func(p *spender) bool { return !p.release(&b, ticket) })
		})
		b.Flush()
		s.with((*core.Replica).Synced)
		if rest := commitGap - time.Since(began); voted && rest > 0 && began.Sub(previous) < 2*commitGap {
			inline.Sleep(rest)
		}
		previous = began
	}
}

func (s *store) advance(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	close(s.advanced)
	s.advanced = make(chan struct{})
}

// hung reports whether a commit has been waiting for the disk for longer than any spend can.
func (s *store) hung() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.writing.IsZero() && time.Since(s.writing) > 2*voteTimeout
}
