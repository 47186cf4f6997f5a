package serve

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
)

// Links takes links and HTTP on one address until ctx ends, and then lets open
// HTTP requests finish. accept runs on a goroutine of its own for each connection
// that asks for a link, and owns it.
func Links(ctx context.Context, addr string, config *tls.Config, h http.Handler, accept func(*tls.Conn)) error {
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return err
	}
	return Split(ctx, l, link.ServerConfig(config, "h2", "http/1.1"), nil, h, func(conn *tls.Conn) bool {
		isLink := conn.ConnectionState().NegotiatedProtocol == link.Protocol
		if isLink {
			accept(conn)
		}
		return isLink
	})
}

// Split offers each TLS connection on l to take, on a goroutine of its own, and
// serves h on those that it declines. When ctx ends it lets h's requests finish.
// A public listener has a crowd, to which take adds the connections that it keeps.
func Split(ctx context.Context, l net.Listener, config *tls.Config, crowd *Crowd, h http.Handler, take func(*tls.Conn) bool) error {
	defer l.Close()
	web := sock.NewHandoff(l.Addr())
	go sock.Serve(ctx, crowd.limit(l), config, func(conn *tls.Conn) {
		if !take(conn) {
			web.Give(conn)
		}
	})
	return on(ctx, web, nil, maxStreams(config), crowd, h)
}
