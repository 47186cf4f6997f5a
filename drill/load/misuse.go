package load

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/wire/token"
)

// An abuse is what makes a request bad. The real client would send none of them, so the generator seals them itself.
type abuse struct {
	purpose  record.Purpose
	token    *token.Token // to send instead of a good one
	relay    string       // if it matters
	of       record.ID
	oversize int
}

// badLead is how long a bad request is prepared ahead, so that it leaves on time.
const badLead = 500 * time.Millisecond

// A badRequest is one abuse under way. It is sent once.
type badRequest struct {
	abuse
	g      *Generator
	plan   workload.Question
	record record.Question
	spec   engine.Spec
}

// misuse schedules a bad request, and returns its ID.
func (g *Generator) misuse(r *rand.Rand, at time.Duration, with abuse) record.ID {
	b := &badRequest{abuse: with, g: g, plan: g.Plan.Draw(r, at, 0)}
	b.plan.State, b.plan.Habit = workload.Warm, workload.Patient
	b.record, b.spec = g.describe(b.plan, with.purpose)
	b.record.Of, b.relay = with.of, cmp.Or(with.relay, anyOf(g.Root.Relays))
	start := max(at-badLead, g.now())
	g.after(start, func() {
		if !g.admit(start) {
			g.shed(&b.record)
			return
		}
		err := b.run()
		b.record.End, b.record.Error = g.now(), cause(err)
		switch {
		case errors.Is(err, engine.ErrWrong):
			b.record.Result = record.Wrong
		case err != nil:
			b.record.Result = record.Failed
		}
		for i := range b.record.Attempts {
			b.record.Attempts[i].Error = b.record.Error
		}
		g.History.Add(&b.record)
	})
	return b.record.ID
}

func (g *Generator) badContext(from time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(context.Background(), g.at(from+g.Plan.Clients.DeadlineSlackS.Duration()))
}

func (b *badRequest) run() error {
	g := b.g
	_, service := b.spec.Times(g.Plan.Nodes.Slowest(), 0)
	ctx, cancel := g.badContext(b.plan.At + service)
	defer cancel()
	if b.token == nil {
		good, err := g.takeToken()
		if err != nil {
			return err
		}
		b.token = &good
	}
	v := g.fleet.view()
	body, verifier := b.compose()
	seat, tree := v.LiveSeat(rand.IntN(v.LiveSeats())), v.Checkpoint()
	b.record.Pool = 0 // A view's own seats are the first pool's.
	b.record.Device, b.record.Draws = g.newDeviceID(), []record.Draw{{Seat: uint32(seat), LiveSeats: v.LiveSeats(), Prepared: true}}
	g.History.Add(&record.Accepted{Device: b.record.Device, At: g.now(), Checkpoint: record.Checkpoint{Size: tree.Size, Root: tree.Root}})
	question, err := direct.Route{Via: g.own, Relay: b.relay, View: v}.Seal(ctx, seat, *b.token, body)
	if err != nil {
		return err
	}
	question.Attempt.At = b.plan.At
	defer func() { b.record.Attempts = []record.Attempt{question.Attempt} }()
	if err := timing.Sleep(ctx, g.at(b.plan.At)); err != nil {
		return err
	}
	answer, err := question.Send(ctx, b.damage)
	if err != nil {
		return err
	}
	// It has been answered, as one of a race may be.
	if verifier.Check(answer, func(f engine.Flush) { b.record.Seat = f.Seat }) != nil || !verifier.Complete() {
		return engine.ErrWrong
	}
	return nil
}

// compose returns a plain question, and the way to check its answer. A model takes only text.
func (b *badRequest) compose() ([]byte, verifier) {
	if b.g.Plan.Nodes.FrontsModel() {
		asked := engine.Chat{}.Ask(b.spec, b.plan.RequestBytes, b.plan.Seed)
		return []byte(asked[0].Content), engine.NewTextVerifier(b.spec, asked)
	}
	body := b.spec.Body(b.plan.RequestBytes, b.plan.Seed)
	return body, engine.NewVerifier(b.spec, sha256.Sum256(body))
}

func (b *badRequest) damage(body []byte) []byte {
	r := rand.New(rand.NewPCG(b.plan.Seed, 2))
	switch b.purpose {
	case record.TruncatedBody:
		return body[:r.IntN(len(body))]
	case record.FlippedBody:
		body[r.IntN(len(body))] ^= 1 << r.IntN(8)
		return body
	case record.OversizeBody:
		return append(body, make([]byte, max(b.oversize-len(body), 1))...)
	default:
		return body
	}
}
