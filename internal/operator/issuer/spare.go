package issuer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger"
)

// A request that fails or is given up leaves a whole batch of credit, or of undecided claims, which a crash would lose.
// Neither may be stored as it is, since a copy of the disk would give it twice. So the issuer gives both up, in exchange for slots
// that have yet to be won in the ledger, and stores the numbers of those. However many runs read them, only one wins each.
const (
	// spareSlot is set in the number of each slot that is made from credit. No quota has so many slots.
	spareSlot slotRound = 1 << 31
	// A holding is set aside once it has not changed for one or two of these, so that a prompt retry finds its credit at hand.
	sweepEvery = 500 * time.Millisecond
)

// spares is what an issuer stores of one account's day.
type spares struct {
	Number uint32  `json:"number"`
	ID     shortID `json:"id"`
	// Rounds are those to claim that no walk would find.
	Rounds    []slotRound                  `json:"rounds,omitempty"`
	Abandoned map[slotRound][]ledger.Owner `json:"abandoned,omitempty"`
}

// setAside leaves a holding less than one slot of credit, and no claim that may have won. It returns the holding's
// entry for the disk, or nil if it needs none. No claim may be under way.
func (h *holding) setAside(number uint32) []byte {
	for range h.credit(0) / slotSize {
		h.Totals.Net -= slotSize
		h.addClaim(spareSlot | slotRound(rand.Uint32()))
	}
	s := spares{Number: number, ID: h.id}
	for _, c := range slices.Clone(h.Claims) {
		switch {
		case c.Recount:
		case c.Unanswered:
			h.dropClaim(c)
			h.abandon(c.Round, c.Owners)
		case c.Round >= spareSlot:
			s.Rounds = append(s.Rounds, c.Round)
		}
	}
	slices.Sort(s.Rounds)
	if s.Rounds, s.Abandoned = slices.Compact(s.Rounds), h.Abandoned; len(s.Rounds)+len(s.Abandoned) == 0 {
		return nil
	}
	entry, _ := json.Marshal(s) // it holds only numbers
	return entry
}

// sweep sets aside the holdings that have come to rest, and tells files of those whose entries must change. It returns the latest day.
func (q *quota) sweep(files *spareFiles) (latest uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.stopped {
		return 0
	}
	for number, b := range q.books {
		latest = max(latest, number)
		b.follow(q.memory(number))
		if len(b.voucherDue) > 0 && q.allShardsVote() {
			maps.Copy(b.changed, b.voucherDue)
			clear(b.voucherDue)
		}
		for _, id := range b.cameToRest() {
			h := b.open(id)
			if h.wanted > 0 || h.claimsUnderWay() > 0 {
				b.changed[id] = true
				h.close()
				continue
			}
			if entry := h.setAside(number); !bytes.Equal(entry, h.stored) {
				h.stored, files.day(number).unstored[id] = entry, entry
			}
			q.makeVoucher(h, number, nil)
			h.close()
		}
	}
	return latest
}

// keepSpares keeps the files up to date until ctx ends.
func (q *quota) keepSpares(ctx context.Context, files *spareFiles, log *slog.Logger) {
	for sleep.For(ctx, sweepEvery) == nil {
		latest := q.sweep(files)
		if err := errors.Join(files.store(), files.prune(latest)); err != nil {
			log.Warn("cannot store some accounts' spare slots, which a crash would lose", "error", err)
		}
	}
}

// readSpares takes up the slots that earlier runs have stored in a data folder.
// An entry that is out of date lists slots that were won since, which the ledger refuses.
func (q *quota) readSpares(dataDir string) *spareFiles {
	return openSpareFiles(dataDir, func(s spares, entry []byte) {
		q.mu.Lock()
		defer q.mu.Unlock()
		h := q.book(s.Number).open(s.ID)
		defer h.close()
		for _, round := range s.Rounds {
			if !slices.ContainsFunc(h.Claims, func(c *claim) bool { return c.Round == round }) {
				h.addClaim(round)
			}
		}
		h.learn(nil, s.Abandoned)
		h.stored = entry
	})
}
