// Package stack saves the cost of growing goroutines' stacks.
package stack

import "os"

// Grow gives a new goroutine, while its stack is still cheap to copy, the room that a handshake
// and a signature check need. Left alone, the runtime would copy a deep stack two or three times.
func Grow() { reserve(false) }

//go:noinline
func reserve(use bool) (b byte) {
	if use { // never, so that the room is not cleared
		var room [10 << 10]byte
		b = room[os.Getpid()%len(room)]
	}
	return b
}
