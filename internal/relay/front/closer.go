package front

import (
	"io"
	"sync"
	"time"
)

// Sockets wait to be closed for closeEvery, or until there are maxUnclosed.
const (
	closeEvery  = 200 * time.Millisecond
	maxUnclosed = 64
)

// A closer closes, many at a time, the sockets that their phones have closed. Closing wakes the runtime's monitor
// thread, which costs more than the call.
type closer struct {
	mu      sync.Mutex
	sockets []io.Closer
}

func (c *closer) add(socket io.Closer) {
	c.mu.Lock()
	c.sockets = append(c.sockets, socket)
	waiting := len(c.sockets)
	c.mu.Unlock()
	switch waiting {
	case 1:
		time.AfterFunc(closeEvery, c.closeAll)
	case maxUnclosed:
		c.closeAll()
	}
}

func (c *closer) closeAll() {
	c.mu.Lock()
	sockets := c.sockets
	c.sockets = nil
	c.mu.Unlock()
	for _, socket := range sockets {
		_ = socket.Close() // it may be closed already
	}
}
