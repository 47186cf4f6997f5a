package openai

import (
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
)

const (
	// maxRemembered leaves room for reasoning, which is often several times as long as its answer.
	maxRemembered = 16 << 20
	rememberFor   = time.Hour
)

// A Memory holds the items of recent answers, on the device and never on disk. By default Vercel's SDK sends an earlier
// answer back as its ID alone, trusting the server to have stored it. Its zero value is ready for use, and a nil one keeps nothing.
type Memory struct {
	mu    sync.Mutex
	items []kept // oldest first
	size  int
	// forget empties the memory an hour after its last use, which is when a chat's tie to its seat ends too.
	forget *time.Timer
}

// A kept item has its text apart, since that grows as the answer arrives.
type kept struct {
	item
	text   []byte
	sender string // the only one who may refer to it
}

func (i item) size() int {
	return 256 + len(i.Content.Text) + len(i.CallID) + len(i.Name) + len(i.Arguments.Text)
}

// keep adds an item that has no text yet. It must be called before the app learns the item's ID, since the app may stop the answer at any word.
func (m *Memory) keep(sender string, it item) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items = append(m.items, kept{item: it, sender: sender})
	m.grew(it.size())
}

// extend adds to an item's text, if the item is still held.
func (m *Memory) extend(id chat.Name, text string) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if k := m.find(id); k != nil {
		k.text = append(k.text, text...)
		m.grew(len(text))
	}
}

// grew counts added bytes, drops the oldest items if they no longer fit, and puts off the hour of forgetting.
func (m *Memory) grew(size int) {
	m.size += size
	for m.size > maxRemembered {
		m.size -= m.items[0].size() + len(m.items[0].text)
		m.items = slices.Delete(m.items, 0, 1)
	}
	if m.forget == nil {
		m.forget = time.AfterFunc(rememberFor, m.Clear)
	}
	m.forget.Reset(rememberFor)
}

// find begins with the newest, among which are those that still grow.
func (m *Memory) find(id chat.Name) *kept {
	for i := len(m.items) - 1; i >= 0; i-- {
		if m.items[i].ID == id {
			return &m.items[i]
		}
	}
	return nil
}

func (m *Memory) recall(sender string, id chat.Name) (item, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	k := m.find(id)
	if k == nil || k.sender != sender {
		return item{}, false
	}
	it := k.item
	it.Content.Text = string(k.text)
	return it, true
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
