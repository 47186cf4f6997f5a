package hop

import "time"

// LongestRoute is the longest round trip between two servers that distance alone is taken to explain.
// Nobody can tell a longer route from a queue on the way, so servers shed load for a round trip only beyond it.
const LongestRoute = 600 * time.Millisecond

// Backlogged is a gateway at which requests are waiting to be read.
const Backlogged Reach = 1 << 7

// ShortPool is one that sees some pool short of nodes. Relays then have phones ask a gateway for room before they draw.
const ShortPool Reach = 1 << 6
