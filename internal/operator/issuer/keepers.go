package issuer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
)

// Each account's day puts all issuers in an order. Its keepers are the first of them, and the first in another zone. An issuer applies
// that rule to its peers, so both keepers hear of every request, and a request costs the same however many issuers there are.
const (
	keepers = 2
	// inTouchFor is how long a peer's reply shows that it can reach this issuer.
	inTouchFor = time.Second
	// aloneFor is how long an issuer that could reach no peer has them all ask it. That outlasts a phone's visit.
	aloneFor = time.Minute
)

// contacts knows which peers are in touch, and whether this issuer is. It is safe for concurrent use.
type contacts struct {
	mu sync.Mutex
	// last has, by a peer's name, when a call began that it answered as a keeper.
	last map[string]time.Time
	// heard is when any peer last replied, and alone when a call last failed with none heard for inTouchFor.
	heard, alone time.Time
}

// note takes in the outcome of a call.
func (c *contacts) note(reply tallyReply, called time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !reply.heard {
		if time.Since(c.heard) >= inTouchFor {
			c.alone = time.Now()
		}
		return
	}
	if c.last == nil {
		c.last = map[string]time.Time{}
	}
	if c.heard = time.Now(); reply.Keeps {
		c.last[reply.from] = called
	} else {
		delete(c.last, reply.from)
	}
}

func (c *contacts) inTouch(peer string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.last[peer]) < inTouchFor
}

// wasAlone reports whether this issuer may lately have signed requests of which no keeper has heard.
func (c *contacts) wasAlone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.alone) < aloneFor
}

// toAsk picks, from all peers, those that must hear of a request, in the day's order: the first two that are in touch, and all that are not.
// One that is cut off from the keepers may yet get the request's repeat. Its silence has the receipt left in the ledger.
func (c *contacts) toAsk(all []serve.Endpoint, day dayID) []serve.Endpoint {
	ranks := make(map[string]uint64, len(all))
	for _, peer := range all {
		sum := sha256.Sum256(append(day[:], peer.Name...))
		ranks[peer.Name] = binary.BigEndian.Uint64(sum[:])
	}
	all = slices.Clone(all)
	slices.SortFunc(all, func(a, b serve.Endpoint) int { return cmp.Compare(ranks[a.Name], ranks[b.Name]) })
	inTouch := 0
	return slices.DeleteFunc(secondInAnotherZone(all), func(peer serve.Endpoint) bool {
		if !c.inTouch(peer.Name) {
			return false
		}
		inTouch++
		return inTouch > keepers
	})
}

// secondInAnotherZone moves the first peer whose zone is not that of the very first to the second place.
func secondInAnotherZone(peers []serve.Endpoint) []serve.Endpoint {
	if i := slices.IndexFunc(peers, func(peer serve.Endpoint) bool { return peer.Zone != peers[0].Zone }); i > 1 {
		second := peers[i]
		peers = slices.Insert(slices.Delete(peers, i, i+1), 1, second)
	}
	return peers
}

// counts has what each issuer, by its name, has signed of one account's day. None is ever too high, so two sets merge by their larger counts.
type counts map[string]uint32

func (c counts) raise(issuer string, signed uint32) {
	if signed > c[issuer] {
		c[issuer] = signed
	}
}

func (c counts) sum() (n int) {
	for _, signed := range c {
		n += int(signed)
	}
	return n
}

// keep notes what another issuer has signed of an account's day.
func (b *book) keep(issuer string, id shortID, signed uint32) {
	if signed <= b.Kept[issuer][id] {
		return
	}
	if b.Kept[issuer] == nil {
		b.Kept[issuer] = map[shortID]uint32{}
	}
	b.Kept[issuer][id] = signed
}

// kept returns what the book has been told of an account's day.
func (b *book) kept(id shortID) counts {
	found := counts{}
	for issuer, accounts := range b.Kept {
		found.raise(issuer, accounts[id])
	}
	return found
}

// recall goes on from what the keepers know that this issuer has signed of an account's day, which is more than its book says after
// a crash. A bequest that has yet to be won may hold those same tokens, and will add them.
func (q *quota) recall(t *tally, signed uint32) {
	q.with(t.number, t.day, func(h *holding) {
		if q.inherited == nil {
			h.Totals.Signed = max(h.Totals.Signed, signed)
		}
	})
}

// An asker is an issuer that has asked about a request, and so may be at work on it.
type asker struct {
	request requestID
	issuer  string
}

// asked notes an asker, and returns the other issuers that have asked about its request.
func (t *tally) asked(by asker) (others []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, earlier := range t.askers {
		if earlier.request == by.request && earlier != by {
			others = append(others, earlier.issuer)
		}
	}
	if !slices.Contains(t.askers, by) {
		t.askers = append(t.askers[max(len(t.askers)+1-maxReceipts, 0):], by)
	}
	return others
}
