package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// A tcpConn is the part of a Conn that speaks HTTP/1.1 over TLS, which net/http does. It carries one request at a time.
type tcpConn struct {
	net.Conn // the socket
	sessions sessions
	http     *http.ClientConn
	// arrived is Options.Arrived of the request that it carries.
	arrived atomic.Pointer[func(int)]
	// reading holds a value while the socket is being read, and ended is closed once net/http has given the connection up.
	reading, ended chan struct{}
}

// Read is the socket's, below TLS.
func (c *tcpConn) Read(p []byte) (int, error) {
	c.reading <- struct{}{}
	n, err := c.Conn.Read(p)
	isDone(c.reading) // which takes the value back, unless a response's end has
	if arrived := c.arrived.Load(); n > 0 && arrived != nil && *arrived != nil {
		(*arrived)(n)
	}
	return n, err
}

// openTCP makes c's handshakes, through the target's proxy if it has one, and closes c if that fails. It dials unless it is given
// a socket, and then calls dialed. It offers no ticket, which over TCP would save no round trip.
func (t *Transport) openTCP(ctx context.Context, c *Conn, to target, socket net.Conn, dialed func()) error {
	ctx, cancel := context.WithTimeout(ctx, connectTime)
	defer cancel()
	tcp, standard := c.tcp, NewStandard(nil)
	tcp.reading, tcp.ended = make(chan struct{}, 1), make(chan struct{})
	end := sync.OnceFunc(func() { close(tcp.ended) })
	standard.Proxy, standard.MaxResponseHeaderBytes = http.ProxyURL(to.proxy), maxHead
	standard.TLSClientConfig = tcp.sessions.tlsConfig(t, c, to.host, nil)
	if to.relay && t.hasTicket(to.host) {
		standard.TLSClientConfig.CurvePreferences = cheapestCurve
	}
	if to.priority == refusal.Begun {
		standard.TLSClientConfig.NextProtos = append(standard.TLSClientConfig.NextProtos, refusal.BegunProtocol)
	}
	standard.DialContext = func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
		if socket == nil {
			if socket, err = t.config.Dial(ctx, network, addr); err != nil {
				return nil, err
			}
		}
		dialed()
		tcp.Conn = socket
		return tcp, c.setSocket(socket)
	}
	if to.proxy != nil && to.proxy.Scheme == "https" { // The system's authorities certify a proxy, and not the fleet's.
		standard.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := standard.DialContext(ctx, network, addr)
			return tls.Client(socket, &tls.Config{ServerName: to.proxy.Hostname(), MinVersion: tls.VersionTLS12}), err
		}
	}
	var err error
	if tcp.http, err = standard.NewClientConn(ctx, "https", to.addr); err != nil {
		c.Close()
		return err
	}
	tcp.http.SetStateHook(func(conn *http.ClientConn) {
		if conn.Err() != nil {
			c.retire()
			end()
		}
	})
	return nil
}

// overTCP sends r over c, and stops being its user once the response has ended.
func (c *Conn) overTCP(r *request) (*http.Response, error) {
	var answered atomic.Bool
	req := r.Clone(httptrace.WithClientTrace(r.ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answered.Store(true) }}))
	req.Header = r.fields()
	r.left.Store(true)
	c.tcp.arrived.Store(&r.options.Arrived)
	resp, err := c.tcp.http.RoundTrip(req)
	body := &tcpBody{conn: c}
	switch {
	case err != nil:
		if body.end(false); !answered.Load() {
			err = unanswered{err}
		}
		return nil, err
	case resp.StatusCode == http.StatusSwitchingProtocols:
		body.end(false)
		return nil, errUpgraded
	case resp.Close:
		c.retire()
	}
	if resp.Header.Del(pushedField); resp.Body == http.NoBody {
		body.end(true)
	} else {
		body.from, resp.Body = resp.Body, body
	}
	return resp, nil
}

// A tcpBody is a response's. Its connection serves another request only if it is read to its end.
type tcpBody struct {
	from  io.ReadCloser
	conn  *Conn
	ended sync.Once
}

func (b *tcpBody) Read(p []byte) (int, error) {
	n, err := b.from.Read(p)
	if err != nil {
		b.end(err == io.EOF)
	}
	return n, err
}

func (b *tcpBody) Close() error {
	b.end(false)
	return b.from.Close()
}

func (b *tcpBody) end(whole bool) {
	b.ended.Do(func() {
		if b.conn.tcp.arrived.Store(nil); !whole {
			b.conn.Close()
		} else {
			select { // net/http reads the socket again only if no bytes have followed the response. Those would pass for the next one.
			case <-b.conn.tcp.reading:
			case <-b.conn.tcp.ended:
			}
		}
		b.conn.leave()
	})
}
