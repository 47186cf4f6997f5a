package load

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// useHugePages asks for huge pages under the next so many bytes of heap, where the kernel gives
// them only on request. A share walks through all its allowance of garbage between collections,
// so with small pages nearly every allocation misses the TLB.
func useHugePages(bytes uint64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // only advice
	runtime.GC()                                              // the advice outlasts the slice
}
