package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
)

// approve signs the first approval of a fleet that has none, and renews one
// that is due. It does nothing if the app team's keys have left the folder.
func (c *Cluster) approve(ctx context.Context) error {
	err := c.operator.Amend(ctx, nil)
	if err == nil || errors.Is(err, api.ErrNoOfflineKeys) {
		return nil
	}
	return fmt.Errorf("signing the approval: %w", err)
}

// KeepApproved renews the approval in good time, until ctx ends. It tells note of each failure.
func (c *Cluster) KeepApproved(ctx context.Context, note func(string)) {
	const every = 10 * time.Minute
	for sleep.For(ctx, every) == nil {
		limited, cancel := context.WithTimeout(ctx, time.Minute)
		err := c.approve(limited)
		cancel()
		if err != nil && ctx.Err() == nil {
			note(err.Error())
		}
	}
}
