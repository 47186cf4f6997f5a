package log

import (
	"context"
	"errors"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/operator/log/merkle"
)

// errHalted is the refusal of one of our witnesses that has met two checkpoints of one size.
var errHalted = errors.New("it has halted, since the log's key signed conflicting checkpoints")

// A settlement is a checkpoint with a quorum's cosignatures, and its tree. Our witnesses leave a dead branch for it.
type settlement struct {
	tree provable
	note []byte
}

// A settler returns the newest settlement that the sender of a request has. Every request has one: a witness that is stuck
// may be needed for the next quorum, and then only an earlier quorum's checkpoint can free it.
type settler func(context.Context) (settlement, error)

// settlerOf gives the checkpoint that a replica has stored.
func settlerOf(store *merkle.Store, latest func() machine) settler {
	return func(ctx context.Context) (settlement, error) {
		m := latest()
		published, err := store.Prefix(ctx, m.tree, m.cosigned)
		return settlement{stored{published, store}, m.checkpoint}, err
	}
}

// settler gives the checkpoint that m has.
func (m machine) settler(store *merkle.Store) settler {
	return settlerOf(store, func() machine { return m })
}

// proveFrom returns a proof that shows the tree's own root at the old size, so that a witness with another sees the fork.
// An ordinary proof leaves that root out if the size is a power of two.
func (s settlement) proveFrom(ctx context.Context, old int64) (tlog.TreeProof, error) {
	proof, err := s.tree.proveFrom(ctx, old)
	if err != nil || len(proof) == 0 || bits.OnesCount64(uint64(old)) != 1 {
		return proof, err
	}
	root, err := s.tree.rootAt(ctx, old)
	return append(tlog.TreeProof{root}, proof...), err
}

// isStuck reports whether a refusal says that the witness is on another branch.
func isStuck(refusal error) bool {
	return errors.Is(refusal, errHalted) || errors.As(refusal, new(*otherBranch))
}

// showQuorum sends a request's settlement to a witness that is stuck. The next request shows whether it has followed.
func (w *witness) showQuorum(ctx context.Context, req request) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	if s, err := req.settled(ctx); err == nil && s.note != nil && !w.limited && w.size <= s.tree.Size() {
		// The throttle would hold this back, since the witness has just refused.
		_, _ = w.post(ctx, w.direct, s, "/add-checkpoint", s.note)
	}
}
