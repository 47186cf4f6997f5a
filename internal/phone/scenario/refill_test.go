package scenario

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

func TestOnlyADeviceThatRefillsOftenKeepsItsIssuersConnection(t *testing.T) {
	f := fabrictest.New(t, 4)
	server := f.Listen()
	t.Cleanup(server.Close)
	var (
		mu      sync.Mutex
		closing []bool
		seen    = map[string]bool{}
	)
	issuer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		mu.Lock()
		if !seen[string(body)] { // A slow reply is hedged, and the copy is no new batch.
			closing = append(closing, r.Close)
		}
		seen[string(body)] = true
		mu.Unlock()
		server.Config.Handler.ServeHTTP(w, r)
	}))
	t.Cleanup(issuer.Close)
	f.Root.Issuers = []string{issuer.URL}
	p := newPhone(t, f, blindlot.MemoryStorage())
	p.opts.Transport = nil
	p.restart()
	for range 40 {
		if err := p.Refill(t.Context()); err != nil {
			t.Fatal(err)
		}
		p.answer("a question")
	}
	mu.Lock()
	defer mu.Unlock()
	if len(closing) < 2 || !closing[0] || closing[1] {
		t.Errorf("the requests that closed their connections: %v", closing)
	}
}
