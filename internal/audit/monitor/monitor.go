package monitor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

// Options adjusts a Monitor.
type Options struct {
	// Now is the wall clock. The default is time.Now.
	Now func() time.Time
	// Found is told of each finding once, when it first appears.
	Found func(Finding)
	// Patience is how long a checkpoint that was handed in may stay ahead of every
	// relay before that is an alert.
	Patience time.Duration
	// Collateral is the folder that each Survey reads, as package collateral has it.
	Collateral string
}

// A Monitor audits one log. Its methods are safe for concurrent use.
type Monitor struct {
	shipped *trustroot.Root
	dir     string
	opts    Options
	lock    *flock.Flock
	report  atomic.Pointer[Report]

	// syncing is held throughout Sync, and guards the fields up to mu.
	syncing     sync.Mutex
	client      *http.Client
	clientRoots string
	announced   map[condition]bool
	savedLeaves uint64

	// mu is never held across the network.
	mu      sync.Mutex
	state   state
	head    checkpoint.Cosigned // state.Checkpoint, parsed
	hashes  tiles.Hashes
	trouble []Finding // of the last Sync
	// logHeard says that in the last Sync a relay vouched that the log runs.
	logHeard bool
	// read is the last view whose entries have all been read.
	read *view.Snapshot
	// surveyed are the findings of the last Survey, and doubted the seats that it could not wholly check.
	surveyed []Finding
	doubted  manifest.Roster
	// salvaged are the checkpoints that outlived a damaged state, until they have been judged.
	salvaged   [][]byte
	savedTree  checkpoint.Tree
	savedAhead string // a digest
	// unsaved is set while what was handed in may not be on the disk.
	unsaved bool
}

// Open returns a monitor whose state is in dir, which is made if it is missing.
func Open(shipped *trustroot.Root, dir string, opts Options) (*Monitor, error) {
	if opts.Now == nil {
		opts.Now = time.Now
	}
	if opts.Found == nil {
		opts.Found = func(Finding) {}
	}
	m := &Monitor{shipped: shipped, dir: dir, opts: opts, lock: flock.New(filepath.Join(dir, "monitor.lock"))}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	if locked, err := m.lock.TryLock(); !locked {
		return nil, errors.Join(fmt.Errorf("%s is in use by another monitor", dir), err)
	}
	if err := errors.Join(durable.Sweep(dir, stateFile, checkpointFile, aheadFile), m.load()); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", filepath.Join(dir, stateFile), err), m.lock.Close())
	}
	m.publish()
	return m, nil
}

// Close releases the state folder.
func (m *Monitor) Close() error {
	m.syncing.Lock()
	defer m.syncing.Unlock()
	if m.client != nil {
		m.client.CloseIdleConnections()
	}
	return m.lock.Close()
}

// Run calls Sync at that interval, and Survey at its own, until ctx ends or the state cannot be stored.
func (m *Monitor) Run(ctx context.Context, every time.Duration) error {
	ctx, stop := context.WithCancel(ctx)
	var surveying sync.WaitGroup
	defer surveying.Wait()
	defer stop()
	surveying.Go(func() { m.keepSurveying(ctx, every) })
	for {
		if err := m.Sync(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		if sleep.For(ctx, every) != nil {
			return nil // being told to stop is no failure
		}
	}
}

// httpClient returns a client that trusts the TLS authorities of root.
func (m *Monitor) httpClient(root *trustroot.Root) *http.Client {
	if m.client == nil || m.clientRoots != root.TLSRoots {
		m.client, m.clientRoots = NewClient(root), root.TLSRoots
	}
	return m.client
}
