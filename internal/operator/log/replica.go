package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/slow"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/operator/log/wal"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	// The Raft file is rewritten as a snapshot once this much follows the last
	// one, which bounds memory and the time to restart.
	compactBytes   = 8 << 20
	compactEntries = 1024
)

// A replica gives the consensus core its clock, disk and network.
type replica struct {
	cfg    Config
	env    serve.Env
	id     consensus.ID
	links  []*link
	store  *merkle.Store
	pace   pace
	vitals *vitals
	trials trials
	clock  witnessClock
	// latest is the notary with the witnesses that the config names now.
	latest atomic.Pointer[notary]
	// storingWitnesses is held while witnessesFile is written.
	storingWitnesses slow.Mutex

	// Only loop touches these.
	core       *consensus.Core
	file       *wal.File
	machine    machine
	applied    uint64 // the Raft index that machine stands at
	snapshotAt uint64
	// checkpointTerm is the Raft term of the last checkpoint command that this run has applied.
	checkpointTerm uint64

	calls     chan func() error // run by loop, which stops at an error
	failed    chan error
	snapshots chan consensus.Message
	view      atomic.Pointer[view]
	repairs   atomic.Int64
	handovers atomic.Int64
	reclaimed atomic.Int64
	damaged   atomic.Int64 // tiles that the last scrub could not repair
}

// A view is a replica at one moment, for goroutines other than its loop.
type view struct {
	machine
	consensus.Status
	applied, checkpointTerm uint64
	// wasConfirmed says that this run has been current and confirmed, in some term. Its disk has not gone back since.
	wasConfirmed bool
	changed      chan struct{} // closed when there is a newer view
}

// confirmed reports whether the present leader knows that no later checkpoint was published.
// Raft alone cannot tell that, since most disks may have gone back. No leader commits a checkpoint before it knows.
func (v *view) confirmed() bool { return v.checkpointTerm == v.Term }

func newReplica(cfg Config, env serve.Env, id *mtls.Identity, file *wal.File, disk consensus.Disk) (*replica, error) {
	r := &replica{
		cfg: cfg, env: env, id: cfg.idOf(cfg.Name), file: file, vitals: newVitals(),
		calls: make(chan func() error), failed: make(chan error, 1), snapshots: make(chan consensus.Message, 1),
	}
	for _, p := range cfg.Peers {
		if p.Name != cfg.Name {
			r.links = append(r.links, newLink(p, cfg.idOf(p.Name), id, env, &r.pace, &r.vitals.audience))
		}
	}
	r.store = &merkle.Store{Dir: string(cfg.DataDir), Copies: r.copies, Repaired: r.repaired}
	if file.Dropped > 0 {
		env.Log.Warn("the Raft file ends in a torn or corrupt record; peers will supply the rest", "bytes", file.Dropped)
		r.repairs.Add(1)
	}
	if file.OtherSize {
		env.Log.Warn("this disk is from a log with another number of replicas, and counts as empty: only a restore changes their number")
	}
	var err error
	if r.machine, err = parseMachine(disk.Snapshot.GetData()); err != nil {
		return nil, fmt.Errorf("snapshot in %s: %w", cfg.DataDir, err)
	}
	r.applied = disk.Snapshot.GetMetadata().GetIndex()
	r.snapshotAt = r.applied
	r.core, err = consensus.New(consensus.Config{
		ID: r.id, Replicas: len(cfg.Peers), Generation: cfg.Generation,
		// The top-level generator is ChaCha8, seeded by the operating system.
		Run: rand.Uint64() | 1, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:    &raft.DefaultLogger{Logger: slog.NewLogLogger(env.Log.Handler(), slog.LevelDebug)},
		Witnessed: cfg.witnessedOn, Cosigned: cosignedOn, Lacks: lacks,
	}, disk)
	if err != nil {
		return nil, err
	}
	r.view.Store(&view{machine: r.machine, Status: r.core.Status(), applied: r.applied, changed: make(chan struct{})})
	return r, nil
}

func (r *replica) repaired(tile tlog.Tile, err error) {
	r.repairs.Add(1)
	r.env.Log.Debug("copied a tile from a peer", "tile", tiles.Path(tile))
	if err != nil {
		r.fail(err)
	}
}

// fail has the loop stop the replica.
func (r *replica) fail(err error) {
	select {
	case r.failed <- err:
	default:
	}
}

func (r *replica) loop(ctx context.Context) error {
	period := tick
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		err := r.drain()
		if other, ok := errors.AsType[*otherTree](err); ok && r.peersHave(ctx, other.cosigned) {
			r.env.Log.Error("this replica's tree is not the one that the witnesses cosigned, so its disk counts as empty")
			r.core.Discard()
			continue
		} else if err != nil {
			return err
		}
		r.pace.follow(len(r.cfg.Peers))
		// A reset puts off the next tick, so only a great change is made between ticks.
		if next := r.pace.period(); next > 2*period || next < period/2 {
			period = next
			ticker.Reset(period)
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-r.failed:
			return err
		case due := <-ticker.C:
			r.pace.observe(time.Since(due))
			if next := r.pace.period(); next != period {
				period = next
				ticker.Reset(period)
			}
			mark(&r.vitals.turned)
			r.core.Yield(r.vitals.audience.lags())
			r.core.Tick()
		case call := <-r.calls:
			if err := call(); err != nil {
				return err
			}
		}
	}
}

// drain carries out all that the core asks for, and publishes the result.
func (r *replica) drain() error {
	for out, ok := r.core.Next(); ok; out, ok = r.core.Next() {
		if err := r.carryOut(out); err != nil {
			return err
		}
		mark(&r.vitals.turned)
		if r.applied > r.snapshotAt && (r.file.Grown > compactBytes || r.applied-r.snapshotAt >= compactEntries) {
			r.core.Compact(r.machine.marshal())
			r.snapshotAt = r.applied
		}
	}
	old, status := r.view.Load(), r.core.Status()
	if old.applied == r.applied && reflect.DeepEqual(old.Status, status) {
		return nil
	}
	if old.applied != r.applied {
		mark(&r.vitals.applied)
	}
	// A checkpoint that is replayed at a start, or that an earlier leader left, may be of any age.
	if old.Current && r.checkpointTerm == status.Term && !bytes.Equal(old.checkpoint, r.machine.checkpoint) {
		r.clock.observe(r.machine.witnessed())
	}
	if old.Leader != status.Leader || old.Current != status.Current {
		r.env.Log.Info("replica changed state", "term", status.Term, "leader", r.name(status.Leader), "current", status.Current, "size", r.machine.tree.Size())
	}
	if old.Outdated != status.Outdated && status.Outdated != 0 {
		r.env.Log.Error("ignoring a peer whose restore is older than this log: empty its data folder", "peer", r.name(status.Outdated))
	}
	next := &view{machine: r.machine, Status: status, applied: r.applied, checkpointTerm: r.checkpointTerm, changed: make(chan struct{})}
	next.wasConfirmed = next.Current && (old.wasConfirmed || next.confirmed())
	r.view.Store(next)
	close(old.changed)
	return nil
}

func (r *replica) carryOut(out consensus.Output) (err error) {
	r.send(out.Requests)
	// This is the commit point of a vote or an acknowledgement: peers hear of
	// nothing that a crash from here on could take back.
	if out.Write != nil {
		began := time.Now()
		if err := r.file.Write(*out.Write); err != nil {
			return fmt.Errorf("stopping, since a write may or may not be on disk: %w", err)
		}
		r.pace.wrote(time.Since(began))
	}
	r.send(out.Messages)
	if out.Restore != nil {
		if r.machine, err = parseMachine(out.Restore.GetData()); err != nil {
			return fmt.Errorf("the leader's snapshot: %w", err)
		}
		if out.Restore.GetMetadata().GetIndex() == 0 && r.applied > 0 {
			r.env.Log.Warn("this disk is from an earlier life of the log; peers will refill it")
		}
		r.applied = out.Restore.GetMetadata().GetIndex()
		r.snapshotAt = r.applied
	}
	// Tiles are durable before a snapshot replaces the entries that filled
	// them. After a crash in between, those entries write them again.
	for _, e := range out.Committed {
		if r.machine, err = r.machine.apply(r.store, e.GetData()); err != nil {
			return fmt.Errorf("applying Raft entry %d: %w", e.GetIndex(), err)
		}
		r.applied = e.GetIndex()
		if bytes.HasPrefix(e.GetData(), checkpointCommand(nil)) {
			r.checkpointTerm = e.GetTerm()
		}
	}
	return nil
}

func (r *replica) send(messages []consensus.Message) {
	for _, m := range messages {
		for _, l := range r.links {
			if l.id == m.To {
				l.send(m)
			}
		}
	}
}

// call runs f in the loop and waits for it. An error from f stops the replica.
func (r *replica) call(ctx context.Context, f func() error) error {
	done := make(chan struct{})
	select {
	case r.calls <- func() error { defer close(done); return f() }:
		<-done
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// await returns the first view that is ok, or the newest if ctx ends.
func (r *replica) await(ctx context.Context, ok func(*view) bool) (*view, error) {
	for {
		v := r.view.Load()
		if ok(v) {
			return v, nil
		}
		select {
		case <-v.changed:
		case <-ctx.Done():
			return v, ctx.Err()
		}
	}
}

// commit returns nil once a command is applied, if this replica leads in term.
func (r *replica) commit(ctx context.Context, term uint64, command []byte) error {
	var at consensus.Position
	var refused error
	err := r.call(ctx, func() error {
		// Checked in the loop, so that a caller who was cancelled can add
		// nothing behind the back of the one who follows it.
		if refused = ctx.Err(); refused == nil {
			at, refused = r.core.Propose(term, command)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if refused != nil {
		return refused
	}
	v, err := r.await(ctx, func(v *view) bool { return v.Term > term || v.applied >= at.Index })
	if err == nil && v.Term != term {
		return consensus.ErrNotLeader
	}
	return err
}

// resign spares the others an election timeout.
func (r *replica) resign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 6*tick)
	defer cancel()
	var asked bool
	if r.call(ctx, func() error { asked = r.core.Resign(r.vitals.audience.laggards()...); return nil }) == nil && asked {
		_, _ = r.await(ctx, func(v *view) bool { return v.Leader != r.id && v.Leader != 0 })
	}
}

// name returns a replica's name, or "" for the zero ID.
func (r *replica) name(id consensus.ID) string {
	if id == 0 {
		return ""
	}
	return r.cfg.peerNames()[id-1]
}
