//go:build unix

package http1

import (
	"errors"
	"net"
	"syscall"
)

// quiet reports whether nothing waits to be read from a socket. On an idle connection, anything
// that does is the server's goodbye.
func quiet(socket net.Conn) bool {
	s, ok := socket.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := s.SyscallConn()
	if err != nil {
		return false
	}
	var peekErr error
	err = raw.Control(func(fd uintptr) {
		var b [1]byte
		_, _, peekErr = syscall.Recvfrom(int(fd), b[:], syscall.MSG_PEEK) // Go's sockets never block
	})
	return err == nil && errors.Is(peekErr, syscall.EAGAIN)
}
