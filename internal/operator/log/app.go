package log

import (
	"context"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// An App decides what goes into the log. It runs inside every replica, and
// writes only from the one that leads.
type App interface {
	// ServeHTTP gets every request under /v1/control/, on every replica.
	http.Handler

	// Attend is called for each session, on every replica.
	Attend(*session.Caller) session.Listener

	// Lead is called once this replica leads, and every earlier Append has
	// either failed for good or is on a majority's disks and cosigned. ctx
	// ends with the leadership. Calls never overlap. If Lead returns while the
	// replica still leads, it is called again.
	Lead(ctx context.Context, t Term)

	// IssuersReached says how many of the issuers have lately answered this replica, whether or not it leads.
	IssuersReached() Share

	// Rebuilder returns a new Rebuilder. It is used, between calls of Lead, if the
	// replicas have lost entries, and with them the state that came with those. former is the older state that is left, if any.
	Rebuilder(former []byte) Rebuilder

	// ReplicasIn returns the Term's Replicas that an Append's last entry holds, or nil.
	ReplicasIn(entry []byte) []byte
}

// A Share is a rough part of a role's machines. One late machine seldom changes it.
type Share int

// The shares. Most is over half.
const (
	None Share = iota
	Some
	Most
)

// A Term is one call of Lead's view of the log. It is safe for concurrent use.
type Term interface {
	// Size returns the number of entries in the log.
	Size() uint64

	// Entry returns the entry at index, checked against the tree.
	Entry(index uint64) ([]byte, error)

	// State returns the App's state as of the last Append by any leader. It
	// is replicated but never published. The caller must not change it.
	State() []byte

	// Witnessed returns the median timestamp of the published checkpoint's
	// cosignatures, or the zero time if there is none.
	Witnessed() time.Time

	// Outheard reports whether another replica hears more gateways. Whoever seems silent may then only be cut off from this leader.
	Outheard() bool

	// Replicas names the machines that carry the log. The App puts that in the last entry of each Append,
	// so that machines which they have replaced do not reclaim their entries and go on from there.
	Replicas() []byte

	// Require tells the leader how to find out whether readers would accept a replica's checkpoints.
	// A leader whose own they would refuse gives way to a peer whose they would not.
	Require(Readers)

	// AllowPatches lets this term's later Appends replicate only what has changed in a large state.
	// A replica of release 3c689641 stops at such an Append.
	AllowPatches()

	// Append adds entries to the log and replaces the state, both or neither.
	// A checkpoint only ever ends at the last entry of an Append. With no
	// entries, only the state changes.
	//
	// It returns nil once a majority of replicas hold the change on disk and,
	// if there are entries, the witness quorum has cosigned them. After an
	// error the outcome is unknown, and the App must return from Lead.
	Append(ctx context.Context, entries [][]byte, state []byte) error
}

// Readers are those whom the App writes for. What they ask for may change at any time.
type Readers struct {
	// Check says why they would refuse checkpoints that are signed so.
	Check func(Signing) error
	// Witnesses returns those whose cosignatures they count.
	Witnesses func() []checkpoint.WitnessKey
}

// Limits on one Append.
const (
	MaxEntrySize = 1<<16 - 1 // an entry bundle gives each length in 16 bits
	MaxEntries   = 256
	MaxStateSize = 4 << 20
)
