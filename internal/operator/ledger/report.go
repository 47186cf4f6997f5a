package ledger

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// reportGap is the least time between two reports.
const reportGap = 20 * time.Millisecond

// A Controller takes a replica's reports.
type Controller interface {
	ReportReplica(context.Context, founding.Report) (founding.Answer, error)
}

// act runs f on the replica, and passes on what it changes about the replica's run.
func (s *server) act(f func(*core.Replica)) {
	s.store.with(func(r *core.Replica) {
		was, life := r.Doing(), r.Life()
		f(r)
		if r.Doing() != was || r.Life() != life {
			s.env.Log.Info("replica changed", "state", r.Doing(), "life", r.Life())
			offer(s.news, struct{}{})
		}
	})
}

// report tells the controller what the replica is doing, and seals when it asks, until ctx ends.
// A voter needs no answer, so a report that fails is only sent again.
func (s *server) report(ctx context.Context, control Controller) {
	for heard := true; sleep.For(ctx, reportGap) == nil; {
		due := time.After(founding.ReportEvery - reportGap)
		var report founding.Report
		var has bool
		if s.store.with(func(r *core.Replica) { report, has = r.Report() }); has {
			if report.State == founding.Applying {
				s.wantManifest()
			}
			answer, err := control.ReportReplica(ctx, report)
			if heard != (err == nil) && ctx.Err() == nil {
				heard = err == nil
				s.env.Log.Info("controller changed", "reachable", heard, "error", err)
			}
			s.act(func(r *core.Replica) { r.Obey(report, answer) })
		}
		select {
		case <-due:
		case <-s.news:
		case <-ctx.Done():
		}
	}
}

// reportLoading tells the controller that the replica is there, while it reads a journal that may hold a seal.
func (s *server) reportLoading(ctx context.Context, control Controller) {
	report := founding.Report{
		Shard: s.cfg.Shard.ID, Place: s.index, Places: len(s.cfg.Shard.Replicas), State: founding.Joining, Run: lives.Run{Generation: s.cfg.Generation},
	}
	for sleep.For(ctx, founding.ReportEvery) == nil {
		if m, _ := s.manifests.Latest(); m != nil {
			report.Life = lives.Of(m, report.Shard).Number
			_, _ = control.ReportReplica(ctx, report) // the next one follows soon
		}
	}
}
