package log

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestReplacedMachinesThatReturnTogetherStop(t *testing.T) {
	t.Run("a higher generation", func(t *testing.T) { predecessorsStop(t, "log-", 0, 1) })
	t.Run("a second replacement, as provisioning numbers it", func(t *testing.T) { predecessorsStop(t, "log-", 1_987_654_321, 2_123_456_789) })
	t.Run("other names", func(t *testing.T) { predecessorsStop(t, "new-", 0, 0) })
}

// restoreOnSuccessors returns a running log that was restored on new machines, and the configs of the old ones.
func restoreOnSuccessors(t *testing.T, prefix string, before, generation uint64) (*cluster, []Config) {
	c, archive := startArchived(t, 3)
	for i := 0; i < 3 && before > 0; i++ {
		c.audit(0, 1, 2)
		c.stop(i)
		c.wipe(i)
		c.configs[i].Generation = before
		c.start(i)
	}
	c.audit(0, 1, 2)
	c.stop(0, 1, 2)
	predecessors := slices.Clone(c.configs)
	peers := make([]serve.Endpoint, 3)
	for i := range c.configs {
		cfg, p := &c.configs[i], serve.Endpoint{Name: fmt.Sprint(prefix, i), Addr: mtlstest.FreeAddr(t)}
		cfg.Config = serve.Config{Name: p.Name, Listen: p.Addr, DataDir: config.Path(t.TempDir()), TLS: c.party.Files(mtls.Log, p.Name)}
		peers[i], cfg.Peers, cfg.Generation = p, peers, generation
	}
	ok(t, c.restore(0, archive))
	c.start(0, 1, 2)
	eventually(t, "the successors have logged who they are", func() bool {
		term, _ := c.lead()
		if term.Size() > 3 {
			return true
		}
		c.acked = append(c.acked[:3], slices.Concat(replicasMark, term.Replicas()))
		return term.Append(simhost.Context(t), c.acked[3:], nil) == nil
	})
	return c, predecessors
}

func predecessorsStop(t *testing.T, prefix string, before, generation uint64) {
	simhost.Run(t, func(t *testing.T) {
		c, predecessors := restoreOnSuccessors(t, prefix, before, generation)
		defer c.stop(0, 1, 2)
		ended := make(chan error, len(predecessors))
		for i, cfg := range predecessors {
			p := c.run(cfg, i)
			defer func() { p.cancel(); <-p.done }()
			go func() { <-p.done; ended <- p.err }()
		}
		eventually(t, "most of the old machines have stopped", func() bool { return len(ended) >= 2 })
		if err := <-ended; !errors.Is(err, consensus.ErrReplaced) {
			t.Errorf("one stopped with: %v", err)
		}
		c.add(1)
		c.audit(0, 1, 2)
	})
}

// An oldMember plays the controller of dd575e06, which reads no lineup. As a leader it appends one entry.
type oldMember struct {
	member
	appended *atomic.Bool
}

func (oldMember) ReplicasIn([]byte) []byte { return nil }

func (m oldMember) Lead(ctx context.Context, t Term) {
	if t.Append(ctx, [][]byte{[]byte("of a replaced machine")}, nil) == nil {
		m.appended.Store(true)
	}
	<-ctx.Done()
}

// journal/lost-data-that-stays.md says why no witness can prevent this.
func TestKnownIssueReplacedMachinesOfTheLastReleaseForkTheLog(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, predecessors := restoreOnSuccessors(t, "log-", 0, 1)
		defer c.stop(0, 1, 2)
		c.expectFork()
		var appended atomic.Bool
		var stopped atomic.Int64
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(simhost.Context(t))
		defer cancel()
		for i, cfg := range predecessors {
			env := simhost.NewEnv(t, cfg.Name)
			env.Log = slog.New(slog.DiscardHandler)
			running.Go(func() {
				defer stopped.Add(1)
				Run(ctx, cfg, env, oldMember{member{c, i}, &appended})
			})
		}
		eventually(t, "the old machines have appended or stopped", func() bool { return appended.Load() || stopped.Load() >= 2 })
		known.Issue(t, appended.Load(), "replaced machines have an entry of their own cosigned, beside their running successors")
	})
}

func TestALeaderThatTheWitnessesHaveOutrunReclaims(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.add(1)
		c.audit(0, 1, 2)
		c.cosignAside("of replicas that were cut off", 0, 5)
		c.acked = append(c.acked, []byte("of replicas that were cut off"))
		c.wantAllKept()
	})
}

func TestTheFirstFormatOfALineupIsStillRead(t *testing.T) {
	data, _ := hex.DecodeString("6b49d200b8260cf700000000000000000eb6910a0000000000000001fa59bc90000000007e916115")
	if l := parseLineup(data); l.era != 1800000000 || len(l.generations) != 3 || l.generations[nameTag("log-3")] != 2_123_456_789 {
		t.Errorf("got %+v", l)
	}
	if l := parseLineup(data[:len(data)-1]); l.era != 0 || len(l.generations) != 0 {
		t.Errorf("one that is cut short gives %+v", l)
	}
}
