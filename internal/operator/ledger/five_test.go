package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/wire/problem"
)

// startFive returns a rig whose one shard has five replicas, and the epoch in use.
func startFive(t *testing.T) (*rig, manifest.LedgerEpoch) {
	m := listing(first, second)
	amend.SetShardMembers(m, ledgerterms.ShardMembers{0: {Quorum: 3, Names: strings.Fields("ledger-0-0 ledger-0-1 ledger-0-2 ledger-0-3 ledger-0-4")}})
	r := &rig{T: t, party: mtlstest.New(t), log: ledgertest.NewLog(m)}
	r.Cluster = ledgertest.StartSized(t, r.party, r.log, 5)
	r.gateway, r.replicas = r.connect(mtls.Gateway, r.Client), r.Shards[0]
	return r, m.Ledger[0]
}

func TestFiveReplicasBearARestartAndABadDiskBesideADeadOne(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r, e := startFive(t)
		r.replicas[0].Stop()
		r.replicas[1].Stop()
		tokens := r.spend(e, 10)
		r.restart(r.replicas[1])
		r.wipe(r.replicas[2])
		tokens = append(tokens, r.spend(e, 10)...)
		r.restart(r.replicas[2])
		replaced := r.replicas[3]
		replaced.Stop()
		replaced.Config.Generation, replaced.Config.DataDir = 1, config.Path(t.TempDir())
		r.restart(replaced)
		r.restart(r.replicas[0])
		// These three have each met the others only since they began to vote.
		r.replicas[2].Stop()
		r.replicas[4].Stop()
		r.refuses(r.gateway, e, problem.TokenSpent, append(tokens, r.spend(e, 10)...)...)
	})
}

func TestNobodySpendsOnOtherMembersThanTheLogs(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r, e := startFive(t)
		r.spend(e, 1)
		three := r.ownConfig()
		three.Shards[0].Replicas = three.Shards[0].Replicas[:3]
		few := r.connect(mtls.Gateway, three)
		for what, err := range map[string]error{
			"a config of three":                      few.Spend(simhost.Context(t), e, newToken()),
			"a config of three, deaf to the members": few.Spend(simhost.Context(t), first, newToken()),
			"an epoch that lists no members":         r.gateway.Spend(simhost.Context(t), first, newToken()),
		} {
			if !errors.Is(err, ledger.ErrNotTried) {
				t.Errorf("%s: got %v", what, err)
			}
		}

		strangers := listing(epoch(3, 0))
		amend.SetShardMembers(strangers, ledgerterms.ShardMembers{0: {Quorum: 3, Names: strings.Fields("v w x y z")}})
		r.log.Publish(strangers)
		r.awaitUnready(r.replicas[0], "the log gives shard 0 to v, w, x, y, z, and this server's config gives it to "+strings.Join(ledgerterms.MembersOf(e)[0].Names, ", "))
		e.Number = 3
		r.refuses(r.gateway, e, problem.LedgerUnavailable, newToken())
	})
}

// Each gateway is near two of the four, so that without an order each would win two votes.
func TestOneOfTwoCopiesWinsWhileOneReplicaOfFiveIsDown(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r, e := startFive(t)
		r.replicas[4].Stop()
		one, far := r.farFrom(2, 3)
		other, farToo := r.farFrom(0, 1)
		// On a starved machine the gateways may not agree on which replicas vote, so one race that has a winner is enough.
		for range 5 {
			if r.raceIn(e, []*ledger.Client{one, other}, slices.Concat(far, farToo), nil) < 2 {
				return
			}
		}
		t.Error("every token was burnt")
	})
}
