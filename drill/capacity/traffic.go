package capacity

import (
	"math"
	"math/rand/v2"

	"larchmere.example/blindlot/internal/node/model/balance"
	"larchmere.example/blindlot/internal/phone/draw"
)

const (
	// turnsEach is how many turns a chat has on average.
	turnsEach = 5
	// longest bounds a prompt, in tokens.
	longest = 100_000
)

// A chat is a person's, who answers after minutes, or a loop of tools.
type chat struct {
	name   balance.Chat
	device *device
	// random gives its lengths and gaps, so that a seed offers every design the same chats.
	random rand.PCG
	person bool
	// misjudged is the node's estimate of its tokens over their number. The node sees only bytes.
	misjudged float64
	seat      *seat
	moves     int
	cached    *cached
}

func (c *chat) estimate(tokens int) int { return 1 + int(float64(tokens)*c.misjudged) }

// A device pays for its own chats' moves, in draw.Unit.
type device struct{ budget int }

// earn adds what a new chat is worth. Later turns earn nothing.
func (d *device) earn() { d.budget = min(d.budget+1, draw.MaxBudget) }

// pay reports whether a chat may leave a busy seat. A phone keeps its last redraw for a seat that is dead.
func (c *chat) pay() bool {
	if c.device.budget < 2*draw.Unit || c.moves >= draw.MaxMoves {
		return false
	}
	c.device.budget, c.moves = c.device.budget-draw.Unit, c.moves+1
	return true
}

type turn struct {
	chat *chat
	// prompt and output are its tokens. reusable is the start of the prompt that a cache could have.
	prompt, output, reusable int
	later, patient           bool
	// asked is when the app asked, and allowed the time of reading that is no wait.
	asked, allowed float64
	// refused is when its present seat first turned it away.
	refused  float64
	attempts int
	place    *balance.Turn

	// The rest is the gpu's. written is the output that it had when it was last preempted.
	hit, unread, written, admitted, lastStep int
	begun                                    bool
}

func (t *turn) size() int { return t.prompt + t.written }

func (t *turn) cachedOn(g *gpu) int {
	if c := t.chat.cached; c != nil && c.gpu == g {
		return min(c.tokens, t.reusable)
	}
	return 0
}

func (c *chat) logNormal(median, sigma, most float64) float64 {
	return min(median*math.Exp(sigma*rand.New(&c.random).NormFloat64()), most)
}

// answerLength has a median of 792 tokens, and a p99 of 12,600.
func (c *chat) answerLength() int { return 1 + int(c.logNormal(792, 1.19, 16_000)) }

func (c *chat) firstTurn() *turn {
	return &turn{chat: c, prompt: 1 + int(c.logNormal(1200, 1, longest)), output: c.answerLength()}
}

// next returns the chat's next turn and how long after this one's end it comes, or nil.
func (t *turn) next() (_ *turn, gap float64) {
	c := t.chat
	if c.random.Uint64()%turnsEach == 0 {
		return nil, 0
	}
	if gap = c.logNormal(1.2, 1, 60); c.person {
		gap = c.logNormal(308, 1.3, 3600)
	}
	// Three quarters of an answer are reasoning, which is not sent again. So the next prompt parts from the cache where this one ends.
	prompt := min(t.prompt+t.output/4+1+int(c.logNormal(240, 1, 20_000)), longest)
	return &turn{chat: c, later: true, reusable: t.prompt, prompt: prompt, output: c.answerLength()}, gap
}
