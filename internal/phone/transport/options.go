package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"

	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// Options say how one request should travel. They never change what it means, so any other
// [http.RoundTripper] may ignore them. The zero value is TLS over TCP, on a kept connection if there is one.
type Options struct {
	// QUIC says that the server may be a Blindlot relay. The request then goes over QUIC, unless a TCP connection
	// is idle. It may travel as early data, so it must be harmless to repeat.
	QUIC bool
	// Urgent is QUIC for a request that a user is waiting for. A new connection then spends a ticket and
	// some padding to save round trips.
	Urgent bool
	// Fresh asks for a new connection, because the kept ones are in doubt. All idle ones are closed.
	Fresh bool
	// AcceptPush lets the view that a relay pushes during a handshake answer this urgent request for a view, a round trip
	// sooner. That view has no consistency proof. See [Pushed].
	AcceptPush bool
	// ReplySize is about how many bytes the start of the response will have, such as a view and a bundle. A new QUIC
	// connection leaves room for that much in its first round trip. Zero stands for those of a large fleet.
	ReplySize int
	// Priority is stated in a new connection's hello, which an overloaded relay reads before the handshake. The network sees it too.
	Priority refusal.Priority

	// Sent is called once the request has its place on a connection, ahead of any that is made later.
	Sent func()
	// Heartbeat is called for each sign of life from the server before its response: a handshake, and from a
	// Blindlot relay an interim response every [timing.RelayHeartbeat], during the upload too. It must not block.
	Heartbeat func()
	// Dialed is called when a new TCP connection opens. A proxy or VPN close to the phone may have accepted it,
	// so it shows that the network is up, and not how far away the server is. It must not block.
	Dialed func()
	// Arrived is told of the bytes that reach a TCP socket while the response is awaited or read. TLS lets none
	// of a record be read until it is whole, which takes seconds on a slow link. It must not block.
	Arrived func(bytes int)
}

type optionsKey struct{}

// With returns req with options. It shares req's header, and may add to it.
// Sent and Heartbeat also work through an [http.Transport].
func With(req *http.Request, o Options) *http.Request {
	trace := new(httptrace.ClientTrace)
	trace.WroteHeaders = o.Sent
	if o.Heartbeat != nil {
		req.Header.Set(outer.HeartbeatField, outer.Heartbeat)
		trace.GotConn = func(conn httptrace.GotConnInfo) {
			if !conn.Reused {
				o.Heartbeat()
			}
		}
		trace.Got1xxResponse = func(int, textproto.MIMEHeader) error {
			o.Heartbeat()
			return nil
		}
	}
	ctx := context.WithValue(req.Context(), optionsKey{}, o)
	return req.WithContext(httptrace.WithClientTrace(ctx, trace))
}

// pushedField marks a response that was made from a pushed view.
const pushedField = "Blindlot-Pushed"

// Pushed reports whether resp holds a pushed view, which was made without seeing the request.
func Pushed(resp *http.Response) bool { return resp.Header.Get(pushedField) != "" }

// Replaced is the failure of a request whose connection proved useless: a kept one that its server had closed, or QUIC on a
// network that drops or throttles UDP. It says nothing against the server, which may be working on the request.
type Replaced struct {
	error
	// ByTCP says that a TCP connection to the server is ready, and that the next copy should keep off QUIC.
	ByTCP bool
}

// unsent is a failure before any byte of the request left the device.
type unsent struct{ error }

func (u unsent) Unwrap() error { return u.error }

// Unsent reports whether a RoundTrip's error shows that nothing of the request left the device.
// It also knows the errors of an [http.Transport] that could not dial.
func Unsent(err error) bool {
	if _, ok := errors.AsType[unsent](err); ok {
		return true
	}
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}
