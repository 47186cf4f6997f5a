package front_test

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/refusal"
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

func TestASourceOverItsShareIsRefusedThoughItAsksForNoView(t *testing.T) {
	party := fronttest.NewParty(t)
	r := party.Start(t)
	r.OverShare.Store(true)
	via := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: party.Roots}, DisableKeepAlives: true}
	for path, method := range map[string]string{outer.Path: http.MethodPost, "/log/checkpoint": http.MethodGet} {
		req, _ := http.NewRequestWithContext(t.Context(), method, r.URL(path).String(), strings.NewReader("sealed"))
		req.Header.Set("Content-Type", outer.Plain.RequestType())
		resp, err := via.RoundTrip(req)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		if resp.StatusCode != http.StatusServiceUnavailable || resp.Header.Get("Retry-After") != "7" {
			t.Errorf("%s got %s", path, resp.Status)
		}
	}
}

func TestABusyRelayRefusesAnEarlyCopyOfAnyRequest(t *testing.T) {
	party := fronttest.NewParty(t)
	r := party.Start(t)
	r.Busy.Store(true)
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, r.URL(outer.Path).String(), strings.NewReader("sealed"))
	req.Header.Set("Content-Type", outer.Plain.RequestType())
	req.Header.Set(refusal.PriorityField, refusal.Early.String())
	resp, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: party.Roots}, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if _, refused := refusal.Wait(resp); !refused {
		t.Errorf("got %s", resp.Status)
	}
}
