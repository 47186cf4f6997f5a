package serve

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
)

// Links takes links and HTTP on one address until ctx ends, and then lets open
// HTTP requests finish. accept runs on a goroutine of its own for each connection
// that asks for a link, and owns it.
func Links(ctx context.Context, addr string, config *tls.Config, h http.Handler, accept func(*tls.Conn)) error {
	l, err := sock.Listen(ctx, addr)
	if err != nil {
		return err
	}
	return LinksOn(ctx, l, config, h, accept)
}

// LinksOn is Links on a listener from sock.Listen, which it closes.
func LinksOn(ctx context.Context, l net.Listener, config *tls.Config, h http.Handler, accept func(*tls.Conn)) error {
	defer l.Close()
	web := sock.NewHandoff(l.Addr())
	go sock.Serve(ctx, l, link.ServerConfig(config, "h2", "http/1.1"), func(conn *tls.Conn) {
		if slices.Contains(link.Names(config), conn.ConnectionState().NegotiatedProtocol) {
			mtls.Shrink(conn.ConnectionState())
			defer mtls.Recheck(ctx, conn, config)()
			accept(conn)
		} else {
			web.Give(conn)
		}
	})
	return on(ctx, web, nil, maxStreams(config), nil, stillAdmitted(config, h))
}
