package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/joint/viewask"
	"larchmere.example/blindlot/internal/wire/ohttp/encap"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A fetch is one HTTP exchange. It runs on a goroutine of its own, and shares nothing that changes with its run.
type fetch struct {
	*call.Request
	client *Client
	via    http.RoundTripper
	meter  *meter

	issuer   wallet.Request
	response *http.Response // that getWhole has read

	// sent, if set, is closed once the request has its place on a connection. It waits for after first.
	sent, after chan struct{}

	// dialed, if set, is told of a new TCP connection, and must not block.
	dialed func()
	// heard is told of each sign of life, and must not block. received is given the chunks of an answer, and any view.
	heard    func()
	received func([]seal.Chunk, *call.Offer)
	offered  *call.Offer // a view that has yet to be passed on
	held     atomic.Bool // the gate has stopped its body
}

// A gatedBody gives a transport the bytes of a question, for as long as the device's gate lets them leave.
type gatedBody struct {
	*fetch
	rest bytes.Reader
}

var errHeld = errors.New("the question may no longer leave the device")

func (b *gatedBody) Read(p []byte) (int, error) {
	if b.rest.Len() > 0 && !askDevice(b.client, func(now call.Time) bool { return b.client.device.Pass(now, b.Request) }) {
		b.held.Store(true)
		return 0, errHeld
	}
	n, err := b.rest.Read(p)
	if b.Need == question.Part && n > 0 {
		b.meter.took()
	}
	return n, err
}

func (*gatedBody) Close() error { return nil }

func (c *Client) newFetch(r *call.Request) *fetch {
	return &fetch{Request: r, client: c, via: c.network.transport(r.Root), meter: r.Meter.(*meter)}
}

func pathFailure(err error) call.Result { return call.Result{Fault: new(call.PathFault(err))} }

func (x *fetch) broken(err error) call.Result {
	if x.held.Load() {
		return call.Held()
	}
	if replaced, ok := errors.AsType[transport.Replaced](err); ok {
		return call.Replaced(replaced.ByTCP, transport.Unsent(err))
	}
	return call.Broken(err, transport.Unsent(err), x.client.now())
}

func (x *fetch) do(ctx context.Context) call.Result {
	switch x.Need {
	case question.ViewOnly:
		result := x.getWhole(ctx, x.URL(), http.Header{}, nil, view.MaxSize)
		if result.Fault == nil {
			x.offer(x.response, result.Content)
			x.pass(nil)
		}
		return result
	case question.Issuer:
		return x.getWhole(ctx, strings.TrimSuffix(x.Server, "/")+x.issuer.Path, x.issuer.Header.Clone(), x.issuer.Body, x.issuer.Limit)
	default:
		return x.askGateway(ctx)
	}
}

// roundTrip makes a POST, or a GET if there is no body. It follows no redirect.
func (x *fetch) roundTrip(ctx context.Context, url string, header http.Header, body []byte) (*http.Response, error) {
	placed := sync.OnceFunc(func() {
		if x.sent != nil {
			close(x.sent)
		}
	})
	defer placed()
	method, content := http.MethodGet, io.Reader(nil)
	if body != nil {
		method, content = http.MethodPost, bytes.NewReader(body)
	}
	req, err := http.NewRequestWithContext(ctx, method, url, content)
	if err != nil {
		return nil, err
	}
	if x.Gated() {
		req.GetBody = func() (io.ReadCloser, error) { return &gatedBody{x, *bytes.NewReader(body)}, nil }
		req.Body, _ = req.GetBody()
	}
	req.Header = header
	header.Set("User-Agent", transport.UserAgent)
	if x.ViewPriority != refusal.Unstated {
		header.Set(refusal.PriorityField, x.ViewPriority.String())
	}
	var ackDue atomic.Bool
	if x.Ack && body != nil {
		transport.AskAck(header)
		ackDue.Store(true)
	}
	heartbeat := func() {
		ackDue.Store(false)
		x.heard()
	}
	if x.after != nil {
		select {
		case <-x.after:
		case <-ctx.Done():
		case <-time.After(orderLimit):
		}
	}
	resp, err := x.via.RoundTrip(transport.With(req, transport.Options{
		QUIC:       x.QUIC,
		Urgent:     x.Urgent,
		Fresh:      x.Fresh,
		AcceptPush: x.AcceptPush,
		ReplySize:  x.ReplySize,
		Priority:   x.Priority,
		Sent:       placed,
		Heartbeat:  heartbeat,
		Dialed:     x.dialed,
		Arrived:    x.meter.came,
	}))
	if err != nil {
		return nil, err
	}
	if ackDue.Load() && resp.StatusCode == http.StatusOK {
		x.client.with(x.client.device.MissedAck)
	}
	x.heard()
	return resp, nil
}

// orderLimit is the longest that a part waits for the request before it, in case the transport never says so.
const orderLimit = 150 * time.Millisecond

func (x *fetch) offer(resp *http.Response, data []byte) {
	date, _ := http.ParseTime(resp.Header.Get("Date")) // None gives no opinion of the clock.
	x.offered = &call.Offer{Data: data, Pushed: transport.Pushed(resp), Short: resp.Header.Get(refusal.ShortageField) != "", Age: call.ParseAge(resp.Header.Get("Age")), Date: date}
}

// pass hands chunks on to the run, with the view if that has not gone yet.
func (x *fetch) pass(chunks []seal.Chunk) {
	if len(chunks) > 0 || x.offered != nil {
		x.received(chunks, x.offered)
		x.offered = nil
	}
}

// getWhole is for a view or an issuer's reply, which come in no encapsulation.
func (x *fetch) getWhole(ctx context.Context, url string, header http.Header, body []byte, limit int) call.Result {
	resp, err := x.roundTrip(ctx, url, header, body)
	if x.response = resp; err != nil {
		return x.broken(err)
	}
	defer resp.Body.Close()
	if refusal := x.Refusal(resp); refusal != nil {
		return *refusal
	}
	if want := x.issuer.ReplyType; x.Need == question.Issuer && want != "" && resp.Header.Get("Content-Type") != want {
		return pathFailure(errors.New("the issuer's reply is not of the type that was asked for"))
	}
	content := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), int64(limit))+bytes.MinRead))
	if _, err := content.ReadFrom(io.TeeReader(io.LimitReader(resp.Body, int64(limit)+1), x.meter)); err != nil {
		return x.broken(err)
	}
	if content.Len() > limit {
		return pathFailure(fmt.Errorf("a reply is over %d bytes", limit))
	}
	return call.Result{Content: content.Bytes()}
}

// askGateway sends the inner request in a new outer layer, so that no relay can tell that two are of one question.
func (x *fetch) askGateway(ctx context.Context) call.Result {
	header := http.Header{"Content-Type": {x.Mode.RequestType()}}
	if x.Mode == outer.Chunked {
		header.Set(outer.IncrementalField, outer.Incremental)
	}
	if x.WithView {
		header.Set(viewask.Field, x.Ask.String())
	}
	body, opener, err := encap.Seal(x.Gateway, x.Mode, x.Inner...)
	if err != nil {
		return call.Result{Fault: new(call.Final(call.Errorf(call.UpdateApp, "the manifest's gateway key cannot be used")))}
	}
	resp, err := x.roundTrip(ctx, x.URL(), header, body)
	if err != nil {
		return x.broken(err)
	}
	defer resp.Body.Close()

	offered, err := viewask.TakeView(resp, x.Mode.ResponseType())
	if err != nil {
		return call.Broken(err, false, x.client.now())
	}
	// A view that was not asked for would count as another server's opinion, and after a cancel has nobody to take it.
	if x.WithView && offered != nil {
		x.offer(resp, offered)
	}
	// A message's view goes with its first chunks, or else before its refusal.
	if x.Message == nil {
		x.pass(nil)
	}
	defer x.pass(nil)
	if refusal := x.Refusal(resp); refusal != nil {
		return *refusal
	}
	return x.readReply(resp.Body, x.Open(opener.Append, offered != nil))
}

// readReply passes on the chunks of an answer as they arrive.
func (x *fetch) readReply(body io.Reader, reply *call.Reply) call.Result {
	buf := make([]byte, 3<<10)
	for {
		n, err := body.Read(buf)
		chunks, result := reply.Read(buf[:n], err == io.EOF) // Only a bare io.EOF is a clean end.
		switch {
		case len(chunks) > 0:
			x.meter.chunked()
			x.pass(chunks)
		case n > 0:
			x.meter.came(n)
			x.heard()
		}
		switch {
		case result != nil:
			return *result
		case err != nil:
			return reply.Broken(err, x.client.now())
		case n == len(buf) && n < 48<<10:
			// Most answers are a trickle of small chunks, so the buffer grows only when reads fill it.
			buf = make([]byte, 4*n)
		}
	}
}
