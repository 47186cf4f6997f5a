package controller

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
)

func (b *bench) places(r *http.Request, query api.DirectoryQuery) (d api.Directory) {
	reply, _ := b.directory(r, query)
	if err := json.Unmarshal(reply, &d); err != nil {
		b.t.Fatal(err)
	}
	return d
}

func (b *bench) place(seat attest.Seat, addr, zone string) {
	b.watch.mu.Lock()
	defer b.watch.mu.Unlock()
	b.watch.table.Heartbeat(time.Now(), health.Platform{Name: fmt.Sprint(seat)}, api.Heartbeat{Zone: zone, Seats: []api.SeatHealth{{Seat: seat, Addr: addr}}})
}

func fromGateway() *http.Request {
	r := httptest.NewRequest(http.MethodPost, "/", nil)
	r.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{DNSNames: mtls.Peer{Role: mtls.Gateway, Name: "gateway"}.DNSNames()}}}}
	return r
}

func TestAGatewayGetsOnlyThePlacesThatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, held := newBench(t, 9, time.Now), newBench(t, 9, time.Now), uint64(0)
		expect := func(when string, from *bench, want int) {
			t.Helper()
			says := api.Sender{Zone: "a"}
			d := from.places(fromGateway(), api.DirectoryQuery{Sender: says, Since: &held})
			doubts, _ := from.report(fromGateway(), api.Report{Sender: says})
			if held = d.Version; len(d.Places) != want || doubts.Directory != held {
				t.Errorf("%s: %+v, and a report is told of version %d", when, d, doubts.Directory)
			}
		}
		for seat := range attest.Seat(9) {
			first.place(seat, "here", "abc"[seat%3:][:1])
			second.place(8-seat, "here", "abc"[(8-seat)%3:][:1])
		}
		expect("at first", first, 9)
		expect("with no change", first, 0)
		expect("from a new leader that knows the same", second, 0)
		second.place(3, "there", "a")
		second.place(3, "elsewhere", "a")
		expect("after one seat's moves", second, 1)
		expect("from a leader that never had that version", first, 9)
		for i := range 20 {
			first.place(3, fmt.Sprint(i), "a")
		}
		expect("after more moves than are remembered", first, 9)

		first.reread.Store(&Policy{Shards: []uint16{0}, Regions: []Region{{Zones: []string{"a"}}, {Name: "us", Zones: []string{"b", "c"}}}})
		time.Sleep(time.Second)
		expect("in a region of one zone", first, 3)
		first.reread.Store(&Policy{Shards: []uint16{0}, Regions: []Region{{Zones: []string{"a", "b"}}, {Name: "us", Zones: []string{"c"}}}})
		time.Sleep(time.Second)
		expect("once its region has gained a zone", first, 6)

		var list []api.Place
		if reply, _ := second.directory(fromGateway(), api.DirectoryQuery{}); json.Unmarshal(reply, &list) != nil || len(list) != 9 {
			t.Errorf("a gateway of 3c689641 gets %s", reply)
		}
	})
}
