// Package core holds the ledger's rules: when a replica says yes, how a starting
// replica earns its vote, and when votes accept a spend. It has no I/O, no clock
// and no goroutines. Messages go in, and replies and commits come out.
// docs/protocol/ledger.md gives the invariants, and why they are enough.
package core

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// MaxReplicas is the size of the largest shard. A smaller one leaves the last places of an array at zero.
const MaxReplicas = lives.MaxPlaces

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

// Quorum is how many yeses accept a spend, and how many peers a starting replica copies.
func (s Shape) Quorum() int { return 2 + int(s) }

// A RunID names one run of a replica. It is random, and never zero.
type RunID uint64

// Runs holds the IDs of a replica's vector: the latest run that it knows in each place, or zero.
type Runs [MaxReplicas]RunID

func idsOf(v lives.Vector) (ids Runs) {
	for i, run := range v {
		ids[i] = RunID(run.ID)
	}
	return ids
}

// A placeSet has bit i set for place i of a shard.
type placeSet uint8

func (s placeSet) has(place int) bool { return s>>place&1 != 0 }
func (s placeSet) size() int          { return bits.OnesCount8(uint8(s)) }

// agreeing returns a quorum of the places among which each one's vector names the runs of all the others, or zero if there is none.
func (s Shape) agreeing(among placeSet, vectors *[MaxReplicas]Runs) placeSet {
	for some := among; some != 0; some = (some - 1) & among {
		if some.size() == s.Quorum() && agree(some, vectors) {
			return some
		}
	}
	return 0
}

func agree(places placeSet, vectors *[MaxReplicas]Runs) bool {
	for a := range vectors {
		for b := range vectors {
			if places.has(a) && places.has(b) && vectors[a][b] != vectors[b][b] {
				return false
			}
		}
	}
	return true
}

// A Kind is a series of epochs.
type Kind uint8

// The kinds of epoch.
const (
	Tokens Kind = iota
	Quota
	// Claims occurs only in batches. It stands for the quota epoch of the same number, and its batches hold a slot and an owner in turn.
	Claims
)

func (k Kind) String() string { return [...]string{"tokens", "quota", "claims"}[k] }

// Series returns the kind whose floor closes an epoch of kind k.
func (k Kind) Series() Kind { return min(k, Quota) }

// An Epoch names one set of spends.
type Epoch struct {
	Kind   Kind
	Number uint32
}

func (e Epoch) String() string { return fmt.Sprintf("%s %d", e.Kind, e.Number) }

// rank orders epochs, by kind and then by number.
func (e Epoch) rank() uint64 { return uint64(e.Kind)<<32 | uint64(e.Number) }

func (e Epoch) compare(other Epoch) int { return cmp.Compare(e.rank(), other.rank()) }

// Floors holds, for tokens and for quota, the lowest epoch that is not closed.
type Floors [2]uint32

// Closed reports whether e is below its floor.
func (f Floors) Closed(e Epoch) bool { return e.Number < f[e.Kind.Series()] }

// Terms are what the log says of an open epoch. They never change.
type Terms struct {
	Epoch     Epoch
	DigestKey uint16
	// Map is a hash of the epoch's name, shard map and digest key ID.
	Map uint64
}

// A Position is a place between two commits in a replica's journal. A segment is
// written by one process only, so a position stands for one exact history.
type Position struct {
	// Writer is the random ID under which that process wrote the segment.
	Writer  uint64
	Segment uint64
	Offset  uint32
}

// Facts are what replicas pass on to each other.
type Facts struct {
	Shape Shape
	// Life is the shard's latest life that the replica has heard of. Like Floors and Machines, it only rises.
	Life     uint32
	Floors   Floors
	Machines [MaxReplicas]Machine
	// Open is sorted, and holds no closed epoch. Its token epochs are those that the log has given to Life.
	Open []Terms
	// Marks matter only in life 0.
	Marks [MaxReplicas]Mark
}

// Close raises the floors to at least these, and reports whether any has moved.
func (f *Facts) Close(floors Floors) (moved bool) {
	for kind, floor := range floors {
		if floor > f.Floors[kind] {
			f.Floors[kind], moved = floor, true
		}
	}
	f.Open = slices.DeleteFunc(f.Open, func(t Terms) bool { return f.Floors.Closed(t.Epoch) })
	return moved
}

func (f Facts) clone() Facts {
	f.Open = slices.Clone(f.Open)
	return f
}

// State is all that a replica stores besides digests. Each field that speaks of digests is stored after them,
// in the same journal. So it stays true of any earlier copy of the disk, and nothing needs to know a disk's age.
type State struct {
	Facts
	// Damaged says that the journal lacks digests that it once had, or that the replica holds. It decides something only in life 0.
	Damaged bool
	// Copied says, for each peer, that this journal has every digest of an open epoch before that position in the peer's.
	Copied [MaxReplicas]Position
	// Seal is the last word of an earlier run, all of whose digests this journal has. It is replaced, never changed. Its Before is not stored.
	Seal *founding.Seal
	// Withdrawn has the IDs of a few runs since the last voter that never voted, and never will: those under which a process applied to be a founder
	// before it stopped by plan, and those that were announced and given up.
	Withdrawn [4]RunID
}

// A Batch is digests of one epoch.
type Batch struct {
	Epoch   Epoch
	Digests []uint64
}

// A Commit is one atomic write to the journal.
type Commit struct {
	// State is nil if it has not changed.
	State   *State
	Mark    Mark
	Batches []Batch
	// Writer, unless it is zero, has the journal drop all that it holds and begin anew with this commit, under that ID.
	Writer uint64
}

// A Ticket numbers a commit, from 1 in each process. A message that comes with a ticket may
// leave only once that commit is durable. Outside life 0 every message has the ticket 0.
type Ticket uint64
