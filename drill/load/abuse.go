package load

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/wire/token"
)

// A replay is the plan to send an ordinary question's token again.
type replay struct {
	planned, sameBytes bool
	after              time.Duration

	// next says that the next request carries an attempt. The last that did is kept, as it was sent.
	next    bool
	request *http.Request
	body    []byte
}

type acceptedToken struct {
	by    record.ID
	token token.Token
}

// extra calls do for each of a stream of extra requests, at the given share of the question rate.
func (g *Generator) extra(purpose string, share float64, do func(r *rand.Rand, at time.Duration)) {
	r := g.Plan.Rand(purpose, g.Share.Index)
	times := g.Plan.Times(g.Plan.Rand(purpose+" times", g.Share.Index), share*g.Share.Part()*g.Plan.TurnsPerChat(), g.Plan.DurationS)
	g.each(times, badLead+setUp, func(at time.Duration) { do(r, at) })
}

func (g *Generator) startBadTokens() {
	g.extra("raced", g.Plan.Tokens.Raced, func(r *rand.Rand, at time.Duration) {
		fresh, err := g.takeToken()
		if err != nil {
			return
		}
		race, first := abuse{purpose: record.Raced, token: &fresh}, r.IntN(len(g.Root.Relays))
		for i := range g.Plan.Tokens.RaceCopies {
			race.relay = g.Root.Relays[(first+i)%len(g.Root.Relays)]
			if id := g.misuse(r, at, race); i == 0 {
				race.of = id
			}
		}
	})
	g.extra("invalid", g.Plan.Tokens.Invalid, func(r *rand.Rand, at time.Duration) {
		// The forgery is a real signature under a new nonce, so only a full check can tell.
		if forged, ok := g.tokens.peek(); ok {
			for i := range forged.Nonce {
				forged.Nonce[i] = byte(r.Uint32())
			}
			g.misuse(r, at, abuse{purpose: record.InvalidToken, token: &forged})
		}
	})
	g.extra("expired", g.Plan.Tokens.Expired, func(r *rand.Rand, at time.Duration) {
		expired, err := g.Expired()
		if err != nil {
			g.History.Add(&record.Trouble{What: "making an expired token: " + err.Error()})
			return
		}
		g.misuse(r, at, abuse{purpose: record.ExpiredToken, token: &expired})
	})
}

func (g *Generator) takeToken() (token.Token, error) {
	taken := g.tokens.take(&g.tokens.tokens, 1)
	if len(taken) == 0 {
		return token.Token{}, errNoToken
	}
	return token.Parse(taken[0].Bytes)
}

// wasAccepted plans the replays of a token that a node has answered for. The caller holds a.mu.
func (g *Generator) wasAccepted(a *asking, at time.Duration, wire []byte) {
	id := a.record.ID
	spent, err := token.Parse(wire)
	if err != nil {
		return
	}
	for i, e := range g.Plan.Events {
		if e.Do == workload.ReplayAccepted && e.AcceptedInS.Contains(at) {
			g.mu.Lock()
			g.accepted[i] = append(g.accepted[i], acceptedToken{id, spent})
			g.mu.Unlock()
		}
	}
	plan, when := a.replay, max(at+a.replay.after, g.now())
	a.replay.planned = false
	if !plan.planned || plan.request == nil || when >= g.Plan.DurationS.Duration() {
		return
	}
	relays := g.Root.Relays
	used := slices.IndexFunc(relays, func(relay string) bool { return strings.HasSuffix(relay, "//"+plan.request.URL.Host) })
	other := relays[(used+1)%len(relays)]
	if plan.sameBytes {
		g.after(when, func() { g.resend(id, plan, other) })
		return
	}
	g.misuse(rand.New(rand.NewPCG(a.plan.Seed, 1)), when, abuse{purpose: record.ReplayedToken, token: &spent, relay: other, of: id})
}

// resend sends an attempt's very bytes again, through another relay.
func (g *Generator) resend(of record.ID, plan replay, relay string) {
	r := &record.Question{ID: g.newQuestionID(), Of: of, Purpose: record.ReplayedBytes, At: g.now(), Result: record.Opaque}
	ctx, cancel := g.badContext(r.At)
	defer cancel()
	_, err := direct.Exchange(ctx, g.own, relay+plan.request.URL.Path, plan.request.Header, plan.body)
	r.End = g.now()
	if err != nil {
		r.Result, r.Error = record.Failed, cause(err)
	}
	g.History.Add(r)
}

// inspect looks for the question's plaintext in a request's body, and keeps the request if it is to be replayed.
// It returns the request to send, which has the same bytes.
func (a *asking) inspect(req *http.Request) *http.Request {
	watch := &engine.Watch{Found: func() { a.g.History.Add(&record.Leak{Where: "a request to " + req.URL.Host}) }}
	if req.GetBody == nil {
		out := *req
		out.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(req.Body, watch), req.Body}
		return &out
	}
	body, err := req.GetBody()
	if err != nil {
		return req
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.replay.next {
		_, _ = io.Copy(watch, body) // the transport reports a failure
		return req
	}
	var sent bytes.Buffer
	_, _ = io.Copy(io.MultiWriter(watch, &sent), body)
	a.replay.next, a.replay.request, a.replay.body = false, req.Clone(req.Context()), sent.Bytes()
	return req
}
