package gateway

import (
	"sync"
	"time"
)

const (
	// A request may hold freeBytes before its token is accepted. Those that hold more share maxUnpaid.
	// A phone's message has up to 64 KiB of body, which padding makes 82 KiB. It sends a larger body in parts, which cost no token.
	freeBytes = 96 << 10
	maxUnpaid = 256 << 20
	// maxTokenless is how much of that may be in use for a request to get more before it has shown a sound token.
	maxTokenless = maxUnpaid * 3 / 4
)

// A room is the memory for large requests whose tokens have not been accepted. Plain Oblivious HTTP shows its token
// only once it is whole, so strangers can fill the room with requests that never end. When it is short, the slowest
// request that has shown no token is put out. To shut out a phone, they must then send the whole room again in the
// time that it takes to send a megabyte.
type room struct {
	mu      sync.Mutex
	used    int
	holders map[*request]holding
}

type holding struct {
	bytes int
	since time.Time
	token bool // it has shown a sound one
}

// hold sets q's share to all that it has received, and reports whether it may have that.
func (r *room) hold(q *request, received int, token bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	h, known := r.holders[q]
	if !known {
		h.since = now
	}
	if r.holders == nil {
		r.holders = map[*request]holding{}
	}
	r.used += received - h.bytes
	r.holders[q] = holding{received, h.since, token}
	for r.used > maxUnpaid || r.used > maxTokenless && !token {
		victim := r.slowest(now)
		if victim == nil || victim == q {
			return false
		}
		r.forget(victim)
		go victim.putOut()
	}
	return true
}

// slowest returns the slowest request that has shown no token, or nil. It needs r.mu.
func (r *room) slowest(now time.Time) (slowest *request) {
	worst := -1.0
	for q, h := range r.holders {
		if perByte := float64(now.Sub(h.since)) / float64(h.bytes); !h.token && perByte > worst {
			slowest, worst = q, perByte
		}
	}
	return slowest
}

func (r *room) leave(q *request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(q)
}

// forget needs r.mu.
func (r *room) forget(q *request) {
	r.used -= r.holders[q].bytes
	delete(r.holders, q)
}

// putOut ends a request that has lost its room, unless it has shown a token meanwhile.
func (q *request) putOut() {
	q.loop().do(func() {
		if q.in != nil && q.in.phase < passing && !q.spent {
			q.refuse(errNoMemory)
		}
	})
}

func (r *room) size() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return float64(r.used)
}
