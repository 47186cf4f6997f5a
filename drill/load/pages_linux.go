package load

import (
	"context"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// The runtime clears all of an allocation if any part of it was used before. In pieces of
	// this size, that touches little.
	heapPiece = 64 << 20
)

// useHugePages asks for huge pages under the next so many bytes of heap, where the kernel gives
// them only on request. A share walks through all its allowance of garbage between collections,
// so with small pages nearly every allocation misses the TLB.
//
// In a virtual machine the first touch of a huge page can take 10 ms, which would count as some
// question's wait. So the first needed bytes are touched ahead of the questions, by a goroutine for each two gigabytes.
func useHugePages(ctx context.Context, bytes, needed uint64) {
	pieces := make([][]byte, bytes/heapPiece)
	starts := make([]uintptr, len(pieces))
	for i := range pieces {
		pieces[i] = make([]byte, heapPiece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // only advice
		starts[i] = uintptr(unsafe.Pointer(unsafe.SliceData(pieces[i])))
	}
	runtime.KeepAlive(pieces)
	runtime.GC() // the advice outlasts the slices
	hands, end := 1+needed>>31, min(uint64(len(starts))*heapPiece, needed)
	for hand := range hands {
		go func() {
			for at := hand * hugePage; at+hugePage <= end && ctx.Err() == nil; at += hands * hugePage {
				page := starts[at/heapPiece] + uintptr(at%heapPiece)
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_POPULATE_WRITE) // it changes no byte
			}
		}()
	}
}
