package mirror

import (
	"context"
	"errors"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	// FreshPath is under /log/, and gives the checkpoint once a quorum of witnesses has cosigned it anew for that request.
	// It is a path of its own, so that a server that cannot do that refuses it.
	FreshPath = "fresh-checkpoint"
	// freshTime outlasts a round of the witnesses on a log whose disks are all slow.
	freshTime = 30 * time.Second
)

var errNotFresh = errors.New("neither the log's leader nor a deputy got a checkpoint cosigned anew by a quorum of witnesses")

// AwaitFresh returns nil once Latest holds every entry that was published before the call, whatever the log has lost and
// however far a deputy lags. It asks the deputies too once the log has been silent, or has failed this call, for silentAfter.
// It gives up after freshTime.
func (m *Mirror) AwaitFresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, freshTime)
	defer cancel()
	result := errNotFresh
	succeed := sync.OnceFunc(func() { result = nil; cancel() })
	var asking sync.WaitGroup
	keepAsking := func(servers []tiles.Client, after time.Duration) {
		for _, server := range servers {
			asking.Go(func() {
				for wait := after; sleep.For(ctx, wait) == nil; wait = retryDelay {
					if _, live, _ := m.pollAt(ctx, server, FreshPath, ""); live { // all but the leader refuse, so failures are usual
						succeed()
					}
				}
			})
		}
	}
	logs := m.logs.Load()
	keepAsking(logs.replicas, 0)
	keepAsking(logs.deputies, silentAfter-m.SinceLog())
	asking.Wait()
	return result
}
