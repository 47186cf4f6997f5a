package gateway

import (
	"hash/maphash"
	"strings"
	"sync"

	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A relay can send a phone's request again for as long as the gateway's key lasts. If each copy went to the node, the
// first late reply would show when that node fell silent, and the next manifest would name its seat. So once a node has
// given its last word on a request, the gateway repeats that word by itself. A phone seals each of its own tries afresh.

const (
	// A gateway remembers between one and two times maxRepeats requests, those seen last, in about 50 MB at most.
	maxRepeats = 1 << 18
	// maxCopies of a part go to its node. One that is left unfinished gets no word, and its flow control shows whether the
	// node is reading. An honest transport or relay sends a request again only when a connection fails.
	maxCopies = 4
	// maxWord is longer than any code of an honest node.
	maxWord = 24
	// nameSize covers the header of Oblivious HTTP and its encapsulated key.
	nameSize = 7 + 32
)

// A name stands for the first bytes of a request, both sealed and opened. A client may use one encapsulated key for many requests.
type name uint64

var nameSeed = maphash.MakeSeed()

// repeats holds what is known of the requests that have been seen.
type repeats struct {
	mu           sync.Mutex
	newer, older map[name]seen
}

type seen struct {
	word   problem.Code // the node's last, which is empty for a stored part
	said   bool
	copies uint8 // of a part
}

func (r *repeats) note(n name, word problem.Code) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.put(n, seen{word: problem.Code(strings.Clone(string(word[:min(len(word), maxWord)]))), said: true, copies: r.get(n).copies})
}

func (r *repeats) find(n name) (word problem.Code, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.get(n)
	return s.word, s.said
}

// admitCopy counts one more copy of a part, and reports whether it may go to the node.
func (r *repeats) admitCopy(n name) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.get(n)
	s.copies = min(s.copies, maxCopies) + 1
	r.put(n, s)
	return s.copies <= maxCopies
}

// get and put need r.mu.
func (r *repeats) get(n name) seen {
	if s, found := r.newer[n]; found {
		return s
	}
	return r.older[n]
}

func (r *repeats) put(n name, s seen) {
	if r.newer == nil || len(r.newer) >= maxRepeats {
		r.older, r.newer = r.newer, map[name]seen{}
	}
	r.newer[n] = s
}

// nameOf takes the start of a sealed request, and that of its content, which no relay can change.
func nameOf(sealed [nameSize]byte, header []byte) name {
	var h maphash.Hash
	h.SetSeed(nameSeed)
	_, _ = h.Write(sealed[:]) // It never fails.
	_, _ = h.Write(header)
	return name(h.Sum64())
}

// answerRepeat ends a request on which a node has had its last word, and reports whether it was one.
func (q *request) answerRepeat(n name) bool {
	repeats := &q.loop().repeats
	word, found := repeats.find(n)
	if !found {
		return false
	}
	repeats.note(n, word)
	q.startTiming()
	q.spent = true // The first copy may have spent its token.
	if word == "" {
		q.reply(replies.Part())
	} else {
		q.refuse(word)
	}
	return true
}
