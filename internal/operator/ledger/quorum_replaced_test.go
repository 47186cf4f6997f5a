package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/replacements"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A deafLog takes no report of a replacement until it is told to.
type deafLog struct {
	*ledgertest.Log
	hears atomic.Bool
}

func (l *deafLog) ReportReplacement(ctx context.Context, e replacements.Entry) error {
	if !l.hears.Load() {
		return problem.Unavailable
	}
	return l.Log.ReportReplacement(ctx, e)
}

// replaceOutOfReach starts successors of the first n replicas. The old machines go on voting for r.gateway,
// and hear neither of the new log nor from the other replicas again. It returns the shard's replicas as they are now.
func (r *rig) replaceOutOfReach(n int, copyDisks bool, log ledger.Log) []*ledgertest.Replica {
	old, now, shard := r.replicas[:n], slices.Clone(r.replicas), r.ownConfig().Shards[0]
	for i, replica := range old {
		now[i] = r.successor(replica, 1, mtls.ReplacementID(100+i))
		if replica.Stop(); copyDisks {
			r.must(os.CopyFS(string(now[i].Config.DataDir), os.DirFS(string(replica.Config.DataDir))))
		}
	}
	var restores []func()
	for _, replica := range now[n:] {
		replica.Stop()
		restores = append(restores, r.copyDisk(replica))
	}
	r.restart(r.replicas...)
	r.eventually("saw the old machines pair", func() bool {
		var voters []*ledger.Status
		for _, replica := range old {
			voters = append(voters, new(r.status(replica)))
		}
		return ledger.CanAccept(voters)
	})
	for _, restore := range restores {
		restore() // so that no peer has seen an old machine get further than its copy
	}
	for i, replica := range now {
		shard.Replicas[i].Addr = mtlstest.FreeAddr(r.T)
		replica.Config.Listen, replica.Config.Shard, replica.Manifests = shard.Replicas[i].Addr, shard, log
	}
	for _, replica := range now {
		replica.Start()
	}
	return now
}

// rotate has the log issue under the next token epoch, which it returns.
func rotate(log *ledgertest.Log) manifest.LedgerEpoch {
	m, _ := log.Latest()
	next, coming := *m, m.Ledger[0]
	next.Token.Epoch++
	coming.Number = next.Token.Epoch + 1
	next.Ledger = append(slices.Clone(m.Ledger), coming)
	log.Publish(&next)
	issuing, _ := next.LedgerEpoch(manifest.Tokens, next.Token.Epoch)
	return issuing
}

func TestAReplacedQuorumThatStillRunsAcceptsNothingTwice(t *testing.T) {
	for _, c := range []struct {
		size, replaced int
		copyDisks      bool
	}{{3, 2, false}, {3, 3, false}, {5, 3, false}, {3, 2, true}, {3, 3, true}, {5, 3, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			var r *rig
			if c.size == 5 {
				r, _ = startFive(t)
			} else {
				r = start(t, 1)
			}
			m, _ := r.log.Latest()
			log := &deafLog{Log: ledgertest.NewLog(m)}
			stale := r.gateway
			stale.FollowLog(log, serve.NewEnv("stale"))
			now := r.replaceOutOfReach(c.replaced, c.copyDisks, log)
			fresh := r.connect(mtls.Gateway, ledger.ClientConfig{Shards: []ledger.Shard{now[0].Config.Shard}, DigestKeys: r.Client.DigestKeys})

			// The key may rotate before the log lists the new machines. The old ones then serve that epoch too.
			r.awaitUnready(now[0], "most of the shard's disks are new or damaged; waiting for the log to list generation 1 of "+now[0].Config.Name)
			rotate(r.log)
			next := rotate(log.Log)
			tokens := r.spend(next, 5)
			log.hears.Store(true)
			for _, replica := range now {
				replica.Await()
			}
			r.refuses(fresh, next, problem.TokenExpired, tokens...)

			last := rotate(log.Log)
			r.gateway = fresh
			for _, token := range r.spend(last, 5) {
				if err := stale.Spend(t.Context(), last, token); !errors.Is(err, problem.LedgerUnavailable) {
					t.Fatalf("a spent token got %v from the old machines", err)
				}
			}
			for _, replica := range r.replicas[:c.replaced] {
				if err := replica.Wait(); err == nil || !strings.Contains(err.Error(), "has been replaced") {
					t.Errorf("an old machine ended with %v", err)
				}
			}
		})
	}
}

// A replacement with no ID that never reports itself plays one that dd575e06 made and runs.
func TestAReplacementOfTheLastReleaseDoesNotHoldUpAVoid(t *testing.T) {
	r := start(t, 1)
	a, b := r.replicas[0], r.replicas[1]
	r.replicas[2].Stop()
	c := r.successor(r.replicas[2], 1, 0)
	c.Manifests = &deafLog{Log: r.log}
	r.restart(c)
	tokens := r.spend(first, 5)
	r.wipe(a)
	r.wipe(b)
	r.restart(a, b)
	r.refuses(r.gateway, first, problem.TokenExpired, tokens...)
	r.spend(rotate(r.log), 5)
}

// Their predecessors may still run, and would be a quorum that no spender refuses.
func TestAQuorumOfUnlistedReplacementsOfTheLastReleaseHoldsUpAVoid(t *testing.T) {
	r := start(t, 1)
	a := r.replicas[0]
	r.spend(first, 5)
	r.wipe(a)
	var others []*ledgertest.Replica
	for _, replica := range r.replicas[1:] {
		replica.Stop()
		others = append(others, r.successor(replica, 1, 0))
	}
	for _, replica := range others {
		replica.Manifests = &deafLog{Log: r.log}
		replica.Start()
	}
	a.Start()
	r.awaitUnready(a, "waiting for the log to list generation 1 of "+others[1].Config.Name)
}

// A client that follows no log reads no list of replacements, and so plays a gateway of dd575e06. journal/lost-data-that-stays.md says why this is left.
func TestKnownIssueAGatewayOfTheLastReleaseSpendsAgainOnAReplacedQuorum(t *testing.T) {
	r := start(t, 1)
	m, _ := r.log.Latest()
	log, stale := ledgertest.NewLog(m), r.gateway
	now := r.replaceOutOfReach(2, false, log)
	r.gateway = r.connect(mtls.Gateway, ledger.ClientConfig{Shards: []ledger.Shard{now[0].Config.Shard}, DigestKeys: r.Client.DigestKeys})
	for _, replica := range now {
		replica.Await()
	}
	next := rotate(log)
	err := stale.Spend(t.Context(), next, r.spend(next, 1)[0])
	known.Issue(t, err == nil, "a token that the new machines had accepted got %v from the old ones", err)
}
