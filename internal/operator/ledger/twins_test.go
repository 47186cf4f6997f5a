package ledger_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// successor returns a machine with an empty disk, which has not been started, to replace a replica at its address.
func (r *rig) successor(of *ledgertest.Replica, generation uint16, id mtls.ReplacementID) *ledgertest.Replica {
	next := of.Twin()
	next.Config.Generation, next.Config.DataDir = generation, config.Path(r.TempDir())
	next.Config.TLS = r.party.FilesOf(mtls.Holder{Peer: mtls.Peer{Role: mtls.Ledger, Name: of.Config.Name}, Generation: uint32(generation), Replacement: id})
	return next
}

func TestASecondMachineOfOneGenerationIsRefused(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		b := r.replicas[1]
		b.Stop()
		earlier, twin := r.successor(b, 1, 111), r.successor(b, 1, 222)
		r.restart(earlier)
		tokens := r.spend(first, 10)
		r.restart(r.replicas[0]) // which must remember the ID
		earlier.Stop()
		twin.Start()
		if err := twin.Wait(); err == nil || !strings.Contains(err.Error(), "has been replaced") {
			t.Fatalf("the twin ended with %v", err)
		}

		r.restart(r.successor(b, 2, 333))
		r.remembers(tokens)
		known, err := ledger.AskKnown(simhost.Context(t), r.party.Identity(mtls.Operator, "operator"), b.Config.Shard.Replicas[:1])
		if r.must(err); known[0].Shard[b.Config.Name] != (core.Machine{Generation: 2, Replacement: 333}) {
			t.Errorf("a peer knows %v", known[0].Shard)
		}
	})
}

func TestAReplacementWithNoIDGivesWayToItsTwin(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		b := r.replicas[1]
		b.Stop()
		earlier, twin := r.successor(b, 1, 0), r.successor(b, 1, 222)
		r.restart(earlier)
		tokens := r.spend(first, 10)
		earlier.Stop()
		r.restart(twin)
		earlier.Config.Listen = mtlstest.FreeAddr(t)
		earlier.Start()
		if err := earlier.Wait(); err == nil || !strings.Contains(err.Error(), "has been replaced") {
			t.Fatalf("the earlier machine ended with %v", err)
		}
		r.replicas[0].Stop()
		r.remembers(tokens)
	})
}

// Outside life 0, two voters soon learn of each other's runs through a third.
func TestVotersThatDoNotPairLeaveTokensUnspent(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r, e := startInLifeZero(t, 5)
		a, b := r.replicas[0], r.replicas[1]
		a.Stop()
		a.Config.Shard.Replicas = slices.Clone(a.Config.Shard.Replicas)
		a.Config.Shard.Replicas[1].Addr = mtlstest.FreeAddr(t)
		a.Config.Listen = mtlstest.FreeAddr(t) // or b, if it has yet to announce its run to a, would meet a's that way
		r.Client.Shards[0].Replicas[0].Addr = a.Config.Listen
		r.restart(a)
		canAccept := func(replicas ...*ledgertest.Replica) bool {
			var voters []*ledger.Status
			for _, replica := range replicas {
				voters = append(voters, new(r.status(replica)))
			}
			return ledger.CanAccept(voters)
		}
		r.eventually("saw three that pair", func() bool { return canAccept(a, r.replicas[3], r.replicas[4]) })
		if canAccept(a, b, r.replicas[4]) {
			t.Error("the status counts on a replica that has not met another's run")
		}

		r.replicas[2].Stop()
		r.replicas[3].Stop()
		r.gateway = r.connect(mtls.Gateway, r.Client) // which waits a second for a quorum
		token := newToken()
		if err := r.gateway.Spend(simhost.Context(t), e, token); !errors.Is(err, ledger.ErrNotTried) || r.gateway.Reachable() {
			t.Fatalf("got %v, and the shard counts as reachable: %v", err, r.gateway.Reachable())
		}
		r.replicas[3].Config.Shard = r.Client.Shards[0]
		r.restart(r.replicas[3])
		r.spend(e, 1)
	})
}

func TestASpenderHangsUpOnReplicasThatItsFolderHasReplaced(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		files := r.party.Files(mtls.Gateway, "gateway")
		id, err := mtls.Load(files)
		r.must(err)
		r.gateway, err = ledger.NewClient(r.Client, id, simhost.NewEnv(t, "gateway"))
		r.must(err)
		defer r.gateway.Close()
		r.spend(first, 1)
		replaced := mtls.Removed{{Role: mtls.Ledger, Name: r.replicas[0].Config.Name}: 1, {Role: mtls.Ledger, Name: r.replicas[1].Config.Name}: 1}
		r.must(os.WriteFile(string(files.Authorities[0].Cert), slices.Concat(r.party.CertPEM, replaced.PEM()), 0o600))
		r.eventually("lost its quorum", func() bool { return !r.gateway.Reachable() })
	})
}

func TestAReplacementThatStartsAloneWaitsForNoSpender(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		r.spend(first, 1)
		r.gateway.Close()
		b := r.replicas[1]
		b.Stop()
		next, slow := r.successor(b, 1, 111), r.valve(r.replicas[2].Config.Listen)
		next.Config.Shard.Replicas = slices.Clone(b.Config.Shard.Replicas)
		next.Config.Shard.Replicas[2].Addr = slow.addr
		slow.Lock()
		next.Start()
		time.Sleep(time.Second) // in which its peers poll it
		slow.Unlock()
		next.Await()
	})
}
