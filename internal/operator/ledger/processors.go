package ledger

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/server/economy"
)

// calmAfter is how long after its last bulk copy a replica goes back to one processor.
const calmAfter = 500 * time.Millisecond

// scaleProcessors runs a voting replica on one processor. It is then a single
// loop, which reads every link, votes, syncs and answers, for half the CPU of
// handing work between threads. A bulk copy to or from a peer would hold that
// loop up, so it gets the other processors back.
func (s *server) scaleProcessors(ctx context.Context) error {
	defer economy.Use(economy.Processors())
	for {
		select {
		case <-s.bulk:
			continue
		case <-time.After(calmAfter):
		case <-ctx.Done():
			return nil
		}
		economy.Use(1)
		select {
		case <-s.bulk:
			economy.Use(economy.Processors())
		case <-ctx.Done():
			return nil
		}
	}
}

// noteCopy takes the size of a message between peers.
func (s *server) noteCopy(size int) {
	if size > extractSize/2 {
		offer(s.bulk, struct{}{})
	}
}
