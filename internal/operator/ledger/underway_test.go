package ledger_test

import (
	"errors"
	"testing"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A replica seals without warning, so a spend that is on its way to it keeps only the yes of the replica that stays.
func TestKnownIssueAPlannedStopLosesTheTokensThatAreUnderWay(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, b := r.replicas[0], r.replicas[1]
		r.replicas[2].Stop()
		gateway, valves := r.farFrom(1)
		r.gateway = gateway
		r.spend(first, 1)

		token, held := newToken(), r.status(a).Spends()
		valves[0].Lock()
		gateway.Start(nil, first, token, func(*link.Batch, error) {})
		r.eventually("had the first yes", func() bool { return r.status(a).Spends() > held })
		b.Stop()
		valves[0].Unlock()
		r.restart(b)
		r.spend(first, 1)
		err := gateway.Spend(simhost.Context(t), first, token)
		known.Issue(t, errors.Is(err, problem.TokenSpent), "a token that was never accepted gets %v", err)
	})
}
