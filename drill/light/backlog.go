package light

import (
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
)

// A backlog holds pieces of a flowing answer that its call has not been given yet.
//
// A piece comes every 150 ms or so, and by then no cache holds the call or its three layers of keys. So a run
// opens and checks many pieces in one go. It first tells the call when each came, and until then puts its timer
// off at each piece as the call would have. So the call judges silence as if it had read each at once.
type backlog struct {
	pieces, size int
	came         [16]time.Duration // as Loop.Elapsed
	data         [8 << 10]byte
}

var backlogs = sync.Pool{New: func() any { return new(backlog) }}

// putOff adds a piece of x's body to the backlog, and reports whether it could.
func (r *run) putOff(x *request, p []byte) bool {
	if r.flowing != x {
		return false
	}
	if r.backlog == nil {
		r.backlog = backlogs.Get().(*backlog)
	}
	b := r.backlog
	if b.pieces == len(b.came) || len(p) > len(b.data)-b.size {
		return false
	}
	b.came[b.pieces] = r.loop.Elapsed()
	b.pieces++
	b.size += copy(b.data[b.size:], p)
	r.timer.Reset(r.patience)
	return true
}

// settle has the call act on the backlog, if there is one.
func (r *run) settle() {
	if r.backlog != nil {
		r.step()
	}
}

// catchUp gives the call the backlog. It must come before any other report.
func (r *run) catchUp() {
	x, b := r.flowing, r.backlog
	if r.flowing, r.backlog = nil, nil; b == nil {
		return
	}
	now, elapsed := r.now(), r.loop.Elapsed()
	for i, came := range b.came[:b.pieces] {
		then := call.Time{Steady: now.Steady.Add(came - elapsed), Wall: now.Wall}
		if i < b.pieces-1 {
			r.call.Heard(then, x.Request)
		} else if result := x.read(then, b.data[:b.size], false); result != nil {
			r.step()
			x.end(*result)
		}
	}
	b.pieces, b.size = 0, 0
	backlogs.Put(b)
}
