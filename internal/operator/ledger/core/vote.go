package core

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
	// Unknown says that the log has not given the epoch to the replica's life, as far as the replica knows.
	Unknown
	// WrongTerms says that the spender has another shard map or digest key, or the log another digest key.
	WrongTerms
	// NotVoting says that the replica is starting or stopping.
	NotVoting
	// Verdicts is the number of verdicts.
	Verdicts
)

func (v Verdict) String() string {
	return [Verdicts]string{"silent", "yes", "spent", "closed", "unknown-epoch", "wrong-terms", "not-voting"}[v]
}

// A Ballot is one replica's answer to a list of spends.
type Ballot struct {
	Shape Shape
	// Runs is as it stood when the verdicts were reached.
	Runs     Runs
	Voting   bool
	Verdicts []Verdict
	// Mark is zero unless the replica votes in life 0. Replacement then has the ID of its machine.
	Mark        Mark
	Replacement uint32
}

// OfLifeZero reports whether the ballot's voter trusts its disk. A spender counts none such once the log has ended life 0.
func (b *Ballot) OfLifeZero() bool { return b.Mark != 0 }

// Vote decides spends, and overwrites b with the answer.
func (r *Replica) Vote(spends []Spend, b *Ballot) Ticket {
	*b = Ballot{Shape: r.config.Shape, Runs: r.Runs(), Voting: r.Voting(), Verdicts: b.Verdicts[:0]}
	var owners []Owner
	for _, s := range spends {
		if s.NamesOwner() {
			b.Verdicts, owners = append(b.Verdicts, Closed), append(owners, Owner(s.Digest))
		} else {
			b.Verdicts, owners = append(b.Verdicts, r.decide(s, owners)), owners[:0]
		}
	}
	if b.Voting && r.state.Life == 0 {
		b.Mark, b.Replacement = r.state.Marks[r.config.Index], r.config.Machine.Replacement
	}
	return r.ticket()
}

func (r *Replica) decide(s Spend, owners []Owner) Verdict {
	if r.state.Floors.Closed(s.Epoch) {
		return Closed
	}
	if r.phase != voting {
		return NotVoting
	}
	i, open := r.find(s.Epoch)
	if !open {
		return Unknown
	}
	terms := r.state.Open[i]
	check, held := r.heldKeys[terms.DigestKey]
	logged, bound := r.loggedKeys[terms.DigestKey]
	if !held || bound && check != logged || s.Seal != terms.Map^check {
		return WrongTerms
	}
	if s.Epoch.Kind == Tokens && !r.spendOnce(s.Epoch, s.Digest) || s.Epoch.Kind == Quota && !r.spendQuota(s, owners) {
		return Spent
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

// Accepted reports whether a quorum of runs that agree have said yes.
func (t *Tally) Accepted() bool {
	var yeses placeSet
	for i, v := range t.verdicts {
		if v == Yes {
			yeses |= 1 << i
		}
	}
	return t.Shape.agreeing(yeses, &t.runs) != 0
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
