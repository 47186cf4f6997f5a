package client

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/view"
)

// A consistency proof that fails may show a fork, or only that a relay damaged it. The device keeps its two checkpoints
// as evidence until a good proof shows that the one on offer belongs to the device's own history.

// reviewEvery is how often a client asks for the proofs that would refute its evidence.
const reviewEvery = 10 * time.Minute

// An evidenceReview is what a client's calls know of its evidence.
type evidenceReview struct {
	// undisputed says that the device was found to hold none which a good proof would refute.
	undisputed atomic.Bool
	reviewed   atomic.Pointer[time.Time] // when such proofs were last asked for
}

// keepEvidence stores the two checkpoints of a refusal. The refusal stands even if that fails.
func (r *run) keepEvidence(conflict *view.Conflict) {
	ctx, cancel := r.storageContext()
	defer cancel()
	piece, _ := json.Marshal(conflict) // Strings always encode.
	_ = device.KeepEvidence(ctx, r.client.opts.Storage, piece, conflict.Proven)
	r.client.evidence.undisputed.Store(false)
	r.client.evidence.reviewed.Store(nil)
}

// disputed returns the checkpoint on offer in a piece of evidence that a proof could refute.
func disputed(piece []byte) (treehead.Tree, bool) {
	var conflict view.Conflict
	if json.Unmarshal(piece, &conflict) != nil || conflict.Proven {
		return treehead.Tree{}, false
	}
	var origin, root string
	var tree treehead.Tree
	_, err := fmt.Sscan(conflict.Offered, &origin, &tree.Size, &root) // The device wrote this note itself.
	return tree, err == nil && tree.Root.UnmarshalJSON([]byte(strconv.Quote(root))) == nil
}

// reviewEvidence follows a good view. It forgets each failed proof whose checkpoint is the device's own,
// and asks in the background for a proof from each one that the log has since outgrown.
func (r *run) reviewEvidence(own treehead.Tree) {
	c := r.client
	if c.evidence.undisputed.Swap(true) {
		return
	}
	ctx, cancel := r.storageContext()
	defer cancel()
	var open []treehead.Tree
	err := device.DropEvidence(ctx, c.opts.Storage, func(piece []byte) bool {
		offered, ok := disputed(piece)
		if ok && offered != own {
			open = append(open, offered)
		}
		return ok && offered == own
	})
	if err != nil || len(open) > 0 {
		c.evidence.undisputed.Store(false)
	}
	if last := c.evidence.reviewed.Load(); err != nil || last != nil && time.Since(*last) < reviewEvery {
		return
	}
	for _, offered := range open {
		if offered.Size < own.Size {
			c.evidence.reviewed.Store(new(time.Now()))
			r.refute(offered, own)
		}
	}
}

// refute drops the evidence about a checkpoint, if a server proves that the device's own extends it.
func (r *run) refute(offered, own treehead.Tree) {
	request := askDevice(r.client, func(now call.Time) *call.Request { return r.call.Aside(now, question.ViewOnly) })
	if request == nil {
		return
	}
	request.Ask.Size = offered.Size
	r.client.inBackground(r.aside(request, call.FarewellLimit, func(ctx context.Context, o *call.Offer) {
		v, err := view.Parse(o.Data)
		if err != nil || !own.Extends(offered, v.Consistency) {
			return
		}
		// If this fails, the next review asks again.
		_ = device.DropEvidence(ctx, r.client.opts.Storage, func(piece []byte) bool {
			tree, ok := disputed(piece)
			return ok && tree == offered
		})
	}))
}
