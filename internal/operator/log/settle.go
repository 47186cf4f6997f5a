package log

import (
	"context"
	"errors"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

// errHalted is the refusal of one of our witnesses that has met two checkpoints of one size.
var errHalted = errors.New("it has halted, since the log's key signed conflicting checkpoints")

// A settlement is a checkpoint with a quorum's cosignatures. Our witnesses leave a dead branch for it.
type settlement struct {
	tree stored
	note []byte
}

// proveFrom returns a proof that shows the tree's own root at the old size, so that a witness with another sees the fork.
// An ordinary proof leaves that root out if the size is a power of two.
func (s *settlement) proveFrom(ctx context.Context, old int64) (tlog.TreeProof, error) {
	proof, err := s.tree.proveFrom(ctx, old)
	if err != nil || len(proof) == 0 || bits.OnesCount64(uint64(old)) != 1 {
		return proof, err
	}
	prefix, err := s.tree.store.Prefix(ctx, s.tree.Tree, old)
	return append(tlog.TreeProof{prefix.Root()}, proof...), err
}

// showQuorum sends the newest settlement to a witness whose refusal says that it is stuck on another branch.
func (w *witness) showQuorum(ctx context.Context, req request, refusal error) {
	stuck := errors.Is(refusal, errHalted) || errors.As(refusal, new(*otherBranch))
	if !stuck || w.limited || req.settled == nil {
		return
	}
	if s := req.settled.Load(); s != nil && w.size <= s.tree.Size() {
		// The throttle would hold this back, since the witness has just refused.
		ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
		defer cancel()
		_, _ = w.post(ctx, w.direct, s, "/add-checkpoint", s.note) // the next request shows whether it has followed
	}
}
