//go:build !linux

package polled

import "golang.org/x/sys/unix"

const (
	batchSize = 1
	// Only Linux shares senders among the descriptors of one port.
	maxDescriptors = 1
)

type batch [maxSize]byte

func newBatch() *batch { return new(batch) }

// receive reports whether more may be waiting.
func (b *batch) receive(fd int, f func([]byte)) (more bool) {
	n, err := unix.Read(fd, b[:])
	if err == nil {
		f(b[:n])
	}
	return err == nil
}
