package polled

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	batchSize      = 32
	maxDescriptors = 20
)

// A batch is the arguments of recvmmsg.
type batch struct {
	messages [batchSize]struct {
		unix.Msghdr
		size uint32
	}
	vectors [batchSize]unix.Iovec
	buffers [batchSize][maxSize]byte
}

func newBatch() *batch {
	b := new(batch)
	for i := range b.messages {
		b.vectors[i] = unix.Iovec{Base: &b.buffers[i][0], Len: maxSize}
		b.messages[i].Iov, b.messages[i].Iovlen = &b.vectors[i], 1
	}
	return b
}

// receive reports whether more may be waiting. The call cannot block, so it need not tell the scheduler.
func (b *batch) receive(fd int, f func([]byte)) (more bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&b.messages)), batchSize, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return false
	}
	for i := range n {
		f(b.buffers[i][:b.messages[i].size])
	}
	return n == batchSize
}
