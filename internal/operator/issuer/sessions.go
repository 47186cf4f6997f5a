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
	"larchmere.example/blindlot/internal/wire/problem"
)

// callIssuers returns peers that keep a session with each issuer that they call. A request for tokens makes
// four calls, and over HTTP/2 they would add a fifth to an issuer's CPU (journal/keepers.md). The caller must close the sessions.
func callIssuers(id *mtls.Identity, list func() []serve.Endpoint) peers {
	client := id.HTTPClient(mtls.Issuer)
	sessions := session.NewTransport(func() *http.Transport { return id.Transport(mtls.Peer{Role: mtls.Issuer}) })
	client.Transport = sessions
	return peers{client: client, sessions: sessions, list: list}
}

// listenToServers takes HTTP and sessions until ctx ends.
func (s *server) listenToServers(ctx context.Context, addr string, id *mtls.Identity, h http.Handler) error {
	config := fleetlog.PaceHandshakes(id.ServerConfig())
	config.NextProtos = []string{session.Protocol}
	sessions := &session.Server{
		Admit: config.VerifyConnection, Handler: h, Attend: func(*session.Caller) session.Listener { return noNotices{} },
		Answer: func(c *session.Caller, query []byte) ([]byte, error) {
			if mtls.PeerOf(*c.TLS()).Role != mtls.Issuer {
				return nil, problem.Forbidden
			}
			return s.answerAtOnce(query), nil
		},
	}
	return serve.Links(ctx, addr, config, h, func(conn *tls.Conn) { sessions.Accept(ctx, conn) })
}

// noNotices is the session.Listener of a server that takes only calls.
type noNotices struct{}

func (noNotices) Hear([]byte) error { return errors.New("an issuer takes no notices") }
func (noNotices) Leave()            {}
