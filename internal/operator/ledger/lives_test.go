package ledger_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/journal"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
)

// rotate has the log issue under a token epoch after all that it lists, and returns that.
func (r *rig) rotate() manifest.LedgerEpoch {
	m, _ := r.log.Latest()
	next, coming := *m, m.Ledger[0]
	for _, e := range m.Ledger {
		if e.Kind == manifest.Tokens {
			coming.Number = max(coming.Number, e.Number+1)
		}
	}
	next.Token.Epoch, next.Ledger = coming.Number, append(slices.Clone(m.Ledger), coming)
	r.log.Publish(&next)
	return coming
}

func (r *rig) life() lives.Life {
	m, _ := r.log.Latest()
	return lives.Of(m, 0)
}

func TestAShardThatIsStoppedByPlanLosesNoToken(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		var tokens [][32]byte
		for range 3 {
			tokens = append(tokens, r.spend(first, 10)...)
			r.restart(r.replicas...)
			r.remembers(tokens)
		}
		if life := r.life(); life.Origin != lives.Sealed {
			t.Errorf("the shard's life is %+v", life)
		}
	})
}

// B's notice of its stop is all that tells C to wait for it.
func TestAShardWaitsForAStoppedReplicaThoughACrashedOneReturnsFirst(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, b := r.replicas[0], r.replicas[1]
		tokens := r.spend(first, 10)
		r.wipe(a)
		b.Stop()
		time.Sleep(founding.Grace)
		a.Start()
		time.Sleep(founding.PlannedGrace - time.Second)
		r.restart(b)
		r.remembers(tokens)
		if life := r.life(); life.Origin != lives.Sealed {
			t.Errorf("the shard's life is %+v", life)
		}
	})
}

// The snapshots have seals that agree, and that have been used. Nobody else remembers the spends.
func TestDisksThatGoBackTogetherAcceptNothingTwice(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		for _, replica := range r.replicas {
			replica.Stop()
		}
		var restores []func()
		for _, replica := range r.replicas {
			restores = append(restores, r.copyDisk(replica))
		}
		r.restart(r.replicas...)
		tokens := r.spend(first, 30)
		r.gateway.Close()
		for _, restore := range restores {
			restore()
		}
		r.restart(r.replicas...)
		r.gateway = r.connect(mtls.Gateway, r.Client)
		r.refuses(r.gateway, first, problem.TokenExpired, append(tokens, newToken())...)
		r.spend(r.rotate(), 1)
	})
}

func TestTwoLostDisksBreakTheShardAndItsQuotaGoesOn(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, b, c := r.replicas[0], r.replicas[1], r.replicas[2]
		restore, gateway, issuer := r.snapshot(b), r.gateway, r.connect(mtls.Issuer, r.Client)
		c.Stop()
		tokens := r.spend(first, 5)
		r.gateway = issuer
		r.spend(today, 1)
		r.wipe(a)
		restore()
		r.restart(a, b, c)
		r.refuses(gateway, first, problem.TokenExpired, append(tokens, newToken())...)
		r.spend(today, 1)
		r.gateway = gateway
		r.spend(r.rotate(), 1)
	})
}

// Nobody knows the lost slots, and refusing all would stop issuance for the day.
func TestKnownIssueTwoDamagedDisksRenewAQuota(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		r.gateway = r.connect(mtls.Issuer, r.Client)
		r.replicas[2].Stop()
		slot := r.spend(today, 1)[0]
		r.wipe(r.replicas[0])
		r.wipe(r.replicas[1])
		r.restart(r.replicas...)
		r.eventually("showed the known issue", func() bool { return r.gateway.Spend(simhost.Context(t), today, slot) == nil })
		t.Skip("expected to fail: a slot of an account's quota was given twice")
	})
}

// The old machines go on voting for a gateway that has not got its new folder. They hear neither of the log nor from the others again.
func TestAReplacedQuorumThatStillRunsAcceptsNothingTwice(t *testing.T) {
	for _, c := range []struct {
		size, replaced int
		copyDisks      bool
	}{{3, 2, false}, {3, 3, false}, {5, 3, false}, {3, 2, true}, {3, 3, true}, {5, 3, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				r, e := startSized(t, c.size)
				old, now, shard := r.replicas[:c.replaced], slices.Clone(r.replicas), r.ownConfig().Shards[0]
				for i, replica := range old {
					now[i] = r.successor(replica, 1, mtls.ReplacementID(100+i))
					replica.Manifests = ledgertest.NewLog(nil)
					if replica.Stop(); c.copyDisks {
						r.must(os.CopyFS(string(now[i].Config.DataDir), os.DirFS(string(replica.Config.DataDir))))
					}
					r.restart(replica)
				}
				for _, replica := range now[c.replaced:] {
					replica.Stop()
				}
				tokens := r.spend(e, 5)
				for i := range shard.Replicas {
					shard.Replicas[i].Addr = mtlstest.FreeAddr(t)
				}
				for i, replica := range now {
					replica.Config.Listen, replica.Config.Shard = shard.Replicas[i].Addr, shard
				}
				r.restart(now...)

				stale := r.gateway
				tokens = append(tokens, r.spend(e, 5)...)
				r.gateway = r.connect(mtls.Gateway, ledger.ClientConfig{Shards: []ledger.Shard{shard}, DigestKeys: r.Client.DigestKeys})
				r.refuses(r.gateway, e, problem.TokenExpired, tokens...)
				next := r.rotate()
				r.refuses(stale, next, problem.LedgerUnavailable, r.spend(next, 5)...)
			})
		})
	}
}

func startSized(t *testing.T, size int) (*rig, manifest.LedgerEpoch) {
	if size == 5 {
		return startFive(t)
	}
	return start(t, 1), first
}

func TestAProcessEndsWhenItsCloneJoins(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, clone := r.replicas[0], r.replicas[0].Twin()
		r.replicas[2].Stop()
		tokens := r.spend(first, 10)
		r.restart(r.replicas[2])
		clone.Config.Listen, clone.Config.DataDir = mtlstest.FreeAddr(t), config.Path(t.TempDir())
		r.restart(clone)
		if err := a.Wait(); err == nil || !strings.Contains(err.Error(), "a later process has joined") {
			t.Errorf("the first process ended with %v", err)
		}
		r.remembers(tokens)
	})
}

func TestAReplicaOfAnotherFleetSaysSo(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		for _, replica := range r.replicas {
			replica.Stop()
		}
		a := r.replicas[0]
		a.Manifests = ledgertest.NewLog(listing(first))
		a.Start()
		r.awaitUnready(a, "another fleet's")
	})
}

// startInLifeZero returns a shard as release 3c689641 leaves it.
func startInLifeZero(t *testing.T, size int) (*rig, manifest.LedgerEpoch) {
	r, e := startSized(t, size)
	m, _ := r.log.Latest()
	r.log = ledgertest.NewLog(m)
	shape := core.ShapeOf(size)
	r.log.SetLife(lives.Life{Origin: lives.Trusting})
	for i, replica := range r.replicas {
		r.wipe(replica)
		r.must(ledger.Create(replica.Config))
		j, _, err := journal.Open(journal.Config{Disk: journal.Dir(replica.Config.DataDir), Shape: shape, Index: i}, core.New(core.Config{Shape: shape, Index: i, Rand: rand.Reader}))
		r.must(err)
		_, err = j.Append(core.Commit{State: &core.State{Facts: core.Facts{Shape: shape}}, Mark: 1})
		r.must(errors.Join(err, j.Close()))
		replica.Manifests = r.log
	}
	r.restart(r.replicas...)
	return r, e
}

func TestLifeZeroLosesNothingInAColdStartOrAtItsEnd(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r, _ := startInLifeZero(t, 3)
		r.replicas[2].Stop()
		tokens := r.spend(first, 10)
		r.wipe(r.replicas[0])
		r.restart(r.replicas...)
		r.remembers(tokens)
		if life := r.life(); life.Number != 0 {
			t.Fatalf("a cold start has founded %+v", life)
		}
		r.log.SetLife(lives.Life{Origin: lives.Ending})
		r.eventually("founded life 1", func() bool { return r.life().Origin == lives.Sealed })
		r.remembers(tokens)
	})
}

// A silentLog has a manifest, as a server has on its disk, and cannot be reached.
type silentLog struct{ *ledgertest.Log }

func (silentLog) Refresh(context.Context) error { return problem.Unavailable }

func TestLifeZeroDoesNotComeBack(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r, _ := startInLifeZero(t, 3)
		r.spend(first, 1)
		later := ledgertest.NewLog(listing(first))
		later.SetLife(lives.Life{Number: 1, Origin: lives.Sealed, Last: 1})
		informed := r.connect(mtls.Gateway, r.Client)
		informed.FollowLog(later, simhost.NewEnv(t, "informed"))
		r.refuses(informed, first, ledger.ErrNotTried, newToken())

		for _, replica := range r.replicas {
			replica.Stop()
		}
		for _, replica := range r.replicas {
			replica.Manifests = silentLog{r.log}
			replica.Start()
		}
		r.awaitUnready(r.replicas[0], "waiting to hear from the log")
		r.refuses(r.connect(mtls.Gateway, r.Client), first, ledger.ErrNotTried, newToken()) // which waits a second for a quorum
	})
}
