package sim

import (
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// The spenders reach every process, try each spend on any of them, in any order and at any time, and replay what was accepted.
type spenders struct {
	// accepted has the tokens that have won a quorum, in order.
	accepted []core.Spend
	won      map[core.Spend]bool
	// slots has every slot of quota that was claimed, and owned the claims that have won each.
	slots []core.Spend
	owned map[core.Spend][]win
	// suspect has the slots that were claimed in life 0. Its claims bear no old disk, so they are judged only while oldDiskInLifeZero is false.
	suspect           map[core.Spend]bool
	oldDiskInLifeZero bool
}

type win struct {
	owners []core.Owner
	breaks int
}

// An attempt is one try at a spend.
type attempt struct {
	spend    core.Spend
	owners   []core.Owner
	tally    core.Tally
	accepted bool
}

func (w *world) startSpenders() {
	w.won, w.owned, w.suspect = map[core.Spend]bool{}, map[core.Spend][]win{}, map[core.Spend]bool{}
	w.every(250*ms, func() {
		w.spendNew()
		if n := len(w.accepted); n > 0 {
			w.try(w.accepted[n-1-w.rand.IntN(min(n, pick(w, 3, n)))], nil, w.someQuorum(nil))
		}
	})
	w.every(400*ms, func() {
		if len(w.slots) < 2 || w.chance(0.25) {
			w.slots = append(w.slots, core.Spend{Epoch: day, Digest: w.rand.Uint64()})
		}
		w.claim(w.slots[max(0, len(w.slots)-1-w.rand.IntN(4))], w.someQuorum(nil))
	})
}

func (w *world) spendNew() {
	w.try(w.newToken(w.log.public().inUse-pick[uint32](w, 0, 0, 0, 0, 1, 2)), nil, w.someQuorum(nil))
}

func (w *world) newToken(epoch uint32) core.Spend {
	return core.Spend{Epoch: core.Epoch{Number: epoch}, Digest: w.rand.Uint64()}
}

func (w *world) claim(slot core.Spend, voters []*process) {
	w.try(slot, pick(w, []core.Owner{1}, []core.Owner{2}, []core.Owner{1}, []core.Owner{2}, []core.Owner{3, 1}), voters)
}

// someQuorum returns voters of up to a quorum of places, starting with first unless that is nil.
func (w *world) someQuorum(first *process) (voters []*process) {
	if first != nil {
		voters = append(voters, first)
	}
	oneLife := w.chance(0.9)
	for _, i := range w.rand.Perm(len(w.processes)) {
		p := w.processes[i]
		clashes := func(q *process) bool { return q.place == p.place || oneLife && q.replica.Life() != p.replica.Life() }
		if len(voters) < w.shape.Quorum() && p.replica.Voting() && !p.paused() && !slices.ContainsFunc(voters, clashes) {
			voters = append(voters, p)
		}
	}
	return voters
}

// replayAll tries a new voter with the spends that it must know of.
func (w *world) replayAll(p *process) {
	for _, token := range w.accepted[max(0, len(w.accepted)-24):] {
		if w.chance(0.5) {
			w.try(token, nil, w.someQuorum(p))
		}
	}
	for _, slot := range w.slots[max(0, len(w.slots)-4):] {
		w.claim(slot, w.someQuorum(p))
	}
}

// try asks the voters at once, or asks some now and whoever votes then much later.
func (w *world) try(spend core.Spend, owners []core.Owner, voters []*process) *attempt {
	w.attempts++
	a := &attempt{spend: spend, owners: owners, tally: core.Tally{Shape: w.shape}}
	if len(voters) > 1 && w.rough > 0 && w.chance(0.3) {
		voters = voters[:1+w.rand.IntN(len(voters)-1)]
		w.after(w.upTo(pick(w, second, 8*second)), func() {
			for _, p := range w.someQuorum(nil) {
				if !slices.ContainsFunc(voters, func(q *process) bool { return q.place == p.place }) {
					p.vote(a)
				}
			}
		})
	}
	for _, p := range voters {
		p.vote(a)
	}
	return a
}

func (p *process) vote(a *attempt) {
	p.doing(func() {
		var sent, ballot core.Ballot
		ticket, life := p.replica.Vote(a.spend.ClaimedBy(a.owners), &sent), p.replica.Life()
		if life == 0 && a.owners != nil {
			p.suspect[a.spend] = true
		}
		if err := ballot.Parse(sent.Append(nil)); err != nil {
			p.fail("a spender cannot read the ballot of %s: %v", p, err)
		}
		p.once(ticket, func() {
			if ballot.OfLifeZero() && !p.log.public().life.TrustsDisks() {
				return
			}
			a.tally.Add(p.index, ballot.Verdicts[len(a.owners)], ballot.Runs)
			if !a.accepted && a.tally.Accepted() {
				p.accept(a, life)
			}
		})
	})()
}

// accept checks the promises: a token wins once, and between two breaks all claims that win a slot share an owner.
func (w *world) accept(a *attempt, life uint32) {
	if a.accepted = true; a.owners == nil {
		if w.won[a.spend] {
			w.fail("token %x of %v was accepted twice, now in life %d", a.spend.Digest, a.spend.Epoch, life)
		}
		w.accepts++
		w.won[a.spend], w.accepted = true, append(w.accepted, a.spend)
		return
	}
	w.claims++
	breaks := w.log.breaksBefore[life]
	for _, other := range w.owned[a.spend] {
		shared := slices.ContainsFunc(other.owners, func(o core.Owner) bool { return slices.Contains(a.owners, o) })
		if !shared && other.breaks == breaks && (!w.suspect[a.spend] || !w.oldDiskInLifeZero) {
			w.fail("slot %x went to two owners: %v, and now %v in life %d", a.spend.Digest, other.owners, a.owners, life)
		}
	}
	w.owned[a.spend] = append(w.owned[a.spend], win{a.owners, breaks})
}

// acceptsNew reports whether the first quorum that is tried accepts an unspent token of an epoch, within a moment.
func (w *world) acceptsNew(epoch uint32) bool {
	a := w.try(w.newToken(epoch), nil, w.someQuorum(nil))
	w.pass(20 * ms)
	return a.accepted
}
