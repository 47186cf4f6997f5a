package issuer

import (
	"math/rand/v2"
	"slices"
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

// makeVoucher gives up a holding's credit for a voucher, if that is less than a slot and no request is using it.
// It makes none while a shard is stopped, on which it might lie. The caller holds the lock.
func (q *quota) makeVoucher(h *holding) {
	credit := h.credit(0)
	if credit <= 0 || credit >= slotSize || h.wanted+h.reserved > 0 || h.book.Vouchers[h.id] != 0 || q.stopped || !q.allShardsVote() {
		return
	}
	h.Totals.Net -= int32(credit)
	h.book.Vouchers[h.id], h.book.unsent[h.id] = newVoucher(credit), true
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

// copies returns the other issuers' vouchers that a book has for an account. Most have been won since.
func (b *book) copies(id shortID) (found []voucher) {
	for _, accounts := range b.Copies {
		if v := accounts[id]; v != 0 {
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
