package ledger_test

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// sluggish returns a client of a shard whose replicas take a while over each ballot, and put at most so many
// votes in it. They say that every token is spent, which shows that the spend was heard out.
func sluggish(t *testing.T, each time.Duration, most int) *ledger.Client {
	network, party, key := simnet.New(1), mtlstest.New(t), filepath.Join(t.TempDir(), "digest.key")
	t.Cleanup(func() { network.Close(); time.Sleep(time.Minute) })
	cfg := ledger.ClientConfig{DigestKeys: []ledger.DigestKey{{File: config.Path(key)}}, Shards: make([]ledger.Shard, 1)}
	for _, name := range []string{"a", "b", "c"} {
		e := serve.Endpoint{Name: name, Addr: netip.AddrPortFrom(network.Addr(name), 7000).String()}
		cfg.Shards[0].Replicas = append(cfg.Shards[0].Replicas, e)
		config := party.Identity(mtls.Ledger, name).ServerConfig()
		config.NextProtos = []string{ledgerLink}
		go serve.Links(machine.With(t.Context(), network.Start(name)), e.Addr, config, nil, func(conn *tls.Conn) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var owed atomic.Int64
			l := link.New(conn, link.Options{Notice: func(_ *link.Batch, p []byte) {
				if _, spends, err := core.ParseSpends(p, nil); err == nil { // A link's first message is a sighting.
					owed.Add(int64(len(spends)))
				}
			}})
			go func() {
				defer l.Abort()
				for n := 0; ctx.Err() == nil; time.Sleep(each) {
					l.Notify(nil, (&core.Ballot{Voting: true, Verdicts: slices.Repeat([]core.Verdict{core.Spent}, n)}).Append(nil))
					n = min(int(owed.Load()), most)
					owed.Add(int64(-n))
				}
			}()
			l.Run()
		})
	}
	env := serve.NewEnv("client")
	env.Machine, env.Log = network.Start("client"), slog.New(slog.DiscardHandler)
	written := os.WriteFile(key, []byte(strings.Repeat("5a", 32)), 0o600)
	c, err := ledger.NewClient(cfg, party.Identity(mtls.Gateway, "client"), env)
	if err != nil {
		t.Fatal(written, err)
	}
	t.Cleanup(c.Close)
	if time.Sleep(2 * time.Second); !c.Reachable() {
		t.Fatal("it does not reach the shard")
	}
	return c
}

// offer starts a spend every few milliseconds, and counts those that were heard out, refused untried, or lost.
func offer(c *ledger.Client, spends int) (heard, untried, lost int64, full float64) {
	var all sync.WaitGroup
	for range spends {
		all.Add(1)
		c.Start(nil, first, newToken(), func(_ *link.Batch, err error) {
			defer all.Done()
			switch {
			case errors.Is(err, problem.TokenSpent):
				atomic.AddInt64(&heard, 1)
			case errors.Is(err, ledger.ErrNotTried) && outgoing.Problem(err).Code == problem.Overloaded:
				atomic.AddInt64(&untried, 1)
			default:
				atomic.AddInt64(&lost, 1)
			}
		})
		time.Sleep(5 * time.Millisecond)
	}
	full = c.Full()
	all.Wait()
	return heard, untried, lost, full
}

func TestASlowDiskIsNotOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if heard, untried, lost, full := offer(sluggish(t, 300*time.Millisecond, core.MaxSpends), 1000); lost > 0 || heard < 600 || full > 0.5 {
			t.Errorf("%d were heard, %d refused and %d lost, and the shard counts as %.2f full", heard, untried, lost, full)
		}
	})
}

func TestAShardThatCannotKeepUpLosesNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if heard, untried, lost, full := offer(sluggish(t, 20*time.Millisecond, 1), 1000); lost > 0 || heard < 100 || untried == 0 || full < 0.5 {
			t.Errorf("%d were heard, %d refused and %d lost, and the shard counts as %.2f full", heard, untried, lost, full)
		}
	})
}
