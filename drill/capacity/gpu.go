package capacity

import (
	"container/heap"
	"container/list"
	"slices"
)

// These are assumptions, for a model of 8 billion weights with an 8-bit cache on an H200.
const (
	memory = 1_700_000 // tokens
	slots  = 256
	// A step takes stepTime for the weights, and more for each token in its answers' contexts, each answer, and each token that it reads.
	stepTime, contextTime, answerTime, readTime = 6e-3, 0.016e-6, 15e-6, 40e-6
)

// A gpu schedules as vLLM 0.36 does in the order of arrival. Each step gives every answer a token, then reads on in the prompts
// that it has begun, and then begins others until one does not fit. It takes no order from the node but the requests themselves.
// vLLM plans each step while the one before runs, so a request that comes to a busy gpu misses the next step too.
type gpu struct {
	// speed is 1 for a sound one. batch is vLLM's --max-num-batched-tokens, and chunk its --long-prefill-token-threshold.
	speed        float64
	batch, chunk int

	// busyUntil is when the present step ends.
	busyUntil                  float64
	steps                      int
	arriving, waiting, reading []*turn
	writing                    byLastStep
	// context is the tokens of the answers that it writes, and reserved those of the prompts that it reads.
	context, reserved int
	// idle holds the cached prompts of ended turns, oldest first, and idleTokens their sum.
	idle       list.List
	idleTokens int
}

// A cached is what a gpu still has of an ended turn. vLLM drops the end first, so the start is of use to the last.
type cached struct {
	gpu    *gpu
	tokens int
	place  *list.Element
}

func (g *gpu) isIdle() bool { return len(g.arriving)+len(g.waiting)+len(g.reading)+len(g.writing) == 0 }
func (g *gpu) used() int    { return g.context + g.reserved }

func (g *gpu) receive(t *turn) {
	if g.isIdle() {
		g.waiting = append(g.waiting, t)
	} else {
		g.arriving = append(g.arriving, t)
	}
}

// stepFor returns how long a step takes that reads so many tokens.
func (g *gpu) stepFor(read int) float64 {
	return (stepTime + contextTime*float64(g.context) + answerTime*float64(len(g.writing)) + readTime*float64(read)) / g.speed
}

// plan begins a step. It returns how many answers get a token in it.
func (g *gpu) plan(now float64) (answers int) {
	preempted := g.used()+len(g.writing) > memory
	for g.used()+len(g.writing) > memory {
		g.preempt()
	}
	room, chunk := g.batch-len(g.writing), g.chunk
	if chunk == 0 || len(g.waiting)+len(g.reading)+len(g.writing) == 1 {
		chunk = g.batch
	}
	read := 0
	for i := 0; read < room && (i < len(g.reading) || !preempted && g.admit()); i++ {
		t := g.reading[i]
		n := min(t.unread, chunk, room-read)
		t.unread, read = t.unread-n, read+n
	}
	g.waiting, g.arriving = append(g.waiting, g.arriving...), g.arriving[:0]
	g.busyUntil = now + g.stepFor(read)
	g.steps, g.context = g.steps+1, g.context+len(g.writing)
	for g.idleTokens > 0 && g.used()+g.idleTokens > memory {
		oldest := g.idle.Front().Value.(*cached)
		g.drop(oldest, min(oldest.tokens, g.used()+g.idleTokens-memory))
	}
	return len(g.writing)
}

// admit begins the first prompt that waits, if all of it fits.
func (g *gpu) admit() bool {
	if len(g.waiting) == 0 || len(g.reading)+len(g.writing) >= slots || g.used()+len(g.writing)+g.waiting[0].size() > memory {
		return false
	}
	t := g.waiting[0]
	hit := t.cachedOn(g)
	if hit > 0 {
		g.drop(t.chat.cached, hit)
	}
	if t.written == 0 {
		t.hit = hit
	}
	t.unread, t.admitted = max(t.size()-hit, 1), g.steps
	g.waiting, g.reading, g.reserved = g.waiting[1:], append(g.reading, t), g.reserved+t.size()
	return true
}

// preempt takes the newest turn out of memory, and makes it the first to wait.
func (g *gpu) preempt() {
	var t *turn
	if last := len(g.reading) - 1; last >= 0 {
		t, g.reading = g.reading[last], g.reading[:last]
		g.reserved -= t.size()
		g.keep(t, t.size()-t.unread)
	} else {
		newest := slices.MaxFunc(g.writing, func(a, b *turn) int { return a.admitted - b.admitted })
		t = heap.Remove(&g.writing, slices.Index(g.writing, newest)).(*turn)
		t.written = t.output - (t.lastStep - g.steps)
		g.context -= t.size()
		g.keep(t, t.size())
	}
	t.reusable, g.waiting = t.size(), slices.Insert(g.waiting, 0, t)
}

func (g *gpu) keep(t *turn, tokens int) {
	c := &cached{gpu: g, tokens: tokens}
	c.place, g.idleTokens, t.chat.cached = g.idle.PushBack(c), g.idleTokens+tokens, c
}

func (g *gpu) drop(c *cached, tokens int) {
	if c.tokens, g.idleTokens = c.tokens-tokens, g.idleTokens-tokens; c.tokens == 0 {
		g.idle.Remove(c.place)
	}
}

// finish ends the present step. It reports each turn that has had its first token, and each that has had its last.
func (g *gpu) finish(first, last func(*turn)) {
	g.reading = slices.DeleteFunc(g.reading, func(t *turn) bool {
		if t.unread > 0 {
			return false
		}
		t.lastStep, g.reserved, g.context = g.steps+t.output-t.written, g.reserved-t.size(), g.context+t.size()
		if heap.Push(&g.writing, t); !t.begun {
			t.begun = true
			first(t)
		}
		return true
	})
	for len(g.writing) > 0 && g.writing[0].lastStep <= g.steps {
		t := heap.Pop(&g.writing).(*turn)
		g.context -= t.prompt + t.output
		g.keep(t, t.prompt+t.output)
		last(t)
	}
}

type byLastStep []*turn

func (h byLastStep) Len() int           { return len(h) }
func (h byLastStep) Less(i, j int) bool { return h[i].lastStep < h[j].lastStep }
func (h byLastStep) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byLastStep) Push(t any)        { *h = append(*h, t.(*turn)) }
func (h *byLastStep) Pop() any {
	t := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return t
}
