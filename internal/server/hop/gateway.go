// Package hop holds what relays and gateways say to each other beside the sealed messages
// that they pass on.
package hop

// A Fitness is what a gateway tells each relay, in the first byte of a notice, when it
// connects and at every change.
type Fitness byte

const (
	// Unfit is a gateway that is starting, stopping or cut off from the ledger. It gets only resumes and cancels, and only if there is no better one.
	Unfit Fitness = iota
	// Behind is one that has lost touch with the log, and may lack a new key. It
	// is used when no gateway is Fit, as when the log itself is down.
	// So is one that reaches under half of the listed seats.
	Behind
	// Fit is one that is in order.
	Fit
	// Stalled is one whose spends are overdue: it may be cut off from the ledger,
	// or the ledger's disks may be slow for every gateway.
	Stalled
)

// A Fullness follows the Fitness in a gateway's notice. It is the share of the nodes, or of the ledger
// if that is more, that has no room. It is in sixteenths, and 0 if that is under a quarter or the byte is missing.
type Fullness byte

const allFull = 16

// LongFull stands for the share once the gateway has itself seen all lack room for longer than questions should wait.
const LongFull = 2

// FullnessOf rounds a share, so that a fleet with room causes no notices.
func FullnessOf(share float64) Fullness {
	if share < 0.25 {
		return 0
	}
	return Fullness(share*allFull + 0.5)
}

// Share returns a number from 0 to 1, or LongFull.
func (f Fullness) Share() float64 { return float64(min(f, LongFull*allFull)) / allFull }

// A Reach follows the Fullness, and holds flags for what a gateway may not reach. It is 0 if the byte is missing.
type Reach byte

const (
	// FewNodes is a gateway that hears from under half of the nodes. It is also Behind, which is all that an older relay reads.
	FewNodes Reach = 1 << iota
	// Newcomer is one that has so lately started, or had FewNodes, that a node may have vacated its seat meanwhile and still
	// hold answers. It may not have dialled that node yet, and cannot dial one of a release that has no port of its own.
	Newcomer
	// FewShards is one that cannot spend the tokens of some shard or open epoch. It is also Behind.
	FewShards
)
