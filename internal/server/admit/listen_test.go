package admit

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// visit plays one tick at a server whose queue is three times too long, and counts the connections that pass.
func (r *rig) visit(phones int, waited time.Duration) (paid, unpaid int) {
	for range phones {
		time.Sleep(Tick / time.Duration(phones))
		isPaid, ok := r.visitor(func() time.Duration { return waited }, func() (netip.Addr, refusal.Priority) { return carrier, refusal.Unstated })
		if isPaid {
			paid++
		} else if ok {
			unpaid++
		}
	}
	r.run(Tick, 0, 3*longestTurn)
	return paid, unpaid
}

func TestAFullIssuerMakesHandshakesOnlyForThoseItServesOrCanAskToWait(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.Path = nil
		if paid, unpaid := r.visit(10, -1); paid+unpaid > 0 {
			t.Error("a phone that had left got a handshake")
		}
		second := func() (paid, unpaid int) {
			for range time.Second / Tick {
				p, u := r.visit(100, 0)
				paid, unpaid = paid+p, unpaid+u
			}
			return paid, unpaid
		}
		second()
		if paid, unpaid := second(); paid == 0 || unpaid == 0 || paid+unpaid > 500 {
			t.Errorf("in a burst of 2,000 phones, %d were admitted and %d more had a handshake", paid, unpaid)
		}
		for range 2 * longestBurst / time.Second {
			second()
		}
		if paid, unpaid := second(); paid == 0 || unpaid > 0 {
			t.Errorf("in a lasting overload, %d were admitted and %d more had a handshake", paid, unpaid)
		}
	})
}

func TestAConnectionPaysForItsFirstRequestOrIsReset(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()

	g := newRig().Gate
	l, err := g.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	// The bucket has one token, and earns no more.
	g.fresh.limiting, g.fresh.credit, g.book.stood, g.book.capacity = true, 1, longestBurst, leastRate
	served := make(chan struct{})
	go func() {
		defer close(served)
		config := &tls.Config{Certificates: certified.TLS.Certificates, MinVersion: tls.VersionTLS13}
		_ = serve.PublicOn(t.Context(), serve.NewEnv("test"), l, config, g.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	}()
	t.Cleanup(func() { <-served })
	get := func() (int, error) {
		resp, err := certified.Client().Get("https://" + l.Addr().String()) //nolint:noctx // The test's own limit ends it.
		if err != nil {
			return 0, err
		}
		defer resp.Body.Close()
		_, err = io.Copy(io.Discard, resp.Body)
		return resp.StatusCode, err
	}
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		if status, err := get(); status != want {
			t.Fatalf("got %d and %v in place of %d", status, err, want)
		}
	}
	certified.Client().CloseIdleConnections()
	// Only Linux holds a connection back until its hello has come, and a close before that is no reset.
	if _, err := get(); err == nil || runtime.GOOS == "linux" && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a new connection got %v", err)
	}
}
