package e2e

import (
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

func TestALedgerThatStartsAfterTheFirstReleaseHasTheFirstEpoch(t *testing.T) {
	takeTurn(t)
	f := prepareFleet(t, 1)
	top := must(topology.Load(f.Topology()))
	start := func(replicas bool) {
		for _, m := range top.Machines {
			if replicas == (m.Role == mtls.Ledger) {
				spawn(t, command(t.Context(), string(m.Role), "--config", f.Config(m.Name)), filepath.Join(t.TempDir(), m.Name+".log"))
			}
		}
	}
	start(false)
	f.publish("{}")
	f.awaitLive(1)
	start(true)
	eventually(t, func() error {
		op := must(api.OpenOperator(f.dir))
		defer op.Close()
		return ledger.AllVote(t.Context(), op.Identity, op.Config.Ledgers)
	})
	f.phone().ask()
	f.wantLives(lives.New)
	if s := f.status(); s.TokenEpoch != 1 {
		t.Errorf("the token epoch is %d, and the ledger %+v", s.TokenEpoch, s.Ledger)
	}
}
