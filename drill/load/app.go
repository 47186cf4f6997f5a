package load

import (
	"context"
	"io"
	"math"
	"net/http"
	"net/url"
	"sync"

	"larchmere.example/blindlot/drill/light"
	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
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

func (a realApp) Prepare(ctx context.Context) { a.PrepareDraft(ctx, client.Question{}) }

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

// lightApp is the rest of each light phone. It gives them their tokens straight from the pool.
type lightApp struct{ g *Generator }

func (lightApp) Transport(ctx context.Context) (_ *lean.Transport, own bool) {
	s := sessionOf(ctx)
	return s.lean, !s.over.Load()
}

func (lightApp) Sending(ctx context.Context, r *lean.Request) {
	a := sessionOf(ctx).asking
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.replay.next {
		a.replay.next, a.replay.body = false, r.Body
		a.replay.request = &http.Request{URL: &url.URL{Host: r.Addr, Path: r.Path}, Header: r.Header()}
	}
}

// firstBatch is how many tokens the client asks for when it has none.
const firstBatch = 8

func (l lightApp) HasToken(ctx context.Context, m *manifest.Manifest) bool {
	a := sessionOf(ctx).asking
	if a == nil { // a refetch, to which no token is lent
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tokensLeft > 0 && l.g.tokens.has(m)
}

func (l lightApp) TakeToken(ctx context.Context, m *manifest.Manifest, visit light.Visit) (device.Token, error) {
	a, pool := sessionOf(ctx).asking, &l.g.tokens
	if visit != nil {
		return l.buy(ctx, a, m, visit)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tokensLeft--
	if taken := pool.take(pool.under(m), 1); len(taken) > 0 {
		return taken[0], nil
	}
	return device.Token{}, errNoToken
}

// buy fetches a batch for a phone that has no token. The phone keeps one, and the pool gets the rest.
func (l lightApp) buy(ctx context.Context, a *asking, m *manifest.Manifest, visit light.Visit) (device.Token, error) {
	via := lean.New(l.g.loop)
	via.Use(a.link)
	defer via.HangUp()
	tokens, err := l.g.tokens.buy(m.Token, firstBatch, func(header http.Header, body []byte) ([]byte, error) {
		return visit(ctx, via, header, body)
	})
	if err != nil {
		return device.Token{}, err
	}
	l.g.tokens.add(tokens[1:])
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tokensLeft = math.MaxInt
	return tokens[0], nil
}

var errNoToken = problem.New(problem.Unavailable, "the drill's pool has no token")
