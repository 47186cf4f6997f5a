package proxy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/openai"
	"larchmere.example/blindlot/internal/phone/traced"
	"larchmere.example/blindlot/internal/wire/chat"
)

// ask puts a question to the client, and passes on its answer.
func (p *proxy) ask(w http.ResponseWriter, r *http.Request) {
	id := "req_" + rand.Text()
	w.Header().Set("X-Request-Id", id)
	body, err := openai.ReadBody(r, blindlot.MaxQuestion)
	if err == nil && losesLaterRounds(r.Header, body) {
		err = errOldRunTools
	}
	ctx := r.Context()
	if err == nil && isTranscription(r) {
		ctx, err = withTranscription(ctx, r.Header, body)
	}
	mayStream := !crossesHTTP10(r)
	out := newEvents(w, func() bool { return mayStream && wantsStream(body) })
	defer out.stop()
	if err != nil {
		code := blindlot.Rejected
		if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
			code = blindlot.TooLarge
		}
		fail(out, &blindlot.Error{Code: code, Err: err})
		return
	}
	takeTurn(r, body)
	delivery := new(client.Delivery)
	ctx = context.WithValue(context.WithValue(ctx, client.AttendedKey{}, true), client.DeliveryKey{}, delivery)
	defer watchDelivery(r, delivery)
	var trace blindlot.Trace
	question := r.Clone(blindlot.WithTrace(ctx, &trace))
	// The client sends no header on. These two would have it unzip the body again, and answer an SDK in the proxy's place.
	question.Header.Del("Content-Encoding")
	question.Header.Del("X-Stainless-Retry-Count")
	question.Body, question.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	resp, err := p.client.RoundTrip(question)
	timing := traced.ServerTiming(trace)
	out.setHeader("Server-Timing", timing)
	if err != nil {
		fail(out, err)
		return
	}
	defer resp.Body.Close()
	if details, ok := blindlot.DetailsOf(resp); ok {
		p.receipts.keep(id, details, timing)
		out.setHeader("Blindlot-Seat", strconv.FormatUint(uint64(details.Seat), 10))
		out.setHeader("Blindlot-Measurement", details.Measurement)
		if details.Advice != "" {
			out.setHeader("Blindlot-Advice", details.Advice)
			p.advised.Do(func() {
				fmt.Fprintln(cmp.Or(p.Notices, io.Discard), "Requests are waiting in a queue, since", details.Advice)
			})
		}
		if details.Pool != "" {
			out.setHeader("Blindlot-Pool", details.Pool)
		}
	}
	isEvents := resp.StatusCode == http.StatusOK && strings.HasPrefix(resp.Header.Get("Content-Type"), chat.StreamType)
	if isEvents && mayStream {
		if err := out.copy(resp.Body, losesLateErrors(r.Header)); err != nil {
			fail(out, err)
		}
		return
	}
	// Nothing leaves until the answer is whole, so a broken one becomes a plain error.
	answer, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, blindlot.MaxAnswer))
	switch {
	case err != nil:
		fail(out, err)
	case isEvents:
		writeWhole(w, http.StatusOK, chat.StreamType, answer)
	default:
		out.end(resp.StatusCode, answer)
	}
}

func wantsStream(body []byte) bool {
	var request struct {
		Stream bool `json:"stream"`
	}
	return chat.Decode(body, &request) == nil && request.Stream
}

func fail(out *events, err error) {
	code := blindlot.CodeOf(err)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		code = blindlot.TooLarge
	}
	status := http.StatusServiceUnavailable
	switch code {
	case blindlot.Rejected:
		status = http.StatusBadRequest
	case blindlot.UnknownModel:
		status = http.StatusNotFound
	case blindlot.TooLarge:
		status = http.StatusRequestEntityTooLarge
	case blindlot.Truncated, blindlot.EmptyAnswer, blindlot.ModelFailed:
		status = http.StatusUnprocessableEntity
	case blindlot.Unauthorized:
		status = http.StatusUnauthorized
	case blindlot.Barred:
		status = http.StatusForbidden
	case blindlot.QuotaExceeded:
		status = http.StatusTooManyRequests
	case blindlot.StorageFailed, blindlot.InvalidConfig:
		status = http.StatusInternalServerError
	default:
		if code.Refusal() {
			status = http.StatusBadGateway
		}
	}
	// The client has already tried for as long as is useful. An SDK that retries anyway wins no new draw.
	// A caller that is still there sees "canceled" only when the proxy stops.
	out.setHeader("X-Should-Retry", strconv.FormatBool(code == blindlot.Interrupted || code == blindlot.Canceled))
	out.end(status, openai.ErrorBody(string(code), err.Error()))
}
