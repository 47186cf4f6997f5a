// Package refusal is what an overloaded relay or issuer tells its callers, and how they read it.
package refusal

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// LoadField is on a view from a relay that is turning phones away, and on tokens from an issuer that has a queue.
	LoadField = "Blindlot-Load"
	// LoadHigh is its value.
	LoadHigh = "high"

	// MaxWait is the longest wait, in seconds, that a server may ask for. It says that no end is in sight.
	MaxWait = 31
	// firstAlert, plus the seconds to wait, is the description of the fatal TLS alert that refuses a
	// connection. None from here up is assigned, so any other client sees a handshake that failed.
	firstAlert = 224
)

var body = problem.From(problem.Overloaded).Body()

// Alert returns the TLS record that answers a ClientHello, and asks for a wait of some seconds.
func Alert(wait int) []byte {
	const alertRecord, fatal = 21, 2
	return []byte{alertRecord, 3, 3, 0, 2, fatal, byte(firstAlert + wait)}
}

// Write refuses a request, and asks for a wait of some seconds.
func Write(w http.ResponseWriter, wait int) {
	setFields(w.Header(), wait)
	w.WriteHeader(http.StatusServiceUnavailable)
	_, _ = w.Write(body) // a caller that has gone needs no error
}

func setFields(h http.Header, wait int) {
	h.Set("Content-Type", problem.ContentType)
	h.Set("Retry-After", strconv.Itoa(wait))
	h.Set(outer.TokenField, outer.Unspent)
}

// Response stands for a connection that a relay has refused, which cannot say how long to wait.
func Response(req *http.Request) *http.Response {
	resp := &http.Response{
		Status: "503 Service Unavailable", StatusCode: http.StatusServiceUnavailable, Header: http.Header{},
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)), Request: req,
	}
	setFields(resp.Header, 1)
	return resp
}

// RoundTrip sends a request. If its connection is refused with an Alert, it returns what Write would have sent.
func RoundTrip(via http.RoundTripper, req *http.Request) (*http.Response, error) {
	resp, err := via.RoundTrip(req)
	op, ok := errors.AsType[*net.OpError](err)
	if !ok || op.Op != "remote error" {
		return resp, err
	}
	// Package tls exports no type for an alert that it received.
	alert := op.Err.Error()
	for wait := range MaxWait + 1 {
		if alert == tls.AlertError(firstAlert+wait).Error() {
			resp = &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(body))}
			setFields(resp.Header, wait)
			return resp, nil
		}
	}
	return nil, err
}

// Wait reports whether a reply is a refusal for overload, and the wait that it asks for, up to MaxWait seconds.
// That is any 429, and a 503 with a Retry-After, whoever sent it.
func Wait(resp *http.Response) (wait time.Duration, refused bool) {
	if resp.StatusCode != http.StatusServiceUnavailable && resp.StatusCode != http.StatusTooManyRequests {
		return 0, false
	}
	wait, stated := retryAfter(resp.Header)
	return min(max(wait, 0), MaxWait*time.Second), stated || resp.StatusCode == http.StatusTooManyRequests
}

// retryAfter reads a number of seconds, or a date. A date counts from the server's own clock if that is given.
func retryAfter(h http.Header) (wait time.Duration, ok bool) {
	value := h.Get("Retry-After")
	seconds, err := strconv.ParseInt(value, 10, 32)
	if err == nil || errors.Is(err, strconv.ErrRange) {
		return time.Duration(seconds) * time.Second, true
	}
	then, err := http.ParseTime(value)
	if err != nil {
		return 0, false
	}
	if now, err := http.ParseTime(h.Get("Date")); err == nil {
		return then.Sub(now), true
	}
	return time.Until(then), true
}

// Patient is a transport for callers that are few and must get through, such as monitors.
// It sends a refused request again several times a second, until the request's context ends.
type Patient struct{ *http.Transport }

// RoundTrip implements http.RoundTripper.
func (p Patient) RoundTrip(req *http.Request) (*http.Response, error) {
	for {
		resp, err := RoundTrip(p.Transport, req)
		if err != nil {
			return nil, err
		}
		if _, refused := Wait(resp); !refused || req.Body != nil && req.GetBody == nil {
			return resp, nil
		}
		cause := problem.Read(resp)
		_ = resp.Body.Close()
		if err := sleep.For(req.Context(), 50*time.Millisecond+rand.N(200*time.Millisecond)); err != nil {
			return nil, errors.Join(cause, err)
		}
		if req = req.Clone(req.Context()); req.Body != nil {
			if req.Body, err = req.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}
