package engine

import (
	"container/list"
	"crypto/sha256"
	"sync"
)

// A cache is a model server's memory of prompts. It has one for each secret that the node has passed on,
// and none without a secret. The one that was used longest ago goes first.
type cache struct {
	limit int

	mu       sync.Mutex
	used     int
	bySecret map[[32]byte]*list.Element
	byUse    list.List // of each prompt
}

func newCache(mib float64) *cache {
	return &cache{limit: int(mib * (1 << 20)), bySecret: map[[32]byte]*list.Element{}}
}

// A prompt is all the messages of one request.
type prompt struct {
	secret [32]byte
	// digests has, for each message, that of the chat up to its end.
	digests [][sha256.Size]byte
	bytes   int
}

// look returns how many of a prompt's first messages are cached. shared says that its secret is another chat's too.
func (c *cache) look(p prompt) (cached int, shared bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place := c.bySecret[p.secret]
	if place == nil {
		return 0, false
	}
	c.byUse.MoveToBack(place)
	known := place.Value.(prompt).digests
	for cached < min(len(known), len(p.digests)) && known[cached] == p.digests[cached] {
		cached++
	}
	return cached, cached == 0
}

// add takes a prompt that the engine has read, in place of its secret's last.
func (c *cache) add(p prompt) {
	if p.secret == [32]byte{} || p.bytes > c.limit {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := c.bySecret[p.secret]; place != nil {
		c.drop(place)
	}
	for c.used+p.bytes > c.limit {
		c.drop(c.byUse.Front())
	}
	c.used += p.bytes
	c.bySecret[p.secret] = c.byUse.PushBack(p)
}

func (c *cache) drop(place *list.Element) {
	p := c.byUse.Remove(place).(prompt)
	delete(c.bySecret, p.secret)
	c.used -= p.bytes
}
