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

// A PoolID stands for a request's first choice of pool. It is zero for the fleet's first pool,
// so a device keeps its ties when a fleet gains more.
type PoolID uint64

// PoolNamed returns the ID of any other pool.
func PoolNamed(name string) PoolID {
	h := hashOf(ofPool, name)
	return PoolID(binary.BigEndian.Uint64(h[:]) | 1)
}

// A PoolState is what a device keeps apart for each pool.
type PoolState struct {
	Excess Excess
	Held   *Held
	Alarm  Alarm
	// Debt is what its moves have cost beyond what its own chats have earned, since the device first used another pool.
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

// KeepingReleases returns the pools in which no chat may follow its seat to a release that is Scarce.
func (s *State) KeepingReleases(now time.Time) (pools []PoolID) {
	for id, p := range s.pools() {
		if !p.Excess.MayFollow(now) {
			pools = append(pools, id)
		}
	}
	return pools
}
