package core

import (
	"io"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/digestset"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// Config is what a replica is provisioned with.
type Config struct {
	Shard   uint16
	Shape   Shape
	Index   int
	Machine Machine
	// Lag is how many polls old a peer's digests are before a voting replica copies them. So many polls
	// must outlast a spend: a digest that arrived by copy ahead of its spend would turn a yes into a refusal.
	Lag int
	// Chunk is about how many digests go from memory into one commit or one reply.
	Chunk int
	// Rand gives all IDs and challenges, and must not fail.
	Rand io.Reader
}

// A phase says what a replica's present run is doing.
type phase uint8

const (
	// A starting run has neither copied a quorum of voters nor been named a founder.
	starting phase = iota
	voting
	// These two are final: the process has no further run. A displaced one has heard of a later run or machine in its place.
	stopped
	displaced
)

// A Replica is one process of one replica. It goes through a new run each time that it seals. It is not safe for concurrent use.
type Replica struct {
	config Config
	state  State
	// sets and claims hold all that this process has loaded, copied or said yes to. They lose only closed epochs.
	sets   map[Epoch]*digestset.Set
	claims map[Epoch]*claimSet
	closed []*digestset.Set

	phase phase
	// vector has this run in its own place. While the run votes, outside life 0, no place of it ever goes down.
	vector lives.Vector
	// before has what each place of a voter's vector was before it last rose, or as the run began to vote.
	before lives.Vector
	// runCount counts the runs of this process.
	runCount uint32
	peers    [MaxReplicas]peer
	// announced says that this process has announced a run in its present life.
	announced bool
	// mayHaveStopped has the peers whose silence may be a planned stop: those that have said so since they last voted, and those
	// that this process has neither heard vote nor joined without. stoppedRuns has the runs that said so, whose replies may come late.
	mayHaveStopped placeSet
	stoppedRuns    Runs

	// logged is the shard's life in the latest manifest, or nil before the first. confirmed is set by Confirm.
	logged    *lives.Life
	confirmed bool
	// applicant is the ID under which the process offers to found a life. It is never announced, and is used once at most.
	applicant RunID
	applied   bool

	// heldKeys and loggedKeys have the check value of each digest key, by ID: of the replica's own, and as the log gives it.
	heldKeys, loggedKeys map[uint16]uint64

	cache
}

// New returns a replica with nothing on its disk. Load then gives it the
// disk's digests, and Start the state that its commits ended in.
func New(config Config) *Replica {
	r := &Replica{config: config, sets: map[Epoch]*digestset.Set{}, claims: map[Epoch]*claimSet{}, loggedKeys: map[uint16]uint64{}}
	r.state.Shape, r.applicant = config.Shape, RunID(r.random())
	r.mayHaveStopped = 1<<config.Shape.Replicas() - 1
	r.beginRun()
	return r
}

// Load gives the replica the digests of an epoch that are on disk already.
func (r *Replica) Load(e Epoch, set *digestset.Set) { r.sets[e] = set }

// LoadClaims is Load for part of an epoch of kind Claims.
func (r *Replica) LoadClaims(b Batch) { r.claimSet(b.Epoch).addAll(b.Digests) }

// Start ends the loading. head is the end of the journal.
func (r *Replica) Start(s State, head Position) {
	r.state, r.head = s, head
	r.state.Facts = s.clone()
	r.judgeDiskInLifeZero()
	r.learn(r.config.Index, r.config.Machine)
	r.drop(s.Floors)
}

// beginRun gives the process a new run, which has asked and granted nothing.
func (r *Replica) beginRun() {
	r.withdrawAnnounced()
	r.phase, r.vector, r.peers = starting, lives.Vector{}, [MaxReplicas]peer{}
	r.vector[r.config.Index].ID = r.random()
	r.runCount++
}

// Close frees the replica's memory.
func (r *Replica) Close() {
	for _, set := range r.sets {
		set.Free(nil)
	}
	for _, set := range r.TakeClosed() {
		set.Free(nil)
	}
	r.phase = stopped
}

// Run returns the present run's ID.
func (r *Replica) Run() RunID { return RunID(r.own().ID) }

func (r *Replica) own() lives.Run { return r.vector[r.config.Index] }

// Runs returns the runs with which the replica stamps its votes.
func (r *Replica) Runs() Runs { return idsOf(r.vector) }

// Voting reports whether the present run has earned its vote.
func (r *Replica) Voting() bool { return r.phase == voting }

// Life returns the latest life that the replica has heard of. If it votes, it votes in that one.
func (r *Replica) Life() uint32 { return r.state.Life }

// State returns a copy of the replica's state, durable or not.
func (r *Replica) State() State {
	s := r.state
	s.Facts = s.clone()
	return s
}

// Held returns the number of spends held for e.
func (r *Replica) Held(e Epoch) (n int) {
	if set := r.sets[e]; set != nil {
		n = set.Len()
	}
	if claims := r.claims[claimsOf(e)]; claims != nil && e.Kind == Quota {
		n += claims.len
	}
	return n
}

// HoldKeys gives the replica the check values of its digest keys, by ID. The caller never changes
// the key of an open epoch that has spends.
func (r *Replica) HoldKeys(checks map[uint16]uint64) { r.heldKeys = checks }

// FollowKey takes in the check value that a manifest gives. The replica votes under no other key of
// that ID, since a shard with another key would be sent tokens that the others have accepted.
func (r *Replica) FollowKey(id uint16, check uint64) { r.loggedKeys[id] = check }

func (r *Replica) close(floors Floors) {
	if r.state.Close(floors) {
		r.dirty = true
	}
}

func (r *Replica) open(t Terms) {
	if i, known := r.find(t.Epoch); !known && !r.state.Floors.Closed(t.Epoch) {
		r.state.Open, r.dirty = slices.Insert(r.state.Open, i, t), true
	}
}

func (r *Replica) find(e Epoch) (int, bool) {
	return slices.BinarySearchFunc(r.state.Open, e, func(t Terms, e Epoch) int { return t.Epoch.compare(e) })
}

func (r *Replica) set(e Epoch) *digestset.Set {
	set := r.sets[e]
	if set == nil {
		set = new(digestset.Set)
		r.sets[e] = set
	}
	return set
}

func (r *Replica) drop(floors Floors) {
	for e, set := range r.sets {
		if floors.Closed(e) {
			r.closed = append(r.closed, set)
			delete(r.sets, e)
		}
	}
	for e := range r.claims {
		if floors.Closed(e) {
			delete(r.claims, e)
		}
	}
}

// TakeClosed hands over the sets of closed epochs. Freeing one takes seconds, which no vote should wait for.
func (r *Replica) TakeClosed() []*digestset.Set {
	closed := r.closed
	r.closed = nil
	return closed
}

func (r *Replica) random() uint64 {
	var b [8]byte
	if _, err := io.ReadFull(r.config.Rand, b[:]); err != nil {
		panic(err)
	}
	return order.Uint64(b[:]) | 1
}
