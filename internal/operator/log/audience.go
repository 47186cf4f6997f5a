package log

import (
	"sync/atomic"

	"larchmere.example/blindlot/internal/operator/log/consensus"
)

// platformsHeader gives the number of platforms that the sender of a batch of messages hears. Release 3c689641 leaves it out.
const platformsHeader = "Blindlot-Platforms"

// An audience holds how many platforms each replica hears. One that has just started needs some
// seconds for the handshakes of a large fleet, and meanwhile lets a peer lead that knows the fleet already.
type audience struct {
	own atomic.Int64
	// peers holds what each last said, and latest the last that any said, which is usually the leader.
	peers  [consensus.MostReplicas]atomic.Int64
	latest atomic.Int64
}

func (a *audience) hear(from consensus.ID, platforms int64) {
	a.peers[from-1].Store(platforms)
	a.latest.Store(platforms)
}

// lags reports whether this replica hears clearly fewer than the last peer that spoke.
func (a *audience) lags() bool { return clearlyFewer(a.own.Load(), a.latest.Load()) }

// laggards returns those that hear clearly fewer than this replica.
func (a *audience) laggards() (ids []consensus.ID) {
	for i := range a.peers {
		if clearlyFewer(a.peers[i].Load(), a.own.Load()) {
			ids = append(ids, consensus.ID(i+1))
		}
	}
	return ids
}

// clearlyFewer allows for the platforms that come, go or are late between two counts.
func clearlyFewer(a, b int64) bool { return a+max(b/20, 10) < b }
