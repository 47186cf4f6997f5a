package node

import (
	"container/list"
	"sync"
	"time"
)

// An upload lags once it has taken lagTime to bring one lagShare-th of the memory that it holds: for a photo of 1 MiB, under 52 kbit/s.
// That costs it nothing until another question needs the memory.
const (
	lagTime  = 10 * time.Second
	lagShare = 16
)

// arrivals are the messages whose envelopes are under way, the one that has lagged longest first.
type arrivals struct {
	mu    sync.Mutex
	order list.List // of *arrival
}

// An arrival is a message's place among them. The message's lock guards brought, and the arrivals' lock the rest.
type arrival struct {
	message *message
	place   *list.Element
	since   time.Time
	brought int // since then
}

// brought notes that so many more bytes of an envelope have come, and not its last. It needs m.mu.
func (a *arrivals) brought(m *message, size int) {
	if m.arrival == nil {
		m.arrival = &arrival{message: m}
	}
	this := m.arrival
	this.brought += size
	if this.place != nil && this.brought < m.upload.charged/lagShare {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if this.place != nil {
		a.order.Remove(this.place)
	}
	this.place, this.since, this.brought = a.order.PushBack(this), time.Now(), 0
}

// forget needs m.mu.
func (a *arrivals) forget(m *message) {
	if m.arrival == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.order.Remove(m.arrival.place)
	m.arrival = nil
}

// putOut ends one upload that lags, as `busy`, and reports whether there was one.
func (a *arrivals) putOut() bool {
	m := a.lockLaggard()
	if m == nil {
		return false
	}
	defer m.mu.Unlock()
	m.discard()
	go m.reader.refuse(nil, errNoMemory) // the caller is a link's reader, which must not wait for another link
	return true
}

// lockLaggard passes over a message that is locked, since that is the caller's own, or bytes are coming for it.
func (a *arrivals) lockLaggard() *message {
	a.mu.Lock()
	defer a.mu.Unlock()
	for place := a.order.Front(); place != nil; place = place.Next() {
		next, _ := place.Value.(*arrival)
		if time.Since(next.since) < lagTime {
			break
		}
		if next.message.mu.TryLock() {
			return next.message
		}
	}
	return nil
}
