package front_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
)

func TestTheGateLearnsTheSourceOfARequestOverTCP(t *testing.T) {
	party := fronttest.NewParty(t)
	for major := 1; major <= 2; major++ {
		r := party.Start(t)
		via := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: party.Roots}, Protocols: new(http.Protocols), DisableKeepAlives: true}
		via.Protocols.SetHTTP1(major == 1)
		via.Protocols.SetHTTP2(major == 2)
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, r.URL("/v1/view").String(), nil)
		resp, err := via.RoundTrip(req)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		if got := r.Source.Load(); resp.ProtoMajor != major || got == nil || got.String() != "127.0.0.1" {
			t.Errorf("over %s, the gate was told %v", resp.Proto, got)
		}
	}
}
