package digestset

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Tables of mapAt slots or more are mapped, in whole pages.
const mapAt = 1 << 10

var pageSlots = os.Getpagesize() / 8

// allocate returns at least n empty slots.
func allocate(n int) []uint64 { return allocateAll([]int{n})[0] }

// allocateAll returns at least as many empty slots as each size. The large ones share one mapping,
// so that the system can give them huge pages, and each can still be released by itself.
func allocateAll(sizes []int) [][]uint64 {
	total := 0
	for _, n := range sizes {
		if n >= mapAt {
			total += inPages(n)
		}
	}
	mapped := mapSlots(total)
	all := make([][]uint64, len(sizes))
	for i, n := range sizes {
		if n < mapAt {
			all[i] = make([]uint64, n)
			continue
		}
		n = inPages(n)
		all[i], mapped = mapped[:n:n], mapped[n:]
	}
	return all
}

func inPages(n int) int { return (n + pageSlots - 1) / pageSlots * pageSlots }

func mapSlots(n int) []uint64 {
	if n == 0 {
		return nil
	}
	p, err := unix.MmapPtr(-1, 0, nil, uintptr(n)*8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("digestset: out of memory: %v", err))
	}
	slots := unsafe.Slice((*uint64)(p), n)
	// One table that grows under load must not wait for the system to find a huge page.
	const bulk = 1 << 22
	if n < bulk {
		touch(slots)
		return slots
	}
	wantHugePages(unsafe.Slice((*byte)(p), n*8))
	var workers sync.WaitGroup
	for part := range slices.Chunk(slots, max(bulk, n/runtime.GOMAXPROCS(0))) {
		workers.Go(func() { touch(part) })
	}
	workers.Wait()
	return slots
}

// touch writes to each page, since one that is read before it is written faults twice.
func touch(slots []uint64) {
	for i := 0; i < len(slots); i += pageSlots {
		slots[i] = 0
	}
}

func release(slots []uint64) {
	if len(slots) < mapAt {
		return
	}
	if err := unix.MunmapPtr(unsafe.Pointer(&slots[0]), uintptr(len(slots))*8); err != nil {
		panic(fmt.Sprintf("digestset: %v", err))
	}
}
