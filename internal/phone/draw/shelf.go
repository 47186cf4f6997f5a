package draw

import (
	"encoding/binary"
	"slices"
	"time"
)

// A server may have hundreds of thousands of ties, and the state is stored whole at each turn. So the state holds only
// those in flight and the last few that were used. The rest lie on a shelf of small pages, each of which the caller
// stores by itself. A tie's page follows from its keyed digest, so no sender can choose it.
//
// No tie is ever forgotten for room. A page that is too full refuses new chats, and first those of the senders that filled it.

const (
	// Pages is the number of the shelf's pages.
	Pages = 4096
	// PageSize is the most ties that a page admits. A sender may add one while it has fewer there than are still free,
	// so that no sender has more than half.
	PageSize = 256
	// KeptIdle is how many ties with no request in flight stay in the state. A phone seldom has more, and so has no shelf.
	KeptIdle = 64
	// mostShelved bounds the ties that one change shelves, so that a large state of an older version drains by and by.
	mostShelved = 4
)

// A Page is the number of one of the shelf's pages.
type Page uint16

// pageOf spreads the identical requests of different senders too.
func pageOf(key Digest, requestBy Mark) Page {
	return Page(binary.BigEndian.Uint16(key[:])^binary.BigEndian.Uint16(requestBy[:])) % Pages
}

func (t *Tie) page() Page {
	if t.Of == OfRequest {
		return pageOf(t.Key, t.Sender)
	}
	return pageOf(t.Key, Mark{})
}

// Recall brings a question's ties back from the shelf. A caller that uses Shelve must call it for the question,
// in each change of the state, before it passes that question's Content or Seating to any other method.
func (s *State) Recall(c Content, read func(Page) []*Tie) {
	if !s.Shelved {
		return
	}
	k := s.keys(c)
	recall := func(key Digest, requestBy Mark) (crowded bool) {
		if key == (Digest{}) {
			return false
		}
		page, own := s.unexpired(read(pageOf(key, requestBy))), 0
		for _, tie := range page {
			if tie.Sender == k.sender {
				own++
			}
			if tie.Key != key || tie.Of == OfRequest && tie.Sender != requestBy {
				continue
			}
			if s.exactly(key, tie.ID) == nil {
				s.Ties, s.LastTie = append(s.Ties, tie), max(s.LastTie, tie.ID)
			}
			s.exactly(key, tie.ID).Shelved = true
		}
		return own >= PageSize-len(page)
	}
	holderCrowded, requestCrowded := recall(k.holder, Mark{}), recall(k.request, k.sender)
	s.crowded = holderCrowded || requestCrowded
	for _, chat := range slices.Clone(s.Ties) {
		if chat.Key == k.holder && s.requestOf(chat) == nil {
			recall(chat.Asked, chat.Sender)
		}
	}
}

func (s *State) unexpired(page []*Tie) []*Tie {
	return slices.DeleteFunc(page, func(t *Tie) bool {
		t.clamp(s.Clock)
		return t.over(s.Clock)
	})
}

// Review notes what the last verified manifest says of a question's seat, which Verified did not while its tie was on the shelf.
func (s *State) Review(q Seating, m Manifest, now time.Time) {
	for _, tie := range s.Ties {
		if tie.Shelved && tie.ID == q.Tie {
			s.follow(tie, m, now)
		}
	}
}

// Shelve ends a change of the state. It takes the longest idle ties out, and returns the pages that have changed.
// The caller must store those durably before it stores the state. A tie in the state outranks its copy on the shelf,
// so a crash between the two loses none.
func (s *State) Shelve(read func(Page) []*Tie) map[Page][]*Tie {
	changed := map[Page][]*Tie{}
	without := func(t *Tie) (page []*Tie, had bool) {
		page, isRead := changed[t.page()]
		if !isRead {
			page = s.unexpired(read(t.page()))
		}
		size := len(page)
		page = slices.DeleteFunc(page, func(other *Tie) bool { return other.ID == t.ID && other.Key == t.Key })
		return page, len(page) < size
	}
	for _, tie := range s.ended {
		if page, had := without(tie); had {
			changed[tie.page()] = page
		}
	}
	s.ended, s.crowded = nil, false

	// A request that an older version stored has no sender, and so no page that Recall would read.
	idle := func(t *Tie) bool { return !t.inFlight(s.Clock) && (t.Of != OfRequest || t.Sender != Mark{}) }
	surplus := -KeptIdle
	for _, tie := range s.Ties {
		if idle(tie) {
			surplus++
		}
	}
	surplus = min(surplus, mostShelved)
	s.Ties = slices.DeleteFunc(s.Ties, func(t *Tie) bool {
		if surplus <= 0 || !idle(t) {
			return false
		}
		// Nobody watches the manifests for a tie on the shelf, so its run of bars starts again.
		t.BarredSince, s.Shelved = time.Time{}, true
		page, _ := without(t)
		changed[t.page()] = append(page, t)
		surplus--
		return true
	})
	return changed
}
