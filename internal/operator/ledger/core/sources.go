package core

import "slices"

// A spender that has been away may show a mark from a disk that went back long ago. Every start copies the peers, so the replica
// has lacked nothing since its next one. To tell that from a disk that is old now, runs are numbered, and a replica stores what each start copied.

// A RunNumber orders the runs of one replica. A quorum of peers stores it before the run votes, so it rises whatever
// happens to the replica's own disk. It is zero for a run of the last release.
type RunNumber uint32

// A Source is a peer as a start of this replica last copied it, unless it was known to be damaged then.
type Source struct {
	// Run and Mark are the peer's. By is the run that copied it, and then voted.
	Run  RunID
	Mark Mark
	By   RunNumber
}

// takeNumber numbers this run, once a quorum of peers has told it of the earlier ones.
func (r *Replica) takeNumber() {
	if r.number == 0 {
		r.number = r.state.Numbers[r.config.Index] + 1
		raise(r, &r.state.Numbers[r.config.Index], r.number)
	}
}

// sourceIn returns what the copy will hold that follows a peer's reply to an announcement. It is zero if the peer's disk
// has lost something, or may have been refilled from this one, which it then cannot make good.
func (r *Replica) sourceIn(from int, reply *Reply) Source {
	mark := reply.Facts.Marks[from]
	refilledHere := r.sawDamage&(1<<from) != 0 && !r.state.Damaged
	if refilledHere || reply.Health == Damaged || reply.Health != Sound && mark < r.state.Marks[from] {
		return Source{}
	}
	return Source{reply.Run, mark, r.number}
}

// noteDamage takes in that a run of a peer has found its disk damaged. A disk is damaged before its run begins, and so before any copy of that run.
func (r *Replica) noteDamage(peer int, run RunID) {
	r.sawDamage |= 1 << peer
	if saw := r.sawRefills(); !r.state.Damaged && (saw.Mark&(1<<peer) == 0 || saw.Run != r.Run()) {
		saw.Run, saw.Mark, r.dirty = r.Run(), saw.Mark|1<<peer, true
	}
	if p := &r.peers[peer]; p.source.Run == run {
		p.source = Source{}
	}
	if r.state.Sources[peer].Run == run {
		r.state.Sources[peer], r.dirty = Source{}, true
	}
}

// maxEnded bounds what a replica remembers of a peer that keeps restarting.
const maxEnded = 1024

// noteRun takes in a peer's present run. A run that ends while this one votes is no earlier than the one that
// was copied, so a spender's higher mark from it shows no loss in the source.
func (r *Replica) noteRun(peer int, run RunID) {
	if was := r.runs[peer]; r.voting && was != 0 && was != run {
		r.ended = append(r.ended[max(len(r.ended)+1-maxEnded, 0):], was)
	}
	r.runs[peer] = run
}

// lastTogether is the last run that voted after starting together with a peer, or zero after a voiding.
// It is stored in the replica's own place among its sources.
func (r *Replica) lastTogether() *RunNumber { return &r.state.Sources[r.config.Index].By }

// unfinished stands in lastTogether from such a start until a run votes, which then puts its own number there.
const unfinished = ^RunNumber(0)

// noteStartingPeer takes in that a peer is starting. If this run is too, the peer may copy this disk and vote, whether or not this run lives to vote.
func (r *Replica) noteStartingPeer() {
	if !r.voting {
		r.together = true
		raise(r, r.lastTogether(), unfinished)
	}
}

// sawRefills shares that place. Its Mark has the bits of sawDamage for all runs since this disk was last refilled or the shard voided.
// If any is set, its Run is the latest run that set one or voted.
func (r *Replica) sawRefills() *Source { return &r.state.Sources[r.config.Index] }

// besideDamage reports whether this disk was found old after a peer had refilled from it, so that the peer lacks the same, though it looks sound.
// It is stored as the replica's own bit in sawRefills, since a disk that is damaged already learns nothing new from a spender after a restart.
func (r *Replica) besideDamage() bool { return r.sawRefills().Mark&(1<<r.config.Index) != 0 }

func (r *Replica) forgetRefills() {
	r.inherited, *r.sawRefills() = Source{}, Source{By: *r.lastTogether()}
}

// refilledAPeerSince reports whether a peer may have refilled from this disk in an earlier run, after the loss that the spender shows.
// Only a spender of the last release needs this, since any other shows what that peer lost. What the disk lost of its last run came after the refill.
func (r *Replica) refilledAPeerSince(seen Showing) bool {
	return seen.Brief && seen.Mark > r.known && r.inherited.Mark != 0 && seen.Run != r.inherited.Run
}

// startedTogetherSince reports whether such a start followed the run that the spender saw. Only then can two old disks have copied each other.
// A spender of the last release shows no number, so its run may have been before any.
func (r *Replica) startedTogetherSince(seen Showing) bool { return seen.Number < r.heedsBefore }

// madeGood reports whether the replica has copied a quorum of peers since the run that the spender saw, and the spender knows
// of nothing that those had lost by then. The replica then lacks nothing, however far that run came.
func (r *Replica) madeGood(seen Showing) bool {
	sound := 0
	for i, source := range r.state.Sources {
		if i == r.config.Index {
			continue
		}
		since := r.voting && source.By == r.number || seen.Number != 0 && seen.Number < source.By
		if since && !r.sawPast(i, source, seen.Shard[i]) {
			sound++
		}
	}
	return sound >= r.config.Shape.Quorum() && !seen.Brief
}

// sawPast reports whether a spender saw a peer further on than it was copied, in a run that may have been an earlier one.
func (r *Replica) sawPast(peer int, source Source, s Sighting) bool {
	return s.Mark > source.Mark && s.Run != source.Run && s.Run != r.runs[peer] && !slices.Contains(r.ended, s.Run)
}

// An Accusation is what the spenders that showed this disk to be old knew of the peers.
type Accusation struct {
	// Seen has their highest sightings. OldPeers has bit i set once they have shown that peer i went back too.
	Seen     [MaxReplicas]Sighting
	OldPeers uint64
}

// accuse judges the copies so far by a spender's sightings. For later copies it keeps the highest, since the next spender may know less.
func (r *Replica) accuse(seen [MaxReplicas]Sighting) {
	a := &r.state.Accusation
	before := a.Seen
	a.Seen = seen
	r.noteOldPeers()
	for i, s := range before {
		if s.Mark > seen[i].Mark {
			a.Seen[i] = s
		}
	}
}

// noteOldPeers judges this run's copies by the spenders that showed its disk to be old. A peer that went back too counts as damaged,
// whatever it says. Such a spender may not reach it until it has counted new ballots of this replica, and then it can no longer show the loss.
func (r *Replica) noteOldPeers() {
	a := &r.state.Accusation
	for i, s := range a.Seen {
		p := &r.peers[i]
		// One of five can restart unknown to this replica, so only its number shows that a run came before the copy.
		earlier := r.config.Shape == Three || s.Number != 0 && s.Number <= p.number
		if earlier && s.Run != 0 && p.source.By != 0 && r.sawPast(i, p.source, s) {
			raise(r, &a.OldPeers, a.OldPeers|1<<i)
		}
		if a.OldPeers&(1<<i) != 0 {
			p.health = Damaged
		}
	}
}

// forgetVoided drops what the spenders saw before the last voiding, since what the peers lost of that is void.
// A disk that is old or empty may hear of a voiding long after it, so later sightings stay.
func (r *Replica) forgetVoided() {
	a := &r.state.Accusation
	for i, s := range a.Seen {
		if floor := uint16(s.Mark >> 32); uint32(floor) < r.state.VoidBelow {
			a.Seen[i] = Sighting{}
		}
	}
	a.OldPeers = 0
}
