package front

import (
	"sync"

	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/link"
)

const (
	// maxLater bounds what one reply leaves for the writers.
	maxLater = 4 << 10
	// perWriter is the queue, about half a millisecond of work, that calls for one more writer.
	perWriter = 24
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
}

func (w *writers) add(r *reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, r)
	if w.active == 0 || (len(w.queue) > perWriter*w.active && w.active < economy.InUse()-1) {
		w.active++
		go w.work()
	}
}

func (w *writers) work() {
	for r := w.next(); r != nil; r = w.next() {
		r.writeLater()
	}
}

// next returns a reply to write, or nil once it has counted the caller out.
func (w *writers) next() (r *reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		w.active--
		return nil
	}
	r, w.queue[0], w.queue = w.queue[0], nil, w.queue[1:]
	return r
}

// laters holds the buffers in which chunks wait. They are seldom many, and so stay in the processor's cache.
var laters = sync.Pool{New: func() any { return new(link.Buffer) }}

// putOff leaves a middle chunk to the writers, and reports whether it could. It needs r.mu.
func (r *reply) putOff(p []byte, last bool) bool {
	if r.writers == nil || !r.started || last || len(p) == 0 || len(p) > maxLater || (r.later != nil && len(r.later.B)+len(p) > maxLater) {
		return false
	}
	if r.later == nil {
		r.later = laters.Get().(*link.Buffer)
		r.writers.add(r)
	}
	r.later.B = r.appendPart(r.later.B, p, false)
	return true
}

// takeLater moves what was put off to the end of dst. It needs r.mu.
func (r *reply) takeLater(dst []byte) []byte {
	if r.later != nil {
		dst, r.later.B = append(dst, r.later.B...), r.later.B[:0]
		laters.Put(r.later)
		r.later = nil
	}
	return dst
}

func (r *reply) writeLater() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp()
}

// catchUp writes what was put off. It needs r.mu.
func (r *reply) catchUp() {
	if r.later != nil {
		buf := link.GetBuffer(0)
		defer buf.Free()
		buf.B = r.takeLater(buf.B)
		r.write(buf.B)
	}
}
