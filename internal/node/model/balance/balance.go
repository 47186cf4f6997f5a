package balance

import (
	"math"
	"sync"
	"time"
)

const (
	// MaxHold is the longest that a prompt waits for other prompts to be read, before it goes to its server all the same.
	MaxHold = 10 * time.Second
	// MemoryPoll is how often the balancer needs each busy server's use of memory.
	MemoryPoll = 2 * time.Second
	// From crowdedShare of a seat's memory new chats go elsewhere if they can pay, and from fullShare in any case.
	crowdedShare, fullShare = 0.85, 0.9
	// leastOpen is the share of a seat's slots that must be taken too, so that one user's few long chats cannot close it to others.
	leastOpen = 0.25
	// loadWeight is how many tokens of reading a full server's load counts for, when a turn has no cache to stay for.
	loadWeight = 7500
	// tokenHold is how much later a long prompt counts as having come, for each of its tokens.
	tokenHold = 50 * time.Microsecond
	// maxHomes is how many chats the balancer remembers at the least. It forgets none sooner, and remembers at most twice as many.
	maxHomes = 1 << 17
	// noRoom stands for the wait of a turn that would find no slot or no memory, in tokens of reading. No backlog is that long.
	noRoom = 1 << 40
)

// A Chat names the turns that may share a cache. The zero one shares nothing.
type Chat uint64

// Limits are what a server says of itself. A zero one is unknown.
type Limits struct {
	// Memory is how many tokens its cache holds, of open answers and idle chats together.
	Memory int
	// Context is the longest prompt that it takes.
	Context int
	// Chunk is the most that it reads of one prompt in a step. Other prompts get the rest of each step.
	Chunk int
	// Forgets says that it reads every turn from its start.
	Forgets bool
}

// A Balancer may be used from several goroutines.
type Balancer struct {
	// slots is each server's share of the node's.
	slots int
	// queue is how many turns may wait for their own server while another has a free slot. On a larger server
	// a slot comes free sooner, and reading a history again holds up more answers (journal/large-seats.md).
	queue int

	mu      sync.Mutex
	servers []server
	// context is the longest prompt that any of them takes, or zero.
	context int
	// last is the server of the latest new chat. Ties go to the next, so that a quiet seat fills all its caches.
	last               int
	homes, formerHomes map[Chat]home
}

type server struct {
	Limits
	open int
	// short and long are the tokens that remain to be read, of prompts that fit in a chunk and of those that do not.
	short, long int
	// used is the memory that open turns take, by the server's last word and the turns that have come and gone since.
	// unread is the part of it that belongs to prompts with no answer yet, which that word may have left out.
	used, unread int
	// gauge is that word alone. Only it decides refusals, since a phone can make the estimate of its prompt as large as it likes.
	gauge int
	// written counts the tokens that have ever entered its cache.
	written int
	// reading is the long prompt that went to the server last, until it has been read. held are those that wait for it, in order.
	reading *Turn
	held    []*Turn
}

// A home is where a chat's last turn was read.
type home struct {
	server int
	// estimate is what the caller took that prompt's tokens for, and tokens the server's count.
	estimate, tokens int
	// keptUntil is the server's count of written tokens at which it will have dropped the chat.
	keptUntil int
}

// SlotsEach returns one server's share of a node's slots.
func SlotsEach(servers, slots int) int { return (slots + servers - 1) / servers }

// New returns a balancer for servers that share a node's slots equally.
func New(servers, slots int) *Balancer {
	each := max(SlotsEach(servers, slots), 1)
	return &Balancer{slots: each, queue: each / 16, servers: make([]server, servers), homes: map[Chat]home{}}
}

// Describe gives a server's limits.
func (b *Balancer) Describe(server int, limits Limits) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.servers[server].Limits, b.context = limits, max(b.context, limits.Context)
}

// NoteMemory gives the share of a server's memory that its open answers take.
func (b *Balancer) NoteMemory(server int, share float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.servers[server]
	if s.open > 0 { // The word may be from before the last turn left, and no other follows on an idle server.
		s.gauge = int(share * float64(s.Memory))
		s.used = s.gauge + s.unread
	}
}

// IsIdle reports whether a server has no turn.
func (b *Balancer) IsIdle(server int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.servers[server].open == 0
}

// Crowded reports whether the usable servers have so little memory left that new chats should go to another seat.
func (b *Balancer) Crowded(usable func(server int) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.usesOver(crowdedShare, usable)
}

// TurnsAway reports whether a turn must be refused: its chat is new here, and the memory that is left belongs to the open ones.
func (b *Balancer) TurnsAway(chat Chat, usable func(server int) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, known := b.homeOf(chat)
	return !known && b.usesOver(fullShare, usable)
}

func (b *Balancer) homeOf(chat Chat) (home, bool) {
	if h, known := b.homes[chat]; known {
		return h, true
	}
	h, known := b.formerHomes[chat]
	return h, known
}

func (b *Balancer) usesOver(share float64, usable func(server int) bool) bool {
	var used, memory, open, slots int
	for i, s := range b.servers {
		if usable(i) && s.Memory > 0 {
			used, memory, open, slots = used+s.gauge, memory+s.Memory, open+s.open, slots+b.slots
		}
	}
	return float64(used) > share*float64(memory) && float64(open) > leastOpen*float64(slots)
}

// Enter chooses the server for a turn whose prompt has about so many tokens. The caller must leave the turn, unless it is nil: then no server is usable.
func (b *Balancer) Enter(chat Chat, estimate int, usable func(server int) bool) *Turn {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := &Turn{balancer: b, chat: chat, estimate: estimate, tokens: estimate}
	from, known := b.homeOf(chat)
	if known {
		t.tokens = max(from.tokens+estimate-from.estimate, 1)
	}
	if b.context > 0 { // A longer prompt will be refused, and must not make the seat look full meanwhile.
		t.tokens = min(t.tokens, b.context)
	}
	if t.server = b.leastLoaded(t.tokens, usable); t.server < 0 {
		return nil
	}
	t.unread = t.tokens
	if known && usable(from.server) && b.servers[from.server].keeps(from) && !b.worthMoving(t, from) {
		t.server, t.unread = from.server, t.tokens-min(from.tokens, t.tokens)
	} else {
		b.last = t.server
	}
	s := &b.servers[t.server]
	t.long = s.isLong(t.unread)
	s.open, s.used, s.written = s.open+1, s.used+t.tokens, s.written+t.unread
	t.addBacklog(1)
	t.remember(t.tokens) // for another turn of the chat that comes meanwhile
	return t
}

// leastLoaded returns the best server for a prompt that must be read from its start, or -1.
func (b *Balancer) leastLoaded(tokens int, usable func(server int) bool) int {
	best, least := -1, math.Inf(1)
	for step := range b.servers {
		i := (b.last + 1 + step) % len(b.servers)
		if !usable(i) {
			continue
		}
		s := &b.servers[i]
		load := float64(s.open) / float64(b.slots)
		if s.Memory > 0 {
			load = max(load, float64(s.used+tokens)/float64(s.Memory))
		}
		cost := float64(s.wait(tokens)) + loadWeight*load
		if s.open >= b.slots || s.lacksRoom(tokens) {
			cost = noRoom * load
		}
		if cost < least {
			best, least = i, cost
		}
	}
	return best
}

// worthMoving reports whether a turn would begin sooner on t.server, which must read all of it, than where its chat is cached.
func (b *Balancer) worthMoving(t *Turn, from home) bool {
	own, other := &b.servers[from.server], &b.servers[t.server]
	switch {
	case own == other, other.open >= b.slots, other.lacksRoom(t.tokens):
		return false
	case own.open >= b.slots+b.queue:
		return true
	case own.lacksRoom(t.tokens):
		return true
	}
	// What is read again counts twice, since it holds up the other server's answers too.
	return other.wait(t.tokens)+from.tokens < own.wait(max(t.tokens-from.tokens, 0))
}

func (s *server) keeps(h home) bool {
	return !s.Forgets && (s.Memory == 0 || s.written <= h.keptUntil)
}

func (s *server) lacksRoom(tokens int) bool { return s.Memory > 0 && s.used+tokens > s.Memory }

// isLong reports whether a prompt takes the server more than one step. With no chunk, any prompt waits for all that came before.
func (s *server) isLong(unread int) bool { return unread > s.Chunk }

// wait returns how many tokens the server would read before a prompt's first token.
func (s *server) wait(unread int) int {
	if s.isLong(unread) || s.Chunk == 0 {
		return s.short + s.long + unread
	}
	return s.short + min(s.long, s.Chunk)*3/2 + unread // A long prompt has the rest of the present step, and its chunk of the next.
}
