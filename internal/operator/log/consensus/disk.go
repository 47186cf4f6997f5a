package consensus

import (
	"cmp"
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Position names a Raft entry.
type Position struct{ Term, Index uint64 }

// genesis is the position of a new cluster's first snapshot.
var genesis = Position{Term: 1, Index: 1}

// PositionOf returns the position of an entry, or of a snapshot's metadata.
func PositionOf(e interface {
	GetTerm() uint64
	GetIndex() uint64
}) Position {
	return Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

// Before reports whether a log that ends at p is less current than one that
// ends at q.
func (p Position) Before(q Position) bool { return p.compare(q) < 0 }

func (p Position) compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Generations holds the highest generation known of each replica.
type Generations [MostReplicas]uint64

func (g Generations) of(id ID) uint64 { return g[id-1] }

// A Promise is what a replica has told its peers that it will not go back on.
type Promise struct {
	Term        uint64
	Vote        ID
	Generations Generations
}

// A Disk is all that a replica stores, or a change to it. A change with a
// snapshot replaces everything. The zero Disk is an empty one.
type Disk struct {
	Promise
	Snapshot *pb.Snapshot
	Entries  []*pb.Entry
}

// Genesis returns the disk of each replica of a new cluster. Its snapshot has
// no data.
func Genesis() Disk {
	return Disk{Promise: Promise{Term: genesis.Term}, Snapshot: NewSnapshot(genesis, nil)}
}

// Restored returns the disk of a replica whose state machine comes from a copy of a log with so many
// entries. If replicas are restored from several, the last restore prevails, or the longest of one era.
func Restored(era Era, entries uint64, state []byte) Disk {
	at := Position{Term: era.firstTerm(), Index: genesis.Index + entries}
	return Disk{Promise: Promise{Term: at.Term}, Snapshot: NewSnapshot(at, state)}
}

// NewSnapshot returns the snapshot of a state machine at a position. A Core adds the voters.
func NewSnapshot(at Position, state []byte) *pb.Snapshot {
	return &pb.Snapshot{Data: state, Metadata: &pb.SnapshotMetadata{
		Term: new(at.Term), Index: new(at.Index),
	}}
}

// With returns d after a change, whose entries replace any from their first
// index on.
func (d Disk) With(change Disk) (Disk, error) {
	if change.Snapshot != nil {
		d = Disk{Snapshot: change.Snapshot}
	}
	d.Promise = change.Promise
	if len(change.Entries) > 0 {
		keep := change.Entries[0].GetIndex() - d.Snapshot.GetMetadata().GetIndex() - 1
		if keep > uint64(len(d.Entries)) {
			return Disk{}, errors.New("entries do not follow those before them")
		}
		d.Entries = slices.Concat(d.Entries[:keep], change.Entries)
	}
	return d, nil
}
