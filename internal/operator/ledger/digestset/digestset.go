// Package digestset is a set of uniformly random 64-bit values that takes about
// 12 bytes a member and never pauses for long as it grows or goes.
//
// The top bits of a value choose one of many open-addressing tables, each of
// which grows by a quarter on its own. Large tables live outside the Go heap,
// since the collector would otherwise let garbage pile up to the set's size.
package digestset

import (
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

const (
	// A set is one table until it has spreadAt members, and Parts tables after.
	spreadAt = 1 << 12
	partBits = 12
	// Parts is the number of parts that a set's members can be listed in, and freed in.
	Parts = 1 << partBits

	growth = 1.25
	// warmAhead is how many values have their slots fetched together.
	warmAhead = 64
	// shareSize is the fewest values that are worth a goroutine of their own.
	shareSize = 1 << 13
)

// A Set is empty when zero. It is not safe for concurrent use, and holds its
// memory until Free.
type Set struct {
	tables  []table
	bits    uint // len(tables) is 1<<bits
	hasZero bool // zero marks an empty slot, so it is kept apart
	len     int
}

type table struct {
	slots []uint64
	used  int
}

// Len returns the number of members.
func (s *Set) Len() int { return s.len }

// Has reports whether v is a member.
func (s *Set) Has(v uint64) bool {
	if v == 0 || s.tables == nil {
		return v == 0 && s.hasZero
	}
	t := &s.tables[v>>(64-s.bits)]
	return len(t.slots) > 0 && *t.find(v, s.bits) == v
}

// Add adds v and reports whether it was new.
func (s *Set) Add(v uint64) bool {
	if s.tables == nil {
		s.tables = make([]table, 1)
	} else if s.bits == 0 && s.len >= spreadAt {
		s.Reserve(2 * spreadAt)
	}
	added := s.add(v)
	if added {
		s.len++
	}
	return added
}

// add touches only what belongs to v's table.
func (s *Set) add(v uint64) bool {
	if v == 0 {
		added := !s.hasZero
		s.hasZero = true
		return added
	}
	i := int(v >> (64 - s.bits))
	t := &s.tables[i]
	if t.used >= len(t.slots)*3/4 {
		t.move(allocate(nextSize(i, len(t.slots))), s.bits)
	}
	return t.add(v, s.bits)
}

// AddAll adds values, and returns those that were new, in any order. Many values are added on all processors.
func (s *Set) AddAll(values []uint64) (added []uint64) {
	if s.bits == 0 {
		s.Reserve(s.len + len(values))
	}
	if s.bits == 0 {
		return slices.DeleteFunc(slices.Clone(values), func(v uint64) bool { return !s.Add(v) })
	}
	// Each worker takes the values of its own tables, so that none needs a lock.
	workerBits := bits.Len(uint(max(1, min(runtime.GOMAXPROCS(0), len(values)/shareSize)))) - 1
	shares := split(values, uint(workerBits))
	var workers sync.WaitGroup
	for i := 1; i < len(shares); i++ {
		workers.Go(func() { shares[i] = s.keepNew(shares[i]) })
	}
	shares[0] = s.keepNew(shares[0])
	workers.Wait()
	added = slices.Concat(shares...)
	s.len += len(added)
	return added
}

// split copies values into groups by their top bits.
func split(values []uint64, topBits uint) [][]uint64 {
	groups := make([][]uint64, 1<<topBits)
	for i := range groups {
		groups[i] = make([]uint64, 0, len(values)>>topBits*17/16+warmAhead)
	}
	for _, v := range values {
		group := &groups[v>>(64-topBits)]
		*group = append(*group, v)
	}
	return groups
}

// keepNew adds values, and filters them down to those that were new.
func (s *Set) keepNew(values []uint64) []uint64 {
	added := values[:0]
	for part := range slices.Chunk(values, warmAhead) {
		s.warm(part)
		for _, v := range part {
			if s.add(v) {
				added = append(added, v)
			}
		}
	}
	return added
}

// warm reads the slots of values about to be added. These reads do not depend
// on each other, so their cache misses overlap, which those of add cannot. The
// result means nothing, and only keeps the reads from being optimised away.
//
//go:noinline
func (s *Set) warm(values []uint64) (sum uint64) {
	for _, v := range values {
		t := &s.tables[v>>(64-s.bits)]
		sum += t.slots[t.home(v, s.bits)]
	}
	return sum
}

// Part returns some of the members, and the part to ask for next. From part 0 until next is Parts, it gives all
// that the set had at the first call, though the set may grow meanwhile.
func (s *Set) Part(i int) (members []uint64, next int) {
	if i == 0 && s.hasZero {
		members = append(members, 0)
	}
	if s.tables == nil {
		return members, Parts
	}
	// In the table's own order they would pile up in any smaller table that they were added to.
	const stride = 64
	slots := s.tables[i>>(partBits-s.bits)].slots
	for first := range stride {
		for at := first; at < len(slots); at += stride {
			if v := slots[at]; v != 0 {
				members = append(members, v)
			}
		}
	}
	return members, i + 1<<(partBits-s.bits)
}

// Reserve makes room for n members in all.
func (s *Set) Reserve(n int) {
	if n <= spreadAt {
		return
	}
	var small table
	if s.bits == 0 {
		if s.tables != nil {
			small = s.tables[0]
		}
		s.tables = make([]table, Parts)
		s.bits = partBits
	}
	sizes := make([]int, Parts)
	for i := range sizes {
		if size := rung(i, n/Parts*11/8+8); size > len(s.tables[i].slots) {
			sizes[i] = size
		}
	}
	for i, slots := range allocateAll(sizes) {
		if len(slots) > 0 {
			s.tables[i].move(slots, s.bits)
		}
	}
	for _, v := range small.slots {
		if v != 0 {
			s.add(v)
		}
	}
	release(small.slots)
}

// nextSize is what table i grows to.
func nextSize(i, size int) int { return rung(i, size+size/8+8) }

// rung returns the least size of at least n that table i may have. Tables fill evenly, so each has its own
// ladder of sizes, a little above the last one's. Otherwise they would all grow at the same moment.
func rung(i, n int) int {
	phase := float64(i) / Parts
	steps := math.Ceil(math.Log(float64(n))/math.Log(growth) - phase)
	return max(n, int(math.Pow(growth, steps+phase)))
}

// Free empties the set and returns its memory. It calls pause, if that is not nil, after each large table.
func (s *Set) Free(pause func()) {
	for _, t := range s.tables {
		release(t.slots)
		if pause != nil && len(t.slots) >= mapAt {
			pause()
		}
	}
	*s = Set{}
}

// home keeps the order of values, so that a move writes nearly in sequence.
func (t *table) home(v uint64, skip uint) int {
	i, _ := bits.Mul64(v<<skip, uint64(len(t.slots)))
	return int(i)
}

// find returns the slot that holds v, or the empty one that would.
func (t *table) find(v uint64, skip uint) *uint64 {
	for i := t.home(v, skip); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		if slot := &t.slots[i]; *slot == v || *slot == 0 {
			return slot
		}
	}
}

func (t *table) add(v uint64, skip uint) bool {
	slot := t.find(v, skip)
	if *slot == v {
		return false
	}
	*slot = v
	t.used++
	return true
}

// move puts the table's members into new slots.
func (t *table) move(slots []uint64, skip uint) {
	old := t.slots
	*t = table{slots: slots}
	for _, v := range old {
		if v != 0 {
			t.add(v, skip)
		}
	}
	release(old)
}
