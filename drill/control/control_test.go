package control

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

func TestAQuestionNeedsEveryHopAndTwoVotes(t *testing.T) {
	const hosts = 6
	var servers []*httptest.Server
	var addrs []string
	for range hosts {
		s := httptest.NewUnstartedServer(nil)
		servers, addrs = append(servers, s), append(addrs, s.Listener.Addr().String())
	}
	dir := t.TempDir()
	var forwarders []*Forwarder
	for i, s := range servers {
		f := New(addrs, filepath.Join(dir, fmt.Sprint(i)))
		forwarders, s.Config.Handler = append(forwarders, f), f
		s.Start()
		t.Cleanup(s.Close)
		t.Cleanup(f.Close)
	}
	const dead, unknown = 5, hosts
	servers[dead].Close()

	for name, c := range map[string]struct {
		route Route
		ok    bool
	}{
		"one replica is down":   {Route{Relay: 1, Gateway: 2, Node: 0, Ledger: [3]uint16{3, 4, dead}}, true},
		"two replicas are down": {Route{Relay: 1, Gateway: 2, Node: 0, Ledger: [3]uint16{3, dead, dead}}, false},
		"the node is down":      {Route{Relay: 1, Gateway: 2, Node: dead, Ledger: [3]uint16{3, 4, 4}}, false},
		"no such gateway":       {Route{Relay: 1, Gateway: unknown}, false},
	} {
		for _, prepared := range []bool{true, false} {
			if err := forwarders[0].Ask(c.route, prepared); (err == nil) != c.ok {
				t.Errorf("%s, prepared %v: %v", name, prepared, err)
			}
		}
	}
	for host, want := range map[int]int64{2: 0, 3: 4096, 4: 4096} {
		if info, err := os.Stat(filepath.Join(dir, fmt.Sprint(host))); err != nil || info.Size() != want {
			t.Errorf("host %d: %v, %v; want a file of %d bytes", host, info, err, want)
		}
	}
}
