package digestset

import "golang.org/x/sys/unix"

func wantHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // it is only advice
}
