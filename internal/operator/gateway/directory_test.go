package gateway

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
)

func TestTheDirectoryFollowsSeatsWithoutWaitingForItsDisk(t *testing.T) {
	dir, quiet := config.Path(t.TempDir()), slog.New(slog.DiscardHandler)
	storedAddr := func() string { return newDirectory(dir, nil, quiet).stored.Addrs[0] }
	d := newDirectory(dir, nil, quiet)
	for _, addr := range []string{"first:1", "second:1", "third:1"} {
		d.learn([]api.Place{{Addr: addr}})
		if got := d.stored.Addrs[0]; got != addr || storedAddr() != "" {
			t.Fatalf("it has %q for %q, and waited to store %q", got, addr, storedAddr())
		}
	}
	d.close()
	d.keepSaved()
	if got := storedAddr(); got != "third:1" {
		t.Errorf("once the disk was back, it stored %q", got)
	}
}

func TestAGatewayGetsTheAddressesThatItLacksFromAPeer(t *testing.T) {
	var known seats
	known.table.Store(&map[attest.Seat]*seat{0: {addr: "stale:1"}, 1: {addr: "second:1"}})
	peer, older := httptest.NewTLSServer(http.HandlerFunc(known.servePlaces)), httptest.NewTLSServer(http.NotFoundHandler())
	defer peer.Close()
	defer older.Close()
	peers := peerDirectories{client: peer.Client(), list: func() []serve.Endpoint {
		return []serve.Endpoint{{Addr: peer.Listener.Addr().String()}, {Addr: older.Listener.Addr().String()}}
	}}
	d := newDirectory(config.Path(t.TempDir()), nil, slog.New(slog.DiscardHandler))
	d.learn([]api.Place{{Addr: "first:1"}})
	for tries := 0; tries < 100 && len(d.stored.Addrs) < 2; tries++ {
		peers.asked = time.Time{}
		d.fill(peers.ask(t.Context()))
	}
	if got := d.stored.Addrs; got[0] != "first:1" || got[1] != "second:1" {
		t.Errorf("it has %v", got)
	}
}
