// Package lives is the manifest's record of the life that each ledger shard is in. Only servers and monitors link it.
//
// A life is an unbroken line of replica processes, each of which copied its predecessors before it voted. Only a log
// entry begins one. Each token epoch belongs to one line of lives, so a shard that has forgotten its spends never
// votes in their epoch again. docs/protocol/log.md has the format, and docs/protocol/ledger.md the rules.
package lives

import (
	"cmp"
	"math"
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// MaxPlaces is the number of replicas in the largest shard. A smaller shard leaves the last places of a Vector at zero.
const MaxPlaces = 5

// A Run is one process of a replica, from its start until it seals or ends.
type Run struct {
	// Generation is that of the run's machine. Number rises with each run that joins, and is 0 for a founder.
	Generation uint16 `json:"generation,omitempty"`
	Number     uint32 `json:"number,omitempty"`
	// ID is random, and never zero.
	ID uint64 `json:"id,omitempty,string"`
}

// Compare orders the runs of one place in one life.
func (r Run) Compare(other Run) int {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Number, other.Number), cmp.Compare(r.ID, other.ID))
}

// A Vector has a run, or zero, for each place of a shard.
type Vector [MaxPlaces]Run

// An Origin says how a life began.
type Origin uint8

// The origins.
const (
	// Trusting is life 0 of a shard that release 3c689641 has served. Its replicas trust their disks.
	Trusting Origin = iota
	// Ending is that same life, once its replicas are to seal so that life 1 can begin.
	Ending
	// Unborn is the placeholder of a new shard. Nobody votes in it.
	Unborn
	// New is a new shard's first life.
	New
	// Sealed is a life whose founders had agreeing seals. It keeps the epochs of the life before.
	Sealed
	// Broken is a life whose founders had not. It shares no token epoch with any life before.
	Broken
	origins
)

func (o Origin) String() string {
	return [origins]string{"trusting", "ending", "unborn", "new", "sealed", "broken"}[o]
}

// A Life is what a manifest says of one shard.
type Life struct {
	Shard uint16
	// Number only rises, also when a new shard takes the number of a retired one.
	Number uint32
	Origin Origin
	// First and Last bound the token epochs that the life's runs may vote in. First is Last+1 while it has none.
	First, Last uint32
	// Founders are the only runs that may vote without copying their peers. They are unlisted once all their places vote.
	Founders Vector
	// Absentees has the places that were no founders of a Sealed life. Each is unlisted once it votes.
	Absentees [MaxPlaces]Absentee
}

// An Absentee is a place that has had no run since an earlier life, with no break between. Until it has one,
// the seal of its last run counts toward a quorum of seals as if it were of the present life.
type Absentee struct {
	// Run is the highest run that the seals which ended Life knew in the place. No later one can have voted.
	Life uint32
	Run  Run
	// Awaited says that its replica was not known to have crashed, so that a break waits for it.
	Awaited bool
}

// Listed reports whether the place is an absentee.
func (a Absentee) Listed() bool { return a.Run.ID != 0 }

// TrustsDisks reports whether this is life 0 of an upgrade.
func (l Life) TrustsDisks() bool { return l.Origin <= Ending }

// Has reports whether the life's runs may vote in a token epoch.
func (l Life) Has(epoch uint32) bool { return l.First <= epoch && epoch <= l.Last }

// A Record is the whole extension. It is zero in a manifest of an earlier release.
type Record struct {
	// Required says that the fleet is new, or that its upgrade is over. A shard that is not listed is then Unborn, and otherwise Trusting.
	Required bool
	// Floor is the number of an Unborn life. It is above that of every life of a retired shard.
	Floor uint32
	// Lives is sorted by shard.
	Lives []Life
	// Breaks has an entry for each open quota epoch in which phones lost their tokens.
	Breaks []Breaks
}

// Breaks counts how often phones lost their tokens on one day because a shard broke or stayed stopped.
type Breaks struct {
	// Day is a quota epoch.
	Day   uint32
	Count uint8
}

// BreaksOn returns the count for a quota epoch.
func (r Record) BreaksOn(day uint32) int {
	if i := slices.IndexFunc(r.Breaks, func(b Breaks) bool { return b.Day == day }); i >= 0 {
		return int(r.Breaks[i].Count)
	}
	return 0
}

// CountBreak adds one to the count for a quota epoch.
func (r *Record) CountBreak(day uint32) {
	count := uint8(min(r.BreaksOn(day)+1, math.MaxUint8))
	r.Breaks = append(slices.DeleteFunc(r.Breaks, func(b Breaks) bool { return b.Day == day }), Breaks{day, count})
}

// Of returns the life that m gives a shard.
func Of(m *manifest.Manifest, shard uint16) Life { return In(m).Of(m, shard) }

// Of is the function of that name, for a caller that has read the record of m.
func (r Record) Of(m *manifest.Manifest, shard uint16) Life {
	life := Life{Shard: shard}
	if i, listed := r.find(shard); listed {
		life = r.Lives[i]
	} else if r.Required {
		life = Life{Shard: shard, Number: r.Floor, Origin: Unborn, First: m.Token.Epoch + 1, Last: m.Token.Epoch}
	}
	if life.TrustsDisks() {
		// Replicas of the earlier release take every epoch, whatever the record says.
		life.Last = m.Token.Epoch
	}
	return life
}

// Put lists a life, in place of any other of its shard.
func (r *Record) Put(life Life) {
	if i, listed := r.find(life.Shard); listed {
		r.Lives[i] = life
	} else {
		r.Lives = slices.Insert(r.Lives, i, life)
	}
}

// Retire unlists the shards for which gone is true.
func (r *Record) Retire(gone func(shard uint16) bool) {
	r.Lives = slices.DeleteFunc(r.Lives, func(life Life) bool {
		if !gone(life.Shard) {
			return false
		}
		r.Floor = max(r.Floor, life.Number+1)
		return true
	})
}

func (r Record) find(shard uint16) (int, bool) {
	return slices.BinarySearchFunc(r.Lives, shard, func(l Life, shard uint16) int { return cmp.Compare(l.Shard, shard) })
}
