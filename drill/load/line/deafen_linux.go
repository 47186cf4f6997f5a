package line

import (
	"net"

	"golang.org/x/sys/unix"
)

// deafen makes the kernel drop every packet for a socket, so that not even an ACK goes back.
func deafen(socket *net.TCPConn) {
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if raw, err := socket.SyscallConn(); err == nil { // else it is closed, and deaf already
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		})
	}
}
