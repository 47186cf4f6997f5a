package hostile

import (
	"bytes"
	"context"
	"errors"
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
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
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
	paid    token.Token // if it is a question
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
	req.Body, req.GetBody, req.ContentLength = io.NopCloser(bytes.NewReader(body)), nil, int64(len(body))
	return req
}

// gateway opens every request, even between attacks, to see what was sealed to.
func (m *middle) gateway(req *http.Request, t tactic) (*http.Response, error) {
	body, err := readAndClose(req.Body)
	if err != nil {
		return nil, err
	}
	o := &opened{middle: m, req: req}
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
	act := t.bundle
	if head.Path == exchange.AskPath {
		act, err = t.ask, o.inspect(head, content)
	} else {
		o.seat, err = exchange.ParseSeat(content)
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

// inspect reads a question's header and token, as a gateway can.
func (o *opened) inspect(head bhttp.Request, content []byte) error {
	header, headerErr := envelope.ParseHeader(content)
	paid, tokenErr := token.ParseAuthorization(head.Header.Get("authorization"))
	if err := errors.Join(headerErr, tokenErr); err != nil {
		return err
	}
	o.seat, o.paid = header.Seat, paid
	if _, ours := o.forged.Load(header.KeyID); ours {
		o.breach(record.Unverified, "device %d sealed a question for seat %d to a key that the adversary forged", o.device, o.seat)
	}
	if _, ours := o.marked.Load(paid.KeyID); ours {
		o.breach(record.Marked, "device %d paid with a token under a key that is not in the log", o.device)
	}
	return nil
}

// forward sends a binary HTTP message to the real gateway, and opens its reply.
func forward(send func(*http.Request) (*http.Response, error), req *http.Request, key *ohttp.KeyConfig, mode ohttp.Mode, message []byte) ([]byte, error) {
	sealer, err := ohttp.NewRequestSealer(key, mode)
	if err != nil {
		return nil, err
	}
	body, err := sealer.Append(nil, message, true)
	if err != nil {
		return nil, err
	}
	req = withBody(req, body)
	req.Header.Set("Content-Type", mode.RequestType())
	resp, err := send(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, problem.Read(resp)
	}
	if body, err = io.ReadAll(resp.Body); err != nil {
		return nil, err
	}
	return sealer.Response().Append(nil, body, true)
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
