package load

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/load/line"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/token"
)

// An abuse is what makes a request bad. The real client seals it, from a phone used for nothing else.
type abuse struct {
	token    []byte // to send instead of a good one
	relay    string // the host to send it through, whichever the client chose
	oversize int
}

// A replay is the plan to send an ordinary question's token again.
type replay struct {
	planned, sameBytes bool
	after              time.Duration

	// The last attempt, as it was sent.
	request *http.Request
	body    []byte
}

type acceptedToken struct {
	by    record.ID
	token []byte
}

// badLead is how long a bad request is prepared ahead, so that it leaves on time.
const badLead = 500 * time.Millisecond

func (g *Generator) newBad(r *rand.Rand, at time.Duration, purpose record.Purpose, with abuse) *asking {
	q := g.Plan.Draw(r, at, 0)
	q.State, q.Habit, q.Prepared, q.PrepareLead = workload.Warm, workload.Patient, true, badLead
	a := g.newAsking(q, purpose)
	a.abuse, a.phone = with, g.spare(workload.Warm, &g.hooks)
	return a
}

// extra calls do for each of a stream of extra requests, at the given share of the question rate.
func (g *Generator) extra(purpose string, share float64, do func(r *rand.Rand, at time.Duration)) {
	r := g.Plan.Rand(purpose, g.Share.Index)
	times := g.Plan.Times(g.Plan.Rand(purpose+" times", g.Share.Index), share*g.Share.Part(), g.Plan.DurationS)
	g.each(times, badLead+setUp, func(at time.Duration) { do(r, at) })
}

func (g *Generator) startBadTokens() {
	g.extra("raced", g.Plan.Tokens.Raced, func(r *rand.Rand, at time.Duration) {
		fresh, ok := g.tokens.lend(nil)
		var first record.ID
		for i, relay := 0, r.IntN(len(g.relays)); ok && i < g.Plan.Tokens.RaceCopies; i++ {
			a := g.newBad(r, at, record.Raced, abuse{token: fresh.Bytes, relay: g.relays[(relay+i)%len(g.relays)]})
			if i == 0 {
				first = a.record.ID
			}
			a.record.Of = first
			g.schedule(a)
		}
	})
	g.extra("invalid", g.Plan.Tokens.Invalid, func(r *rand.Rand, at time.Duration) {
		// The forgery is a real signature under a new nonce, so only a full check can tell.
		good, ok := g.tokens.peek()
		forged, err := token.Parse(good)
		if ok && err == nil {
			for i := range forged.Nonce {
				forged.Nonce[i] = byte(r.Uint32())
			}
			g.schedule(g.newBad(r, at, record.InvalidToken, abuse{token: forged.Marshal()}))
		}
	})
	g.extra("expired", g.Plan.Tokens.Expired, func(r *rand.Rand, at time.Duration) {
		expired, err := g.Expired()
		if err != nil {
			g.History.Add(&record.Trouble{What: "making an expired token: " + err.Error()})
			return
		}
		g.schedule(g.newBad(r, at, record.ExpiredToken, abuse{token: expired.Marshal()}))
	})
}

// wasAccepted plans the replays of a token that a node has answered for. The caller holds a.state.
func (g *Generator) wasAccepted(a *asking, at time.Duration, spent []byte) {
	id := a.record.ID
	for i, e := range g.Plan.Events {
		if e.Do == workload.ReplayAccepted && e.AcceptedInS.Contains(at) {
			g.mu.Lock()
			g.accepted[i] = append(g.accepted[i], acceptedToken{id, spent})
			g.mu.Unlock()
		}
	}
	plan, when := a.replay, max(at+a.replay.after, g.now())
	if a.replay.planned = false; !plan.planned || plan.request == nil || when >= g.Plan.DurationS.Duration() {
		return
	}
	r := rand.New(rand.NewPCG(a.plan.Seed, 1))
	other := g.relays[(slices.Index(g.relays, plan.request.URL.Host)+1)%len(g.relays)]
	if plan.sameBytes {
		g.after(when, func() { g.resend(id, plan, other) })
		return
	}
	again := g.newBad(r, when, record.ReplayedToken, abuse{token: spent, relay: other})
	again.record.Of = id
	g.schedule(again)
}

// resend sends an attempt's very bytes again, through another relay.
func (g *Generator) resend(of record.ID, plan replay, relay string) {
	r := &record.Question{ID: record.NewID(g.Share.Index, g.lastID.Add(1)), Of: of, Purpose: record.ReplayedBytes, At: g.now(), Result: record.Opaque}
	ctx, cancel := context.WithTimeout(g.ctx, g.Plan.Clients.DeadlineSlackS.Duration())
	defer cancel()
	req := withBody(plan.request.WithContext(ctx), plan.body, 0)
	resp, err := (&session{pool: g.pools[0]}).send(via(req, relay), nil)
	if err == nil {
		_, err = io.Copy(io.Discard, resp.Body)
		_ = resp.Body.Close()
	}
	if r.End = g.now(); err != nil {
		r.Result, r.Error = record.Failed, cause(err)
	}
	g.History.Add(r)
}

// roundTrip sends one of a question's requests. If that is an attempt, it does to it whatever the
// workload says.
func (a *asking) roundTrip(req *http.Request) (*http.Response, error) {
	a.state.Lock()
	attempt := a.sealed && req.URL.Path == exchange.OHTTPPath
	a.sealed = a.sealed && !attempt
	keep := a.replay.planned
	a.state.Unlock()
	if a.abuse.relay != "" && slices.Contains(a.g.relays, req.URL.Host) {
		req = via(req, a.abuse.relay)
	}
	if !attempt {
		return a.send(req, nil)
	}

	var body []byte
	purpose := a.record.Purpose
	if keep || purpose >= record.TruncatedBody {
		var err error
		body, err = io.ReadAll(req.Body)
		if _ = req.Body.Close(); err != nil {
			return nil, err
		}
		req = a.damage(req, body)
	}
	if keep {
		a.state.Lock()
		a.replay.request, a.replay.body = req, body
		a.state.Unlock()
	}
	req = a.watchForPlaintext(req)
	if a.plan.Habit != workload.VanishesUploading {
		return a.send(req, nil)
	}
	return a.send(req, func(l *line.Line) {
		size := max(int(req.ContentLength), a.plan.RequestBytes)
		l.AfterWriting(int(a.plan.Point*float64(size)), func() { a.vanish(a.plan.Silent) })
	})
}

// damage returns req with the given body, spoilt if that is the request's purpose.
func (a *asking) damage(req *http.Request, body []byte) *http.Request {
	switch a.record.Purpose {
	case record.TruncatedBody:
		body = body[:a.rand.IntN(len(body))]
	case record.FlippedBody:
		body[a.rand.IntN(len(body))] ^= 1 << a.rand.IntN(8)
	case record.OversizeBody:
		return withBody(req, body, max(a.abuse.oversize-len(body), 1))
	default:
	}
	return withBody(req, body, 0)
}

// withBody returns a copy of req that sends body and then some zeros.
func withBody(req *http.Request, body []byte, zeros int) *http.Request {
	out := *req
	out.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	out.Body, _ = out.GetBody()
	if zeros > 0 {
		out.Body = io.NopCloser(io.MultiReader(out.Body, io.LimitReader(zeroReader{}, int64(zeros))))
	}
	out.ContentLength = int64(len(body) + zeros)
	return &out
}

type zeroReader struct{}

func (zeroReader) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

// via returns a copy of req that goes to another relay.
func via(req *http.Request, relay string) *http.Request {
	out, url := *req, *req.URL
	url.Host, out.Host, out.URL = relay, relay, &url
	return &out
}

// watchForPlaintext looks for the question in what the relay is sent. A body that is in memory is
// left as it is, since net/http would send any other apart from the header.
func (a *asking) watchForPlaintext(req *http.Request) *http.Request {
	watch := &engine.Watch{Found: func() { a.g.History.Add(&record.Leak{Where: "a request to the relay " + req.URL.Host}) }}
	if req.GetBody != nil {
		if body, err := req.GetBody(); err == nil {
			_, _ = io.Copy(watch, body)
			return req
		}
	}
	out := *req
	out.Body = struct {
		io.Reader
		io.Closer
	}{io.TeeReader(req.Body, watch), req.Body}
	return &out
}
