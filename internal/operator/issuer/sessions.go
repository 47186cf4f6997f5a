package issuer

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"

	fleetlog "larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
)

// callIssuers returns a client that keeps a session with each issuer that it calls. A request for tokens makes
// four calls, and over HTTP/2 they would add a tenth to an issuer's CPU (journal/keepers.md).
func callIssuers(id *mtls.Identity) (_ *http.Client, hangUp func()) {
	client := id.HTTPClient(mtls.Issuer)
	sessions := session.NewTransport(func() *http.Transport { return id.Transport(mtls.Peer{Role: mtls.Issuer}) })
	client.Transport = sessions
	return client, sessions.Close
}

// listenToServers takes HTTP and sessions until ctx ends.
func listenToServers(ctx context.Context, addr string, id *mtls.Identity, h http.Handler) error {
	config := fleetlog.PaceHandshakes(id.ServerConfig())
	config.NextProtos = []string{session.Protocol}
	sessions := &session.Server{Admit: config.VerifyConnection, Handler: h, Attend: func(*session.Caller) session.Listener { return noNotices{} }}
	return serve.Links(ctx, addr, config, h, func(conn *tls.Conn) { sessions.Accept(ctx, conn) })
}

// noNotices is the session.Listener of a server that takes only calls.
type noNotices struct{}

func (noNotices) Hear([]byte) error { return errors.New("an issuer takes no notices") }
func (noNotices) Leave()            {}
