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

// idleClaims returns up to n of the claims that are not under way.
func (h *holding) idleClaims(n int) (idle []*claim) {
	for _, c := range h.Claims {
		if !c.underWay && len(idle) < n {
			idle = append(idle, c)
		}
	}
	return idle
}

func (h *holding) claimsUnderWay() int { return len(h.Claims) - len(h.idleClaims(len(h.Claims))) }

// decide takes in the ledger's answer to a claim.
func (h *holding) decide(c *claim, answer error) {
	c.underWay = false
	switch {
	case answer == nil && c.Recount:
		h.addClaim(c.Round + nextRound)
	case answer == nil && c.Round&spareSlot != 0:
		h.Totals.Net += slotSize
	case answer == nil:
		h.Beyond = append(h.Beyond, uint64(c.Round%nextRound)*slotSize)
	case !errors.Is(answer, problem.TokenSpent):
		c.Unanswered = c.Unanswered || !errors.Is(answer, ledger.ErrNotTried)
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
type walk struct{ slots, start, stride, walked uint64 }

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

// maxUndecided stops a walk while the ledger decides none of an account's claims.
const maxUndecided = 64

// claim adds claims for up to n further slots to a holding.
func (w *walk) claim(h *holding, n int) (added []*claim) {
	for ; len(added) < n && w.walked < w.slots && len(h.Claims) < maxUndecided; w.walked++ {
		added = append(added, h.addClaim(slotRound((w.start+w.walked*w.stride)%w.slots)))
	}
	return added
}
