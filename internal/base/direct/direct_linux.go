package direct

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"unsafe"
)

type conn struct {
	net.Conn
	raw syscall.RawConn
}

// Conn returns a connection that works as c does. It leaves alone any but package net's own, whose methods may do more.
func Conn(c net.Conn) net.Conn {
	switch c.(type) {
	case *net.UDPConn, *net.TCPConn, *net.UnixConn:
		if raw, err := c.(syscall.Conn).SyscallConn(); err == nil {
			return conn{c, raw}
		}
	}
	return c
}

func (c conn) Read(p []byte) (int, error) {
	n, err := transfer(c.raw.Read, syscall.SYS_READ, p)
	if _, isUDP := c.Conn.(*net.UDPConn); n == 0 && len(p) > 0 && !isUDP {
		return 0, cmp.Or(err, io.EOF)
	}
	return n, err
}

func (c conn) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		var sent int
		sent, err = transfer(c.raw.Write, syscall.SYS_WRITE, p[n:])
		n += sent
	}
	return n, err
}

func transfer(await func(func(uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := await(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		return errno != syscall.EAGAIN
	})
	if err != nil || errno != 0 {
		return 0, cmp.Or(err, error(errno))
	}
	return int(n), nil
}
