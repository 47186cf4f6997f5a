package fabrictest

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strconv"
	"sync"

	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// RoundTrip implements http.RoundTripper.
func (f *Fabric) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Body != nil {
		defer req.Body.Close()
	}
	if trace := httptrace.ContextClientTrace(req.Context()); trace != nil && trace.WroteHeaders != nil {
		trace.WroteHeaders()
	}
	if f.Intercept != nil {
		if resp, err := f.Intercept(req); resp != nil || err != nil {
			return resp, err
		}
	}
	return f.Serve(req)
}

// Heartbeat gives the sender of a request a relay's sign of life.
func Heartbeat(req *http.Request) {
	if trace := httptrace.ContextClientTrace(req.Context()); trace != nil && trace.Got1xxResponse != nil {
		_ = trace.Got1xxResponse(http.StatusProcessing, nil) // The client takes any number.
	}
}

// Serve answers a request without Intercept. A host that is not a relay's own stands for the first relay.
func (f *Fabric) Serve(req *http.Request) (*http.Response, error) {
	if err := req.Context().Err(); err != nil {
		return nil, err
	}
	if req.URL.Path == token.RequestPath {
		if req.Header.Get("Expect") != "" {
			Heartbeat(req)
		}
		w := httptest.NewRecorder()
		world.Issue(w, req)
		return w.Result(), nil
	}
	if f.Stock && req.URL.Path == joint.GuardedPath {
		return Problem(problem.NotFound), nil
	}
	for _, l := range f.Ledgers {
		l.SetForgetful(f.NoLedger)
	}
	resp, err := f.send(req, f.Relays[max(0, slices.IndexFunc(f.Relays, func(s *world.Server) bool { return s.Name == req.URL.Host }))])
	if err == nil && f.Views != nil {
		err = f.replaceView(req, resp)
	}
	return resp, err
}

// send has the real relay answer a request. The phone hears nothing of the connection but its interim responses.
func (f *Fabric) send(req *http.Request, relay *world.Server) (*http.Response, error) {
	ctx, cancel := context.WithCancel(context.Background())
	out := req.Clone(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		Heartbeat(req)
		return nil
	}}))
	out.URL.Scheme, out.URL.Host, out.Host, out.RequestURI = "https", relay.Name, "", ""
	switch {
	case req.Method == http.MethodGet:
		out.URL.Path, out.Body = "/v1/view", nil
	case f.Stock:
		out.URL.Path, out.URL.RawQuery = outer.Path, ""
		for _, field := range []string{joint.Field, outer.HeartbeatField, "Expect"} {
			out.Header.Del(field)
		}
	}
	done := f.Wake(relay)
	end := sync.OnceFunc(func() {
		cancel()
		done()
	})
	stop := context.AfterFunc(req.Context(), end)
	resp, err := f.transport.RoundTrip(out)
	if err != nil {
		stop()
		end()
		return nil, causeOf(req, err)
	}
	resp.Request, resp.Body = req, &body{resp.Body, req, func() { stop(); end() }}
	return resp, nil
}

func causeOf(req *http.Request, err error) error {
	if ended := req.Context().Err(); ended != nil {
		return ended
	}
	return err
}

// A body keeps the servers at work until it has ended.
type body struct {
	io.ReadCloser
	req *http.Request
	end func()
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.end()
	}
	if err != nil && err != io.EOF { //nolint:errorlint // Only a bare io.EOF ends a body.
		err = causeOf(b.req, err)
	}
	return n, err
}

func (b *body) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}

// replaceView puts the view that the hook makes in the place of the relay's own.
func (f *Fabric) replaceView(req *http.Request, resp *http.Response) error {
	var (
		front    []byte
		rest     io.Reader = http.NoBody
		age      int
		ageField string
	)
	switch resp.Header.Get("Content-Type") {
	case view.ContentType:
		size, _ := strconv.ParseUint(req.FormValue("size"), 10, 64) // The relay has checked it.
		if front, age = f.Views(req.URL.Host, size); front == nil {
			return nil
		}
		ageField = "Age"
	case joint.ContentType:
		if front, age = f.Views(req.URL.Host, must(joint.ParseAsk(req.Header.Get(joint.Field))).Size); front == nil {
			return nil
		}
		honest := &http.Response{Header: resp.Header.Clone(), Body: resp.Body}
		if _, err := joint.TakeView(honest, ""); err != nil {
			resp.Body.Close()
			return err
		}
		front, rest, ageField = joint.AppendView(nil, front), honest.Body, joint.AgeField
	default:
		return nil
	}
	resp.Header.Set(ageField, strconv.Itoa(age))
	resp.Header.Del("Content-Length")
	resp.ContentLength = -1
	resp.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(front), rest), resp.Body}
	return nil
}
