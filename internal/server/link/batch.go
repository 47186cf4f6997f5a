package link

import (
	"slices"

	"larchmere.example/blindlot/internal/server/economy"
)

// A Batch puts off writes until Flush, and then makes one for each link. It is
// for one goroutine. Sending with a nil Batch writes at once.
type Batch struct {
	// Paced marks data that a tick of an answer's pace made, which a gateway holds until its
	// own tick. A sender sets it, and a Receiver finds it as the sender set it.
	Paced bool

	links     []*Link
	attendees []Attendee
}

// An Attendee is something other than a link whose writes a Batch puts off.
type Attendee interface{ Attend() }

// Attend has a.Attend called once, at the next Flush or EndTurn.
func (b *Batch) Attend(a Attendee) {
	if !slices.Contains(b.attendees, a) {
		b.attendees = append(b.attendees, a)
	}
}

func (b *Batch) attend() {
	for _, a := range b.attendees {
		a.Attend()
	}
	b.attendees = b.attendees[:0]
}

// IsPaced is Paced for a Batch that may be nil.
func (b *Batch) IsPaced() bool { return b != nil && b.Paced }

const (
	// flushSize is the amount that gains nothing by waiting for more.
	flushSize = 64 << 10
	// maxBacklog is the amount that only a peer which has stopped leaves unread.
	maxBacklog = 128 << 20
	// recordSize is what crypto/tls puts in one write.
	recordSize = 16 << 10
)

// Flush writes what was sent with b, which may be nil.
func (b *Batch) Flush() {
	if b == nil {
		return
	}
	b.attend()
	for i, l := range b.links {
		l.flush()
		b.links[i] = nil
	}
	b.links = b.links[:0]
}

// EndTurn is Flush for a reader that has used up what came. Other connections whose
// packets came at the same time are served first, and share the writes.
func (b *Batch) EndTurn() {
	if b.attend(); len(b.links) > 0 {
		economy.GiveWay()
		b.Flush()
	}
}

// put queues a frame. The caller holds l.mu.
func (l *Link) put(kind byte, id uint32, payload []byte) {
	if l.out == nil {
		l.out = GetBuffer(headerSize + len(payload))
	}
	l.out.Grow(headerSize + len(payload))
	l.out.B = appendFrame(l.out.B, kind, id, payload)
}

// release unlocks l.mu, and sees that the queued frames are written as b says.
func (l *Link) release(b *Batch) {
	switch {
	case l.out == nil:
	case b == nil || len(l.out.B) >= flushSize:
		l.flushLocked()
	case l.batch != b:
		l.batch = b
		b.links = append(b.links, l)
	}
	l.mu.Unlock()
}

func (l *Link) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.batch = nil
	l.flushLocked()
}

func (l *Link) flushing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writing
}

// flushLocked writes until nothing is queued, unless another goroutine already
// does. It drops l.mu meanwhile, so that other senders queue behind it and
// share its next write.
func (l *Link) flushLocked() {
	if l.writing {
		return
	}
	l.writing = true
	for l.out != nil {
		out := l.out
		l.out = nil
		l.mu.Unlock()
		l.write(out.B)
		out.Free()
		l.mu.Lock()
	}
	l.writing = false
	if len(l.waiting) > 0 && l.queued() < maxQueued {
		go l.wakeWaiting() // The caller may hold a Receiver's lock.
	}
}

func (l *Link) write(p []byte) {
	var err error
	if len(p) <= recordSize {
		_, err = l.conn.Write(p)
	} else {
		scratch := GetBuffer(len(p) + len(p)/256) // with room for the records' headers and tags
		scratch.B = l.sock.Gather(scratch.B, func() { _, err = l.conn.Write(p) })
		scratch.Free()
	}
	if err != nil || l.sock.Backlog() > maxBacklog {
		l.sock.Abort() // Run then ends the streams
	}
}
