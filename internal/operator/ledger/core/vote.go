package core

import "math/bits"

// A Spend asks a replica for its one yes to a digest.
type Spend struct {
	Epoch Epoch
	// Seal is the epoch's Terms.Map, XORed with the check value of the digest
	// key. Spenders that would shard or digest a token differently disagree on it.
	Seal   uint64
	Digest uint64
}

// A Verdict is a replica's answer to a spend.
type Verdict uint8

// The verdicts. Only Yes changes anything at the replica.
const (
	// Silent is never sent: it stands for a replica that could not be heard.
	Silent Verdict = iota
	Yes
	Spent
	Closed
	// Unknown says that the epoch is not open here yet.
	Unknown
	// WrongTerms says that the spender has another shard map or digest key, or the log another digest key.
	WrongTerms
	// NotVoting says that the replica is starting, or that its disk is behind.
	NotVoting
	// Verdicts is the number of verdicts.
	Verdicts
)

func (v Verdict) String() string {
	return [Verdicts]string{"silent", "yes", "spent", "closed", "unknown-epoch", "wrong-terms", "not-voting"}[v]
}

// Runs holds the run that a replica believes each replica to be in, or zero.
type Runs [MaxReplicas]RunID

// A Ballot is one replica's answer to a list of spends.
type Ballot struct {
	// Runs is as it stood when the verdicts were reached.
	Runs   Runs
	Voting bool
	// Mark is the replica's mark after these verdicts, or zero if it does not vote.
	Mark     Mark
	Verdicts []Verdict
	Shape    Shape
	// Replacement comes with a mark, which has the rest of the voter's Machine.
	Replacement uint32
	// Number is that of the voter's run, and also comes with a mark.
	Number RunNumber
}

// Vote decides spends, and overwrites b with the answer.
func (r *Replica) Vote(spends []Spend, b *Ballot) Ticket {
	b.Runs, b.Voting, b.Verdicts = r.runs, r.voting, b.Verdicts[:0]
	var owners []Owner
	for _, s := range spends {
		if s.NamesOwner() {
			b.Verdicts, owners = append(b.Verdicts, Closed), append(owners, Owner(s.Digest))
		} else {
			b.Verdicts, owners = append(b.Verdicts, r.decide(s, owners)), owners[:0]
		}
	}
	b.Mark, b.Replacement, b.Number, b.Shape = 0, 0, 0, r.config.Shape
	if r.voting {
		b.Mark, b.Replacement, b.Number = r.state.Marks[r.config.Index], r.config.Machine.Replacement, r.number
	}
	return r.ticket()
}

func (r *Replica) decide(s Spend, owners []Owner) Verdict {
	if r.state.Floors.Closed(s.Epoch) {
		return Closed
	}
	if !r.voting || r.backlog >= maxBacklog {
		return NotVoting
	}
	terms, open := r.terms(s.Epoch)
	if !open {
		return Unknown
	}
	check, held := r.heldKeys[terms.DigestKey]
	logged, bound := r.loggedKeys[terms.DigestKey]
	if !held || bound && check != logged || s.Seal != terms.Map^check {
		return WrongTerms
	}
	unwritten := r.backlog
	if s.Epoch.Kind == Tokens && !r.spendOnce(s.Epoch, s.Digest) || s.Epoch.Kind == Quota && !r.spendQuota(s, owners) {
		return Spent
	}
	// A repeated claim stores nothing, and so brings on no commit that would make a higher mark durable.
	if r.backlog > unwritten {
		r.state.Marks[r.config.Index]++
	}
	return Yes
}

// spendOnce stores a digest, and reports whether it was new.
func (r *Replica) spendOnce(e Epoch, digest uint64) bool {
	added := r.set(e).Add(digest)
	if added {
		r.record(e, digest)
	}
	return added
}

// A Tally collects the votes on one attempt to spend. Votes from different
// attempts must never meet in one.
type Tally struct {
	Shape    Shape
	heard    [MaxReplicas]bool
	verdicts [MaxReplicas]Verdict
	runs     [MaxReplicas]Runs
}

// Add counts a replica's first vote.
func (t *Tally) Add(replica int, v Verdict, runs Runs) {
	if !t.heard[replica] {
		t.heard[replica], t.verdicts[replica], t.runs[replica] = true, v, runs
	}
}

// Accepted reports whether a quorum of replicas said yes while each knew the runs of all the others.
// If one of them then restarts, it copies at least one of the others, and does so after that one's yes.
func (t *Tally) Accepted() bool {
	// Bit b of partners[a] is set if the yeses of a and b pair up.
	var partners [MaxReplicas]uint
	for a := range t.Shape.Replicas() {
		for b := range t.Shape.Replicas() {
			paired := t.runs[a][a] == t.runs[b][a] && t.runs[a][b] == t.runs[b][b]
			if t.verdicts[a] == Yes && t.verdicts[b] == Yes && paired {
				partners[a] |= 1 << b
			}
		}
	}
	// A pair is among its own common partners. Any further one makes three that all pair up.
	for a := range t.Shape.Replicas() {
		for b := range a {
			if partners[a]&(1<<b) != 0 && bits.OnesCount(partners[a]&partners[b]) >= t.Shape.Quorum() {
				return true
			}
		}
	}
	return false
}

// Decided reports whether the votes still missing can no longer change Accepted.
func (t *Tally) Decided() bool {
	missing := 0
	for _, heard := range t.heard[:t.Shape.Replicas()] {
		if !heard {
			missing++
		}
	}
	return t.Accepted() || missing == 0 || missing+t.Count(Yes) < t.Shape.Quorum()
}

// Count returns how many replicas have given verdict v.
func (t *Tally) Count(v Verdict) (n int) {
	for i, got := range t.verdicts {
		if t.heard[i] && got == v {
			n++
		}
	}
	return n
}
