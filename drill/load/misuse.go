package load

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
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
	to, err := b.draw(ctx)
	if err != nil {
		return err
	}
	question, body := seal.NewQuestion(to.Seat()), b.spec.Body(b.plan.RequestBytes, b.plan.Seed)
	head := &bhttp.Request{Method: http.MethodPost, Scheme: "https", Authority: "node.invalid", Path: exchange.AskPath}
	if _, err := question.Seal(to, *b.token, seal.Request{Head: head, Body: body}, time.Now()); err != nil {
		return err
	}
	tree, key := to.View().Checkpoint(), to.KeyID()
	b.record.Attempts = []record.Attempt{{
		At: b.plan.At, Seat: uint32(to.Seat()), Measurement: to.Measurement(), Token: b.token.Digest(), Outcomes: 1,
		Checkpoint: record.Checkpoint{Size: tree.Size, Root: tree.Root}, Key: binary.BigEndian.Uint64(key[:]),
	}}
	if err := timing.Sleep(ctx, g.at(b.plan.At)); err != nil {
		return err
	}
	message := question.Ask(false)
	sealed, err := b.post(ctx, to.View(), ohttp.Chunked, message.Bytes(), b.damage)
	if err != nil {
		return err
	}
	return b.check(message, sealed, body)
}

// draw picks a seat as a new device would, and verifies its bundle.
func (b *badRequest) draw(ctx context.Context) (*view.Recipient, error) {
	g, v := b.g, b.g.fleet.view()
	seat, tree := v.LiveSeat(rand.IntN(v.LiveSeats())), v.Checkpoint()
	b.record.Pool = 0 // A view's own seats are the first pool's.
	b.record.Device, b.record.Draws = g.newDeviceID(), []record.Draw{{Seat: uint32(seat), LiveSeats: v.LiveSeats(), Prepared: true}}
	g.History.Add(&record.Accepted{Device: b.record.Device, At: g.now(), Checkpoint: record.Checkpoint{Size: tree.Size, Root: tree.Root}})
	bundle, err := b.post(ctx, v, ohttp.Plain, exchange.BundleRequest(seat), func(whole []byte) []byte { return whole })
	if err != nil {
		return nil, err
	}
	return v.Admit(seat, bundle, time.Now())
}

// post sends a binary HTTP request to a gateway, with damage done on the way, and returns the content of a 200 reply.
func (b *badRequest) post(ctx context.Context, v *view.Verified, mode ohttp.Mode, request []byte, damage func([]byte) []byte) ([]byte, error) {
	key, err := ohttp.ParseKeyConfig(v.Manifest().Gateway.Config)
	if err != nil {
		return nil, err
	}
	outer, err := ohttp.NewRequestSealer(key, mode)
	if err != nil {
		return nil, err
	}
	body, err := outer.Append(nil, request, true)
	if err != nil {
		return nil, err
	}
	sealed, err := exchangeBytes(ctx, b.g.own, b.relay+exchange.OHTTPPath, http.Header{"Content-Type": {mode.RequestType()}}, damage(body))
	if err != nil {
		return nil, err
	}
	reply, err := outer.Response().Append(nil, sealed, true)
	if err != nil {
		return nil, err
	}
	return contentOf(reply)
}

func contentOf(response []byte) ([]byte, error) {
	head, content, err := bhttp.ParseResponse(response)
	if err == nil && head.Status != http.StatusOK {
		return nil, problem.Parse(head.Status, content)
	}
	return content, err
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

// check opens the answer that a bad request got, as one of a race may.
func (b *badRequest) check(m *seal.Message, sealed, question []byte) error {
	chunks, err := m.Opener().Open(sealed, true)
	b.record.Attempts[0].Started = len(chunks) > 0
	if err != nil {
		return err
	}
	var response []byte
	for _, c := range chunks {
		if c.Failure != nil {
			return c.Failure
		}
		response = append(response, c.Content...)
	}
	answer, err := contentOf(response)
	if err != nil {
		return err
	}
	v := engine.NewVerifier(b.spec, sha256.Sum256(question))
	if v.Check(answer, func(f engine.Flush) { b.record.Seat = f.Seat }) != nil || !v.Complete() {
		return engine.ErrWrong
	}
	return nil
}
