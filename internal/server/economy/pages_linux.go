package economy

import (
	"runtime"

	"golang.org/x/sys/unix"
)

func useHugePages(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // it is only advice
	runtime.GC()                                             // the heap then uses those addresses again
}
