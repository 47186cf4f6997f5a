package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestStatusNamesOnlyTheSpendersThatAReplicaHears(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		b, shard := r.replicas[1], r.ownConfig().Shards[0]
		way := r.valve(b.Config.Listen)
		shard.Replicas[1].Addr = way.addr
		r.connectAs(mtls.Gateway, "far", ledger.ClientConfig{Shards: []ledger.Shard{shard}, DigestKeys: r.Client.DigestKeys})
		hears := func(want ...string) {
			t.Helper()
			r.eventually("heard just "+strings.Join(want, " and "), func() bool { return slices.Equal(r.status(b).Spenders, want) })
		}
		hears("client", "far")
		way.Lock()
		hears("client")
		way.Unlock()
		hears("client", "far")
	})
}

func (r *rig) status(replica *ledgertest.Replica) (status ledger.Status) {
	client := r.party.Identity(mtls.Operator, "operator").HTTPClient(mtls.Ledger)
	defer client.CloseIdleConnections()
	endpoint := serve.Endpoint{Name: replica.Config.Name, Addr: replica.Config.Listen}
	r.must(serve.GetJSON(simhost.Context(r.T), client, endpoint.URL(ledger.StatusPath), &status))
	return status
}

// awaitUnready returns once a replica gives a reason that has these words. It must not be ready before that.
func (r *rig) awaitUnready(replica *ledgertest.Replica, reason string) {
	r.Helper()
	r.eventually("said "+reason, func() bool {
		err := replica.Readiness()
		if err == nil {
			r.Fatalf("%s is ready", replica.Config.Name)
		}
		return strings.Contains(err.Error(), reason)
	})
}
