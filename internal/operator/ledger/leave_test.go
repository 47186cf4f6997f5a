package ledger_test

import (
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/wire/problem"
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
	r.spend(first, 1)
	r.refuses(r.gateway, first, problem.TokenSpent, tokens...)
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
	r.spend(first, 1)
	r.refuses(r.gateway, first, problem.TokenSpent, tokens...)
}
