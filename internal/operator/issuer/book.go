package issuer

import (
	"math/rand/v2"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger"
)

// The types of this file do no I/O, and are used under the quota's lock. Their exported fields outlast a planned stop.

// A shortID is the start of a dayID.
type shortID [8]byte

// A bookID is random. A book is never begun again under the same ID, so credit that was sent to it arrives only once.
type bookID uint64

// A book is what one issuer holds of all accounts' quotas for one day.
type book struct {
	// IDs has this book's ID, and then those of the books that it has inherited.
	IDs []bookID
	// An account is in Plain if its totals say all about it, which takes far less memory, and otherwise in Holdings.
	Plain    map[shortID]totals
	Holdings map[shortID]*holding
	// Kept has what other issuers have signed, by their names, for the accounts that this one was told of.
	Kept map[string]map[shortID]uint32
	// Vouchers has this issuer's own, and Copies other issuers', by their names. unsent has the accounts whose own no peer has yet.
	Vouchers map[shortID]voucher
	Copies   map[string]map[shortID]voucher
	unsent   map[shortID]bool
	// Memory is what the Copies are good for.
	Memory ledgerMemory
	// voucherDue has the accounts whose credit got no voucher because a shard was stopped.
	voucherDue map[shortID]bool

	// changed lists the accounts whose holdings have yet to come to rest. It is true for those that changed since the last look.
	changed map[shortID]bool
}

type totals struct {
	// Net is the tokens that the issuer has won, less those that it has charged. It is negative if peers paid for some.
	Net int32
	// Signed counts the tokens that were charged to requests which have ended.
	Signed uint32
	// SignedByAll is what all issuers together had signed when one saw that reach the quota. It is proof while some are down.
	SignedByAll uint32
}

func (t *totals) add(more totals) {
	*t = totals{t.Net + more.Net, t.Signed + more.Signed, max(t.SignedByAll, more.SignedByAll)}
}

// A holding is what one issuer holds of one account's day, whatever the account's class.
type holding struct {
	Totals totals
	// Beyond has, for each slot that was won and that reaches beyond the quotas seen so far, its first token that is not yet credit.
	Beyond []uint64
	// Claims are those that the ledger has yet to decide.
	Claims []*claim
	// Transfers and Abandoned only grow, and issuers pass them on to each other.
	Transfers []transfer
	Abandoned map[slotRound][]ledger.Owner

	book *book
	id   shortID
	// users counts the callers that have the holding open.
	users int
	// wanted is the tokens that requests are waiting for, and reserved those charged to requests which have not ended.
	wanted, reserved int
	// changed is closed when credit comes or a claim ends. It is nil while nobody waits.
	changed chan struct{}
	// stored is its entry among the files of spare slots, or nil.
	stored []byte
}

// A transfer is all the credit that one book has sent to another. Since it is a total, a message that
// is lost costs nothing, and one that comes twice gives nothing.
type transfer struct {
	From  bookID `json:"from"`
	To    bookID `json:"to"`
	Total uint32 `json:"total"`
}

func newBook() *book {
	return &book{
		IDs: []bookID{bookID(rand.Uint64() | 1)}, Plain: map[shortID]totals{}, Holdings: map[shortID]*holding{}, Kept: map[string]map[shortID]uint32{},
		Vouchers: map[shortID]voucher{}, Copies: map[string]map[shortID]voucher{}, unsent: map[shortID]bool{}, voucherDue: map[shortID]bool{},
		changed: map[shortID]bool{},
	}
}

// cameToRest returns the accounts whose holdings changed before the last call, and not since.
func (b *book) cameToRest() (ids []shortID) {
	for id, lately := range b.changed {
		if b.changed[id] = false; !lately {
			delete(b.changed, id)
			ids = append(ids, id)
		}
	}
	return ids
}

// open returns an account's holding, which the caller must close.
func (b *book) open(id shortID) *holding {
	h := b.Holdings[id]
	if h == nil {
		h = &holding{Totals: b.Plain[id], book: b, id: id}
		b.Holdings[id] = h
		delete(b.Plain, id)
	}
	h.users++
	return h
}

func (h *holding) close() {
	if h.users--; h.users+h.reserved+len(h.Beyond)+len(h.Claims)+len(h.Transfers)+len(h.Abandoned)+len(h.stored) > 0 {
		return
	}
	delete(h.book.Holdings, h.id)
	if h.Totals != (totals{}) {
		h.book.Plain[h.id] = h.Totals
	}
}

// inherit adds the book that an earlier run kept for the same day. If that run had another name, what it signed stays under that name,
// by which the keepers count it.
func (b *book) inherit(earlier *book, otherName string) {
	b.IDs = append(b.IDs, earlier.IDs...)
	for issuer, accounts := range earlier.Kept {
		for id, signed := range accounts {
			b.keep(issuer, id, signed)
		}
	}
	if !b.follow(earlier.Memory) {
		earlier.Copies = nil
	}
	for issuer, accounts := range earlier.Copies {
		for id, v := range accounts {
			if b.Copies[issuer][id] == 0 { // any other is newer
				b.keepCopy(issuer, id, v)
			}
		}
	}
	for id, v := range earlier.Vouchers {
		h := b.open(id)
		h.claimOwnVoucher()
		h.close()
		b.Vouchers[id], b.unsent[id] = v, true
	}
	add := func(id shortID, from *holding) {
		h := b.open(id)
		defer h.close()
		if otherName != "" {
			b.keep(otherName, id, from.Totals.Signed)
			from.Totals.Signed = 0
		}
		h.Totals.add(from.Totals)
		h.Beyond, h.Claims = append(h.Beyond, from.Beyond...), append(h.Claims, from.Claims...)
		h.learn(from.Transfers, from.Abandoned)
	}
	for id, plain := range earlier.Plain {
		add(id, &holding{Totals: plain})
	}
	for id, h := range earlier.Holdings {
		add(id, h)
	}
}

// credit returns the tokens that are paid for and not charged, once the slots that were won count up to a quota.
func (h *holding) credit(daily uint64) int {
	beyond := h.Beyond[:0]
	for _, next := range h.Beyond {
		end := (next/slotSize + 1) * slotSize
		reached := max(next, min(end, daily))
		if h.Totals.Net += int32(reached - next); reached < end {
			beyond = append(beyond, reached)
		}
	}
	h.Beyond = beyond
	credit := int(h.Totals.Net)
	for _, id := range h.book.IDs {
		credit += received(h.Transfers, id)
	}
	return credit
}

// received returns what a book has been sent, less what it has sent.
func received(transfers []transfer, id bookID) (n int) {
	for _, t := range transfers {
		switch id {
		case t.To:
			n += int(t.Total)
		case t.From:
			n -= int(t.Total)
		}
	}
	return n
}

// total returns where the total from one book to another is kept.
func (h *holding) total(from, to bookID) *uint32 {
	i := slices.IndexFunc(h.Transfers, func(t transfer) bool { return t.From == from && t.To == to })
	if i < 0 {
		i, h.Transfers = len(h.Transfers), append(h.Transfers, transfer{From: from, To: to})
	}
	return &h.Transfers[i].Total
}

// learn takes in what another book knows.
func (h *holding) learn(transfers []transfer, abandoned map[slotRound][]ledger.Owner) {
	for _, t := range transfers {
		total := h.total(t.From, t.To)
		*total = max(*total, t.Total)
	}
	for round, owners := range abandoned {
		h.abandon(round, owners)
	}
	h.wake()
}

// version rises whenever the holding learns of a transfer or of an abandoned claim.
func (h *holding) version() (n int) {
	for _, t := range h.Transfers {
		n += int(t.Total)
	}
	for _, owners := range h.Abandoned {
		n += len(owners)
	}
	return n
}

// mayHoldMore reports whether the holding has credit, or may yet get some from a claim, a voucher or a request that fails.
// own is what the caller itself has reserved.
func (h *holding) mayHoldMore(daily uint64, own int) bool {
	return h.credit(daily) > 0 || len(h.Claims) > 0 || h.book.Vouchers[h.id] != 0 || h.reserved > own
}

func (h *holding) wake() {
	h.book.changed[h.id] = true
	if h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}
