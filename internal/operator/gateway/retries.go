package gateway

import (
	"context"
	"net"
	"sync"
	"time"
)

// A host that has many seats may be too slow for all gateways' dials at once. They then run out of time together, and if they were
// made again together, none would ever end. So such dials wait in a line for their host, and go only as fast as it finishes them.
// A wait that grew with each failure would also delay a host that has returned, and the line does not. journal/slow-hosts.md has the runs.

const (
	// maxRetries is how many of those dials a gateway has under way to one host.
	maxRetries = 8
	// Each gets retryTime more for its handshake. A node gives one up after 10 s.
	retryTime = 6 * time.Second
)

// retries holds a line for each host to which a dial that ran out of time is being made again.
type retries struct {
	mu    sync.Mutex
	lines map[string]*retryLine
}

type retryLine struct {
	underWay chan struct{} // a token for each dial
	seats    int           // that wait or dial
	linkedAt time.Time     // when one of them last got its link
}

// turn waits until the seat may be dialled again, or ctx ends. The caller calls done when its dial has ended.
// A seat that may still hold answers does not wait. One that phones may use leaves a line that stands still as soon as it is wanted.
func (r *retries) turn(ctx context.Context, to *seat) (done func(linked bool)) {
	if to.lostLately() {
		return func(bool) {}
	}
	host, _, _ := net.SplitHostPort(to.addr) // The dial to a bad address fails at once.
	line := r.join(host)
	for {
		select {
		case line.underWay <- struct{}{}:
			return func(linked bool) {
				<-line.underWay
				r.leave(host, linked)
			}
		case <-to.wanted:
			if !to.listed.Load() || r.moves(line) {
				continue
			}
			to.hasten() // It passes the queue of hung dials too.
		case <-ctx.Done():
		}
		r.leave(host, false)
		return func(bool) {}
	}
}

func (r *retries) join(host string) *retryLine {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lines == nil {
		r.lines = map[string]*retryLine{}
	}
	if r.lines[host] == nil {
		r.lines[host] = &retryLine{underWay: make(chan struct{}, maxRetries)}
	}
	r.lines[host].seats++
	return r.lines[host]
}

// moves reports whether the line has made a link within the time that a dial may take.
func (r *retries) moves(line *retryLine) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(line.linkedAt) < dialTime
}

func (r *retries) leave(host string, linked bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if linked {
		r.lines[host].linkedAt = time.Now()
	}
	if r.lines[host].seats--; r.lines[host].seats == 0 {
		delete(r.lines, host)
	}
}
