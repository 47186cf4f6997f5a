package ledger_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

func (r *rig) openGateway(dataDir config.Path) {
	env := serve.NewEnv("gateway")
	env.Log = slog.New(slog.DiscardHandler)
	var err error
	r.gateway, err = ledger.OpenClient(r.Client, dataDir, r.party.Identity(mtls.Gateway, "gateway"), env)
	r.must(err)
	r.Cleanup(r.gateway.Close)
}

func TestAGatewayThatKnowsNothingDoesNotOutweighALaterOne(t *testing.T) {
	r := start(t, 1)
	knowing := config.Path(t.TempDir())
	r.gateway.Close()
	r.openGateway(knowing)
	r.spend(first, 1)
	var restores []func()
	for _, replica := range r.replicas {
		replica.Stop()
	}
	for _, replica := range r.replicas {
		restores = append(restores, r.copyDisk(replica))
	}
	r.restart(r.replicas[:]...)
	tokens := r.spend(first, 30)
	r.gateway.Close()
	for _, restore := range restores {
		restore()
	}
	r.openGateway(config.Path(t.TempDir()))
	for _, replica := range r.replicas {
		replica.Start()
	}
	r.spend(first, 60) // which takes the marks past those that were lost
	r.gateway.Close()
	r.openGateway(knowing)
	r.eventually("voided the epoch", func() bool { return errors.Is(r.gateway.Spend(r.Context(), first, newToken()), problem.TokenExpired) })
	r.refuses(r.gateway, first, problem.TokenExpired, tokens...)
	r.spend(second, 1)
}

// All three go back, so only the gateway's disk knows of the spends, and the gateway starts last.
func TestDisksThatGoBackTogetherAcceptNothingTwice(t *testing.T) {
	r := start(t, 1)
	a, b, c := r.replicas[0], r.replicas[1], r.replicas[2]
	dataDir := config.Path(t.TempDir())
	startGateway := func() { r.openGateway(dataDir) }
	r.gateway.Close()
	startGateway()
	c.Stop()
	r.spend(first, 1)
	a.Stop()
	b.Stop()
	restores := []func(){r.copyDisk(a), r.copyDisk(b), r.copyDisk(c)}
	r.restart(a, b, c)
	tokens := r.spend(first, 30)
	r.gateway.Close()
	for _, restore := range restores {
		restore()
	}
	for _, replica := range r.replicas {
		replica.Start()
	}
	for range 20 {
		time.Sleep(25 * time.Millisecond)
		if a.Readiness() == nil || b.Readiness() == nil {
			t.Fatal("a replica votes before it has heard from a spender")
		}
	}
	r.eventually("named what it waits for", func() bool { return strings.Contains(a.Readiness().Error(), "a gateway or an issuer") })
	startGateway()
	r.refuses(r.gateway, first, problem.TokenExpired, tokens...)
	r.spend(second, 1)
}

func TestOneReplicaRestartsWithNoSpender(t *testing.T) {
	r := start(t, 1)
	r.spend(first, 3)
	r.gateway.Close()
	r.restart(r.replicas[0])
}

func TestASpenderOfAnEarlierReleaseGetsBallotsThatItCanRead(t *testing.T) {
	r := start(t, 1)
	ballots := make(chan []byte, 1)
	config := r.party.Identity(mtls.Gateway, "old").ClientConfig(mtls.Peer{Role: mtls.Ledger})
	l, err := link.Dial(t.Context(), r.replicas[0].Config.Listen, config, link.Options{
		Notice: func(_ *link.Batch, p []byte) { ballots <- append([]byte(nil), p...) },
	})
	r.must(err)
	go l.Run()
	defer l.Abort()
	l.Notify(nil, core.AppendSpends(nil, 0, nil))
	if ballot := <-ballots; len(ballot) != 26 || ballot[0] != 1 || ballot[25] != 1 {
		t.Errorf("the ballot is %x", ballot)
	}
}
