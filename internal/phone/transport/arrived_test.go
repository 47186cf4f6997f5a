package transport

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/wire/outer"
)

func TestARequestIsToldOfItsOwnBytesBelowTLS(t *testing.T) {
	t.Parallel()
	_, p, u := stock(t, nil, echo)
	var arrived [2]atomic.Int64
	for i, size := range []int{100_000, 100} {
		body := random(size)
		p.try(post(t.Context(), u, bytes.NewReader(body), Options{Arrived: func(n int) { arrived[i].Add(int64(n)) }})).want(t, body)
	}
	// The first bytes of a response may come before its request begins to wait for them.
	if first, second := arrived[0].Load(), arrived[1].Load(); first < 50_000 || first > 110_000 || second > 1000 {
		t.Errorf("they were told of %d and %d bytes", first, second)
	}
}

// Bytes behind a lost packet cannot be read until it has come again, which on a slow link takes seconds.
func TestOverQUICARequestIsToldOfItsOwnBytesBeforeTheyAreRead(t *testing.T) {
	t.Parallel()
	party := fronttest.NewParty(t)
	relay, p := party.Start(t), newPhone(t, party)
	relay.Echo(t)
	p.tcpHangs.Store(true)
	var arrived [2]atomic.Int64
	var responses []*http.Response
	for i, size := range []int{100, 30_000} {
		options := Options{Urgent: true, Arrived: func(n int) { arrived[i].Add(int64(n)) }}
		resp, err := p.RoundTrip(post(t.Context(), relay.URL(outer.Path), bytes.NewReader(random(size)), options))
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		responses = append(responses, resp)
	}
	eventually(t, func() bool { return arrived[1].Load() >= 30_000 })
	if other, dials := arrived[0].Load(), p.udpDials.Load(); other > 10_000 || dials != 1 {
		t.Errorf("a short response was told of %d bytes, with %d connections", other, dials)
	}
	for _, resp := range responses {
		resp.Body.Close()
	}
	for id := range p.conns[0].quic.arrivals.Range {
		t.Errorf("stream %v has ended, and is still watched", id)
	}
}
