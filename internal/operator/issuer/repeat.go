package issuer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A phone whose reply is slow or lost sends the same request again, to any issuer. Blind signatures are deterministic,
// so signing the same entries again gives the account no new token, and need not be charged.
const (
	// maxRepeats bounds the signing that an account gets for nothing.
	maxRepeats = 3
	// maxReceipts is how many of an account's latest requests an issuer can recognise, whichever signed them. Its devices may ask at once.
	maxReceipts = 32
	// surveyWait is how long a request waits for the peers' word.
	surveyWait = 50 * time.Millisecond
	// receiptWait is how long a reply waits for its receipt in the ledger.
	receiptWait = 500 * time.Millisecond
)

// A requestID is the hash of an order's entries.
type requestID [32]byte

func (o order) id() requestID {
	h := sha256.New()
	for _, j := range o.jobs {
		key := j.key.Public().ID()
		h.Write(append(key[:], byte(len(j.blinded)-1)))
		for i := range j.blinded {
			h.Write(j.blinded[i][:])
		}
	}
	return requestID(h.Sum(nil))
}

// A receipt is an issuer's record of one of an account's requests. It is under its tally's lock.
type receipt struct {
	id      requestID
	granted []int // for each job, or nil until they are signed
	repeats int
}

// begin records that a request is about to be charged. The result must be called with what was signed, or with nil.
func (t *tally) begin(id requestID) (end func(granted []int)) {
	r := &receipt{id: id}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.receipts = append(t.receipts[max(len(t.receipts)+1-maxReceipts, 0):], r)
	return func(granted []int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if r.granted = granted; granted == nil {
			t.receipts = slices.DeleteFunc(t.receipts, func(other *receipt) bool { return other == r })
		}
	}
}

// repeat returns what was signed for a request that has come again, or says that it is still under way.
func (t *tally) repeat(id requestID) (granted []int, underWay bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.receipts, func(r *receipt) bool { return r.id == id && r.repeats < maxRepeats })
	if i < 0 {
		return nil, false
	}
	r := t.receipts[i]
	if r.granted != nil {
		r.repeats++
	}
	return r.granted, r.granted == nil
}

// A survey is what all issuers together know of an account's day and of one request. One that has crashed,
// or is slow to answer, counts for nothing.
type survey struct {
	counts  counts
	charged int
	granted []int // if the request has been signed before
	// asked is nil while the peers are unknown, and whole says that all of them have answered.
	asked []serve.Endpoint
	whole bool
}

// survey asks the day's keepers, and any issuer that they name. It waits for as long as one says that it is at work on the same
// request, which requestTimeout bounds.
func (s *server) survey(ctx context.Context, t *tally, id requestID) (survey, error) {
	query, all := t.query(), s.peers.list()
	query.Request, query.Asker = id, s.quota.name
	for asked := s.contacts.toAsk(all, t.day); ; {
		found := survey{counts: counts{}, asked: asked}
		underWay, announced := false, 0
		add := func(reply tallyReply) {
			found.counts.raise(reply.from, reply.Charged)
			for issuer, signed := range reply.Counts {
				found.counts.raise(issuer, signed)
			}
			announced = max(announced, int(reply.SignedByAll))
			underWay = underWay || reply.UnderWay
			if reply.Granted != nil {
				found.granted = reply.Granted
			}
			for _, peer := range all {
				if slices.Contains(reply.Askers, peer.Name) && !slices.Contains(asked, peer) {
					asked = append(asked, peer)
				}
			}
		}
		found.whole = s.askBriefly(ctx, found.asked, query, add)
		s.quota.recall(t, found.counts[s.quota.name])
		own := s.quota.report(query)
		own.from = s.quota.name
		add(own)
		sum := found.counts.sum()
		if found.charged = max(sum, announced); uint64(sum) >= t.daily && sum > announced { // two issuers have ended it together, and neither knew
			s.announceEnd(ctx, t, sum)
		}
		switch {
		case found.granted != nil || !underWay && len(asked) == len(found.asked):
			return found, nil
		case underWay && sleep.For(ctx, surveyWait) != nil:
			return survey{}, problem.New(problem.Unavailable, "the same request is still under way")
		}
	}
}

// askBriefly sends peers a query, and passes on the replies that come within surveyWait. It reports whether all did.
// Counts that a peer has missed are sent again until it has them.
func (s *server) askBriefly(ctx context.Context, list []serve.Endpoint, query tallyQuery, got func(tallyReply)) (all bool) {
	all = list != nil
	called, limit := time.Now(), time.After(surveyWait)
	if list == nil {
		s.contacts.note(tallyReply{}, called)
	}
	replies := s.peers.ask(ctx, list, query, func(peer serve.Endpoint, reply tallyReply) {
		if s.contacts.note(reply, called); !reply.heard && query.Counts != nil && slices.Index(list, peer) < keepers {
			s.unanswered.add(peer.Name, &tallyQuery{Number: query.Number, Day: query.Day, Daily: query.Daily, Counts: query.Counts})
		}
	})
	for range list {
		select {
		case reply := <-replies:
			all = all && reply.heard
			got(reply)
		case <-limit:
			return false
		}
	}
	return all
}

// share tells the peers of a survey what was signed, once the charge is final, and reports whether all have heard. A reply is most often
// lost because its issuer is, so that one cannot be relied on to recognise the repeat.
func (s *server) share(ctx context.Context, t *tally, earlier survey, id requestID, granted []int) bool {
	query := t.query()
	query.Counts, query.Request, query.Granted = earlier.counts, id, granted
	s.quota.with(t.number, t.day, func(h *holding) { query.Counts.raise(s.quota.name, h.Totals.Signed) })
	return s.askBriefly(ctx, earlier.asked, query, func(tallyReply) {})
}

// The two owners that claim a receipt's seal. Each is the same at every issuer, so readers never refuse each other.
const sealWriter, sealReader ledger.Owner = 1, 2

// paidBefore leaves the receipt of a signed and charged order in the ledger, and reports whether some issuer had done so already.
// The caller may then undo its charge. In any doubt the answer is no.
//
// The ledger has no way to read, and a refusal alone proves nothing: issuers that split the votes are all refused.
// So the one that wins the receipt, and keeps its charge, also claims a second value, the seal. Only that one can make a reader of the seal fail.
func (q *quota) paidBefore(ctx context.Context, o order, t *tally, id requestID, granted []int) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), receiptWait)
	defer cancel()
	receipt := sha256.Sum256(fmt.Appendf(nil, "blindlot quota receipt v1\n%x %x %d %d", t.day, id, o.matured, granted))
	seal := sha256.Sum256(receipt[:])
	err := q.ledger.Claim(ctx, o.today, receipt, newOwner())
	if err == nil {
		_ = q.ledger.Claim(ctx, o.today, seal, []ledger.Owner{sealWriter}) // or a repeat is charged
	}
	return errors.Is(err, problem.TokenSpent) &&
		errors.Is(q.ledger.Claim(ctx, o.today, seal, []ledger.Owner{sealReader}), problem.TokenSpent) && t.refunds.Add(1) <= maxReceipts
}

// announceEnd tells every issuer that an account has had its quota, so that each can refuse it while others are down.
func (s *server) announceEnd(ctx context.Context, t *tally, signed int) {
	query := t.query()
	query.SignedByAll = uint32(signed)
	s.quota.report(query)
	s.peers.ask(ctx, s.peers.list(), query, func(serve.Endpoint, tallyReply) {})
}

// fits reports whether granted can be what was signed of an order.
func (o order) fits(granted []int) bool {
	if len(granted) != len(o.jobs) {
		return false
	}
	signed := 0
	for i, n := range granted {
		if n < 0 || n > len(o.jobs[i].blinded) {
			return false
		}
		signed += n
	}
	return signed > 0
}
