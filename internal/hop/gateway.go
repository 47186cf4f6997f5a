package hop

// A Fitness is what a gateway tells each relay, in a notice of one byte, when it
// connects and at every change.
type Fitness byte

const (
	// Unfit is a gateway that is starting, stopping or cut off from the ledger.
	Unfit Fitness = iota
	// Behind is one that has lost touch with the log, and may lack a new key. It
	// is used when no gateway is Fit, as when the log itself is down.
	Behind
	// Fit is one that is in order.
	Fit
	// Stalled is one whose spends are overdue: it may be cut off from the ledger,
	// or the ledger's disks may be slow for every gateway.
	Stalled
)
