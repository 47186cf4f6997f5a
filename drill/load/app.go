package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// An app is what a running phone has: the real client, or a light phone.
type app interface {
	Prepare(ctx context.Context)
	Refresh(ctx context.Context) error
	// Ask passes an answer to deliver as it comes, and returns nil only if it was whole. An error from deliver ends it.
	Ask(ctx context.Context, q client.Question, deliver func([]byte) error) error
	Close() error
}

type realApp struct{ *client.Client }

var readBuffers = sync.Pool{New: func() any { return new([2 << 10]byte) }}

func (a realApp) Ask(ctx context.Context, q client.Question, deliver func([]byte) error) error {
	stream, err := a.Stream(ctx, q)
	if err != nil {
		return err
	}
	defer stream.Close()
	buf := readBuffers.Get().(*[2 << 10]byte)
	defer readBuffers.Put(buf)
	for {
		n, err := stream.Read(buf[:])
		if wrong := deliver(buf[:n]); wrong != nil {
			return wrong
		}
		if err == io.EOF { //nolint:errorlint // only a bare io.EOF says that the answer is whole
			return nil
		} else if err != nil {
			return err
		}
	}
}

// lightWallet gives light phones their tokens straight from the pool.
type lightWallet struct{ g *Generator }

// firstBatch is how many tokens the client asks for when it has none.
const firstBatch = 8

func (w lightWallet) Has(ctx context.Context) bool {
	a := sessionOf(ctx).asking
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tokensLeft > 0 && w.g.tokens.has()
}

func (w lightWallet) Take(ctx context.Context) (token.Token, error) {
	a, bought := sessionOf(ctx).asking, !w.Has(ctx)
	if bought {
		if err := w.g.tokens.fetch(ctx, a.transport, firstBatch); err != nil {
			return token.Token{}, err
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tokensLeft--
	if bought {
		a.tokensLeft = math.MaxInt
	}
	return w.g.takeToken()
}

var errNoToken = problem.New(problem.Unavailable, "the drill's pool has no token")

// trustServers verifies each relay's and issuer's certificate once, and then trusts it as it stands.
// That spares each of a light phone's handshakes one signature. A server that is down is verified every time.
func (g *Generator) trustServers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	servers := slices.Concat(g.Root.Relays, g.Root.Issuers)
	certificates := make([]*x509.Certificate, len(servers))
	var dialling sync.WaitGroup
	for i, server := range servers {
		dialling.Go(func() {
			dialer := tls.Dialer{Config: &tls.Config{RootCAs: g.authorities}}
			if conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(server, "https://")); err == nil {
				certificates[i] = conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
				_ = conn.Close()
			}
		})
	}
	dialling.Wait()
	for _, c := range certificates {
		if c != nil {
			g.authorities.AddCert(c)
		}
	}
}
