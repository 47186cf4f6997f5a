package issuer

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/wire/problem"
)

// slotSize must be the same at every issuer, in every version. An account's day is cut into numbered slots of so many
// tokens, and the ledger gives each slot to one claim. So no mix of issuers, restarts and retries can sign more than the quota.
const slotSize = 16

// A dayID names one account's day.
type dayID [32]byte

func dayOf(a account.ID, day uint32) dayID {
	return sha256.Sum256(append(binary.BigEndian.AppendUint32([]byte("blindlot quota day v1\n"), day), a...))
}

// A slotRound has a slot's number in its low 32 bits, and above those a round, from 0.
// A slot is claimed in its next round only once the ledger has shown that nobody can win this one.
type slotRound uint64

const nextRound slotRound = 1 << 32

func (d dayID) slot(r slotRound) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("blindlot quota slot v1\n"), d[:]...), uint64(r)))
}

// A claim is repeated until the ledger decides it. It is then forgotten, so it is credited at most once.
type claim struct {
	Round  slotRound
	Owners []ledger.Owner
	// Recount says that the owners have all abandoned the round, as they do when they split the votes.
	// A yes then gives no credit, and shows that nobody else can have won.
	Recount bool
	// Unanswered says that an earlier try may have won votes.
	Unanswered bool

	underWay bool
	// stalled says that the last try was sent to no replica, since the claim's shard has stopped.
	stalled bool
	// from is the walk that made the claim, until the ledger has been sent it.
	from *walk
}

// newOwner must never depend on a request, which a phone could repeat at another issuer.
func newOwner() []ledger.Owner { return []ledger.Owner{ledger.Owner(rand.Uint64())} }

func (h *holding) addClaim(r slotRound) *claim {
	c := &claim{Round: r, Owners: newOwner()}
	h.Claims = append(h.Claims, c)
	return c
}

func (h *holding) dropClaim(c *claim) {
	h.Claims = slices.DeleteFunc(h.Claims, func(other *claim) bool { return other == c })
}

// claims returns the first n of the claims that match.
func (h *holding) claims(n int, match func(*claim) bool) (found []*claim) {
	for _, c := range h.Claims {
		if match(c) && len(found) < n {
			found = append(found, c)
		}
	}
	return found
}

func (h *holding) count(match func(*claim) bool) int { return len(h.claims(len(h.Claims), match)) }

func isIdle(c *claim) bool { return !c.underWay }

func (h *holding) claimsUnderWay() int { return len(h.Claims) - h.count(isIdle) }

// nextClaims returns up to n claims to put to the ledger. Undecided ones go first, so that a slow ledger does not put the
// whole quota into this issuer's memory. Those on a stopped shard go last, since a new slot may lie on another.
func (h *holding) nextClaims(w *walk, n int) []*claim {
	next := h.claims(n, func(c *claim) bool { return isIdle(c) && !c.stalled })
	// Half of the turns go to each of the two kinds that have met a stopped shard, so that neither shuts the other out.
	stalled := h.claims(n, func(c *claim) bool { return isIdle(c) && c.stalled })
	if w.walked == w.slots && rand.N(2) == 0 {
		next, stalled = append(next, stalled[:min(len(stalled), n-len(next))]...), nil
	}
	next = append(next, w.claim(h, n-len(next))...)
	return append(next, stalled[:min(len(stalled), n-len(next))]...)
}

// decide takes in the ledger's answer to a claim.
func (h *holding) decide(c *claim, answer error) {
	from := c.from
	c.underWay, c.stalled, c.from = false, errors.Is(answer, ledger.ErrNotTried), nil
	switch {
	case c.stalled && from != nil:
		from.skipped = append(from.skipped, uint32(c.Round))
	case c.stalled:
		h.dropClaim(c)
		h.Claims = append(h.Claims, c) // behind the others, whose shards may be back
		return
	case answer == nil && c.Recount:
		h.addClaim(c.Round + nextRound)
	case answer == nil && c.Round&spareSlot != 0:
		h.Totals.Net += slotSize
	case answer == nil && c.Round.isVoucher():
		h.Totals.Net += int32(c.Round % slotSize)
	case answer == nil:
		h.Beyond = append(h.Beyond, uint64(c.Round%nextRound)*slotSize)
	case !errors.Is(answer, problem.TokenSpent):
		c.Unanswered = true
		return
	case !c.Recount && (c.Unanswered || errors.Is(answer, ledger.ErrSplit)):
		h.abandon(c.Round, c.Owners)
	}
	h.dropClaim(c)
}

// abandon notes owners that will never be credited for a round. If any is new, the round needs a recount.
func (h *holding) abandon(r slotRound, owners []ledger.Owner) {
	all := slices.Concat(h.Abandoned[r], owners)
	slices.Sort(all)
	if all = slices.Compact(all); len(all) == len(h.Abandoned[r]) || len(all) > ledger.MaxOwners {
		return
	}
	if h.Abandoned == nil {
		h.Abandoned = map[slotRound][]ledger.Owner{}
	}
	h.Abandoned[r] = all
	h.Claims = append(h.Claims, &claim{Round: r, Owners: all, Recount: true})
}

// A walk goes through an account's slots in a random order of its own. Any free slot will do, so the expected number of
// tries is one over the share that is free, however large the quota, and no issuer needs to know how far another has got.
type walk struct {
	slots, start, stride, walked uint64
	// skipped has the slots whose shards had stopped when their turns came. They are tried again after all others.
	skipped []uint32
}

func (w *walk) ended() bool { return w.walked == w.slots && len(w.skipped) == 0 }

func slotsFor[N int | uint64](tokens N) N { return (tokens + slotSize - 1) / slotSize }

func newWalk(daily uint64) walk {
	w := walk{slots: slotsFor(daily)}
	w.start = rand.Uint64N(w.slots)
	for w.stride == 0 || gcd(w.stride, w.slots) != 1 {
		w.stride = 1 + rand.Uint64N(w.slots)
	}
	return w
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// maxUndecided stops a walk while the ledger decides none of an account's claims. Those on a stopped shard do not count.
const maxUndecided = 64

// claim adds claims for up to n further slots to a holding.
func (w *walk) claim(h *holding, n int) (added []*claim) {
	n = min(n, maxUndecided-h.count(func(c *claim) bool { return !c.stalled }))
	for len(added) < n && !w.ended() {
		slot := (w.start + w.walked*w.stride) % w.slots
		if w.walked < w.slots {
			w.walked++
		} else {
			slot, w.skipped = uint64(w.skipped[0]), w.skipped[1:]
		}
		c := h.addClaim(slotRound(slot))
		c.from, added = w, append(added, c)
	}
	return added
}
