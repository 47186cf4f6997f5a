package log

import (
	"slices"

	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// The consensus core cannot read commands and snapshots. These functions tell it what a disk's say, whether they are applied or not.

// checkpointOn returns the newest cosigned note on a disk, or nil.
func checkpointOn(d consensus.Disk) []byte {
	for _, e := range slices.Backward(d.Entries) {
		if c, err := parseCommand(e.GetData()); err == nil && c.kind == commandCheckpoint {
			return c.note
		}
	}
	m, _ := parseMachine(d.Snapshot.GetData()) // it was parsed when it was loaded or installed
	return m.checkpoint
}

// witnessedOn implements consensus.Config.Witnessed.
func (c Config) witnessedOn(d consensus.Disk) consensus.Era { return c.eraOf(checkpointOn(d)) }

// cosignedOn implements consensus.Config.Cosigned.
func cosignedOn(d consensus.Disk) checkpoint.Tree {
	c, err := checkpoint.ParseNote(checkpointOn(d))
	if err != nil {
		return checkpoint.Tree{}
	}
	return c.Tree
}

// lacks implements consensus.Config.Lacks, for a tree that is larger than the disk's own checkpoint. No leader adds entries
// before the earlier ones are cosigned, so a disk that holds that tree has it in its snapshot, or at the end of a command.
func lacks(d consensus.Disk, cosigned checkpoint.Tree) bool {
	m, _ := parseMachine(d.Snapshot.GetData()) // as in checkpointOn
	tree := m.tree
	for _, e := range d.Entries {
		if uint64(tree.Size()) >= cosigned.Size {
			break
		}
		c, err := parseCommand(e.GetData())
		if err != nil {
			return false // it stops the replica once it is committed
		}
		tree = tree.With(c.entries)
	}
	return tree.Head() != cosigned
}
