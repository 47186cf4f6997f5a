package api

import (
	"slices"
	"sync"
	"time"
)

// promiseTime is how long a caller that has been told to fetch a binary may take to connect for it.
const promiseTime = 3 * time.Second

// Uploads bounds the binaries that a server sends at once. A nil Uploads bounds nothing.
type Uploads struct {
	// Most is that bound.
	Most int

	mu       sync.Mutex
	running  int
	promised []time.Time
}

// promise keeps a place for a caller who has yet to connect. Otherwise a whole fleet would be told of the same free place, and connect for it.
func (u *Uploads) promise() bool {
	if u == nil {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.promised = slices.DeleteFunc(u.promised, func(at time.Time) bool { return time.Since(at) >= promiseTime })
	if u.running+len(u.promised) >= u.Most {
		return false
	}
	u.promised = append(u.promised, time.Now())
	return true
}

// begin takes a place, in place of the oldest promise. If it reports true, call end.
func (u *Uploads) begin() bool {
	if u == nil {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.running >= u.Most {
		return false
	}
	u.running, u.promised = u.running+1, u.promised[min(1, len(u.promised)):]
	return true
}

func (u *Uploads) end() {
	if u != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.running--
	}
}
