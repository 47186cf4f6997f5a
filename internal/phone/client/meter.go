package client

import (
	"sync"
	"time"
)

// A meter is a request's call.Meter.
type meter struct {
	in  flow // the reply's bytes since its last chunk
	out flow // those of a part that the transport has taken
}

// Read implements call.Meter.
func (m *meter) Read() (bytes int, arrived, taken time.Time) {
	bytes, arrived = m.in.read()
	_, taken = m.out.read()
	return bytes, arrived, taken
}

// A flow counts bytes, and notes when it last had some.
type flow struct {
	mu    sync.Mutex
	bytes int
	last  time.Time
}

func (f *flow) add(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bytes += bytes
	f.last = time.Now()
}

// Write counts p.
func (f *flow) Write(p []byte) (int, error) {
	f.add(len(p))
	return len(p), nil
}

func (f *flow) reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bytes = 0
}

func (f *flow) read() (bytes int, last time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes, f.last
}
