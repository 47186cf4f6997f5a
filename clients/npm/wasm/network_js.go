package main

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"syscall"
	"syscall/js"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/wire/outer"
)

// A source reads a Source: the body of a response, or a socket.
type source struct {
	from   js.Value
	unread []byte
}

func (s *source) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		piece, err := await(context.Background(), s.from.Call("read"))
		if err != nil {
			return 0, err
		}
		if piece.IsUndefined() {
			return 0, io.EOF
		}
		s.unread = goBytes(piece)
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// Close also ends a Read.
func (s *source) Close() error {
	s.from.Call("close")
	return nil
}

// fetchTransport is the transport in a browser, which does the TLS and keeps the connections itself.
type fetchTransport struct{ host js.Value }

// HearsNoHeartbeats keeps the client from taking a long upload for a dead relay.
func (fetchTransport) HearsNoHeartbeats() {}

func (t fetchTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, body := req.Context(), js.Null()
	if req.Body != nil {
		defer req.Body.Close()
		data := make([]byte, req.ContentLength) // the client always states it
		if _, err := io.ReadFull(req.Body, data); err != nil {
			return nil, err
		}
		body = jsBytes(data)
	}
	// A page sees no interim response, and some browsers would ask leave for a User-Agent with a preflight.
	header := req.Header.Clone()
	for _, name := range []string{"Expect", outer.HeartbeatField, "User-Agent"} {
		header.Del(name)
	}
	response := &source{from: t.host.Call("send", req.Method, req.URL.String(), jsFields(header), body)}
	context.AfterFunc(ctx, func() { response.Close() }) // the client ends each request's context
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.WroteHeaders != nil {
		trace.WroteHeaders()
	}
	head, err := await(ctx, response.from.Get("head"))
	if err != nil && js.Global().Get("navigator").Get("onLine").Truthy() {
		return nil, errors.Join(question.ErrNoReply, err) // A browser does not say why, and an overloaded relay resets connections.
	} else if err != nil {
		return nil, errors.Join(syscall.ENETDOWN, err)
	}
	return &http.Response{StatusCode: head.Get("status").Int(), Header: goFields(head.Get("headers")), Body: response, ContentLength: -1, Request: req}, nil
}

// socketTransport is the transport under Node.js. Go does the TLS over plain sockets, so the trust root's authorities
// are followed, and relays' heartbeats are heard.
func socketTransport(cfg *blindlot.Config, host js.Value) http.RoundTripper {
	for i := range host.Get("proxies").Length() {
		variable := host.Get("proxies").Index(i)
		_ = os.Setenv(variable.Index(0).String(), variable.Index(1).String()) // what came from an environment is valid in one
	}
	public := x509.NewCertPool()
	public.AppendCertsFromPEM([]byte(host.Get("publicRoots").String()))
	x509.SetFallbackRoots(public)
	transport := cfg.NewTransport()
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, host, addr)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err} // so the client knows that nothing was sent
		}
		return conn, nil
	}
	return transport
}

// A socket is a Socket of the host's.
type socket struct{ source }

func (s *socket) Write(p []byte) (int, error) {
	if _, err := await(context.Background(), s.from.Call("write", jsBytes(p))); err != nil {
		return 0, err
	}
	return len(p), nil
}

// dial joins a socket to a pipe, which has the deadlines that TLS needs.
func dial(ctx context.Context, host js.Value, addr string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	s := &socket{source{from: host.Call("dial", name, port)}}
	if _, err := await(ctx, s.from.Get("connected")); err != nil {
		s.Close()
		return nil, err
	}
	near, far := net.Pipe()
	// net/http hears of a failure as the end of the pipe, and knows from TLS and HTTP whether that cut anything short.
	go func() {
		defer far.Close()
		_, _ = io.Copy(far, s)
	}()
	go func() {
		defer s.Close()
		_, _ = io.Copy(s, far)
	}()
	return near, nil
}
