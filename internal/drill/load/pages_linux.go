package load

import (
	"context"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// useHugePages asks for huge pages under the next so many bytes of heap, where the kernel gives
// them only on request. A share walks through all its allowance of garbage between collections,
// so with small pages nearly every allocation misses the TLB.
//
// In a virtual machine the first touch of a huge page can take 10 ms, which would count as some
// question's wait. So the first needed bytes are touched ahead of the questions, by a goroutine for each two gigabytes.
func useHugePages(ctx context.Context, bytes, needed uint64) {
	heap := make([]byte, bytes)
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE) // only advice
	start := uintptr(unsafe.Pointer(unsafe.SliceData(heap)))
	runtime.GC() // the advice outlasts the slice
	hands := 1 + needed>>31
	for hand := range hands {
		go func() {
			for at := hand * hugePage; at+hugePage <= min(bytes, needed) && ctx.Err() == nil; at += hands * hugePage {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+uintptr(at), hugePage, unix.MADV_POPULATE_WRITE) // it changes no byte
			}
		}()
	}
}
