package node

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// roomCheck is how often a node whose memory for answers is full looks for room.
const roomCheck = 100 * time.Millisecond

// run takes a question from its envelope's end to the engine's.
func (n *Node) run(ctx context.Context, u *upload, refusedAt nodestate.Load, a *answer) {
	economy.GrowStack()
	defer a.cancel()
	defer u.discard()
	if err := n.admit(ctx, u, refusedAt, a); err != nil {
		a.decline(outgoing.Problem(err))
		return
	}
	q := u.question()
	q.NextTick, q.Pad = a.nextTick, a.pad
	if size := uint64(u.turn.Keep); 0 < size && size <= uint64(len(q.Body)) {
		if key, kept := n.history.keep(q.Body[:size], u.turn.Chat); kept {
			a.sayKept(envelope.Kept{Key: key, Life: n.history.life})
			defer n.history.release(historyHandle(key, u.turn.Chat))
		}
	}
	a.conclude(n.infer(ctx, q, a))
}

// admit makes the question whole, if it has parts, and then waits for a slot.
func (n *Node) admit(ctx context.Context, u *upload, refusedAt nodestate.Load, a *answer) error {
	keys := u.parts()
	if len(keys) > 0 {
		parts, err := n.gather(ctx, u, a)
		if err != nil {
			return err
		}
		if !a.gotPart() {
			return context.Canceled
		}
		if err := u.insert(parts); err != nil {
			return err
		}
	}
	if n.turnsAway(u.turn.Chat) {
		return nodestate.ErrBusy
	}
	if err := n.slots.acquire(ctx, refusedAt); err != nil {
		return err // The parts and the history stay, for the phone may ask again.
	}
	if err := a.chunks.Reserve(time.Now()); err != nil {
		n.slots.giveBack()
		n.announceFull()
		return err
	}
	for _, key := range keys {
		n.parts.forget(key.ID)
	}
	if u.turn.HistoryParts > 0 {
		n.history.forget(historyHandle(u.turn.History, u.turn.Chat))
	}
	return nil
}

// announceFull has gateways refuse questions, before their tokens are spent, until there is room for another answer.
func (n *Node) announceFull() {
	if n.full.Swap(true) {
		return
	}
	go func() {
		n.gateways.Announce()
		for n.answers.Full(time.Now()) {
			time.Sleep(roomCheck)
		}
		n.full.Store(false)
		n.gateways.Announce()
	}()
}

// gather returns a question's parts. The node's own copy of the history, if it has one, stands for those that hold the same.
func (n *Node) gather(ctx context.Context, u *upload, a *answer) ([]unpack.Part, error) {
	keys, turn := u.parts(), u.turn
	var own []unpack.Part
	if turn.HistoryParts > 0 {
		if sealed := n.history.use(historyHandle(turn.History, turn.Chat)); sealed != nil {
			own = []unpack.Part{{PartKey: envelope.PartKey{Key: turn.History}, Chunks: [][]byte{sealed}}}
			keys = keys[turn.HistoryParts:]
		} else if !n.parts.has(keys[0].ID) {
			// The phone sends no history until it is told, so it is told at once. Its next message may overtake the upload, and must not be.
			a.setLacksPart(true)
			a.setLacksPart(false)
		}
	}
	if len(keys) == 0 {
		return own, nil
	}
	if !n.parts.allWhole(keys) {
		waiting, leave, err := n.waiters.join(ctx, u.charged)
		if err != nil {
			return nil, err
		}
		defer leave()
		ctx = waiting
	}
	defer n.claimParts()
	sent, err := n.parts.await(ctx, keys, func(overdue bool) {
		n.claimParts()
		a.setLacksPart(overdue)
	})
	return append(own, sent...), err
}
