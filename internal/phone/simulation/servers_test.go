package simulation

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strconv"
	"strings"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

var (
	gatewayKey = must(ohttp.DeriveKey([32]byte{}, 1))
	nodeKey    = must(envelope.GenerateKey())
)

// RoundTrip is the network, and all that is behind it.
func (f *fleet) RoundTrip(req *http.Request) (*http.Response, error) {
	role, region, _ := strings.Cut(req.URL.Host, ".")
	f.mu.Lock()
	f.contacted[region] = true
	c, slept := f.conditions[region], f.slept
	f.mu.Unlock()
	toIssuer, wait := strings.HasPrefix(role, "issuer"), f.trip
	if c == silent || c == issuersSilent && toIssuer {
		wait = time.Hour
	}
	if err := sleep.For(req.Context(), wait); err != nil {
		return nil, err
	}

	if err := f.dial(c, slept, toIssuer); err != nil {
		return nil, err
	}
	if req.Body != nil { // The client reads its clock for each piece, so no lock is held meanwhile.
		body, err := io.ReadAll(req.Body)
		if err != nil {
			return nil, err
		}
		req = req.Clone(req.Context())
		req.Body = io.NopCloser(bytes.NewReader(body))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if trace := httptrace.ContextClientTrace(req.Context()); trace != nil && trace.WroteHeaders != nil {
		trace.WroteHeaders()
	}
	fabrictest.Heartbeat(req)
	switch {
	case toIssuer:
		w := httptest.NewRecorder()
		world.Issue(w, req)
		return w.Result(), nil
	case c == overloaded:
		resp := fabrictest.Problem(problem.Overloaded)
		resp.Header.Set("Retry-After", strconv.Itoa(refusal.MaxWait))
		return resp, nil
	case c == noGateways, c == onlyViews && req.Method != http.MethodGet:
		return fabrictest.Problem(problem.Unavailable), nil
	case req.Method == http.MethodGet:
		return fabrictest.Reply(http.StatusOK, view.ContentType, f.view(must(strconv.ParseUint(req.FormValue("size"), 10, 64)))), nil
	default:
		return f.relay(req, region), nil
	}
}

func (f *fleet) dial(c condition, slept time.Duration, toIssuer bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case time.Now().Before(f.noSignal) || f.slept != slept:
		return &net.OpError{Op: "dial", Err: syscall.ENETUNREACH}
	case c == refusing || c == issuersRefusing && toIssuer:
		return &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	case c == resetting:
		return &net.OpError{Op: "dial", Err: syscall.ECONNRESET}
	default:
		return nil
	}
}

// cached makes something that is signed once for each manifest and period.
func (f *fleet) cached(name string, period time.Duration, sign func() []byte) []byte {
	key := fmt.Sprint(name, " ", f.Log.Size(), f.now().Truncate(period).Unix())
	if f.signed[key] == nil {
		f.signed[key] = sign()
	}
	return f.signed[key]
}

// cosignEvery is the most that a view's time is behind.
const cosignEvery = 5 * time.Second

func (f *fleet) view(size uint64) []byte {
	return f.cached(fmt.Sprint("view", size), cosignEvery, func() []byte { return prover.Marshal(f.Log.View(size, 1, f.now())) })
}

func (f *fleet) relay(req *http.Request, region string) *http.Response {
	mode, _ := outer.ModeOf(req.Header.Get("Content-Type"))
	opener := ohttp.NewRequestOpener(func(uint8) *ohttp.PrivateKey { return gatewayKey }, mode)
	reply := f.gateway(must(opener.Append(nil, must(io.ReadAll(req.Body)), true)), region)
	contentType, front := mode.ResponseType(), []byte(nil)
	if ask := req.Header.Get(joint.Field); ask != "" {
		contentType, front = joint.ContentType, joint.AppendView(nil, f.view(must(joint.ParseAsk(ask)).Size))
	}
	return fabrictest.Reply(http.StatusOK, contentType, must(must(opener.Response()).Append(front, reply, true)))
}

func (f *fleet) gateway(message []byte, region string) []byte {
	head, content, _ := bhttp.ParseRequest(message)
	var seat attest.Seat
	switch head.Path {
	case exchange.BundlePath:
		seat = must(replies.ParseSeat(content))
	case exchange.MessagePath:
		seat = must(envelope.ParseResume(content)).Seat
	case exchange.RoomPath:
		var down [pool.Most]byte
		for place, p := range f.table.Pools {
			if p.Region == region && f.conditions[region] == deadNodes {
				down[place] = 1
			}
		}
		return replies.Room(make([]byte, pool.Most), down[:])
	default:
		return exchange.Refusal(problem.NotFound, true)
	}
	switch state, _ := f.Log.Manifest().Seat(seat); {
	case f.conditions[region] == deadNodes:
		return exchange.Refusal(problem.Unavailable, true) // A gateway blames no seat of a pool that is dead.
	case f.dead[uint32(seat)] || state == manifest.Out || f.poolOf(uint32(seat)).Region != region:
		return exchange.Refusal(problem.SeatUnavailable, true)
	case head.Path == exchange.BundlePath:
		return exchange.BundleReply(f.cached(fmt.Sprint("bundle", seat), time.Minute, func() []byte { return f.Bundle(seat, nodeKey.Public(), f.now()) }))
	case len(content) == envelope.ResumeSize:
		return exchange.Refusal(problem.NotHeld, true)
	}
	opener := nodeKey.Open(seat, must(redeem.ParseAuthorization(head.Header.Get("authorization"))).Digest())
	_, question, _ := bhttp.ParseRequest(must(opener.Append(nil, content[envelope.ResumeSize:], true)))
	answer := (&bhttp.Response{Status: http.StatusOK}).Append(nil, question)
	sealed := must(must(envelope.NewResponseSealer(envelope.V2, &opener.Preamble().Secret)).Append(nil, answer, true))
	return bhttp.AppendContent(exchange.AppendAnswerHead(nil), sealed, true)
}
