package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/server/stack"
)

// refillBatch is how many tokens a background refill asks for: half of what the client asks for at most.
const refillBatch = 16

// A tokenPool stands for the wallets of all warm phones. It is filled through the real issuers, by
// the workload's issue_per_spend for each question, and faster only if it would run dry.
type tokenPool struct {
	g       *Generator
	reserve int // it is refilled below this, whatever is owed
	wake    chan struct{}

	mu       sync.Mutex
	byEpoch  map[uint32][]probe.Token
	newest   uint32  // the epoch that phones last said was current
	owed     float64 // tokens still to be issued for the questions so far
	inFlight int     // refills
}

func (p *tokenPool) init(g *Generator) {
	p.g, p.reserve, p.wake = g, 2*refillBatch+int(g.rate()), make(chan struct{}, 1)
	p.byEpoch = map[uint32][]probe.Token{}
}

func (p *tokenPool) poke() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// earn accounts for one question.
func (p *tokenPool) earn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.owed += p.g.Plan.Tokens.IssuePerSpend; p.due() {
		p.poke()
	}
}

// lend takes the oldest token of the given epochs, or with none given of the current one.
func (p *tokenPool) lend(epochs []uint32) (probe.Token, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if epochs == nil {
		epochs = []uint32{p.newest}
	}
	if current := epochs[len(epochs)-1]; current > p.newest {
		p.newest = current
		for epoch := range p.byEpoch {
			if epoch < epochs[0] {
				delete(p.byEpoch, epoch)
			}
		}
	}
	for _, epoch := range epochs {
		if tokens := p.byEpoch[epoch]; len(tokens) > 0 {
			p.byEpoch[epoch] = tokens[1:]
			return tokens[0], true
		}
	}
	return probe.Token{}, false
}

// add takes what is left of a batch of which the given number were issued.
func (p *tokenPool) add(tokens []probe.Token, issued int) {
	now := p.g.now()
	p.g.History.Add(&record.Issued{At: now, Tokens: issued})
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range tokens {
		p.byEpoch[t.Epoch] = append(p.byEpoch[t.Epoch], t)
	}
	// What went into the reserve during warm-up is not set against the scored questions.
	if p.owed -= float64(issued); now < 0 {
		p.owed = max(p.owed, -refillBatch)
	}
}

// due reports whether another refill should start.
func (p *tokenPool) due() bool {
	coming := p.inFlight * refillBatch
	stock := coming
	for _, tokens := range p.byEpoch {
		stock += len(tokens)
	}
	owing := p.owed-float64(coming) >= refillBatch
	return owing && coming < p.reserve || stock < p.reserve && coming < max(p.reserve/8, 2*refillBatch)
}

// refill runs the background refills until ctx ends. A few phones take turns, so that refills
// cost the relays next to nothing: a real one follows a question, and needs no manifest of its own.
func (p *tokenPool) refill(ctx context.Context) {
	g, hooks := p.g, p.g.hooks
	hooks.Batch = refillBatch
	var idle []*phone // guarded by p.mu
	for {
		p.mu.Lock()
		for ; p.due(); p.inFlight++ {
			if len(idle) == 0 {
				idle = append(idle, g.spare(workload.Warm, &hooks))
			}
			i := rand.IntN(len(idle))
			refiller := idle[i]
			idle[i], idle = idle[len(idle)-1], idle[:len(idle)-1]
			go func() {
				stack.Grow()
				p.fetch(ctx, refiller)
				p.mu.Lock()
				defer p.mu.Unlock()
				p.inFlight, idle = p.inFlight-1, append(idle, refiller)
				p.poke()
			}()
		}
		p.mu.Unlock()
		select {
		case <-p.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (p *tokenPool) fetch(ctx context.Context, refiller *phone) {
	s := &session{phone: refiller, pool: p.g.pools[0], fresh: rand.Float64() < p.g.Plan.Devices.NewConnectionShare}
	defer s.end()
	call, cancel := context.WithTimeout(s.context(), 10*time.Second)
	defer cancel()
	if refiller.client.Refill(call) != nil {
		_ = timing.Sleep(ctx, time.Now().Add(250*time.Millisecond))
	}
}

// peek returns the newest token, and leaves it in the pool.
func (p *tokenPool) peek() ([]byte, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if tokens := p.byEpoch[p.newest]; len(tokens) > 0 {
		return tokens[len(tokens)-1].Bytes, true
	}
	return nil, false
}
