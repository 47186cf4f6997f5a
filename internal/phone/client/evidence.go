package client

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/view"
)

// A consistency proof that fails may show a fork, or only that a relay damaged it. The device keeps its two checkpoints
// as evidence until a good proof shows that the one on offer belongs to the device's own history.

// reviewEvery is how often a client asks for the proofs that would refute its evidence.
const reviewEvery = 10 * time.Minute

// keepEvidence stores the two checkpoints of a refusal that has any. The refusal stands even if that fails.
func (r *run) keepEvidence(err error) {
	refusal, ok := errors.AsType[*view.Refusal](err)
	if !ok || refusal.Conflict == nil {
		return
	}
	ctx, cancel := r.storageContext()
	defer cancel()
	piece, _ := json.Marshal(refusal.Conflict) // Strings always encode.
	_ = device.KeepEvidence(ctx, r.client.opts.Storage, piece, refusal.Conflict.Proven)
	r.client.trust.undisputed.Store(false)
	r.client.trust.reviewed.Store(nil)
}

// disputed returns the checkpoint on offer in a piece of evidence that a proof could refute.
func disputed(piece []byte) (checkpoint.Tree, bool) {
	var conflict view.Conflict
	if json.Unmarshal(piece, &conflict) != nil || conflict.Proven {
		return checkpoint.Tree{}, false
	}
	note, err := checkpoint.ParseNote([]byte(conflict.Offered))
	if err != nil {
		return checkpoint.Tree{}, false
	}
	return note.Tree, true
}

// reviewEvidence follows a good view. It forgets each failed proof whose checkpoint is the device's own,
// and asks in the background for a proof from each one that the log has since outgrown.
func (r *run) reviewEvidence() {
	c := r.client
	if c.trust.undisputed.Swap(true) {
		return
	}
	ctx, cancel := r.storageContext()
	defer cancel()
	own := c.trust.latest.Load().memory.Checkpoint().Tree
	var open []checkpoint.Tree
	err := device.DropEvidence(ctx, c.opts.Storage, func(piece []byte) bool {
		offered, ok := disputed(piece)
		if ok && offered != own {
			open = append(open, offered)
		}
		return ok && offered == own
	})
	if err != nil || len(open) > 0 {
		c.trust.undisputed.Store(false)
	}
	if last := c.trust.reviewed.Load(); err != nil || last != nil && time.Since(*last) < reviewEvery {
		return
	}
	for _, offered := range open {
		if offered.Size < own.Size {
			c.trust.reviewed.Store(new(time.Now()))
			r.refute(offered, own)
		}
	}
}

// refute drops the evidence about a checkpoint, if a server proves that the device's own extends it.
func (r *run) refute(offered, own checkpoint.Tree) {
	x, err := r.toViewSource(question.Send{Need: question.ViewOnly})
	if err != nil {
		return
	}
	c := r.client
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), farewellLimit)
	x.ask.Size = offered.Size
	x.heard = func() {}
	x.received = func(_ []seal.Chunk, o *offer) {
		v, err := view.Parse(o.data)
		if err != nil || !own.Extends(offered, v.Consistency) {
			return
		}
		// If this fails, the next review asks again.
		_ = device.DropEvidence(ctx, c.opts.Storage, func(piece []byte) bool {
			tree, ok := disputed(piece)
			return ok && tree == offered
		})
	}
	c.inBackground(func() {
		defer cancel()
		_ = x.do(ctx)
	})
}
