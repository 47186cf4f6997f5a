package client

import (
	"sync"
	"time"
)

// A meter is a request's call.Meter.
type meter struct {
	mu             sync.Mutex
	bytes          int // of the reply, since its last chunk
	arrived, taken time.Time
}

// Read implements call.Meter.
func (m *meter) Read() (bytes int, arrived, taken time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes, m.arrived, m.taken
}

func (m *meter) note(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *meter) came(n int) { m.note(func() { m.bytes, m.arrived = m.bytes+n, time.Now() }) }
func (m *meter) chunked()   { m.note(func() { m.bytes = 0 }) }
func (m *meter) took()      { m.note(func() { m.taken = time.Now() }) }

// Write counts p as bytes that came.
func (m *meter) Write(p []byte) (int, error) {
	m.came(len(p))
	return len(p), nil
}
