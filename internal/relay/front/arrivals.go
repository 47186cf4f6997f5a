package front

import (
	"container/list"
	"io"
	"sync"
	"sync/atomic"
)

// maxArriving bounds the requests that have begun to arrive and are not whole, over all transports. Each may hold
// about 100 KB. A relay that takes 1,000 questions a second from real phones has a few hundred.
const maxArriving = 2048

// arrivals holds those requests. When there are too many, the one that has sent nothing for longest is dropped,
// so that requests which never end cannot keep a newcomer out.
type arrivals struct {
	dropped atomic.Int64

	mu    sync.Mutex
	order list.List // of the functions that drop them, longest silent first
}

// An arrival is one request's place among the arrivals.
type arrival struct {
	among *arrivals
	place *list.Element
}

// begin adds a request. drop must not block.
func (a *arrivals) begin(drop func()) arrival {
	a.mu.Lock()
	place := a.order.PushBack(drop)
	var dropOldest func()
	if a.order.Len() > maxArriving {
		dropOldest = a.order.Remove(a.order.Front()).(func())
	}
	a.mu.Unlock()
	if dropOldest != nil {
		a.dropped.Add(1)
		dropOldest()
	}
	return arrival{a, place}
}

// advance notes that more of the request has come.
func (r arrival) advance() {
	r.among.mu.Lock()
	defer r.among.mu.Unlock()
	r.among.order.MoveToBack(r.place)
}

// end may be called more than once, and after the request has been dropped.
func (r arrival) end() {
	r.among.mu.Lock()
	defer r.among.mu.Unlock()
	r.among.order.Remove(r.place)
}

// An arrivingBody keeps its request's place up to date.
type arrivingBody struct {
	io.ReadCloser
	arrival
}

func (b arrivingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.end()
	} else {
		b.advance()
	}
	return n, err
}
