package transport_test

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/phone/transport"
)

// The client measures its link by heartbeats, so a connection that a nearby proxy accepts at once must not be one.
func TestOnlyTheServerItselfGivesAHeartbeat(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	via := transport.New(transport.Config{Roots: roots})
	defer via.Close()

	var signs []string
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	resp, err := via.RoundTrip(transport.With(req, transport.Options{
		Dialed:    func() { signs = append(signs, "dialed") },
		Heartbeat: func() { signs = append(signs, "heartbeat") },
	}))
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if !slices.Equal(signs, []string{"dialed", "heartbeat"}) {
		t.Errorf("got %q", signs)
	}
}
