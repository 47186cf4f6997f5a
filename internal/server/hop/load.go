package hop

import "time"

// LongestRoute is the longest round trip between two servers that distance alone is taken to explain.
// Nobody can tell a longer route from a queue on the way, so servers shed load for a round trip only beyond it.
const LongestRoute = 600 * time.Millisecond

// Backlogged is a gateway at which requests are waiting to be read.
const Backlogged Reach = 1 << 7

// NearlyFull is one that has had a queue of its own, or busy processors, in about the last minute.
const NearlyFull Reach = 1 << 3

// ShortPool is one that sees some pool short of nodes. Relays then have phones ask a gateway for room before they draw.
const ShortPool Reach = 1 << 6

// A Load is how busy a gateway is, in eighths of all that it can do promptly. It is the fourth byte of its notice.
type Load uint8

const loadSteps = 8

// LoadOf takes a load for which 1 is full. One under a half counts as 0, so that a gateway with room sends no notices.
func LoadOf(load float64) Load {
	if load < 0.5 {
		return 0
	}
	return Load(min(load*loadSteps+0.5, 255))
}

// Value returns the load, for which 1 is full.
func (l Load) Value() float64 { return float64(l) / loadSteps }
