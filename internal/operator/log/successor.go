package log

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/log/consensus"
)

// Replaced machines that start together hear of no replacement from one another, and witnesses know only the log's key.
// To their leader, its successors' entries look lost. So the entries name the replicas that wrote them.

// A lineup is the machines that carry the log in one era.
type lineup struct {
	era consensus.Era
	// generations has each replica's, by the nameTag of its name.
	generations map[uint32]uint64
}

func nameTag(name string) uint32 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint32(sum[:])
}

func (r *replica) lineup() lineup {
	v := r.view.Load()
	l := lineup{consensus.EraOf(v.Term), map[uint32]uint64{}}
	for i, name := range r.cfg.peerNames() {
		l.generations[nameTag(name)] = v.Generations[i]
	}
	return l
}

func (t *term) Replicas() []byte {
	if v := t.view.Load(); consensus.SameBeginning(v.Term, 0) && v.Generations == (consensus.Generations{}) {
		return nil // these machines have no predecessors
	}
	own, b := t.lineup(), cryptobyte.NewBuilder(nil)
	b.AddUint32(uint32(own.era))
	for _, name := range t.cfg.peerNames() {
		b.AddUint32(nameTag(name))
		b.AddUint64(own.generations[nameTag(name)])
	}
	return b.BytesOrPanic()
}

// parseLineup reads what Replicas returns. Anything else gives the zero lineup, which replaces nobody.
func parseLineup(s cryptobyte.String) lineup {
	l := lineup{generations: map[uint32]uint64{}}
	ok := s.ReadUint32((*uint32)(&l.era)) && !s.Empty()
	for ok && !s.Empty() {
		var tag uint32
		var generation uint64
		ok = s.ReadUint32(&tag) && s.ReadUint64(&generation)
		l.generations[tag] = generation
	}
	if !ok {
		return lineup{}
	}
	return l
}

// replacedBy reports whether the log's writers have taken the place of this machine, or of most of those that can have elected it.
func (r *replica) replacedBy(writers lineup) bool {
	own := r.lineup()
	replaced := func(name string) bool {
		generation, listed := writers.generations[nameTag(name)]
		return generation > own.generations[nameTag(name)] || !listed && writers.era > own.era
	}
	kept := slices.DeleteFunc(r.cfg.peerNames(), replaced)
	return replaced(r.cfg.Name) || 2*len(kept) < len(r.cfg.Peers)
}

// outrun reports whether so many witnesses have seen what the leader lacks that no quorum is left for it.
func (n *notary) outrun() bool {
	return len(n.only(func(w *witness) bool { return !w.elsewhere.Load() }).witnesses) < n.quorum
}
