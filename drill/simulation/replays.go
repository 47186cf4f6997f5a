package simulation

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/token"
)

// An acceptedToken is one that a node has answered for.
type acceptedToken struct {
	by    record.ID
	token token.Token
}

type acceptedTokens struct {
	mu   sync.Mutex
	list []acceptedToken
}

func (a *acceptedTokens) add(by record.ID, wire []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t, err := token.Parse(wire); err == nil {
		a.list = append(a.list, acceptedToken{by, t})
	}
}

func (a *acceptedTokens) all() []acceptedToken {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.list
}

// A replayer seals new questions with accepted tokens, and sends them to the first pool.
type replayer struct {
	*run
	via    http.RoundTripper
	relays []string // of the first pool's region
	random *rand.Rand

	view    *view.Verified
	viewed  time.Time
	sending sync.WaitGroup
}

func (r *run) newReplayer() *replayer {
	p := &replayer{run: r, via: r.NewPhone(fleet.PhoneOptions{}).Transport, random: rand.New(rand.NewPCG(r.Seed, 2))}
	for _, m := range r.Topology.With(mtls.Relay) {
		if m.Region == r.Topology.With(mtls.Platform)[0].Region {
			p.relays = append(p.relays, m.URL())
		}
	}
	return p
}

// replayUntil replays a few tokens a second, most of them recent, since those are what a disk that goes back forgets.
func (p *replayer) replayUntil(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(400 * time.Millisecond):
		}
		if all := p.tokens.all(); len(all) > 0 {
			p.replay(all[len(all)-1-p.random.IntN(min(len(all), pick(p.random, 4, 16, len(all))))])
		}
	}
}

// replayAll replays every token, and waits for all replays to end.
func (p *replayer) replayAll() {
	for _, t := range p.tokens.all() {
		p.replay(t)
		time.Sleep(10 * time.Millisecond)
	}
	p.sending.Wait()
}

func (p *replayer) refresh(relay string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	data, err := direct.Get(ctx, p.via, relay+view.Memory{}.Path(p.root))
	if err != nil {
		return // The last view stands.
	}
	if v, err := view.Verify(p.root, view.Memory{}, data, time.Now()); err == nil {
		p.view, p.viewed = v, time.Now()
	}
}

func (p *replayer) replay(t acceptedToken) {
	relay := pick(p.random, p.relays...)
	if time.Since(p.viewed) > 2*time.Second {
		p.refresh(relay)
	}
	v := p.view
	if v == nil || v.LiveSeats() < p.Topology.Floor() {
		return
	}
	seat, tree := v.LiveSeat(p.random.IntN(v.LiveSeats())), v.Checkpoint()
	p.sending.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		id := p.newID()
		q := record.Question{
			ID: id, Device: uint64(id), Purpose: record.ReplayedToken, Of: t.by, At: p.now(), Result: record.Failed,
			Draws: []record.Draw{{Seat: uint32(seat), LiveSeats: v.LiveSeats(), Prepared: true}},
		}
		sealed, err := direct.Route{Via: p.via, Relay: relay, View: v}.Seal(ctx, seat, t.token, engine.Spec{ID: id, AnswerBytes: 1}.Body(0, 0))
		if err != nil {
			return
		}
		_, err = sealed.Send(ctx, direct.Whole)
		q.End, q.Error, q.Attempts = p.now(), text(err), []record.Attempt{sealed.Attempt}
		p.history.Add(&record.Accepted{Device: q.Device, At: q.At, Checkpoint: record.Checkpoint{Size: tree.Size, Root: tree.Root}})
		p.record(&q)
	})
}
