package daemon

import (
	"maps"
	"testing"

	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/serve"
)

func TestMovedPeersAreRedirected(t *testing.T) {
	var book addressBook
	for _, step := range []struct {
		log, ledger string
		want        map[string]string
	}{
		{"a:1", "b:1", nil},
		{"a:1", "c:1", map[string]string{"b:1": "c:1"}},
		{"d:1", "e:1", map[string]string{"a:1": "d:1", "b:1": "e:1", "c:1": "e:1"}},
		{"a:1", "e:1", map[string]string{"d:1": "a:1", "b:1": "e:1", "c:1": "e:1"}},
	} {
		var c gateway.Config
		c.Mirror.Logs = []serve.Endpoint{{Name: "log-1", Addr: step.log}}
		c.Ledger.Shards = make([]ledger.Shard, 1)
		c.Ledger.Shards[0].Replicas[1] = serve.Endpoint{Name: "ledger-0b", Addr: step.ledger}
		if got := book.update(endpoints(c)); !maps.Equal(got, step.want) {
			t.Errorf("got %v, want %v", got, step.want)
		}
	}
}
