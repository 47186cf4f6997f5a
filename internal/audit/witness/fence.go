package witness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
)

// Two machines may run with one key, such as a replacement and the machine that was thought dead. They take turns,
// as the proposers of Paxos do:
//
//   - Before a run first cosigns, it deposits a claim of a higher incarnation, and then asks its peers what this key has deposited.
//   - After it has deposited a checkpoint, it asks them whether a higher incarnation has been claimed. If so, it claims again.
//
// Each writes before it reads. So either the claimant learns of the checkpoint, or the other learns of the claim and does not cosign.

var errOvertaken = errors.New("another machine runs with this witness's key, or did a moment ago")

// incarnationStep is random, so that two machines that have heard the same choose different incarnations.
func incarnationStep() uint64 { return 1 + uint64(rand.Uint32()) }

// claim makes this run the newest with its key, and adds to the heads whatever an earlier one may have cosigned.
// The caller has the turn to cosign, or the witness is not ready yet.
func (w *witness) claim(ctx context.Context) error {
	if w.claimed {
		return nil
	}
	// A claim that is tried again keeps its incarnation, so that slow peers' writes of it count.
	if highest := w.highestIncarnation(); w.incarnation == 0 || highest > w.incarnation {
		w.incarnation = highest + w.step()
	}
	if err := w.spread(ctx, w.newDeposit(head{}), w.quorums.hear); err != nil {
		return err
	}
	if err := w.hearOfOwnKey(ctx, w.quorums.hear); err != nil {
		return err
	}
	w.claimed = true
	return nil
}

// checkNewest returns nil if no other run had finished a claim when it was called.
func (w *witness) checkNewest(ctx context.Context) error {
	if err := w.hearOfOwnKey(ctx, w.quorums.fence); err != nil {
		return err
	}
	if w.highestIncarnation() > w.incarnation {
		w.claimed = false
		return errOvertaken
	}
	return nil
}

// hearOfOwnKey takes in this key's deposits from so many peers.
func (w *witness) hearOfOwnKey(ctx context.Context, peers int) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reports, ok := w.hear(ctx, peers)
	if !ok {
		return fmt.Errorf("%d peers must say whether another machine has this key, and fewer did", peers)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range reports {
		for _, d := range r.Deposits {
			if w.isOwn(d) && w.keep(d) {
				w.inherit(d)
			}
		}
	}
	return nil
}

// inherit binds this run by one of its key's deposits, and returns the head that now binds it, if any. The caller holds w.mu.
func (w *witness) inherit(d deposit) head {
	// Retiring a stolen key of the log frees a witness that was led onto a false branch.
	h, ok := w.signedHead(d.Head)
	if !ok {
		return head{}
	}
	w.addHead(h)
	return h
}

func (w *witness) highestIncarnation() (highest uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range w.state.Deposits {
		if w.isOwn(d) {
			highest = max(highest, d.Incarnation)
		}
	}
	return highest
}
