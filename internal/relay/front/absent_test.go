package front_test

import (
	"crypto/tls"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/outer"
)

// coldViews has no proof until View has fetched it, and counts the calls that may wait.
type coldViews struct {
	*fronttest.Relay
	fetches atomic.Int64
}

func (v *coldViews) View(size uint64, root uint32) ([]byte, error) {
	v.fetches.Add(1)
	return v.Relay.View(size, root)
}

func (v *coldViews) HeldView(size uint64, root uint32) ([]byte, error) {
	if v.fetches.Load() == 0 {
		return nil, errors.New("a tile is missing")
	}
	return v.Relay.View(size, root)
}

func TestTheReaderOfAGatewaysLinkNeverWaitsForTheLog(t *testing.T) {
	party, views := fronttest.NewParty(t), new(coldViews)
	relay := party.Start(t, func(r *fronttest.Relay) { views.Relay, r.Views = r, views })
	onLink := make(chan int64, 1)
	go func() {
		e := <-relay.Exchanges
		before := views.fetches.Load()
		e.Send(nil, e.Body, true)
		onLink <- views.fetches.Load() - before
	}()
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, relay.URL(outer.Path).String(), strings.NewReader("bundle, please"))
	req.Header.Set("Content-Type", outer.Plain.RequestType())
	req.Header.Set(joint.Field, "size=7, root=1")
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: party.Roots}, DisableKeepAlives: true}
	resp, err := transport.RoundTrip(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if got := resp.Header.Get("Content-Type"); got != joint.ContentType {
		t.Fatalf("the response is a %s", got)
	}
	if n := <-onLink; n > 0 {
		t.Errorf("passing on the response made %d calls that may wait", n)
	}
}
