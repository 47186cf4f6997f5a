package openai

import (
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
)

const (
	maxRemembered = 4 << 20
	rememberFor   = time.Hour
)

// A Memory holds the items of recent answers, on the device and never on disk. By default Vercel's SDK sends an earlier
// answer back as its ID alone, trusting the server to have stored it. Its zero value is ready for use.
type Memory struct {
	mu    sync.Mutex
	items []item // oldest first
	size  int
	// forget empties the memory an hour after its last use, which is when a chat's tie to its seat ends too.
	forget *time.Timer
}

func (i item) size() int {
	return 256 + len(i.Content.Text) + len(i.CallID) + len(i.Name) + len(i.Arguments)
}

func (m *Memory) keep(it item) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items, m.size = append(m.items, it), m.size+it.size()
	for m.size > maxRemembered {
		m.size -= m.items[0].size()
		m.items = slices.Delete(m.items, 0, 1)
	}
	if m.forget == nil {
		m.forget = time.AfterFunc(rememberFor, m.Clear)
	}
	m.forget.Reset(rememberFor)
}

func (m *Memory) recall(id chat.Name) (item, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	at := slices.IndexFunc(m.items, func(it item) bool { return it.ID == id })
	if at < 0 {
		return item{}, false
	}
	return m.items[at], true
}

// Clear forgets everything.
func (m *Memory) Clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items, m.size = nil, 0
	if m.forget != nil {
		m.forget.Stop()
	}
}
