package issuer

import (
	"math/rand/v2"
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// Credit that lies in one issuer's memory is out of reach while that issuer is silent, and gone once it is removed. So an issuer
// exchanges what an account has left of a slot for a voucher, and gives two peers a copy. Like any slot, a voucher must be won in
// the ledger, also by the issuer that made it, so however many hold a copy, only one gets its tokens.

// A voucher is the number of a slot that is worth less than slotSize. Its lowest four bits say how much.
type voucher uint32

// voucherSlot is set in each voucher, and spareSlot is not. No quota has so many slots, so an issuer of v0.7 that wins one gets nothing.
const voucherSlot slotRound = 1 << 30

func newVoucher(tokens int) voucher {
	return voucher(voucherSlot | rand.N(voucherSlot)&^(slotSize-1) | slotRound(tokens)) //nolint:gosec // It is below slotSize.
}

func (r slotRound) isVoucher() bool { return r&(spareSlot|voucherSlot) == voucherSlot }

// voucherDraws finds a voting shard all but always while half of them vote, and holds the lock only briefly when none does.
const voucherDraws = 32

// drawVoucher returns a voucher that could be claimed now, or 0. Without the account's day it cannot tell on which shard one lies.
func (q *quota) drawVoucher(number uint32, day *dayID, tokens int) voucher {
	if q.allShardsVote() {
		return newVoucher(tokens)
	}
	for draws := 0; day != nil && draws < voucherDraws; draws++ {
		if v := newVoucher(tokens); q.shardVotes(number, day.slot(slotRound(v))) {
			return v
		}
	}
	return 0
}

// makeVoucher gives up a holding's credit for a voucher, if that is less than a slot and no request is using it.
// If it finds none on a shard that votes, sweep tries again once all do. day may be nil. The caller holds the lock.
func (q *quota) makeVoucher(h *holding, number uint32, day *dayID) {
	credit := h.credit(0)
	if credit <= 0 || credit >= slotSize || h.wanted+h.reserved > 0 || h.book.Vouchers[h.id] != 0 || q.stopped {
		return
	}
	v := q.drawVoucher(number, day, credit)
	if v == 0 {
		h.book.voucherDue[h.id] = true
		return
	}
	h.Totals.Net -= int32(credit)
	h.book.Vouchers[h.id], h.book.unsent[h.id] = v, true
	select {
	case q.madeVoucher <- struct{}{}:
	default:
	}
}

// claimOwnVoucher makes the issuer's own voucher for an account a claim to put to the ledger, and returns that, or nil if it has none.
func (h *holding) claimOwnVoucher() *claim {
	v := h.book.Vouchers[h.id]
	if v == 0 {
		return nil
	}
	delete(h.book.Vouchers, h.id)
	return h.addClaim(slotRound(v))
}

// keepCopy stores another issuer's voucher, in place of that issuer's last for the account. It made the new one after it had claimed that.
func (b *book) keepCopy(issuer string, id shortID, v voucher) {
	if b.Copies[issuer] == nil {
		b.Copies[issuer] = map[shortID]voucher{}
	}
	b.Copies[issuer][id] = v
}

// A ledgerMemory rises with each break of a shard that holds a day's slots, after which a voucher that was won may be won again.
type ledgerMemory uint64

// memoryIn adds up the first token epochs of those shards' lives, which only a break raises.
func memoryIn(m *manifest.Manifest, day uint32) (sum ledgerMemory) {
	epoch, _ := m.LedgerEpoch(manifest.Quota, day)
	record := lives.In(m)
	for _, shard := range epoch.Shards {
		sum += ledgerMemory(record.Of(m, shard).First)
	}
	return sum
}

// follow takes in the ledger's memory, and reports whether that is the latest. After a break it drops the copies, of which only the
// ledger knew which were won, and has this issuer's own vouchers sent again.
func (b *book) follow(memory ledgerMemory) (latest bool) {
	if memory > b.Memory {
		b.Memory = memory
		clear(b.Copies)
		for id := range b.Vouchers {
			b.unsent[id] = true
		}
	}
	return memory == b.Memory
}

// copies returns the other issuers' vouchers for a holding's account. Most have been won since. The caller holds the lock.
func (q *quota) copies(h *holding, number uint32) (found []voucher) {
	h.book.follow(q.memory(number))
	for _, accounts := range h.book.Copies {
		if v := accounts[h.id]; v != 0 {
			found = append(found, v)
		}
	}
	return found
}

// claimCopies adds a claim for each voucher that the tally has not tried, and reports whether there was any.
func (h *holding) claimCopies(t *tally, copies []voucher) (added bool) {
	for _, v := range copies {
		if slotRound(v).isVoucher() && !slices.Contains(t.tried, v) {
			t.tried, added = append(t.tried, v), true
			h.addClaim(slotRound(v))
		}
	}
	return added
}
