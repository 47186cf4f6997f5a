package relay

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/server/economy"
)

// Tune fits the runtime of a process that runs only a relay, until ctx ends.
func Tune(ctx context.Context) {
	economy.CollectSeldom()
	economy.Gather(ctx, 32<<20)
	go economy.Run(ctx, 100*time.Millisecond)
}
