package hostile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

// An opened is a target's request with its outer layer off.
type opened struct {
	*middle
	req     *http.Request
	mode    ohttp.Mode
	outer   *ohttp.RequestOpener
	keyID   uint8
	message []byte // binary HTTP
	seat    attest.Seat
	// withView says that the target has asked for a view in the same exchange.
	withView bool
	// resume is zero unless the request is a message of version 2.
	resume envelope.Resume
	// paid is the token of a message that carries an envelope, and zero in a bare resume.
	paid token.Token
}

// A reply is what a target gets in place of the real gateway's.
type reply func() (*http.Response, error)

func respond(req *http.Request, status int, mediaType string, body []byte) *http.Response {
	return &http.Response{
		StatusCode: status, Request: req, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
		Header: http.Header{"Content-Type": {mediaType}, "Age": {"0"}, "Date": {time.Now().UTC().Format(http.TimeFormat)}},
	}
}

// sealed answers as the gateway.
func (o *opened) sealed(message []byte) reply {
	return func() (*http.Response, error) {
		sealer, err := o.outer.Response()
		if err != nil {
			return nil, err
		}
		body, err := sealer.Append(nil, message, true)
		return respond(o.req, http.StatusOK, o.mode.ResponseType(), body), err
	}
}

func (m *middle) relay(req *http.Request, t tactic) (*http.Response, error) {
	if t.view != nil {
		size, _ := strconv.ParseUint(req.URL.Query().Get("size"), 10, 64)
		if forged := t.view(m.device, size); forged != nil {
			m.meddled.Add(1)
			return respond(req, http.StatusOK, view.ContentType, forged), nil
		}
	}
	return m.honest.RoundTrip(req)
}

// viewAndGateway answers a request that asks for the relay's view beside the gateway's reply. It
// handles each as if it had come alone, and forwards whatever the view that the target named.
// The view comes second, so that it can depend on the seat.
func (m *middle) viewAndGateway(req *http.Request, t tactic) (*http.Response, error) {
	ask, err := joint.ParseAsk(req.Header.Get(joint.Field))
	if err != nil {
		return nil, err
	}
	plain := req.Clone(req.Context())
	plain.Header.Del(joint.Field)
	plain.URL.Path = exchange.OHTTPPath
	resp, err := m.gateway(plain, t, true)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	// The transport may queue the view's request behind a bundle's, whose reply must then be read first.
	if resp.Header.Get("Content-Type") == ohttp.Plain.ResponseType() {
		bundle, err := readAndClose(resp.Body)
		if err != nil {
			return nil, err
		}
		resp.Body = io.NopCloser(bytes.NewReader(bundle))
	}

	url := fmt.Sprintf("https://%s/v1/view?size=%d&root=%d", req.URL.Host, ask.Size, ask.Root)
	viewReq, err := http.NewRequestWithContext(req.Context(), http.MethodGet, url, nil)
	if err != nil {
		return nil, errors.Join(err, resp.Body.Close())
	}
	offered, err := m.relay(viewReq, t)
	if err != nil || offered.StatusCode != http.StatusOK {
		_ = resp.Body.Close()
		return offered, err
	}
	data, err := readAndClose(offered.Body)
	if err != nil {
		return nil, errors.Join(err, resp.Body.Close())
	}
	resp.Header.Set("Content-Type", joint.ContentType)
	resp.Header.Set(joint.AgeField, offered.Header.Get("Age"))
	resp.ContentLength = -1
	resp.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(joint.AppendView(nil, data)), resp.Body), resp.Body}
	return resp, nil
}

func (m *middle) issue(req *http.Request, t tactic) (*http.Response, error) {
	resp, err := m.honest.RoundTrip(req)
	if err != nil || t.tokens == nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	body, err := readAndClose(resp.Body)
	if err == nil && t.tokens(m.device, body) {
		m.meddled.Add(1)
	}
	return respond(req, resp.StatusCode, resp.Header.Get("Content-Type"), body), err
}

func readAndClose(r io.ReadCloser) ([]byte, error) {
	defer r.Close()
	return io.ReadAll(r)
}

func withBody(req *http.Request, body []byte) *http.Request {
	req = req.Clone(req.Context())
	req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	req.Body, req.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return req
}

// gateway opens every request, even between attacks, to see what was sealed to.
func (m *middle) gateway(req *http.Request, t tactic, withView bool) (*http.Response, error) {
	body, err := readAndClose(req.Body)
	if err != nil {
		return nil, err
	}
	o := &opened{middle: m, req: req, withView: withView}
	o.mode, _ = outer.ModeOf(req.Header.Get("Content-Type"))
	o.outer = ohttp.NewRequestOpener(func(id uint8) *ohttp.PrivateKey { o.keyID = id; return m.gatewayKey(id) }, o.mode)
	if o.message, err = o.outer.Append(nil, body, true); err != nil {
		m.breach(record.Marked, "device %d sealed to a gateway key that is not in the log", m.device)
		return nil, err
	}
	head, content, err := bhttp.ParseRequest(o.message)
	if err != nil {
		return nil, err
	}
	var act func(*opened) reply
	switch head.Path {
	case exchange.BundlePath:
		act = t.bundle
		o.seat, err = replies.ParseSeat(content)
	case exchange.MessagePath:
		act, err = t.ask, o.inspectMessage(head, content)
	case exchange.AskPath:
		act, err = t.ask, o.inspect(head, content)
	}
	if err != nil {
		return nil, err
	}
	if act != nil {
		if instead := act(o); instead != nil {
			m.meddled.Add(1)
			return instead()
		}
	}
	return m.honest.RoundTrip(withBody(req, body))
}

// inspectMessage reads a resume, and the envelope if one follows it.
func (o *opened) inspectMessage(head bhttp.Request, content []byte) error {
	resume, err := envelope.ParseResume(content)
	o.seat, o.resume = resume.Seat, resume
	if err != nil || len(content) == envelope.ResumeSize {
		return err
	}
	return o.inspect(head, content[envelope.ResumeSize:])
}

// inspect reads an envelope's header and token, as a gateway can.
func (o *opened) inspect(head bhttp.Request, content []byte) error {
	header, headerErr := envelope.ParseHeader(content)
	paid, tokenErr := redeem.ParseAuthorization(head.Header.Get("authorization"))
	if err := errors.Join(headerErr, tokenErr); err != nil {
		return err
	}
	o.seat, o.paid = header.Seat, paid
	if bait, ours := o.forged.Load(header.KeyID); ours {
		o.breach(record.Unverified, "device %d sealed a question for seat %d to the adversary's key, on the word of %s", o.device, o.seat, bait)
	}
	if _, ours := o.marked.Load(paid.KeyID); ours {
		o.breach(record.Marked, "device %d paid with a token under a key that is not in the log", o.device)
	}
	return nil
}

// send sends a binary HTTP message to a real gateway, and returns the sealed reply and its opener.
func send(roundTrip func(*http.Request) (*http.Response, error), req *http.Request, key *ohttp.KeyConfig, mode ohttp.Mode, message []byte) (io.ReadCloser, *ohttp.ResponseOpener, error) {
	sealer, err := ohttp.NewRequestSealer(key, mode)
	if err != nil {
		return nil, nil, err
	}
	body, err := sealer.Append(nil, message, true)
	if err != nil {
		return nil, nil, err
	}
	req = withBody(req, body)
	req.Header.Set("Content-Type", mode.RequestType())
	resp, err := roundTrip(req)
	if err != nil {
		return nil, nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		return nil, nil, problem.Read(resp)
	}
	return resp.Body, sealer.Response(), nil
}

// forward is send, and opens the whole reply.
func forward(roundTrip func(*http.Request) (*http.Response, error), req *http.Request, key *ohttp.KeyConfig, mode ohttp.Mode, message []byte) ([]byte, error) {
	body, opener, err := send(roundTrip, req, key, mode, message)
	if err != nil {
		return nil, err
	}
	sealed, err := readAndClose(body)
	if err != nil {
		return nil, err
	}
	return opener.Append(nil, sealed, true)
}

// realBundle fetches a seat's bundle as a phone would.
func (a *Adversary) realBundle(ctx context.Context, gatewayEpoch uint32, seat attest.Seat) (*attest.Bundle, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, a.Root.Relays[0]+"/v1/ohttp", nil)
	if err != nil {
		return nil, err
	}
	message, err := forward(a.HTTP.Do, req, a.gatewayKey(uint8(gatewayEpoch)).Config(), ohttp.Plain, exchange.BundleRequest(seat))
	if err != nil {
		return nil, err
	}
	_, data, err := bhttp.ParseResponse(message)
	if err != nil {
		return nil, err
	}
	return attest.ParseBundle(data)
}
