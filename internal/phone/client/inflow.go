package client

import (
	"sync"
	"time"
)

// An inflow counts the bytes that have come for a request since its last chunk. Its run looks before it doubts
// the request, so bytes that are moving are not silence, and wake nobody.
type inflow struct {
	mu    sync.Mutex
	bytes int
	last  time.Time
}

func (f *inflow) add(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bytes += bytes
	f.last = time.Now()
}

// Write counts p.
func (f *inflow) Write(p []byte) (int, error) {
	f.add(len(p))
	return len(p), nil
}

func (f *inflow) reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bytes = 0
}

func (f *inflow) read() (bytes int, last time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes, f.last
}

// reportInflows tells the Machine what its open requests have had, and what their transport has taken.
func (r *run) reportInflows() {
	for id, x := range r.fetches {
		bytes, arrived := x.inflow.read()
		r.machine.Receiving(id, bytes, arrived)
		_, taken := x.taken.read()
		r.machine.Sending(id, taken)
	}
}
