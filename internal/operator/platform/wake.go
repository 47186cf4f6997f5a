package platform

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/verify/attest"
)

const (
	// A quote is renewed once its checkpoint is maxQuoteLag older than the log's latest.
	maxQuoteLag = attest.MaxCheckpointAge / 6
	// The wall clock is looked at in each wakePoll. After a leap the log gets wakeTries of those to show a newer checkpoint,
	// since the network and the witnesses may have slept too.
	wakePoll, wakeTries = 250 * time.Millisecond, 40
)

// refreshOnWaking fetches the log's checkpoint as soon as the wall clock has leapt, as it does when the machine has been suspended.
// The nodes' quotes may have expired meanwhile, and the next routine look at the log can be 20 s away.
// refresh returns the time of the latest checkpoint.
func refreshOnWaking(ctx context.Context, now func() time.Time, refresh func(context.Context) time.Time) {
	last, tries := now().Round(0), 0
	for sleep.For(ctx, wakePoll) == nil {
		wall := now().Round(0)
		if wall.Sub(last) > maxQuoteLag {
			tries = wakeTries
		}
		if last = wall; tries > 0 {
			if tries--; wall.Sub(refresh(ctx)) < maxQuoteLag {
				tries = 0
			}
		}
	}
}

func (p *Platform) refreshLog(ctx context.Context) (cosigned time.Time) {
	if p.mirror.Refresh(ctx) == nil && p.mirror.Latest() != nil {
		return p.mirror.Latest().Time()
	}
	return time.Time{}
}
