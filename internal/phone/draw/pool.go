package draw

import (
	"encoding/binary"
	"iter"
	"time"
)

// A fleet may have several pools of seats, and a request's model says which of them may answer it, best first.
// Ties, the held draw, the excess and the alarm belong to that first choice, whichever pool the seat was drawn in.
// So a chat that uses two models has a seat for each, and nothing that servers do in one pool gives a draw in another.
// Only the budget is shared.
//
// A pool's senders have an account apart from its other chats, as if they were in one more pool. A sender draws once a day,
// so redraws that other calls had earned would multiply its odds.

// A PoolID stands for a request's first choice of pool. It is zero for the fleet's first pool,
// so a device keeps its ties when a fleet gains more.
type PoolID uint64

// PoolNamed returns the ID of any other pool.
func PoolNamed(name string) PoolID {
	h := hashOf(ofPool, name)
	return PoolID(binary.BigEndian.Uint64(h[:]) | 1)
}

// senders returns the ID of the account of a pool's senders, or from that the pool's own.
func (id PoolID) senders() PoolID { return id ^ 1 }

// isSenders tells the two apart. Every pool's own ID is zero or odd.
func (id PoolID) isSenders() bool { return id == 1 || id != 0 && id%2 == 0 }

// Account returns the ID of the PoolState that a draw counts in.
func (p Pick) Account() PoolID {
	if p.Daily {
		return p.Pool.senders()
	}
	return p.Pool
}

func (c Content) account() PoolID { return Pick{Pool: c.pool, Daily: c.Daily()}.Account() }

// A PoolState is what a device keeps apart for each pool, and for each pool's senders.
type PoolState struct {
	Excess Excess
	Held   *Held
	Alarm  Alarm
	// Debt is what its moves have cost beyond what its own chats have earned.
	// It is bounded as the budget is, so that no pool can be steered with what others earn.
	Debt uint16
}

// In returns the question as one whose first choice is a pool.
func (c Content) In(pool PoolID) Content {
	c.pool = pool
	return c
}

// In returns the state of a pool.
func (s *State) In(pool PoolID) *PoolState {
	if pool == 0 {
		return &s.PoolState
	}
	if s.Others == nil {
		s.Others = map[PoolID]*PoolState{}
	}
	if s.Others[pool] == nil {
		s.Others[pool] = new(PoolState)
	}
	return s.Others[pool]
}

func (s *State) pools() iter.Seq2[PoolID, *PoolState] {
	return func(yield func(PoolID, *PoolState) bool) {
		for id, p := range s.Others {
			if !yield(id, p) {
				return
			}
		}
		yield(0, &s.PoolState)
	}
}

// LastPool returns the one that the device last drew for.
func (s *State) LastPool() (last PoolID) {
	for id, p := range s.Others {
		if p.Alarm.LastDraw.After(s.In(last).Alarm.LastDraw) {
			last = id
		}
	}
	if last.isSenders() {
		return last.senders()
	}
	return last
}

// Alarmed reports whether steering is suspected in any pool.
func (s *State) Alarmed() bool {
	for _, p := range s.pools() {
		if p.Alarm.Raised() {
			return true
		}
	}
	return false
}

// KeepingReleases returns the accounts in which no chat may follow its seat to a release that is Scarce.
func (s *State) KeepingReleases(now time.Time) (pools []PoolID) {
	for id, p := range s.pools() {
		if !p.Excess.MayFollow(now) {
			pools = append(pools, id)
		}
	}
	return pools
}
