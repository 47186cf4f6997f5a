// Package core holds the ledger's rules: when a replica says yes, how a starting
// replica catches up with its peers, and when votes accept a spend. It has
// no I/O, no clock and no goroutines. Messages go in, and replies and commits
// come out. docs/protocol/ledger.md gives the protocol and why it is safe.
package core

import (
	"cmp"
	"fmt"
	"slices"
)

// MaxReplicas is the size of the largest shard. A smaller one leaves the last places of an array at zero.
const MaxReplicas = 5

// A Shape says how many replicas a shard has. It never changes: a fleet grows by moving new epochs to new shards.
type Shape uint8

// The shapes.
const (
	Three Shape = iota
	Five
	shapes
)

// ShapeOf returns the shape of a shard of three or five replicas.
func ShapeOf(replicas int) Shape { return Shape(replicas / MaxReplicas) }

// Replicas returns the number of replicas.
func (s Shape) Replicas() int { return 2*s.Quorum() - 1 }

// Quorum is how many yeses accept a spend. It is also how many peers a starting replica copies, since
// so many include at least one other voter of each spend that the replica's own disk may have lost.
func (s Shape) Quorum() int { return 2 + int(s) }

// A Kind is a series of epochs.
type Kind uint8

// The kinds of epoch.
const (
	Tokens Kind = iota
	Quota
	kinds
)

func (k Kind) String() string { return [kinds]string{"tokens", "quota"}[k] }

// An Epoch names one set of spends.
type Epoch struct {
	Kind   Kind
	Number uint32
}

func (e Epoch) String() string { return fmt.Sprintf("%s %d", e.Kind, e.Number) }

func (e Epoch) compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Kind, other.Kind), cmp.Compare(e.Number, other.Number))
}

// Floors holds, for each kind, the lowest epoch that is not closed.
type Floors [kinds]uint32

// Closed reports whether e is below its floor.
func (f Floors) Closed(e Epoch) bool { return e.Number < f[e.Kind] }

// Terms are what the log says of an open epoch. They never change.
type Terms struct {
	Epoch     Epoch
	DigestKey uint16
	// Map is a hash of the epoch's name, shard map and digest key ID.
	Map uint64
}

// A RunID names one life of a replica's process. It is random, and never zero.
type RunID uint64

// A Mark says how far a replica's disk has come. It rises with every new yes and
// every completed start and voiding, and is told to others only once it is durable. A disk
// with a lower mark than a peer has heard of has therefore gone back in time.
type Mark uint64

// generationShift is where a mark has the generation of the machine that made it.
const generationShift = 48

// A Position is a place between two commits in a replica's journal. A segment is
// written by one run only, so a position stands for one exact history.
type Position struct {
	Run     RunID
	Segment uint64
	Offset  uint32
}

// Before reports whether p comes before another position of the same journal.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(p.Segment, other.Segment), cmp.Compare(p.Offset, other.Offset)) < 0
}

// Facts are what replicas pass on to each other. They only grow.
type Facts struct {
	Shape  Shape
	Floors Floors
	// VoidBelow is the floor that the last voiding of token epochs set.
	VoidBelow uint32
	Machines  [MaxReplicas]Machine
	Marks     [MaxReplicas]Mark
	// Numbers has that of each replica's latest run.
	Numbers [MaxReplicas]RunNumber
	// Open is sorted, and holds no closed epoch.
	Open []Terms
}

func (f Facts) clone() Facts {
	f.Open = slices.Clone(f.Open)
	return f
}

// State is all that a replica stores besides digests.
type State struct {
	Facts
	// Damaged is set from the moment that the disk is known to have lost
	// something until a quorum of peers has been copied.
	Damaged bool
	// Copied says, for each peer, that every digest of an open epoch before that
	// position in the peer's journal is in this replica's own journal too, ahead
	// of the record that holds this State. An old disk is thus still right.
	Copied [MaxReplicas]Position
	// Sources too is stored after the digests that it speaks of.
	Sources [MaxReplicas]Source
	// Accusation is stored with the damage, since the spender may never show it again. It lasts until the replica votes or the shard voids.
	Accusation Accusation
}

// A Batch is digests of one epoch.
type Batch struct {
	Epoch   Epoch
	Digests []uint64
}

// A Commit is one atomic write to the journal.
type Commit struct {
	// State is nil if nothing but the replica's own mark has changed.
	State   *State
	Mark    Mark
	Batches []Batch
}

// A Ticket numbers a commit, from 1 in each run. A message that comes with a
// ticket may leave only once that commit is durable.
type Ticket uint64
