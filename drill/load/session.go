package load

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/token"
)

// A session is one use of a phone: a question with its Prepare, or a refresh. It has the shipped
// transport over a link of its own, so that one question's bad habits do not touch another's.
// It travels in the context of the client's calls, which is how the network and the watcher find it.
type session struct {
	g      *Generator
	phone  *phone
	asking *asking // if it is a question

	pool      *keptPool
	link      *link.Link
	transport *transport.Transport // of a real client
	lean      *lean.Transport      // of a light phone

	received atomic.Int64 // bytes in the bodies of replies
	over     atomic.Bool
}

type sessionKey struct{}

// context also makes the session its phone's latest.
func (s *session) context() context.Context {
	s.phone.latest.Store(s)
	return context.WithValue(context.Background(), sessionKey{}, s)
}

func sessionOf(ctx context.Context) *session {
	s, _ := ctx.Value(sessionKey{}).(*session)
	return s
}

// open gives the session what its device would have kept: a warm one the ticket that another's
// answer left, and the connection too unless q needs a new one. A cold one has neither.
func (s *session) open(q workload.Question) {
	s.pool = s.g.pools[q.Link]
	var k kept
	if q.State == workload.Warm {
		k = s.pool.take()
	}
	if q.NewConnection {
		k.closeConns()
	}
	if k.link == nil {
		k.link = s.pool.newLink()
	}
	if s.phone.light {
		s.openLean(k)
		return
	}
	s.link, s.transport = k.link, s.g.newTransport(k.link)
	s.transport.Adopt(k.Kept)
	if a := s.asking; a != nil {
		a.record.Ticket, a.record.Connected = len(k.Tickets) > 0, slices.ContainsFunc(k.Conns, (*transport.Conn).Idle)
	}
}

func (s *session) openLean(k kept) {
	s.link, s.lean = k.link, k.lean
	if s.lean == nil {
		s.lean = lean.New(s.g.loop)
		s.lean.Shortcut = s.g.shortcut
	}
	s.lean.Use(s.link)
}

// end closes the session's network, and passes what that has kept to a later session. After a failure
// it passes only a ticket and what goes with it: to drop those would make the pool add to an overload.
func (s *session) end(succeeded bool) {
	s.over.Store(true)
	passOn := func(k kept, hasTicket bool) {
		// A share of light phones has one real one, which records the warm state.
		if s.link.Working() && (succeeded || hasTicket) && s.phone.light == s.g.Share.Light() {
			s.pool.put(k)
		} else {
			k.closeConns()
		}
	}
	if s.lean != nil {
		s.g.loop.Post(func() { passOn(kept{link: s.link, lean: s.lean}, s.lean.PassOn()) })
		return
	}
	time.AfterFunc(settle, func() {
		k := kept{link: s.link, Kept: s.transport.Release()}
		s.transport.Close()
		passOn(k, len(k.Tickets) > 0)
	})
}

// settle lets a request's goroutines put its connection away after the app has read the last byte.
const settle = 20 * time.Millisecond

// mayBuyTokens reports whether a visit to an issuer is for the session itself, and not a refill that could wait.
func (s *session) mayBuyTokens(ctx context.Context) bool {
	if s.over.Load() || s.asking == nil {
		return !s.over.Load()
	}
	st, err := device.Read(ctx, &s.phone.storage)
	if err != nil {
		return false
	}
	// A token that was lent under another key than that of the phone's view is of no use to it.
	if memory, err := view.ParseMemory(st.Trust.Memory); err == nil {
		if last, err := memory.Recall(s.g.Root); err == nil {
			return wallet.Usable(&st.Wallet, last.Manifest(), pool.Tag{}) == 0
		}
	}
	return len(st.Wallet.Tokens) == 0
}

var errOff = &net.OpError{Op: "dial", Net: "link", Err: errors.New("the simulated phone has been put away")}

func (s *session) roundTrip(req *http.Request) (*http.Response, error) {
	if s == nil || s.over.Load() {
		if req.Body != nil {
			_ = req.Body.Close()
		}
		return nil, errOff
	}
	if s.asking != nil && req.Body != nil {
		req = s.asking.inspect(req)
	}
	resp, err := s.transport.RoundTrip(req)
	switch {
	case err != nil:
	case req.URL.Path == token.RequestPath && resp.StatusCode < http.StatusMultipleChoices:
		s.g.tokens.noteIssued(int(resp.ContentLength) / token.ModulusSize)
	case s.asking == nil:
		resp.Body = countedBody{resp.Body, &s.received}
	}
	return resp, err
}

type countedBody struct {
	io.ReadCloser
	bytes *atomic.Int64
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes.Add(int64(n))
	return n, err
}

// sessionTransport sends each request through the transport of its context's session.
type sessionTransport struct{}

func (sessionTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	return sessionOf(req.Context()).roundTrip(req)
}

// A phoneNetwork is what a client is given for a transport. An adversary may stand in its RoundTripper.
type phoneNetwork struct {
	http.RoundTripper
	phone *phone
}

func (n *phoneNetwork) Connected(u *url.URL) bool {
	s := n.phone.latest.Load()
	return s != nil && !s.over.Load() && s.transport.Connected(u)
}

func (n *phoneNetwork) Trips() *transport.Trips {
	s := n.phone.latest.Load()
	if s == nil {
		return new(transport.Trips)
	}
	return s.transport.Trips()
}

func (n *phoneNetwork) Connect(ctx context.Context, u *url.URL) error {
	s := sessionOf(ctx)
	if s == nil || s.over.Load() {
		return errOff
	}
	return s.transport.Connect(ctx, u)
}

// NetworkChanged and Close have nothing to do: the app is never told of a change, and each session closes its own transport.
func (n *phoneNetwork) NetworkChanged() {}
func (n *phoneNetwork) Close()          {}
