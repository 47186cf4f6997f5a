package client

import (
	"context"
	"sync"
	"time"
)

const (
	// maxBacklog bounds how far an answer may run ahead of the app. An answer cannot wait in the network, since relays
	// drop a phone that stops reading, so this is far more than a model says.
	maxBacklog = MaxAnswer
	// pieceCost is what a piece is charged beside its bytes.
	pieceCost = 64
	// A full backlog takes more once the app has read backlogSlack of it. An app that does so within drainTime
	// reads fast enough to keep the connection.
	backlogSlack = 4 << 20
	drainTime    = time.Second
)

// A backlog holds the pieces of an answer that have come, until the app reads them. The run puts, and the app takes.
type backlog struct {
	mu     sync.Mutex
	pieces [][]byte
	size   int
	closed bool
	// grown and drained each wake the one goroutine that may wait for them.
	grown, drained chan struct{}
}

func newBacklog() *backlog {
	return &backlog{grown: make(chan struct{}, 1), drained: make(chan struct{}, 1)}
}

func wake(waiter chan struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

func (b *backlog) put(piece []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pieces = append(b.pieces, piece)
	b.size += cap(piece) + pieceCost
	wake(b.grown)
}

// close says that no piece will follow.
func (b *backlog) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	wake(b.grown)
}

// take waits for the next piece. It reports false once the backlog is closed and empty.
func (b *backlog) take() ([]byte, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.pieces) == 0 {
		if b.closed {
			return nil, false
		}
		b.mu.Unlock()
		<-b.grown
		b.mu.Lock()
	}
	piece := b.pieces[0]
	b.pieces[0] = nil
	b.pieces = b.pieces[1:]
	b.size -= cap(piece) + pieceCost
	if b.size <= maxBacklog-backlogSlack {
		wake(b.drained)
	}
	return piece, true
}

func (b *backlog) over(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size > size
}

// awaitRoom reports whether another piece may be put. If the backlog is full, it waits up to drainTime for the app.
func (b *backlog) awaitRoom(ctx context.Context) bool {
	if !b.over(maxBacklog) {
		return true
	}
	late := time.After(drainTime)
	for b.over(maxBacklog - backlogSlack) {
		select {
		case <-b.drained:
		case <-late:
			return !b.over(maxBacklog)
		case <-ctx.Done():
			return false
		}
	}
	return true
}
