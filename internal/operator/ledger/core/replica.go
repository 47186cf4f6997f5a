package core

import (
	"io"
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/digestset"
)

// maxBacklog bounds the digests that wait for a slow disk.
const maxBacklog = 1 << 19

// Config is what a replica is provisioned with.
type Config struct {
	Shape   Shape
	Index   int
	Machine Machine
	// Lag is how many polls old a peer's digests are before a voting replica copies them. So many polls
	// must outlast a spend: a digest that arrived by copy ahead of its spend would turn a yes into a refusal.
	Lag int
	// Rand gives run IDs, challenges and request IDs, and must not fail.
	Rand io.Reader
}

// A Replica is one run of one replica. It is not safe for concurrent use.
type Replica struct {
	config Config
	state  State
	// sets holds every digest that the journal holds or will hold.
	sets   map[Epoch]*digestset.Set
	closed []*digestset.Set

	// voting stays false until a quorum of peers has been copied in this run. Any one of them may be
	// the only holder in reach of a spend that this replica's disk has lost.
	voting bool
	runs   Runs
	number RunNumber
	peers  [MaxReplicas]peer
	// ended has the latest of the peers' runs that have ended since this run began to vote.
	ended []RunID
	// unused says that the run began on a disk that was created and has never voted. vouched is set by Vouch.
	unused, vouched bool
	// known is the mark that earlier runs are known to have reached, and shown the highest that spenders have seen beyond it.
	known, shown Mark
	// together says that a peer was starting when this run was. recalled holds from Show until Rejoin.
	together, recalled bool
	// heedsBefore is lastTogether without this run's own start, until that ends.
	heedsBefore RunNumber
	// sawDamage has bit i set if peer i was damaged while this run's disk seemed sound.
	sawDamage uint8
	// inherited is what earlier runs stored in sawRefills.
	inherited Source
	// wouldVoidBelow is the floor that a voiding would have set when the peers were last asked anew, or zero.
	wouldVoidBelow uint32
	// heldKeys and loggedKeys have the check value of each digest key, by ID: of the replica's own, and as the log gives it.
	heldKeys, loggedKeys map[uint16]uint64

	// What the next commit will hold.
	dirty   bool
	batches []Batch
	backlog int

	taken       Ticket
	takenFloors Floors
}

// New returns a replica with nothing on its disk. Load then gives it the
// disk's digests, and Start the state that its commits ended in.
func New(config Config) *Replica {
	r := &Replica{config: config, sets: map[Epoch]*digestset.Set{}, loggedKeys: map[uint16]uint64{}}
	r.state.Shape = config.Shape
	r.runs[config.Index] = RunID(r.random())
	return r
}

// Load gives the replica the digests of an epoch that are on disk already.
func (r *Replica) Load(e Epoch, set *digestset.Set) { r.sets[e] = set }

// Start ends the loading.
func (r *Replica) Start(s State) {
	r.state = s
	r.state.Facts = s.clone()
	r.known, r.inherited, r.heedsBefore = s.Marks[r.config.Index], *r.sawRefills(), *r.lastTogether()
	r.unused = !s.Damaged && s.Marks[r.config.Index] == 0
	// Another machine's disk may be a copy, and that machine may have gone on voting out of everybody's sight.
	r.state.Damaged = s.Damaged || !r.unused && s.Machines[r.config.Index] != r.config.Machine
	r.learn(r.config.Index, r.config.Machine)
	r.drop(s.Floors)
}

// Close frees the replica's memory.
func (r *Replica) Close() {
	for _, set := range r.sets {
		set.Free(nil)
	}
	for _, set := range r.TakeClosed() {
		set.Free(nil)
	}
	r.voting = false
}

// Run returns this run's ID.
func (r *Replica) Run() RunID { return r.runs[r.config.Index] }

// Runs returns the runs with which the replica stamps its votes.
func (r *Replica) Runs() Runs { return r.runs }

// Voting reports whether the replica has caught up.
func (r *Replica) Voting() bool { return r.voting }

// State returns a copy of the replica's state, durable or not.
func (r *Replica) State() State {
	s := r.state
	s.Facts = s.clone()
	return s
}

// Held returns the number of digests held for e.
func (r *Replica) Held(e Epoch) int {
	if set := r.sets[e]; set != nil {
		return set.Len()
	}
	return 0
}

// Follow takes in what a manifest says: the floors, and the open epochs that this
// shard serves. An old manifest changes nothing.
func (r *Replica) Follow(floors Floors, open []Terms) {
	for kind, floor := range floors {
		raise(r, &r.state.Floors[kind], floor)
	}
	r.state.Open = slices.DeleteFunc(r.state.Open, func(t Terms) bool { return r.state.Floors.Closed(t.Epoch) })
	for _, t := range open {
		if i, known := r.find(t.Epoch); !known && !r.state.Floors.Closed(t.Epoch) {
			r.state.Open = slices.Insert(r.state.Open, i, t)
			r.dirty = true
		}
	}
}

// HoldKeys gives the replica the check values of its digest keys, by ID. The caller never changes
// the key of an open epoch that has spends.
func (r *Replica) HoldKeys(checks map[uint16]uint64) { r.heldKeys = checks }

// FollowKey takes in the check value that a manifest gives. The replica votes under no other key of
// that ID, since a shard with another key would be sent tokens that the others have accepted.
func (r *Replica) FollowKey(id uint16, check uint64) { r.loggedKeys[id] = check }

// Pending reports whether Take has something to give.
func (r *Replica) Pending() bool { return r.dirty || r.backlog > 0 }

// Take returns all changes since the last commit. The caller writes them, and
// calls Synced before it takes again. If the write fails the replica is unusable.
func (r *Replica) Take() (Commit, Ticket) {
	c := Commit{Mark: r.state.Marks[r.config.Index], Batches: r.batches}
	if r.dirty {
		c.State = new(r.State())
	}
	r.dirty, r.batches, r.backlog = false, nil, 0
	r.taken++
	r.takenFloors = r.state.Floors
	return c, r.taken
}

// Synced says that the commit last taken is durable. Only now may the sets of
// the epochs that it closed be dropped.
func (r *Replica) Synced() { r.drop(r.takenFloors) }

func (r *Replica) drop(floors Floors) {
	for e, set := range r.sets {
		if floors.Closed(e) {
			r.closed = append(r.closed, set)
			delete(r.sets, e)
		}
	}
}

// TakeClosed hands over the sets of closed epochs. Freeing one takes seconds, which no vote should wait for.
func (r *Replica) TakeClosed() []*digestset.Set {
	closed := r.closed
	r.closed = nil
	return closed
}

// Touch makes a commit pending, and returns its ticket.
func (r *Replica) Touch() Ticket {
	r.dirty = true
	return r.ticket()
}

// A Rewrite is how far a replica has come in giving all its digests to the journal again.
type Rewrite struct {
	epoch Epoch
	part  int
}

// Rewrite puts some more digests into the next commit, unless the disk is behind, and reports whether all have gone.
func (r *Replica) Rewrite(at *Rewrite) (done bool) {
	for _, e := range slices.SortedFunc(maps.Keys(r.sets), Epoch.compare) {
		if at.epoch.compare(e) < 0 {
			*at = Rewrite{epoch: e}
		}
		for ; at.epoch == e && at.part < digestset.Parts; at.part++ {
			if r.backlog >= maxBacklog/16 {
				return false
			}
			r.recordHeld(e, r.sets[e].Part(at.part)...)
		}
	}
	return true
}

// ticket names the commit that covers everything done so far.
func (r *Replica) ticket() Ticket {
	if r.Pending() {
		return r.taken + 1
	}
	return r.taken
}

func (r *Replica) record(e Epoch, digests ...uint64) {
	if len(digests) == 0 {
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

func (r *Replica) set(e Epoch) *digestset.Set {
	set := r.sets[e]
	if set == nil {
		set = new(digestset.Set)
		r.sets[e] = set
	}
	return set
}

func (r *Replica) find(e Epoch) (int, bool) {
	return slices.BinarySearchFunc(r.state.Open, e, func(t Terms, e Epoch) int { return t.Epoch.compare(e) })
}

func (r *Replica) terms(e Epoch) (Terms, bool) {
	if i, ok := r.find(e); ok {
		return r.state.Open[i], true
	}
	return Terms{}, false
}

// raise lifts a field of the state to at least v, and reports whether it moved.
func raise[T ~uint16 | ~uint32 | ~uint64](r *Replica, field *T, v T) bool {
	if v <= *field {
		return false
	}
	*field, r.dirty = v, true
	return true
}

func (r *Replica) random() uint64 {
	var b [8]byte
	if _, err := io.ReadFull(r.config.Rand, b[:]); err != nil {
		panic(err)
	}
	return order.Uint64(b[:]) | 1
}
