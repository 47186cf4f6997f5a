package front

import (
	"sync"

	"larchmere.example/blindlot/internal/economy"
)

const (
	// maxLater bounds what one reply leaves for the writers.
	maxLater = 4 << 10
	// perWriter is the queue, about half a millisecond of work, that calls for one more writer.
	perWriter = 12
)

// writers send the middle chunks of answers.
//
// Those are most of a relay's work, and come in bursts, since a node sends all its
// answers' chunks together. If the goroutine that reads a link wrote them, first chunks
// would wait behind each burst, and a link could use only one core. The writers leave
// one processor free, if there are two, so that the network is always being read.
type writers struct {
	mu     sync.Mutex
	queue  []*reply
	active int
	idle   []chan struct{}
}

func (w *writers) add(r *reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, r)
	if w.active > 0 && (len(w.queue) <= perWriter*w.active || w.active >= economy.InUse()-1) {
		return
	}
	w.active++
	if n := len(w.idle) - 1; n >= 0 {
		w.idle[n] <- struct{}{}
		w.idle = w.idle[:n]
	} else {
		go w.work()
	}
}

func (w *writers) work() {
	wake := make(chan struct{}, 1)
	for more := true; more; _, more = <-wake {
		for r := w.next(wake); r != nil; r = w.next(wake) {
			r.writeLater()
		}
	}
}

// next returns a reply to write, or nil once it has counted the caller as idle.
func (w *writers) next(wake chan struct{}) (r *reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		w.active, w.idle = w.active-1, append(w.idle, wake)
		return nil
	}
	r, w.queue[0], w.queue = w.queue[0], nil, w.queue[1:]
	return r
}

// stop ends the writers that are idle, as all are once no connection is left.
func (w *writers) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, wake := range w.idle {
		close(wake)
	}
	w.idle = nil
}

// putOff leaves a middle chunk to the writers, and reports whether it could. It needs r.mu.
func (r *reply) putOff(p []byte, last bool) bool {
	if !r.started || last || len(p) == 0 || len(r.later)+len(p) > maxLater {
		return false
	}
	if len(r.later) == 0 {
		r.conn.server.writers.add(r)
	}
	r.later = appendChunk(r.later, p, false)
	return true
}

func (r *reply) writeLater() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp()
}

// catchUp writes what was put off. It needs r.mu.
func (r *reply) catchUp() {
	if len(r.later) > 0 {
		r.write(r.later)
		r.later = r.later[:0]
	}
}
