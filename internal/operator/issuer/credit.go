package issuer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// creditWait is how long a request waits for the peers' replies when it asks for their credit.
	creditWait = 500 * time.Millisecond
	// settleWait is how long a request goes on asking while some issuer may yet get credit, and settlePoll how often it asks.
	settleWait, settlePoll = 2 * time.Second, 20 * time.Millisecond
	// drainedFor is how long an issuer refuses an account by itself after all issuers were shown to hold nothing.
	drainedFor = 10 * time.Second
)

var errUnproven = problem.New(problem.Unavailable, "another issuer may hold the rest of the account's quota")

// take reserves up to n tokens of a day whose slots are in epoch. Once no slot is left, it uses the credit that the
// other issuers hold. The error says why it got fewer. Phones take errQuota as final, so that needs the word of every issuer.
func (s *server) take(ctx context.Context, epoch manifest.LedgerEpoch, t *tally, n int) (granted int, err error) {
	var giveUp time.Time
	for found := news; ; {
		got, err := s.quota.take(ctx, epoch, t, n-granted)
		if granted += got; !errors.Is(err, errNoSlot) {
			return granted, err
		}
		if drained := t.drained.Load(); drained != nil && time.Since(*drained) < drainedFor {
			return granted, errQuota
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(settleWait)
		}
		// A request that has some tokens does not wait for others, which may be waiting for it.
		if found == unheard || time.Now().After(giveUp) || found == unsettled && (granted > 0 || sleep.For(ctx, settlePoll) != nil) {
			return granted, errUnproven
		}
		if found = s.borrow(ctx, t, n-granted, granted); found == nothing {
			if granted == 0 { // otherwise this request may yet fail, and return its tokens
				t.drained.Store(new(time.Now()))
			}
			return granted, errQuota
		}
	}
}

// A finding is what came of asking all peers for credit.
type finding uint8

const (
	// nothing proves that no issuer holds any of the quota, or can get any.
	nothing finding = iota
	// unsettled says that some issuer may yet get credit.
	unsettled
	// news says that credit has moved, or that some slot needs a recount, or some voucher a claim.
	news
	// unheard says that some peer has not answered.
	unheard
)

// borrow asks the peers for want tokens, once this issuer has found every slot taken. own is what the request has reserved so far.
//
// Whoever took those slots claimed them before it is asked. Each peer first learns the transfers that this issuer knows,
// and tells of any others. So if all hold nothing and nothing is new, no credit can be on its way between two of them.
func (s *server) borrow(ctx context.Context, t *tally, want, own int) finding {
	q, query, version := s.quota, t.query(), 0
	q.with(t.number, t.day, func(h *holding) {
		query.Want, query.Book, query.Transfers, version = uint16(want), h.book.IDs[0], slices.Clone(h.Transfers), h.version()
	})
	list, found := s.peers.list(), nothing
	if list == nil {
		return unsettled
	}
	replies := s.peers.ask(ctx, list, query, func(peer serve.Endpoint, r tallyReply) {
		if q.receive(&query, r); !r.heard {
			s.unanswered.add(peer.Name, &query)
		}
	})
	limit, enough := time.After(creditWait), false
	var copies []voucher
	var peerMayLend bool
replies:
	for range list {
		select {
		case reply := <-replies:
			copies, peerMayLend = append(copies, reply.Copies...), peerMayLend || reply.Unsettled
			if !reply.heard {
				found = unheard
			} else if reply.Unsettled {
				found = max(found, unsettled)
			}
		case <-limit:
			found = unheard
			break replies
		}
		if q.with(t.number, t.day, func(h *holding) { enough = h.credit(t.daily) >= want }); enough {
			return news
		}
	}
	q.with(t.number, t.day, func(h *holding) {
		switch {
		case h.version() != version:
			found = max(found, news)
		case h.mayHoldMore(t.daily, own) || q.inherited != nil:
			found = max(found, unsettled)
		case !peerMayLend && h.claimCopies(t, append(copies, q.copies(h, t.number)...)):
			found = news // they come last, so that their makers seldom meet a rival
		}
	})
	return found
}

// receive takes in a peer's reply to a query for credit.
func (q *quota) receive(query *tallyQuery, r tallyReply) {
	q.with(query.Number, query.Day, func(h *holding) { h.learn(r.Transfers, r.Abandoned) })
}

func (t *tally) query() tallyQuery {
	return tallyQuery{Number: t.number, Day: t.day, Daily: uint32(t.daily)}
}

// report takes in a query's counts. It says what this issuer knows to be signed of an account's day, and of one request.
func (q *quota) report(query tallyQuery) (reply tallyReply) {
	q.with(query.Number, query.Day, func(h *holding) {
		h.Totals.add(totals{SignedByAll: query.SignedByAll})
		for issuer, signed := range query.Counts {
			if issuer != q.name {
				h.book.keep(issuer, h.id, signed)
			}
		}
		reply.Charged, reply.SignedByAll, reply.Counts = h.Totals.Signed, h.Totals.SignedByAll, h.book.kept(h.id)
	})
	if query.Request != (requestID{}) && query.Daily > 0 {
		t := q.tallyOf(query.Number, tallyID{query.Day, query.Daily})
		if reply.Granted, reply.UnderWay = t.repeat(query.Request); query.Asker != "" {
			reply.Askers = t.asked(asker{query.Request, query.Asker})
		}
	}
	return reply
}

// redeem makes this issuer's own voucher credit again, if a peer's query needs it. It waits for the ledger only for part
// of the time that the peer waits, which asks again if the claim is still open.
func (q *quota) redeem(ctx context.Context, epoch manifest.LedgerEpoch, query tallyQuery) {
	ctx, cancel := context.WithTimeout(ctx, creditWait/2)
	defer cancel()
	q.with(query.Number, query.Day, func(h *holding) {
		daily := uint64(query.Daily)
		if q.stopped || h.credit(daily) >= int(query.Want) {
			return
		}
		if c := h.claimOwnVoucher(); c != nil {
			for q.buy(ctx, epoch, query.Day, daily, h, []*claim{c}, new(search)); c.underWay && q.await(ctx, h); {
			}
		}
	})
}

// lend sends a peer the credit that it asks for. If there is too little, it has the ledger decide
// this issuer's open claims, which are in epoch, and tells the peer which slots may have no winner.
func (q *quota) lend(ctx context.Context, epoch manifest.LedgerEpoch, query tallyQuery) (reply tallyReply) {
	q.redeem(ctx, epoch, query)
	q.with(query.Number, query.Day, func(h *holding) {
		if reply.Unsettled = q.stopped; q.stopped || slices.Contains(h.book.IDs, query.Book) {
			return
		}
		h.learn(query.Transfers, nil)
		daily, onItsWay := uint64(query.Daily), received(h.Transfers, query.Book)-received(query.Transfers, query.Book)
		want := max(int(query.Want)-max(onItsWay, 0), 0)
		n := min(want, h.credit(daily))
		if n > 0 {
			*h.total(h.book.IDs[0], query.Book) += uint32(n)
		}
		if n < want {
			reply.Abandoned, reply.Copies = maps.Clone(h.Abandoned), q.copies(h, query.Number)
			q.buy(ctx, epoch, query.Day, daily, h, h.claims(slotsFor(want-n)-h.claimsUnderWay(), isIdle), new(search))
		}
		q.makeVoucher(h, query.Number, &query.Day)
		reply.Transfers, reply.Unsettled = slices.Clone(h.Transfers), h.mayHoldMore(daily, 0) || q.inherited != nil
	})
	return reply
}
