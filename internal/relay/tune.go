package relay

import (
	"context"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"larchmere.example/blindlot/internal/server/economy"
)

// Tune fits the runtime of a process that runs only a relay, until ctx ends.
func Tune(ctx context.Context) {
	economy.UseHugePages(512 << 20)
	economy.CollectSeldom()
	// Under a cap on memory, garbage is collected before it can reach that. Sockets' buffers count toward the cap too.
	_, _ = memlimit.Set(memlimit.WithRatio(0.7)) // it fails only where there are no control groups
	economy.Gather(ctx, 32<<20)
	go economy.Run(ctx, 100*time.Millisecond)
}
