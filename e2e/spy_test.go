package e2e

import (
	"bytes"
	"context"
	"encoding/pem"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

// A spy is a relay in front of a real one, which also holds the gateways' key.
// So it sees on the wire whether a phone sealed anything, and it can lie.
type spy struct {
	t      *testing.T
	fleet  *fleet
	server *httptest.Server
	next   http.Handler
	key    *ohttp.PrivateKey

	mu        sync.Mutex
	lies      lies
	questions map[[32]byte]int // by token
	// A test that runs one process at a time raises run before each. firstRun is the one that first sent each token, and reused those that another sent too.
	run      atomic.Int64
	firstRun map[[32]byte]int64
	reused   [][32]byte
}

// runKey gives a connection's run. A process sends nothing before its connection is accepted, so that holds even if it is killed.
type runKey struct{}

// lies replace the real relay's answers. Either may be nil.
type lies struct {
	view   func(r *http.Request) []byte
	bundle func(attest.Seat) []byte
}

func newSpy(t *testing.T, f *fleet) *spy {
	s := &spy{t: t, fleet: f, questions: map[[32]byte]int{}, firstRun: map[[32]byte]int64{}}
	s.key = keyInUse(f, keys.Gateway)
	relay, silent := must(url.Parse(f.root().Relays[0])), log.New(io.Discard, "", 0)
	s.next = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(relay) }, Transport: f.public().Transport, ErrorLog: silent,
	}
	s.server = httptest.NewUnstartedServer(s)
	s.server.Config.ErrorLog = silent
	s.server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, runKey{}, s.run.Load())
	}
	s.server.StartTLS()
	t.Cleanup(s.server.Close)
	return s
}

// phone returns a new device whose only relay is the spy.
func (s *spy) phone() *phone {
	cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.server.Certificate().Raw})
	return newPhone(s.t, s.fleet.Device()).with(map[string]any{
		"relays": []string{s.server.URL}, "tls_roots": s.fleet.root().TLSRoots + string(cert),
	})
}

func (s *spy) tell(l lies) { s.mu.Lock(); s.lies = l; s.mu.Unlock() }

func (s *spy) tokens() map[[32]byte]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.questions)
}

func (s *spy) note(token [32]byte, run int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.questions[token]++; s.questions[token] == 1 {
		s.firstRun[token] = run
	} else if s.firstRun[token] != run {
		s.reused = append(s.reused, token)
	}
}

func (s *spy) reusedTokens() [][32]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reused
}

func (s *spy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	lies := s.lies
	s.mu.Unlock()
	if r.URL.Path == "/v1/view" && lies.view != nil {
		w.Header().Set("Content-Type", view.ContentType)
		w.Write(lies.view(r))
		return
	}
	if lies.view != nil {
		r.Header.Del(joint.Field) // or the real relay would send its honest view beside the reply
	}
	if mode, isOHTTP := outer.ModeOf(r.Header.Get("Content-Type")); isOHTTP {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return // the phone was killed
		}
		opener := ohttp.NewRequestOpener(func(uint8) *ohttp.PrivateKey { return s.key }, mode)
		request, _ := opener.Append(nil, body, true)
		switch head, content, _ := bhttp.ParseRequest(request); {
		case head.Path == exchange.PartPath, head.Path == exchange.MessagePath && head.Header.Get("authorization") == "":
			// Neither a part nor a bare resume lets a node open anything.
		case head.Path != exchange.BundlePath: // counts what does not open, too
			tok, _ := redeem.ParseAuthorization(head.Header.Get("authorization"))
			s.note(tok.Digest(), r.Context().Value(runKey{}).(int64))
		case lies.bundle != nil:
			w.Header().Set("Content-Type", mode.ResponseType())
			w.Write(must(must(opener.Response()).Append(nil, exchange.BundleReply(lies.bundle(must(replies.ParseSeat(content)))), true)))
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	s.next.ServeHTTP(w, r)
}

// wantRefusal checks that a phone refuses on trust grounds, for that reason,
// and that no question leaves it.
func (s *spy) wantRefusal(p *phone, reason view.Reason) {
	s.t.Helper()
	before := s.tokens()
	wantFailure(s.t, run(p.args("a private question")...), 3, string(reason))
	if !maps.Equal(before, s.tokens()) {
		s.t.Error("a question was sealed and sent")
	}
}
