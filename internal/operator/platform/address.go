package platform

import (
	"time"

	"larchmere.example/blindlot/internal/wire/launch"
)

// A former node that has not freed the seat's address after reclaimRounds looks is killed. That is longer than any pause
// which an answer outlives. It counts rounds and not time, so that a platform that was itself frozen does not blame its node.
const reclaimRounds, reclaimEvery = 5000, 2 * time.Millisecond

// SetFormers implements launch.Tenant.
func (n *node) SetFormers(f launch.Formers) {
	_ = n.guest.SetFormers(f) // a node that has gone shows as exited
}

// reclaimAddress returns once no former node listens at the seat's address. Only the seat's goroutine calls it.
func (s *seat) reclaimAddress(next launch.Tenant) {
	tenant, serial := s.address.Reclaim(next)
	holder, lent := tenant.(*node)
	for round := 0; lent && holder.obeyed.Load() < serial && !isClosed(holder.exited); round++ {
		if round == reclaimRounds {
			holder.process.Kill()
		}
		time.Sleep(reclaimEvery)
	}
}
