package ledger_test

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestMain(m *testing.M) { simhost.Main(m) }

func epoch(number uint32, shards ...uint16) manifest.LedgerEpoch {
	return manifest.LedgerEpoch{Kind: manifest.Tokens, Number: number, Shards: shards}
}

var (
	first, second = epoch(1, 0), epoch(2, 0)
	today         = manifest.LedgerEpoch{Kind: manifest.Quota, Number: 20823, Shards: []uint16{0}}
)

// listing returns a manifest that issues under the first epoch given.
func listing(epochs ...manifest.LedgerEpoch) *manifest.Manifest {
	return &manifest.Manifest{Token: manifest.TokenKey{Epoch: epochs[0].Number}, Ledger: append(epochs, today)}
}

type rig struct {
	*testing.T
	*ledgertest.Cluster
	party    *mtlstest.Party
	log      *ledgertest.Log
	gateway  *ledger.Client
	replicas []*ledgertest.Replica // of shard 0
}

func start(t *testing.T, shards int) *rig {
	r := &rig{T: t, party: mtlstest.New(t), log: ledgertest.NewLog(listing(first, second))}
	r.Cluster = ledgertest.Start(t, r.party, shards, r.log)
	r.gateway, r.replicas = r.connect(mtls.Gateway, r.Client), r.Shards[0]
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) connect(role mtls.Role, cfg ledger.ClientConfig) *ledger.Client {
	return r.connectAs(role, "client", cfg)
}

func (r *rig) connectAs(role mtls.Role, name string, cfg ledger.ClientConfig) *ledger.Client {
	env := simhost.NewEnv(r.T, "client")
	env.Log = slog.New(slog.DiscardHandler)
	c, err := ledger.NewClient(cfg, r.party.Identity(role, name), env)
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

// ownConfig returns a client's config whose addresses can be changed.
func (r *rig) ownConfig() ledger.ClientConfig {
	cfg := ledger.ClientConfig{DigestKeys: r.Client.DigestKeys}
	for _, shard := range r.Client.Shards {
		cfg.Shards = append(cfg.Shards, ledger.Shard{ID: shard.ID, Replicas: slices.Clone(shard.Replicas)})
	}
	return cfg
}

func newToken() (token [32]byte) {
	rand.Read(token[:])
	return token
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("never %s", what)
		}
	}
}

// spend returns n tokens that were accepted. It waits for the shard if need be.
func (r *rig) spend(e manifest.LedgerEpoch, n int) (accepted [][32]byte) {
	r.Helper()
	for range n {
		var token [32]byte
		r.eventually("accepted a new token", func() bool {
			token = newToken()
			err := r.gateway.Spend(simhost.Context(r.T), e, token)
			if errors.Is(err, problem.TokenSpent) {
				r.Fatal("a new token counts as spent")
			}
			return err == nil
		})
		accepted = append(accepted, token)
	}
	return accepted
}

func (r *rig) refuses(c *ledger.Client, e manifest.LedgerEpoch, want error, tokens ...[32]byte) {
	r.Helper()
	for _, token := range tokens {
		r.eventually("got "+want.Error(), func() bool {
			err := c.Spend(simhost.Context(r.T), e, token)
			if err == nil {
				r.Fatalf("accepted, want %v", want)
			}
			return errors.Is(err, want)
		})
	}
}

// remembers checks that the shard accepts a new token, and none of these.
func (r *rig) remembers(tokens [][32]byte) {
	r.Helper()
	r.spend(first, 1)
	r.refuses(r.gateway, first, problem.TokenSpent, tokens...)
}

func (r *rig) restart(replicas ...*ledgertest.Replica) {
	for _, replica := range replicas {
		replica.Stop()
	}
	for _, replica := range replicas {
		replica.Start()
	}
	for _, replica := range replicas {
		replica.Await()
	}
}

func (r *rig) wipe(replica *ledgertest.Replica) {
	replica.Stop()
	r.must(os.RemoveAll(string(replica.Config.DataDir)))
}

// snapshot returns a function that brings back the replica's disk as it is now.
func (r *rig) snapshot(replica *ledgertest.Replica) (restore func()) {
	replica.Stop()
	defer r.restart(replica)
	return r.copyDisk(replica)
}

// copyDisk is snapshot for a replica that is stopped.
func (r *rig) copyDisk(replica *ledgertest.Replica) (restore func()) {
	saved := r.TempDir()
	r.must(os.CopyFS(saved, os.DirFS(string(replica.Config.DataDir))))
	return func() {
		r.wipe(replica)
		r.must(os.CopyFS(string(replica.Config.DataDir), os.DirFS(saved)))
	}
}

func TestARacedTokenIsAcceptedOnce(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 2)
		both := epoch(3, 0, 1)
		r.log.Publish(listing(first, both))
		r.spend(both, 20)
		gateways := []*ledger.Client{r.gateway, r.connect(mtls.Gateway, r.Client), r.connect(mtls.Gateway, r.Client)}
		winners := 0
		for range 100 {
			token := newToken()
			var accepted atomic.Int32
			var wg sync.WaitGroup
			for i := range 6 {
				wg.Go(func() {
					if gateways[i%3].Spend(simhost.Context(t), both, token) == nil {
						accepted.Add(1)
					}
				})
			}
			if wg.Wait(); accepted.Load() > 1 {
				t.Fatalf("accepted %d times", accepted.Load())
			}
			winners += int(accepted.Load())
		}
		if winners == 0 {
			t.Error("no race had a winner")
		}
	})
}

// In each case the tokens are on the disks of a and b only, a's disk goes wrong,
// and the replays go to a and c.
func TestABadDiskForgetsNothing(t *testing.T) {
	for name, prepare := range map[string]func(r *rig, a *ledgertest.Replica) (harm func()){
		"empty": func(r *rig, a *ledgertest.Replica) func() { return func() { r.wipe(a) } },
		"old":   (*rig).snapshot,
		"corrupt": func(r *rig, a *ledgertest.Replica) func() {
			return func() {
				files, _ := filepath.Glob(filepath.Join(string(a.Config.DataDir), "*1.segment"))
				data, err := os.ReadFile(files[0])
				r.must(err)
				data[60] ^= 4
				r.must(os.WriteFile(files[0], data, 0o600))
			}
		},
		"replaced": func(r *rig, a *ledgertest.Replica) func() {
			return func() { r.wipe(a); a.Config.Generation++ }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				r := start(t, 1)
				a, b, c := r.replicas[0], r.replicas[1], r.replicas[2]
				harm := prepare(r, a)
				c.Stop()
				tokens := r.spend(first, 30)
				a.Stop()
				harm()
				r.restart(a, b, c)
				b.Stop()
				r.remembers(tokens)
			})
		})
	}
}

func TestAStartingReplicaWaitsForBothPeersOrForTheLog(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, b, c := r.replicas[0], r.replicas[1], r.replicas[2]
		tokens := r.spend(first, 10)
		c.Stop()
		a.Stop()
		a.Manifests = ledgertest.NewLog(nil)
		a.Start()
		r.awaitUnready(a, c.Config.Name)
		r.eventually("became unreachable", func() bool { return !r.gateway.Reachable() })
		token := newToken()
		if err := r.gateway.Spend(simhost.Context(t), first, token); !errors.Is(err, ledger.ErrNotTried) || !errors.Is(err, problem.LedgerUnavailable) {
			t.Fatalf("got %v", err)
		}
		a.Manifests = r.log
		r.restart(a)
		b.Await()
		r.remembers(tokens)
		r.must(r.gateway.Spend(simhost.Context(t), first, token))
	})
}

func TestAReplacedMachineStops(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a := r.replicas[0]
		old := a.Config
		a.Stop()
		a.Config.Generation, a.Config.DataDir = 1, config.Path(t.TempDir())
		r.restart(a)
		a.Stop()
		a.Config = old
		a.Start()
		if err := a.Wait(); err == nil || !strings.Contains(err.Error(), "has been replaced") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAClosedEpochNeverReopens(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		tokens := r.spend(first, 3)
		r.log.Publish(listing(second))
		r.eventually("closed", func() bool {
			return errors.Is(r.gateway.Spend(simhost.Context(t), first, newToken()), problem.TokenExpired)
		})
		r.spend(second, 1)
		r.wipe(r.replicas[0])
		r.log.Publish(listing(first, second))
		r.restart(r.replicas...)
		r.replicas[1].Stop()
		r.spend(second, 1)
		r.refuses(r.gateway, first, problem.TokenExpired, append(tokens, newToken())...)
	})
}

func TestFrozenMirrorsLearnEpochsFromAPeer(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		for _, replica := range r.replicas[:2] {
			replica.Manifests = ledgertest.NewLog(nil)
			r.restart(replica)
		}
		r.log.Publish(listing(epoch(3, 0)))
		r.spend(epoch(3, 0), 3)
	})
}

func TestOtherTermsAreRefused(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		token := r.spend(first, 1)[0]
		r.refuses(r.gateway, epoch(1, 0, 0), problem.LedgerUnavailable, token, newToken())
		r.refuses(r.gateway, epoch(9, 0), problem.LedgerUnavailable, token)
		r.refuses(r.gateway, epoch(1, 5), ledger.ErrNotTried, token)
		r.refuses(r.gateway, today, problem.LedgerUnavailable, newToken())
		r.refuses(r.connect(mtls.Issuer, r.Client), first, problem.LedgerUnavailable, newToken())
		r.refuses(r.connect(mtls.Relay, r.Client), first, problem.LedgerUnavailable, newToken())

		// A gateway with the wrong file would give the token another digest.
		wrong := r.Client
		wrong.DigestKeys = []ledger.DigestKey{{File: config.Path(filepath.Join(t.TempDir(), "key"))}}
		r.must(os.WriteFile(string(wrong.DigestKeys[0].File), []byte(strings.Repeat("07", 32)), 0o600))
		r.refuses(r.connect(mtls.Gateway, wrong), first, problem.LedgerUnavailable, token)
	})
}

func TestOneProcessOwnsAFolder(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		cfg := r.replicas[0].Config
		cfg.Listen = mtlstest.FreeAddr(t)
		if err := ledger.Serve(simhost.Context(t), cfg, simhost.NewEnv(t, "twin"), r.log); err == nil || !strings.Contains(err.Error(), "in use") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAChangedDigestKeyAcceptsNothingTwice(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, b := r.replicas[0], r.replicas[1]
		tokens := r.spend(first, 100)
		// A spend needs only two votes, and the third replica copies it later.
		r.eventually("copied the spends", func() bool { return r.status(a).Spends() >= 100 && r.status(b).Spends() >= 100 })
		file := string(r.Client.DigestKeys[0].File)
		right, err := os.ReadFile(file)
		r.must(err)
		r.must(os.WriteFile(file, []byte(strings.Repeat("a5", 32)+"\n"), 0o600))
		changed := r.connect(mtls.Gateway, r.Client)

		for _, replica := range []*ledgertest.Replica{a, b} {
			replica.Stop()
			replica.Start()
			if err := replica.Wait(); err == nil || !strings.Contains(err.Error(), "put its file back") {
				t.Fatalf("with its spends, it started with %v", err)
			}
		}
		r.refuses(changed, first, problem.LedgerUnavailable, tokens[:3]...)

		// Nor does it help to empty the disks, as an operator might then do.
		for _, replica := range []*ledgertest.Replica{a, b} {
			r.wipe(replica)
			replica.Start()
		}
		for _, replica := range []*ledgertest.Replica{a, b} {
			r.awaitUnready(replica, "different digest key")
		}
		r.refuses(changed, first, problem.LedgerUnavailable, tokens[:3]...)
		a.Await()
		b.Await()
		r.refuses(changed, first, problem.TokenExpired, tokens...)

		r.must(os.WriteFile(file, right, 0o600))
		r.restart(a, b)
		r.spend(r.rotate(), 1)
	})
}

func TestADamagedRecordOfKeysIsNotTakenForAChangedKey(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a := r.replicas[0]
		tokens := r.spend(first, 30)
		a.Stop()
		paths, err := filepath.Glob(filepath.Join(string(a.Config.DataDir), "digest-keys*"))
		r.must(err)
		record, err := os.ReadFile(paths[0])
		r.must(err)
		record[10] ^= 1 // One digit of the check value becomes another.
		r.must(os.WriteFile(paths[0], record, 0o600))
		r.restart(a)
		r.replicas[1].Stop()
		r.remembers(tokens)
	})
}

func TestCreatingALiveShardAgainAcceptsNothingTwice(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		tokens := r.spend(first, 100)
		for _, replica := range r.replicas {
			r.wipe(replica)
			r.must(ledger.Create(replica.Config))
		}
		r.restart(r.replicas...)
		r.refuses(r.gateway, first, problem.TokenExpired, tokens...)
		r.spend(r.rotate(), 1)
	})
}

func TestAFlippedBitAndThenANewDiskLoseNoToken(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, b, c := r.replicas[0], r.replicas[1], r.replicas[2]
		c.Stop()
		tokens := r.spend(first, 30)
		f, err := os.OpenFile(filepath.Join(string(a.Config.DataDir), "000000000001.segment"), os.O_WRONLY, 0)
		r.must(err)
		_, err = f.WriteAt([]byte("rot"), 60)
		r.must(errors.Join(err, f.Close()))
		r.eventually("wrote its journal again", func() bool {
			_, err := os.Stat(f.Name())
			return err != nil && r.status(a).Disk == "sound"
		})
		r.wipe(b)
		r.restart(b, c)
		r.restart(a)
		a.Stop()
		r.remembers(tokens)
	})
}

func TestAClientLearnsOfAShardWithoutARestart(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 2)
		added, few := epoch(3, 1), r.Client
		few.Shards = few.Shards[:1]
		r.log.Publish(listing(first, added))
		r.gateway = r.connect(mtls.Gateway, few)
		r.refuses(r.gateway, added, ledger.ErrNotTried, newToken())
		r.gateway.Follow(r.Client)
		r.spend(added, 1)
		r.gateway.Follow(few)
		r.refuses(r.gateway, added, ledger.ErrNotTried, newToken())
		r.spend(first, 1)
	})
}

func TestAClientThatLacksOneShardOrKeyDoesNotCoverTheEpochs(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 2)
		both, otherKey := listing(epoch(3, 0, 1)), listing(first)
		otherKey.Ledger[0].DigestKey = 9
		r.eventually("covered both shards", func() bool { return r.gateway.Covers(both) })
		if r.gateway.Covers(listing(epoch(3, 0, 7))) || r.gateway.Covers(otherKey) {
			t.Error("it covers an epoch whose shard or key its config lacks")
		}
		r.Shards[1][0].Stop()
		r.Shards[1][1].Stop()
		r.eventually("covered only the other shard", func() bool { return !r.gateway.Covers(both) && r.gateway.Covers(listing(first)) })
		if voting, stopped := r.gateway.Shards(); !slices.Equal(voting, []uint16{0}) || !slices.Equal(stopped, []uint16{1}) {
			t.Errorf("shards %v vote, and %v are stopped", voting, stopped)
		}
	})
}

// The other shards run under simhost.Run. This one holds no time limit but its patience, since a busy host may starve it.
func TestAnEmptyDiskRefillsOnRealSockets(t *testing.T) {
	r := start(t, 1)
	tokens := r.spend(first, 10)
	r.wipe(r.replicas[0])
	r.restart(r.replicas[0])
	r.replicas[1].Stop()
	r.remembers(tokens)
}
