package call

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/verify/view"
)

// maxKept bounds the chats whose bundles are kept. A turn of any other takes one more round trip.
const maxKept = 256

// kept is what a device holds in memory for questions to come: each open chat's bundle and last turn, and the work of Prepare.
//
// A bundle never serves another tie than the one that it was fetched for. A node that gave each device
// a key of its own could otherwise tell when the same device came back.
type kept struct {
	chats map[draw.TieID]keptBundle
	turns turns
	// forDraw is the last preparation for a held draw, and forChat the last for a chat's next turn.
	forDraw, forChat *preparation
	// held is the last draw that this Device prepared, and heldAt its time by the steady clock.
	held   draw.Pick
	heldAt time.Time
}

type keptBundle struct {
	recipient *view.Recipient
	at        time.Time
	turn      *turn // the last that was sent under the tie, or nil
}

func (k *kept) slot(tie draw.TieID) **preparation {
	if tie == 0 {
		return &k.forDraw
	}
	return &k.forChat
}

// keepHeld keeps a step of the wall clock from ending a draw that this Device prepared.
func (k *kept) keepHeld(now Time, draws *draw.State) {
	draws.KeepHeld(k.held, now.Steady.Sub(k.heldAt), now.Wall)
}

// Await is draws.Await, for a call that waits for the servers and will need no seat.
func (d *Device) Await(now Time, draws *draw.State, limit time.Duration) time.Time {
	d.kept.keepHeld(now, draws)
	return draws.Await(now.Wall, limit)
}

// offer makes a preparation the one that a question at its seat will find.
func (k *kept) offer(p *preparation, tie draw.TieID, pick draw.Pick) {
	p.tie, p.pick = tie, pick
	*k.slot(tie) = p
}

// takePreparation returns this Device's preparation for a question, once. There is none if another process made the draw.
func (k *kept) takePreparation(s draw.Seating) *preparation {
	tie := s.Tie
	if s.Kind == draw.Prepared {
		tie = 0
	}
	slot := k.slot(tie)
	p := *slot
	if p == nil || p.tie != tie || p.pick.Seat != s.Seat {
		return nil
	}
	*slot = nil
	return p
}

func (k *kept) admitted(now Time, p *preparation, recipient *view.Recipient) {
	p.recipient = recipient
	p.wakeFollower()
	if p.tie != 0 {
		k.keep(now, p.tie, recipient, k.chats[p.tie].turn)
	}
}

// lacksPart reports whether there is a photo that has not been sent to a seat.
func (k *kept) lacksPart(tie draw.TieID, pick draw.Pick, photo []byte) bool {
	p := *k.slot(tie)
	return photo != nil && (p == nil || p.tie != tie || p.pick.Seat != pick.Seat || !bytes.Equal(p.span, photo))
}

// keep remembers a chat's bundle. It forgets those that have gone idle, and the longest idle if there are too many.
func (k *kept) keep(now Time, tie draw.TieID, recipient *view.Recipient, last *turn) {
	put(&k.chats, tie, keptBundle{recipient, now.Wall, last})
	maps.DeleteFunc(k.chats, func(_ draw.TieID, b keptBundle) bool { return now.Wall.Sub(b.at) > draw.TieIdle })
	if len(k.chats) > maxKept {
		byAge := func(a, b draw.TieID) int { return k.chats[a].at.Compare(k.chats[b].at) }
		delete(k.chats, slices.MinFunc(slices.Collect(maps.Keys(k.chats)), byAge))
	}
}

// isAnothers reports whether only other callers have asked under a tie whose bundle is kept.
func (k *kept) isAnothers(tie draw.TieID, caller digest) bool {
	last := k.chats[tie].turn
	return last != nil && last.caller != caller && !slices.ContainsFunc(k.turns.byCaller[caller], func(t *turn) bool { return t.tie == tie })
}

// historySize returns how much of a draft's body its seat's node is thought to have.
func (k *kept) historySize(now Time, s draw.Seating, draft *Draft) int {
	last, _ := bestOf(k.turns.at(draft.Caller, s), &draft.Question)
	if last == nil {
		return 0
	}
	return last.history.alive(now).size
}

// recipient returns a chat's bundle, as it was last verified, or nil.
func (k *kept) recipient(tie draw.TieID, seat uint32) *view.Recipient {
	recipient := k.chats[tie].recipient
	if recipient == nil || uint32(recipient.Seat()) != seat {
		return nil
	}
	return recipient
}
