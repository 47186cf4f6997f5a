package witness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// A log that loses entries, or whose old leader outlives a restore, can leave a witness on a branch that no quorum will
// ever cosign. The witness may give up every head that is no larger than a checkpoint that a quorum has cosigned.
// Such a head is either a prefix of that checkpoint, which binds the witness from then on, or in conflict with it, and can
// then get no quorum of its own. A larger head may be an honest continuation, so it stays until the log outgrows it.

// A Quorum says whose cosignatures settle a conflict. Give it the trust root's. The zero Quorum settles none.
type Quorum struct {
	Size int `json:"quorum,omitempty"`
	// Witnesses are all of the log's, also this one and those on other software.
	Witnesses []checkpoint.WitnessKey `json:"witnesses,omitempty"`
}

func (q Quorum) checkSize() error {
	keys := map[[32]byte]bool{}
	for _, key := range q.Witnesses {
		keys[key.Public()] = true
	}
	if n := len(q.Witnesses); len(keys) < n || q.Size > n || n > 0 && 2*q.Size <= n {
		return errors.New(`keys "quorum" and "witnesses": want more than half of a list of different keys`)
	}
	return nil
}

func (q Quorum) hasCosigned(n *checkpoint.Note) bool {
	count := 0
	for _, key := range q.Witnesses {
		if slices.ContainsFunc(n.Cosignatures, func(c checkpoint.Cosignature) bool { return key.Verify(n.Text, c) }) {
			count++
		}
	}
	return q.Size > 0 && count >= q.Size
}

// contradicts reports whether the request proves that its checkpoint does not extend old. Where old's size is a power of two,
// a consistency proof leaves out the root at that size, so the log puts that root first.
func (r request) contradicts(old checkpoint.Tree) bool {
	if r.note.Contradicts(old, r.proof) {
		return true
	}
	return len(r.proof) > 1 && old.Size > 0 && r.proof[0] != old.Root && r.note.Extends(checkpoint.Tree{Size: old.Size, Root: r.proof[0]}, r.proof[1:])
}

// followQuorum makes next the witness's first head, if the witness has met a conflict and a quorum has cosigned next.
// It reports whether it did. The caller has the turn to cosign.
func (w *witness) followQuorum(r request, next head) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.caughtUp {
		return false
	}
	first, last := w.state.Heads[0], w.state.Heads[len(w.state.Heads)-1]
	// A halted witness does not know at which of its heads the conflict lies, so next must replace them all.
	settles := w.halted && next.Size >= last.Size || !w.halted && r.contradicts(first.Tree)
	if !settles || !w.circle.Load().quorum.hasCosigned(r.note) {
		return false
	}
	var err error
	evidence := filepath.Join(string(w.cfg.DataDir), fmt.Sprintf("left-%d-%x.json", first.Size, first.Root[:4]))
	if w.halted {
		err = os.Rename(conflictPath(w.cfg), evidence)
	} else {
		err = saveEvidence(evidence, first.note, r.signed)
	}
	if err != nil {
		w.env.Log.Error("cannot keep the evidence of a fork, and so cannot follow the quorum's branch", "error", err)
		return false
	}
	w.env.Log.Error("the log signed a fork, and the witness now follows the branch that a quorum has cosigned", "size", next.Size, "evidence", evidence)
	larger := slices.DeleteFunc(w.state.Heads, func(h head) bool { return h.Size <= next.Size })
	w.state.Heads, w.halted = slices.Insert(larger, 0, next), false
	w.changes++
	// Within an incarnation each deposit extends the last, so the new branch needs another.
	w.claimed, w.incarnation = false, 0
	w.shelf.doubt(next.Size)
	return true
}

func conflictPath(cfg Config) string { return filepath.Join(string(cfg.DataDir), "conflict.json") }

// saveEvidence stores two signed checkpoints in the form that a monitor reads.
func saveEvidence(path string, accepted, offered []byte) error {
	return configfile.Save(path, map[string]string{"accepted": string(accepted), "offered": string(offered)})
}

func (w *witness) branchesLeft() float64 {
	files, _ := os.ReadDir(string(w.cfg.DataDir)) // readiness shows a folder that cannot be read
	return float64(len(slices.DeleteFunc(files, func(f os.DirEntry) bool {
		left, _ := filepath.Match("left-*.json", f.Name())
		return !left
	})))
}
