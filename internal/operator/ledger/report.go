package ledger

import (
	"context"
	"errors"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/replacements"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// reportEvery is how often a replica looks whether it has news for the controller.
const reportEvery = time.Second

// A Controller takes a replica's reports.
type Controller interface {
	// ReportVoid says that a token epoch is void on the replica's shard.
	ReportVoid(ctx context.Context, epoch uint32) error
	// ReportReplacement says that the replica runs on a new machine.
	ReportReplacement(context.Context, replacements.Entry) error
}

// report repeats the replica's news to the controller until the manifest shows it.
func (s *server) report(ctx context.Context, control Controller) {
	for sleep.For(ctx, reportEvery) == nil {
		m, _ := s.manifests.Latest()
		if m == nil {
			continue
		}
		call, cancel := context.WithTimeout(ctx, peerTimeout)
		err := errors.Join(s.reportMachine(call, control, m), s.reportVoid(call, control, m))
		if cancel(); err != nil && ctx.Err() == nil {
			s.env.Log.Warn("cannot tell the controller of a void token epoch or of this new machine", "error", err)
		}
	}
}

// reportVoid has the controller rotate a token key whose epoch is void here.
func (s *server) reportVoid(ctx context.Context, control Controller, m *manifest.Manifest) error {
	var voidBelow uint32
	s.store.with(func(r *core.Replica) { voidBelow = r.State().VoidBelow })
	if voidBelow <= m.Token.Epoch || m.KeyPlan().RetireToken || !inUse(m, s.cfg.Shard.ID) {
		return nil
	}
	return control.ReportVoid(ctx, m.Token.Epoch)
}
