package ledger_test

import (
	"context"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A staleLog confirms an old manifest at each Refresh, as a lagging deputy does. It fails the first
// calls for a fresh one, and then learns of the newest from the witnesses.
type staleLog struct {
	*ledgertest.Log
	newest *ledgertest.Log
	calls  atomic.Int64
}

func (l *staleLog) AwaitFresh(context.Context) error {
	if l.calls.Add(1) <= 3 {
		return problem.Unavailable
	}
	m, _ := l.newest.Latest()
	l.Publish(m)
	return nil
}

func TestAShardVoidsByNoManifestFromBeforeARotation(t *testing.T) {
	r := start(t, 1)
	a, b, c, third := r.replicas[0], r.replicas[1], r.replicas[2], epoch(3, 0)
	c.Stop()
	r.log.Publish(listing(second, first, third))
	tokens := r.spend(second, 5)
	r.wipe(a)
	r.wipe(b)
	for _, replica := range r.replicas {
		replica.Manifests = &staleLog{Log: ledgertest.NewLog(listing(first, second)), newest: r.log}
	}
	r.restart(a, b, c)
	r.refuses(r.gateway, second, problem.TokenExpired, tokens...)
	r.spend(third, 1)
}
