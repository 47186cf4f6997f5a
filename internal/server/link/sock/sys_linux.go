package sock

import (
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The sockets never block, so these calls need not tell the scheduler. Telling
// it wakes the runtime's monitor thread, which in a mostly idle process costs
// more than the call.

func read(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }
func peek(fd uintptr, p []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, fd, p, unix.MSG_PEEK)
}
func write(fd uintptr, p []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
}

func readPipe(fd uintptr, p []byte) (int, error)  { return transfer(unix.SYS_READ, fd, p, 0) }
func writePipe(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p, 0) }

func transfer(trap, fd uintptr, p []byte, flags uintptr) (int, error) {
	for {
		n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
		switch errno {
		case 0:
			return int(n), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

// writeSegments passes p through the kernel once, which cuts it into datagrams of that size at the end. It fails
// with errors.ErrUnsupported if the route cannot do that.
func writeSegments(fd uintptr, p []byte, size int) (int, error) {
	control := struct {
		unix.Cmsghdr
		size uint16
	}{unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, uint16(size)}
	control.SetLen(unix.CmsgLen(2))
	data := unix.Iovec{Base: &p[0]}
	data.SetLen(len(p))
	message := unix.Msghdr{Iov: &data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	switch n, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), 0); errno {
	case 0:
		return int(n), nil
	case unix.EIO, unix.EINVAL, unix.EMSGSIZE:
		return 0, errors.ErrUnsupported
	default:
		return 0, errno
	}
}

// tuneListener sets options that accepted connections inherit.
func tuneListener(fd uintptr, silence time.Duration) error {
	for _, o := range []struct{ level, name, value int }{
		// A connection surfaces only with its first bytes.
		{unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1},
		{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds())},
		// A photo would fill a new connection's receive buffer, and stall on a closed
		// window. Raising the low-water mark for a moment grows the buffer to fit,
		// and unlike SO_RCVBUF leaves the kernel free to grow it further.
		{unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1 << 20},
		{unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1},
	} {
		if err := unix.SetsockoptInt(int(fd), o.level, o.name, o.value); err != nil {
			return err
		}
	}
	return nil
}

func setResendTime(fd uintptr, d time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(d.Microseconds())) // Linux before 6.15 keeps its default
}

func hearing(fd uintptr) silence {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 || info.Unacked == 0 && info.Notsent_bytes == 0 {
		return silence{}
	}
	quiet := time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
	return silence{quiet: quiet, trip: time.Duration(info.Rtt) * time.Microsecond, inFlight: info.Unacked > 0}
}
