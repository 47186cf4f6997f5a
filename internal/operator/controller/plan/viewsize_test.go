package plan

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// largestView returns the size of a view of the fleet that lists every optional key, and has the longest proofs of a million entries.
func largestView(log *viewtest.Fleet, w *world) int {
	m := log.Log.Manifest()
	w.fleet.Describe(m)
	log.Approve(m)
	amend.SetKeyPlan(m, amend.KeyPlan{Coming: make([]manifest.ComingKey, manifest.MaxComingKeys)})
	m.GatewayAccepted, m.TokenAccepted, m.Ledger = []manifest.GatewayKey{m.Gateway, m.Gateway}, []manifest.TokenKey{m.Token}, nil
	for n := range uint32(5) {
		m.Ledger = append(m.Ledger, manifest.LedgerEpoch{Kind: manifest.Tokens, Number: n, Shards: make([]uint16, 8)})
	}
	log.Log.Append(m)
	v := log.Log.View(1, 1, w.now)
	v.Checkpoint.Cosignatures = v.Checkpoint.Cosignatures[:log.Root.WitnessQuorum]
	v.Manifest.Proof, v.Consistency = make([]tlog.Hash, 19), make([]tlog.Hash, 21)
	return len(prover.Marshal(v))
}

// The seats take two bits each. Those that restart must come in few runs, or their list would take a third.
func TestEveryViewOfARolloutOfTenThousandSeatsFits(t *testing.T) {
	t.Parallel()
	w, r := newWorldInSteps(t, 10_000, 7*time.Second), rand.New(rand.NewPCG(1, 0))
	for i := range w.machines {
		w.machines[i].answers = time.Duration(r.Int64N(int64(2 * w.tick)))
	}
	w.rollout(api.Rollout{Release: releaseB, Over: config.Duration(5 * time.Minute)})
	log, largest := viewtest.NewFleet(len(w.machines), w.now), 0
	w.until("the rollout ends", func() bool {
		largest = max(largest, largestView(log, w))
		return !w.fleet.Rollout.active()
	})
	w.wantAllOn(releaseB)
	if t.Logf("%d bytes", largest); largest > 6500 {
		t.Errorf("a view had %d bytes with its proofs", largest)
	}
}
