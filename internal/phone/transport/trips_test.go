package transport

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestTripsFollowASlowSpellAtOnceAndForgetItSlowly(t *testing.T) {
	const ms = time.Millisecond
	trips := New(Config{}).Trips()
	want := func(least, most time.Duration) {
		t.Helper()
		if got := trips.Usual(); got < least || got > most {
			t.Fatalf("got %v, want %v to %v", got, least, most)
		}
	}
	want(firstTrip, firstTrip)
	trips.Observe(60 * ms)
	want(60*ms, 60*ms)
	trips.Observe(400 * ms)
	want(200*ms, 500*ms)
	trips.Observe(60 * ms)
	want(200*ms, 500*ms)
	for range 40 {
		trips.Observe(60 * ms)
	}
	want(60*ms, 61*ms)
	trips.Observe(time.Minute)
	want(200*ms, 500*ms)
}

func TestTripsGoWithWhatIsKeptAndEndWithTheNetwork(t *testing.T) {
	first, second := New(Config{}), New(Config{})
	first.Trips().Observe(time.Second)
	second.Adopt(first.Release())
	if got := second.Trips().Usual(); got != time.Second {
		t.Errorf("after adopting, got %v", got)
	}
	second.NetworkChanged()
	if got := second.Trips().Usual(); got != firstTrip {
		t.Errorf("on a new network, got %v", got)
	}
}

func TestAHandshakeOrAnAckIsTheFirstSign(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var acks, signs atomic.Int32
		_, p, u := stock(t, nil, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Expect") != "" {
				acks.Add(1)
			}
			echo(w, r)
		})
		for i := range int32(3) {
			body := random(100)
			req := post(t.Context(), u, bytes.NewReader(body), Options{Heartbeat: func() { signs.Add(1) }})
			AskAck(req.Header)
			p.try(req).want(t, body)
			if signs.Load() != i+1 || acks.Load() != i {
				t.Fatalf("%d requests asked for %d acks, and had %d signs", i+1, acks.Load(), signs.Load())
			}
		}
	})
}
