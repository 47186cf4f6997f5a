package core

import (
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/digestset"
)

// maxBacklog bounds the digests that wait for the disk. A disk that falls so far behind counts as failed.
const maxBacklog = 1 << 19

// A cache is what a replica knows of its journal, which only spares the next process a copy of everything, and carries a seal to it.
type cache struct {
	// dirty, batches and backlog are what the next commit will hold.
	dirty   bool
	batches []Batch
	backlog int

	// taken is the last commit, and writing has its batches until it is durable.
	taken       Ticket
	takenFloors Floors
	takenWhole  bool
	writing     []Batch

	// head is the end of the journal. It is zero unless all that the replica holds is before it, in writing or in batches.
	head Position
	// lost says that the next commit begins a new journal. rewrite is then how far the replica has given it all digests again.
	lost    bool
	rewrite *Position
}

// LoseJournal takes in that a write has failed, or that part of the journal has gone bad.
// The replica goes on from memory, and its next commits write everything again.
func (r *Replica) LoseJournal() {
	r.cache = cache{taken: r.taken, lost: true}
	r.drop(r.state.Floors)
}

// Rewriting reports whether the journal lacks some of what the replica holds, since LoseJournal.
func (r *Replica) Rewriting() bool { return r.head == Position{} }

// Pending reports whether Take has something to give.
func (r *Replica) Pending() bool { return r.dirty || r.backlog > 0 || r.lost || r.rewrite != nil }

// Pressing reports whether the next commit should not wait for more to gather.
func (r *Replica) Pressing() bool {
	return r.state.Life == 0 || r.phase != voting || r.rewrite != nil || r.backlog >= maxBacklog/8
}

// Take returns all changes since the last commit. The caller writes them, and calls Synced or LoseJournal before it takes again.
func (r *Replica) Take() (Commit, Ticket) {
	c := Commit{Batches: r.batches, Mark: r.state.Marks[r.config.Index]}
	if r.lost {
		c.Writer, r.lost, r.rewrite, r.dirty = r.random(), false, new(Position), true
	}
	if r.rewrite != nil {
		more, done := r.recite(r.rewrite)
		if c.Batches = append(c.Batches, more...); done {
			r.rewrite, r.dirty = nil, true
		}
	}
	if r.dirty && r.rewrite == nil {
		c.State = new(r.State())
	} else if r.dirty {
		c.State = &State{Facts: r.state.clone(), Damaged: true}
	}
	r.dirty, r.batches, r.backlog = false, nil, 0
	r.taken, r.takenFloors, r.takenWhole, r.writing = r.taken+1, r.state.Floors, r.rewrite == nil, c.Batches
	return c, r.taken
}

// Synced says that the commit last taken is durable, and where the journal now ends. The sets of the epochs that it closed can go.
func (r *Replica) Synced(head Position) {
	if r.writing = nil; r.takenWhole {
		r.head = head
	}
	r.drop(r.takenFloors)
}

// unwritten returns a copy of the digests that the journal lacks before head, unless they are too many for one reply.
func (r *Replica) unwritten() (tail []Batch, known bool) {
	n := 0
	for _, b := range slices.Concat(r.writing, r.batches) {
		if n += len(b.Digests); n > maxBacklog/2 {
			return nil, false
		}
		tail = append(tail, Batch{b.Epoch, slices.Clone(b.Digests)})
	}
	return tail, !r.Rewriting()
}

// record puts digests that the replica has just added into the next commit.
func (r *Replica) record(e Epoch, digests ...uint64) {
	if r.backlog >= maxBacklog {
		r.LoseJournal()
	}
	if len(digests) == 0 || r.lost {
		return
	}
	i := slices.IndexFunc(r.batches, func(b Batch) bool { return b.Epoch == e })
	if i < 0 {
		i = len(r.batches)
		r.batches = append(r.batches, Batch{Epoch: e})
	}
	r.batches[i].Digests = append(r.batches[i].Digests, digests...)
	r.backlog += len(digests)
}

// recite returns the next chunk of all that the replica holds, and moves at past it.
// Such a position has an epoch's rank for its segment, and a part of that epoch's set for its offset.
func (r *Replica) recite(at *Position) (batches []Batch, done bool) {
	epochs := slices.AppendSeq(slices.Collect(maps.Keys(r.sets)), maps.Keys(r.claims))
	slices.SortFunc(epochs, Epoch.compare)
	room := max(r.config.Chunk, 1)
	for _, e := range epochs {
		if at.Segment < e.rank() {
			at.Segment, at.Offset = e.rank(), 0
		}
		b := Batch{Epoch: e}
		for at.Segment == e.rank() && at.Offset < digestset.Parts && len(b.Digests) < room {
			digests, next := r.part(e, int(at.Offset))
			b.Digests, at.Offset = append(b.Digests, digests...), uint32(next)
		}
		if len(b.Digests) > 0 {
			batches = append(batches, b)
		}
		if room -= len(b.Digests); room <= 0 {
			return batches, false
		}
	}
	*at = Position{Writer: at.Writer, Segment: ^uint64(0)}
	return batches, true
}

func (r *Replica) part(e Epoch, i int) (digests []uint64, next int) {
	if e.Kind == Claims {
		return r.claims[e].part(i)
	}
	digests, next = r.sets[e].Part(i)
	return r.withVotes(e, digests), next
}
