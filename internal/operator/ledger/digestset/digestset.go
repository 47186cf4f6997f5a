// Package digestset is a set of uniformly random 64-bit values that takes about
// 12 bytes a member and never pauses for long as it grows.
//
// The top bits of a value choose one of many open-addressing tables, each of
// which grows by a quarter on its own. Large tables live outside the Go heap,
// since the collector would otherwise let garbage pile up to the set's size.
package digestset

import (
	"fmt"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A set is one table until it has spreadAt members, and 1<<tableBits after.
	spreadAt  = 1 << 12
	tableBits = 12
	// Tables of mapAt slots or more are mapped, in whole pages.
	mapAt     = 1 << 10
	pageSlots = 1 << 9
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

// Add adds v and reports whether it was new.
func (s *Set) Add(v uint64) bool {
	if v == 0 {
		added := !s.hasZero
		s.hasZero = true
		if added {
			s.len++
		}
		return added
	}
	if s.tables == nil {
		s.tables = make([]table, 1)
	} else if s.bits == 0 && s.len >= spreadAt {
		s.Reserve(2 * spreadAt)
	}
	t := &s.tables[v>>(64-s.bits)]
	if t.used >= len(t.slots)*3/4 {
		t.resize(len(t.slots)+len(t.slots)/4+8, s.bits)
	}
	added := t.add(v, s.bits)
	if added {
		s.len++
	}
	return added
}

// Warm reads the slots of values about to be added. These reads do not depend
// on each other, so their cache misses overlap, which those of Add cannot. The
// result means nothing, and only keeps the reads from being optimised away.
//
//go:noinline
func (s *Set) Warm(values []uint64) (sum uint64) {
	if s.bits == 0 {
		return 0
	}
	for _, v := range values {
		t := &s.tables[v>>(64-s.bits)]
		sum += t.slots[t.home(v, s.bits)]
	}
	return sum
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
		s.tables, s.bits = make([]table, 1<<tableBits), tableBits
	}
	for i := range s.tables {
		// Sizes are staggered over one step of growth, so that the tables,
		// which fill evenly, do not all grow at the same moment.
		size := n >> tableBits * 11 / 8
		size += size*i>>(tableBits+2) + 8 + i%8
		if t := &s.tables[i]; size > len(t.slots) {
			t.resize(size, s.bits)
		}
	}
	for _, v := range small.slots {
		if v != 0 {
			s.len--
			s.Add(v)
		}
	}
	release(small.slots)
}

// Free empties the set and returns its memory.
func (s *Set) Free() {
	for _, t := range s.tables {
		release(t.slots)
	}
	*s = Set{}
}

// home keeps the order of values, so that a resize writes nearly in sequence.
func (t *table) home(v uint64, skip uint) int {
	i, _ := bits.Mul64(v<<skip, uint64(len(t.slots)))
	return int(i)
}

func (t *table) add(v uint64, skip uint) bool {
	for i := t.home(v, skip); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		switch t.slots[i] {
		case v:
			return false
		case 0:
			t.slots[i] = v
			t.used++
			return true
		}
	}
}

func (t *table) resize(size int, skip uint) {
	old := t.slots
	*t = table{slots: allocate(size)}
	for _, v := range old {
		if v != 0 {
			t.add(v, skip)
		}
	}
	release(old)
}

func allocate(n int) []uint64 {
	if n < mapAt {
		return make([]uint64, n)
	}
	n = (n + pageSlots - 1) / pageSlots * pageSlots
	p, err := unix.MmapPtr(-1, 0, nil, uintptr(n)*8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("digestset: out of memory: %v", err))
	}
	slots := unsafe.Slice((*uint64)(p), n)
	// A page that is read before it is written faults twice.
	for i := 0; i < n; i += pageSlots {
		slots[i] = 0
	}
	return slots
}

func release(slots []uint64) {
	if len(slots) < mapAt {
		return
	}
	if err := unix.MunmapPtr(unsafe.Pointer(&slots[0]), uintptr(len(slots))*8); err != nil {
		panic(fmt.Sprintf("digestset: %v", err))
	}
}
