package world

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

// A Ledger is one shard whose replicas vote from memory. Package ledger/sim tests the real ones.
type Ledger struct {
	Replicas [3]*simnet.Machine
	client   ledger.ClientConfig

	mu sync.Mutex
	// yeses holds, for each token, which replicas have said yes to it.
	yeses     map[uint64][3]bool
	votes     int
	forgetful bool
}

func ledgerName(i int) string { return fmt.Sprint("ledger", i) }

func newLedger(w *World, region int) *Ledger {
	l := &Ledger{yeses: map[uint64][3]bool{}}
	l.client = ledger.ClientConfig{
		Home:       ledger.Home(w.Home(region)),
		Shards:     []ledger.Shard{{ID: uint16(region), Replicas: make([]serve.Endpoint, len(l.Replicas))}},
		DigestKeys: []ledger.DigestKey{{File: w.file("digest.key", []byte(strings.Repeat("5a", 32)))}},
	}
	for i := range l.Replicas {
		name := ledgerName(region*len(l.Replicas) + i)
		l.Replicas[i], l.client.Shards[0].Replicas[i] = w.Net.Start(name), serve.Endpoint{Name: name, Addr: w.addr(name)}
		listener, config := must(l.Replicas[i].Listen(w.addr(name))), standInTLS(w.Identity(mtls.Ledger, name))
		// The stand-in answers to whatever name the ledger's link has.
		speaking := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) { //nolint:gosec // config sets the version.
			config := config.Clone()
			config.NextProtos = hello.SupportedProtos[:1]
			return config, nil
		}}
		w.running.Go(func() { sock.Serve(w.life, listener, speaking, func(c *tls.Conn) { l.serve(i, c) }) })
	}
	return l
}

// AddShard adds a shard to the gateways' configs. The same replicas serve it.
func (w *World) AddShard() {
	shards := &w.Ledger.client.Shards
	*shards = append(slices.Clip(*shards), ledger.Shard{ID: uint16(len(*shards)), Replicas: (*shards)[0].Replicas})
	for _, g := range w.Gateways {
		defer g.use()()
		next := g.config.(gateway.Config)
		next.Ledger = w.Ledger.client
		g.latest().env.Reconfigure(next)
	}
	time.Sleep(time.Second) // for their links
}

func (l *Ledger) serve(replica int, c *tls.Conn) {
	var spender *link.Link
	spender = link.New(c, link.Options{Notice: func(b *link.Batch, p []byte) {
		// The one other message is the spender's greeting.
		if _, spends, err := core.ParseSpends(p, nil); err == nil {
			spender.Notify(b, l.vote(replica, spends).Append(nil))
		}
	}})
	_ = spender.Run() // The spender dials again.
}

func (l *Ledger) vote(replica int, spends []core.Spend) *core.Ballot {
	l.mu.Lock()
	defer l.mu.Unlock()
	ballot := &core.Ballot{Runs: core.Runs{1, 2, 3}, Voting: true}
	l.votes += len(spends)
	for _, spend := range spends {
		yeses, verdict := l.yeses[spend.Digest], core.Yes
		if yeses[replica] && !l.forgetful {
			verdict = core.Spent
		}
		yeses[replica] = true
		l.yeses[spend.Digest], ballot.Verdicts = yeses, append(ballot.Verdicts, verdict)
	}
	return ballot
}

// Crash ends every replica for good.
func (l *Ledger) Crash() {
	for _, replica := range l.Replicas {
		replica.Crash()
	}
}

// Spent returns how many different tokens two replicas have said yes to.
func (l *Ledger) Spent() (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, y := range l.yeses {
		if y[0] && y[1] || y[2] && (y[0] || y[1]) {
			n++
		}
	}
	return n
}

// Votes returns how many votes the replicas have given together.
func (l *Ledger) Votes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.votes
}

// SetForgetful lets a token be spent again and again, or ends that.
func (l *Ledger) SetForgetful(forgetful bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forgetful = forgetful
}
