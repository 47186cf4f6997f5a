// Package direct speaks to relays without the client, for what that would never do: it reads the whole log, and
// sends a question with any token and any damage.
package direct

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// Exchange makes a POST, or a GET if there is no body, and returns the response's body if that is a success.
func Exchange(ctx context.Context, via http.RoundTripper, url string, header http.Header, body []byte) ([]byte, error) {
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header = header
	header.Set("User-Agent", transport.UserAgent)
	resp, err := via.RoundTrip(req)
	if _, replaced := errors.AsType[transport.Replaced](err); replaced && body == nil {
		resp, err = via.RoundTrip(req) // A phone's transport leaves this to its caller.
	}
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("status %d: %w", resp.StatusCode, problem.Read(resp))
	}
	return io.ReadAll(resp.Body)
}

// getLimit bounds each Get.
const getLimit = 10 * time.Second

// Get is Exchange for a GET.
func Get(ctx context.Context, via http.RoundTripper, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, getLimit)
	defer cancel()
	return Exchange(ctx, via, url, http.Header{}, nil)
}

// A Route leads through one relay to the gateways of a view.
type Route struct {
	Via   http.RoundTripper
	Relay string
	View  *view.Verified
}

// A Question has been sealed, and may be sent once.
type Question struct {
	// Attempt lacks only its time and its error.
	Attempt record.Attempt

	route  Route
	sealed *seal.Question
}

// Seal verifies a seat's bundle as a new device would, and seals a plain question to it.
func (r Route) Seal(ctx context.Context, seat attest.Seat, paid token.Token, body []byte) (*Question, error) {
	bundle, err := r.post(ctx, ohttp.Plain, exchange.BundleRequest(seat), Whole)
	if err != nil {
		return nil, err
	}
	to, err := r.View.Admit(seat, bundle, time.Now())
	if err != nil {
		return nil, err
	}
	tree, key := r.View.Checkpoint(), to.KeyID()
	q := &Question{route: r, sealed: seal.NewQuestion(seat), Attempt: record.Attempt{
		Seat: uint32(seat), Measurement: to.Measurement(), Token: paid.Digest(), Outcomes: 1,
		Checkpoint: record.Checkpoint{Size: tree.Size, Root: tree.Root}, Key: binary.BigEndian.Uint64(key[:]),
	}}
	head := &bhttp.Request{Method: http.MethodPost, Scheme: "https", Authority: "node.invalid", Path: exchange.AskPath}
	_, err = q.sealed.Seal(to, paid, seal.Request{Head: head, Body: body}, time.Now())
	return q, err
}

// Whole does no damage.
func Whole(body []byte) []byte { return body }

// Send sends the question with damage done on the way, and returns its answer.
func (q *Question) Send(ctx context.Context, damage func([]byte) []byte) ([]byte, error) {
	message := q.sealed.Ask(false)
	sealed, err := q.route.post(ctx, ohttp.Chunked, message.Bytes(), damage)
	if err != nil {
		return nil, err
	}
	chunks, err := message.Opener().Open(sealed, true)
	if q.Attempt.Started = len(chunks) > 0; err != nil {
		return nil, err
	}
	var response []byte
	for _, c := range chunks {
		if c.Failure != nil {
			return nil, c.Failure
		}
		response = append(response, c.Content...)
	}
	return contentOf(response)
}

// post sends a binary HTTP request to a gateway, and returns the content of a 200 reply.
func (r Route) post(ctx context.Context, mode ohttp.Mode, request []byte, damage func([]byte) []byte) ([]byte, error) {
	key, err := ohttp.ParseKeyConfig(r.View.Manifest().Gateway.Config)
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
	sealed, err := Exchange(ctx, r.Via, r.Relay+exchange.OHTTPPath, http.Header{"Content-Type": {mode.RequestType()}}, damage(body))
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
