package loop

import "sync"

// keptBytes is the largest buffer that is kept for later letters.
const keptBytes = 1 << 20

// A Recipient gets letters, on its loop.
type Recipient interface {
	// Deliver gets what was posted. The bytes are valid until it returns.
	Deliver(kind int, p []byte)
}

// A mailbox is how other goroutines reach a loop.
type mailbox struct {
	mu     sync.Mutex
	posted letters
	closed bool

	spare letters // only the loop uses it
}

type letters struct {
	heads []letter
	bytes []byte
}

type letter struct {
	to         Recipient
	kind, size int
}

// Post has the loop call to.Deliver(kind, p) after all that was posted before. Wake or Attend must follow.
// It copies p and never waits, so the caller must bound what it posts. A loop that has stopped delivers nothing.
func (l *Loop) Post(to Recipient, kind int, p []byte) {
	m := &l.mailbox
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	m.posted = letters{append(m.posted.heads, letter{to, kind, len(p)}), append(m.posted.bytes, p...)}
}

func (m *mailbox) len() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.posted.heads)
}

type task func()

func (f task) Deliver(int, []byte) { f() }

// Do has the loop call f at once, after all that was posted before. It does not wait for that.
func (l *Loop) Do(f func()) {
	l.Post(task(f), 0, nil)
	l.Wake()
}

func (l *Loop) deliver() {
	m := &l.mailbox
	m.mu.Lock()
	posted := m.posted
	m.posted = m.spare
	m.mu.Unlock()

	rest := posted.bytes
	for _, head := range posted.heads {
		head.to.Deliver(head.kind, rest[:head.size:head.size])
		rest = rest[head.size:]
	}
	clear(posted.heads)
	if m.spare = (letters{posted.heads[:0], posted.bytes[:0]}); cap(posted.bytes) > keptBytes {
		m.spare = letters{}
	}
}

func (m *mailbox) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed, m.posted = true, letters{}
}
