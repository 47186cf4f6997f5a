package ledger_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// b stops while only c runs. c is then cut off and replaced, and goes on running. b and the new machine accept tokens.
// b's machine is put back to the moment of its stop, and reaches only the old c, as does a gateway that knows nothing.
func TestAnOldDiskBesideAReplacedMachineAcceptsNothingTwice(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, b, c := r.replicas[0], r.replicas[1], r.replicas[2]
		ways := []*valve{r.valve(a.Config.Listen), r.valve(b.Config.Listen)}
		c.Config.Shard.Replicas = slices.Clone(c.Config.Shard.Replicas) // the running replica still reads the first
		c.Config.Shard.Replicas[0].Addr, c.Config.Shard.Replicas[1].Addr = ways[0].addr, ways[1].addr
		c.Manifests = ledgertest.NewLog(listing(first, second)) // so the log does not tell it of its successor either
		r.restart(c)
		r.spend(first, 5)
		r.gateway.Close()
		a.Stop()
		b.Stop()
		restore, before := r.copyDisk(b), b.Config
		for _, way := range ways {
			way.Lock()
			defer way.Unlock()
		}

		shard := r.ownConfig().Shards[0]
		shard.Replicas[2].Addr = mtlstest.FreeAddr(t)
		next := c.Twin()
		next.Manifests = r.log
		next.Config.Listen, next.Config.Generation, next.Config.DataDir = shard.Replicas[2].Addr, 1, config.Path(t.TempDir())
		a.Config.Shard, b.Config.Shard, next.Config.Shard = shard, shard, shard
		r.gateway = r.connect(mtls.Gateway, ledger.ClientConfig{Shards: []ledger.Shard{shard}, DigestKeys: r.Client.DigestKeys})
		r.restart(a, b, next)
		a.Stop()
		tokens := r.spend(first, 20)
		r.gateway.Close()
		next.Stop()

		restore()
		b.Config = before
		b.Start()
		unaware := r.connect(mtls.Gateway, r.Client)
		for _, token := range slices.Repeat(tokens, 5) {
			time.Sleep(30 * time.Millisecond)
			if err := unaware.Spend(simhost.Context(t), first, token); !errors.Is(err, ledger.ErrNotTried) {
				t.Fatalf("a token that is spent got %v", err)
			}
		}
		r.awaitUnready(b, "waiting to copy "+a.Config.Name+" and "+c.Config.Name)

		// Once the machines that know are back, the shard goes on and has lost nothing.
		unaware.Close()
		c.Stop()
		b.Config.Shard = shard
		r.gateway = r.connect(mtls.Gateway, ledger.ClientConfig{Shards: []ledger.Shard{shard}, DigestKeys: r.Client.DigestKeys})
		r.restart(a, b, next)
		r.remembers(tokens)
	})
}
