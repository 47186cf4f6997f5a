package transport

import (
	"errors"
	"io"
	"sync"
)

// maxRecorded is more than a connection takes of a body before it has heard from its server.
const maxRecorded = 96 << 10

var errRewind = errors.New("too much of the request's body has left for it to be sent again")

// A body is a request's body, which each try reads from its start. If the request has no GetBody, it records what has
// been read, up to maxRecorded. A nil body is an empty one.
type body struct {
	source io.ReadCloser
	again  func() (io.ReadCloser, error)

	// reading is held while source is read. A try that has been given up may be waiting there.
	reading sync.Mutex

	mu       sync.Mutex
	current  *cursor
	recorded []byte
	overflow bool
	err      error // that source has given
	settled  bool  // no try will follow the current one
	closed   bool
}

func (b *body) rewindable() bool {
	if b == nil || b.again != nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.overflow
}

// open returns the body for a new try. Closing that ends a Read that waits for the source, once b is settled.
func (b *body) open() (io.ReadCloser, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.overflow {
		return nil, errRewind
	}
	first := b.current == nil
	b.current = &cursor{body: b}
	if b.again != nil && !first {
		b.current.closed = true
		return b.again()
	}
	return b.current, nil
}

// settle says that no try will follow, so that the source can be closed when the last is over.
func (b *body) settle() {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settled = true
	b.closeIfDone()
}

func (b *body) closeIfDone() {
	if b.settled && !b.closed && (b.current == nil || b.current.closed) {
		b.closed = true
		_ = b.source.Close()
	}
}

// A cursor is one try's place in a body. The body's lock guards it.
type cursor struct {
	body   *body
	offset int
	closed bool
}

func (c *cursor) Read(p []byte) (int, error) {
	b := c.body
	if n, err := c.readRecorded(p); n > 0 || err != nil {
		return n, err
	}
	b.reading.Lock()
	defer b.reading.Unlock()
	if n, err := c.readRecorded(p); n > 0 || err != nil {
		return n, err
	}
	n, err := b.source.Read(p)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.err = err
	c.offset += n
	switch {
	case b.again != nil || b.overflow:
	case c == b.current && len(b.recorded)+n > maxRecorded:
		b.overflow = true
		b.recorded = nil
	default:
		b.recorded = append(b.recorded, p[:n]...)
	}
	return n, err
}

func (c *cursor) readRecorded(p []byte) (int, error) {
	b := c.body
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case c.closed || c != b.current:
		return 0, io.ErrClosedPipe
	case c.offset >= len(b.recorded):
		return 0, b.err
	}
	n := copy(p, b.recorded[c.offset:])
	c.offset += n
	return n, nil
}

func (c *cursor) Close() error {
	c.body.mu.Lock()
	defer c.body.mu.Unlock()
	c.closed = true
	c.body.closeIfDone()
	return nil
}
