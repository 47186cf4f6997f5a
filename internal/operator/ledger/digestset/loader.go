package digestset

import (
	"runtime"
	"sync"
)

// A Loader builds a large set several times faster than adding to one, where each value misses the processor's
// caches. It first stacks each table's values in that table's own memory, and then hashes one table at a time.
type Loader struct {
	set    Set
	stacks [Parts]struct {
		sync.Mutex
		height int
	}

	mu sync.Mutex
	// rest holds what no stack had room for.
	rest []uint64
}

// NewLoader returns a Loader for about n values.
func NewLoader(n int) *Loader {
	l := new(Loader)
	l.set.Reserve(n)
	return l
}

// Add takes some values. It is safe for concurrent use, and fastest with many at a time.
func (l *Loader) Add(values []uint64) {
	if l.set.bits == 0 {
		l.spill(values)
		return
	}
	var starts [Parts + 1]int
	for _, v := range values {
		starts[v>>(64-partBits)+1]++
	}
	for i := range Parts {
		starts[i+1] += starts[i]
	}
	sorted, next := make([]uint64, len(values)), starts
	for _, v := range values {
		i := v >> (64 - partBits)
		sorted[next[i]] = v
		next[i]++
	}
	for i := range Parts {
		run, stack, slots := sorted[starts[i]:starts[i+1]], &l.stacks[i], l.set.tables[i].slots
		stack.Lock()
		n := copy(slots[stack.height:], run)
		stack.height += n
		stack.Unlock()
		if n < len(run) {
			l.spill(run[n:])
		}
	}
}

func (l *Loader) spill(values []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rest = append(l.rest, values...)
}

// Finish returns the set, once every Add has returned.
func (l *Loader) Finish() *Set {
	s := &l.set
	added := make([]int, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for w := range added {
		workers.Go(func() {
			var stacked []uint64
			for i := w; i < len(s.tables); i += len(added) {
				stack := s.tables[i].slots[:l.stacks[i].height]
				stacked = append(stacked[:0], stack...)
				clear(stack)
				added[w] += len(s.keepNew(stacked))
			}
		})
	}
	workers.Wait()
	for _, n := range added {
		s.len += n
	}
	s.AddAll(l.rest)
	return s
}
