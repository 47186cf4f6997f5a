package light

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/stream"
)

// orderLimit is the longest that a part waits for the request before it.
const orderLimit = 150 * time.Millisecond

// A request is one HTTP exchange, on a goroutine of its own.
type request struct {
	question.Send
	call  *call
	relay string
	ask   joint.Ask
	began time.Time

	// A request inside Oblivious HTTP has a gateway's key and an inner request, which may be a message.
	gateway []byte
	seat    attest.Seat // whose bundle is wanted, if there is no inner
	inner   func() []byte
	message *seal.Message
	// placed is closed once a request has its place on a connection. A part waits for the one before it.
	placed chan struct{}
	urgent bool
}

func (c *call) send(s question.Send) {
	ctx, cancel := context.WithCancel(c.ctx)
	c.open[s.ID] = cancel
	r := &request{
		Send: s, call: c, relay: c.chooseRelay(s), began: time.Now(),
		ask:    joint.Ask{Size: c.Size, Root: c.fleet.Root.Version, Guard: s.Guard},
		urgent: c.goal == question.Answer && time.Since(c.overloaded) >= strainLasts,
	}
	if s.Need != question.Part {
		c.lastPlaced = make(chan struct{})
	}
	r.placed = c.lastPlaced
	if s.Need != question.ViewOnly {
		r.gateway = c.newest().Manifest().Gateway.Config
	}
	switch s.Need {
	case question.Bundle:
		r.seat = c.tie.seat
	case question.Part:
		r.inner = c.makePart().Bytes
	case question.Message:
		if s.Bare {
			r.message = c.sealed.Resume()
		} else {
			r.message = c.sealed.Ask(s.Patient)
		}
		r.inner = r.message.Bytes
		c.fleet.Watcher.Message(c.ctx, client.Message{Relay: r.relay, Envelope: r.message.Paying, Guarded: s.Guard})
	default:
	}
	c.machine.Sent(s.ID, r.relay, false)
	go func() {
		content, failure := r.do(ctx)
		c.report(s.ID, func() { r.ended(content, failure) })
	}()
}

// chooseRelay keeps to the relay that last served the question, or else to one that is connected.
// Otherwise it draws among those that have not failed the question.
func (c *call) chooseRelay(s question.Send) string {
	if s.Relay != "" {
		return s.Relay
	}
	relays := c.fleet.Root.Relays
	first, fallback := rand.IntN(len(relays)), ""
	for i := range relays {
		relay := relays[(first+i)%len(relays)]
		if slices.Contains(s.Avoid, relay) {
			continue
		}
		if u, err := url.Parse(relay); err == nil && c.network.Connected(u) {
			return relay
		}
		if fallback == "" {
			fallback = relay
		}
	}
	if fallback == "" {
		return s.Avoid[0]
	}
	return fallback
}

// A failure is how a request failed. refused says that it is a gateway's refusal, inside Oblivious HTTP.
type failure struct {
	question.Fault
	refused bool
}

func (r *request) ended(content []byte, f *failure) {
	c := r.call
	switch {
	case f == nil:
		c.drop(r.ID)
		c.machine.Replied(time.Now(), r.ID, content)
	case f.refused && r.message != nil && !c.sealed.Believes(r.message):
		c.fail(r.ID, question.Fault{Cause: question.Outdated})
	default:
		c.fail(r.ID, f.Fault)
	}
}

func (r *request) heard() {
	r.call.report(r.ID, func() {
		if !r.began.IsZero() && (r.Need == question.ViewOnly || r.Need == question.Bundle || r.Receipt) {
			r.call.network.Trips().Observe(time.Since(r.began))
		}
		r.began = time.Time{}
		r.call.machine.Heard(time.Now(), r.ID)
	})
}

func (r *request) roundTrip(ctx context.Context, path string, header http.Header, body []byte) (*http.Response, error) {
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	req, err := http.NewRequestWithContext(ctx, method, r.relay+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header = header
	header.Set("User-Agent", transport.UserAgent)
	if r.Receipt {
		transport.AskReceipt(header)
	}
	options := transport.Options{
		Urgent: r.urgent, Fresh: r.Fresh && r.Need != question.Part, AcceptPush: r.AcceptUnproven,
		Brief: r.Need == question.ViewOnly || r.Need == question.Bundle,
		// The transport may hold its own locks, and the phone's is taken before those.
		Heartbeat: func() { go r.heard() },
	}
	if r.Need != question.Part {
		options.Sent = sync.OnceFunc(func() { close(r.placed) })
		defer options.Sent()
	} else if r.placed != nil {
		select {
		case <-r.placed:
		case <-ctx.Done():
		case <-time.After(orderLimit):
		}
	}
	resp, err := r.call.network.RoundTrip(transport.With(req, options))
	if err == nil {
		r.heard()
	}
	return resp, err
}

func (r *request) do(ctx context.Context) ([]byte, *failure) {
	if r.Need != question.ViewOnly {
		return r.askGateway(ctx)
	}
	resp, err := r.roundTrip(ctx, fmt.Sprintf("/v1/view?size=%d&root=%d", r.ask.Size, r.ask.Root), http.Header{}, nil)
	if err != nil {
		return nil, offline(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, relayFailure(resp)
	}
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, offline(err)
	}
	r.offer(resp, data)
	return nil, nil
}

func (r *request) offer(resp *http.Response, data []byte) {
	age, _ := strconv.Atoi(resp.Header.Get("Age")) // none means fresh
	r.call.report(r.ID, func() { r.call.takeView(r.ID, data, transport.Pushed(resp), age) })
}

func (r *request) askGateway(ctx context.Context) ([]byte, *failure) {
	mode, header := ohttp.Plain, http.Header{}
	if r.Need != question.Bundle {
		mode = ohttp.Chunked
		header.Set(outer.IncrementalField, outer.Incremental)
	}
	header.Set("Content-Type", mode.RequestType())
	if r.WithView {
		header.Set(joint.Field, r.ask.String())
	}
	sealed, err := r.encapsulate(mode)
	if err != nil {
		return nil, &failure{Fault: fault(question.Final, client.UpdateApp, err)}
	}
	resp, err := r.roundTrip(ctx, r.ask.Path(), header, sealed.Body)
	if err != nil {
		return nil, offline(err)
	}
	defer resp.Body.Close()
	offered, err := joint.TakeView(resp, mode.ResponseType())
	if err != nil {
		return nil, offline(err)
	}
	if offered != nil {
		r.offer(resp, offered)
	}
	if resp.StatusCode != http.StatusOK {
		return nil, relayFailure(resp)
	}
	return r.readReply(resp.Body, sealed.Response())
}

// encapsulate uses one request for a seat's bundle again and again. A gateway does the same work for it.
func (r *request) encapsulate(mode ohttp.Mode) (*Encapsulated, error) {
	if r.inner != nil {
		return Encapsulate(r.gateway, mode, r.inner())
	}
	requests := &r.call.fleet.bundleRequests
	if known, ok := requests.Load(r.seat); ok && bytes.Equal(known.(*Encapsulated).keyConfig, r.gateway) {
		return known.(*Encapsulated), nil
	}
	sealed, err := Encapsulate(r.gateway, mode, exchange.BundleRequest(r.seat))
	if err == nil {
		requests.Store(r.seat, sealed)
	}
	return sealed, err
}

// An Encapsulated is a request of Oblivious HTTP.
type Encapsulated struct {
	Body []byte
	// Response returns an opener for one reply to it.
	Response  func() *ohttp.ResponseOpener
	keyConfig []byte
}

// Encapsulate seals a binary HTTP request to a gateway's key.
func Encapsulate(keyConfig []byte, mode ohttp.Mode, request []byte) (*Encapsulated, error) {
	key, err := ohttp.ParseKeyConfig(keyConfig)
	if err != nil {
		return nil, err
	}
	sealer, err := ohttp.NewRequestSealer(key, mode)
	if err != nil {
		return nil, err
	}
	body, err := sealer.Append(make([]byte, 0, len(request)+len(request)/256+128), request, true)
	return &Encapsulated{Body: body, Response: sealer.Response, keyConfig: keyConfig}, err
}

var errDamaged = errors.New("the reply was damaged or cut short")

// readReply passes on the chunks of an answer as they come, and returns any other content.
func (r *request) readReply(body io.Reader, outerLayer *ohttp.ResponseOpener) ([]byte, *failure) {
	gateway := bhttp.NewResponseDecoder()
	layers := stream.Chain{outerLayer, gateway}
	var answer *seal.Opener
	var content []byte
	for buf := make([]byte, 3<<10); ; {
		n, readErr := body.Read(buf)
		end := readErr == io.EOF
		var err error
		content, err = layers.Append(content, buf[:n], end)
		good := gateway.HasHead() && gateway.Response.Status == http.StatusOK
		if good && r.message != nil {
			if answer == nil {
				answer = r.message.Opener()
			}
			chunks, openErr := answer.Open(content, end && err == nil)
			content, err = content[:0], errors.Join(err, openErr)
			r.call.report(r.ID, func() { r.call.takeChunks(r.ID, chunks) })
		}
		switch {
		case err != nil, end && answer != nil:
			return nil, &failure{Fault: fault(question.Path, client.Unavailable, errDamaged)}
		case end && good:
			return content, nil
		case end:
			return nil, r.refusal(&gateway.Response, content)
		case readErr != nil:
			return nil, offline(readErr)
		}
	}
}

func fault(cause question.Cause, code client.Code, err error) question.Fault {
	return question.Fault{Cause: cause, Err: &client.Error{Code: code, Err: err}, Lasting: code == client.Offline || code.Refusal()}
}

func offline(err error) *failure {
	if transport.Unsent(err) && errors.Is(err, syscall.ECONNRESET) {
		// A relay that has no CPU to spare for handshakes resets them.
		f := &failure{Fault: fault(question.Overloaded, client.Busy, err)}
		f.RetryAfter = time.Second
		return f
	}
	return &failure{Fault: fault(question.Offline, client.Offline, err)}
}

func relayFailure(resp *http.Response) *failure {
	wait, overloaded := refusal.Wait(resp)
	p := problem.Read(resp)
	f := &failure{Fault: fault(question.Path, client.Unavailable, p)}
	switch {
	case resp.StatusCode == http.StatusPreconditionFailed:
		f.Fault = question.Fault{Cause: question.Unguarded}
	case overloaded || p.Code == problem.Overloaded:
		f.Fault = fault(question.Overloaded, client.Busy, problem.Overloaded)
		f.RetryAfter = wait
	case p.Code == problem.UnknownGatewayKey:
		f.Cause = question.OldView
	}
	return f
}

// causes says what an honest gateway's refusals mean. Any other blames the path.
var causes = map[problem.Code]question.Cause{
	problem.SeatUnavailable: question.Seat, problem.Busy: question.Busy, problem.Overloaded: question.Overloaded,
	problem.TokenSpent: question.Token, problem.TokenInvalid: question.Token, problem.TokenExpired: question.Token,
	problem.NotHeld: question.NotHeld, problem.PartMissing: question.PartMissing, problem.UnknownGatewayKey: question.OldView,
}

func (r *request) refusal(head *bhttp.Response, content []byte) *failure {
	p := problemIn(head, content)
	f := &failure{Fault: fault(question.Path, client.Unavailable, p), refused: true}
	switch cause, known := causes[p.Code]; {
	case exchange.IsBundle(head):
		f.Fault = fault(question.StaleKey, client.Unavailable, problem.StaleKey)
		f.Bundle = content
	case cause == question.Busy && r.message != nil && r.message.Offset > 0:
		// A node that has sent a chunk seals its own "busy", so this one blames the path.
	case cause == question.Busy || cause == question.Overloaded:
		f.Fault = fault(cause, client.Busy, p)
	case known:
		f.Cause = cause
	}
	f.Spent = r.message != nil && r.message.Paying && !exchange.IsUnspent(head)
	return f
}

func problemIn(head *bhttp.Response, content []byte) *problem.Error {
	return problem.Parse(head.Status, content)
}

func nodeFault(p *problem.Error) question.Fault {
	if p.Code == problem.Busy || p.Code == problem.Overloaded {
		return fault(question.Busy, client.Busy, p)
	}
	return fault(question.Engine, client.Unavailable, p)
}
