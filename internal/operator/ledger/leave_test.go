package ledger_test

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
)

func TestReplicasRestartByPlanWhileTheThirdIsDead(t *testing.T) {
	r := start(t, 1)
	a, b, c := r.replicas[0], r.replicas[1], r.replicas[2]
	tokens := r.spend(first, 30)
	a.Stop()
	for _, replica := range []*ledgertest.Replica{b, c, b} {
		replica.Leave()
		r.restart(replica)
		tokens = append(tokens, r.spend(first, 5)...)
	}
	r.restart(a)
	c.Stop()
	r.remembers(tokens)
}

func TestRunsThatNeverVoteLeaveTheHeirToTheNext(t *testing.T) {
	r := start(t, 1)
	a, b := r.replicas[0], r.replicas[1]
	tokens := r.spend(first, 30)
	a.Stop()
	b.Leave()
	r.inZones("client", "b1", "b2", "b3")
	for _, stop := range []func(){b.Leave, b.Stop} {
		b.Start()
		r.awaitUnready(b, "waiting to hear from a gateway or an issuer of each of two zones, or from 3 of the gateways and issuers: so far only client")
		stop()
	}
	r.connectAs(mtls.Issuer, "b1", r.Client)

	// A run on the wrong folder announces itself to the heir, and waits for the dead peer.
	own := b.Config.DataDir
	b.Config.DataDir += "-empty"
	b.Start()
	r.awaitUnready(b, "waiting to copy "+a.Config.Name)
	b.Leave()
	b.Config.DataDir = own

	r.restart(b)
	r.remembers(tokens)
}

func TestAStopOutlastsABadLinkToTheHeir(t *testing.T) {
	r := start(t, 1)
	a, b, c := r.replicas[0], r.replicas[1], r.replicas[2]
	way := r.valve(c.Config.Listen)
	b.Config.Shard.Replicas[2].Addr = way.addr
	r.restart(b)
	tokens := r.spend(first, 30)
	a.Stop()
	way.broken.Store(2)
	b.Leave()

	// A run on the wrong folder takes the heir, and must give it back over a link that stands still for a while.
	own := b.Config.DataDir
	b.Config.DataDir += "-empty"
	b.Start()
	r.awaitUnready(b, "waiting to copy "+a.Config.Name)
	way.Lock()
	time.AfterFunc(3500*time.Millisecond, way.Unlock)
	b.Leave()
	b.Config.DataDir = own

	r.restart(b)
	r.remembers(tokens)
}
