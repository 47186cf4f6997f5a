package balance

import (
	"slices"
	"time"
)

// A Turn is one question, from its choice of a server until it leaves.
type Turn struct {
	balancer *Balancer
	chat     Chat
	server   int
	// estimate is the caller's, tokens is that as the chat's last count corrects it, and unread is the part that the server must read.
	estimate, tokens, unread int
	long, isRead             bool
	// rank orders the long prompts that are held, and start lets this one go.
	rank  time.Time
	start func()
}

// Server returns the server that the turn must go to.
func (t *Turn) Server() int { return t.server }

func (t *Turn) addBacklog(sign int) {
	s := &t.balancer.servers[t.server]
	s.unread += sign * t.tokens
	if t.long {
		s.long += sign * t.unread
	} else {
		s.short += sign * t.unread
	}
}

func (t *Turn) remember(tokens int) {
	b := t.balancer
	if t.chat == 0 {
		return
	}
	if len(b.homes) >= maxHomes {
		b.homes, b.formerHomes = map[Chat]home{}, b.homes
	}
	// The server drops idle chats in the order in which they ended, so this one goes once all that is free now has been written over.
	s := &b.servers[t.server]
	b.homes[t.chat] = home{server: t.server, estimate: t.estimate, tokens: tokens, keptUntil: s.written + s.Memory - s.used}
}

// Queue calls start once the prompt may go to the server, which for most is at once. start must neither block nor use the balancer.
// The caller must call Hurry if that has not happened within MaxHold.
//
// A server reads a chunk of each prompt that it has begun, before it begins another. Several long ones would so fill each of its steps,
// and a short one would wait for them all. Therefore it gets one long prompt at a time, and the shorter of those go first.
func (t *Turn) Queue(now time.Time, start func()) {
	t.balancer.mu.Lock()
	defer t.balancer.mu.Unlock()
	s := &t.balancer.servers[t.server]
	if !t.long || t.isRead || s.Chunk == 0 {
		start()
		return
	}
	t.start, t.rank = start, now.Add(time.Duration(t.unread)*tokenHold)
	at := len(s.held)
	for at > 0 && s.held[at-1].rank.After(t.rank) {
		at--
	}
	if s.held = slices.Insert(s.held, at, t); s.reading == nil {
		s.begin(0)
	}
}

func (s *server) begin(held int) {
	s.reading = s.held[held]
	s.held = slices.Delete(s.held, held, held+1)
	s.reading.start()
}

// Hurry starts a prompt that is still held. The next ones then wait for it, so a prompt that hangs holds them up only once.
func (t *Turn) Hurry() {
	t.balancer.mu.Lock()
	defer t.balancer.mu.Unlock()
	s := &t.balancer.servers[t.server]
	if i := slices.Index(s.held, t); i >= 0 {
		s.begin(i)
	}
}

// Read notes that the server has read the prompt, or never will. Only the first call counts.
func (t *Turn) Read() {
	t.balancer.mu.Lock()
	defer t.balancer.mu.Unlock()
	if t.isRead {
		return
	}
	t.isRead = true
	t.addBacklog(-1)
	s := &t.balancer.servers[t.server]
	if i := slices.Index(s.held, t); i >= 0 {
		s.held = slices.Delete(s.held, i, i+1)
	}
	if s.reading == t {
		if s.reading = nil; len(s.held) > 0 {
			s.begin(0)
		}
	}
}

// Usage is a server's count of a turn's tokens. It is zero if the turn ended without one.
type Usage struct{ Prompt, Cached, Output int }

// Leave ends a turn.
func (t *Turn) Leave(u Usage) {
	t.Read()
	t.balancer.mu.Lock()
	defer t.balancer.mu.Unlock()
	s := &t.balancer.servers[t.server]
	if u.Prompt == 0 {
		u = Usage{Prompt: t.tokens, Cached: t.tokens - t.unread}
	}
	// Other answers grow by as much as this one has, so only its prompt comes off the memory in use.
	s.open, s.used, s.written = s.open-1, max(s.used-t.tokens, 0), s.written+u.Prompt-u.Cached-t.unread+u.Output
	if s.open == 0 {
		s.used, s.gauge = 0, 0
	}
	t.remember(u.Prompt)
}
