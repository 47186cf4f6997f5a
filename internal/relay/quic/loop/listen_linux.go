package loop

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketBuffer is asked of the kernel for each direction. It gives no more than net.core.rmem_max and wmem_max.
const socketBuffer = 8 << 20

type option struct{ level, name, value int }

var sharePort = option{unix.SOL_SOCKET, unix.SO_REUSEPORT, 1}

func setOptions(raw syscall.RawConn, options ...option) error {
	var failed error
	err := raw.Control(func(fd uintptr) {
		for _, o := range options {
			failed = errors.Join(failed, os.NewSyscallError("setsockopt", unix.SetsockoptInt(int(fd), o.level, o.name, o.value)))
		}
	})
	return errors.Join(err, failed)
}

// listenSystem opens n sockets, and then n doors, on one port. The first shares it only once it is bound, so that it cannot join the
// sockets of another program.
func listenSystem(ctx context.Context, addr string, n int) (sockets, doors []socket, err error) {
	var config net.ListenConfig
	for len(sockets) < 2*n && err == nil {
		var (
			c net.PacketConn
			s *batchSocket
		)
		if c, err = config.ListenPacket(ctx, "udp", addr); err != nil {
			break
		}
		if s, err = newBatchSocket(c.(*net.UDPConn)); err == nil {
			sockets, addr = append(sockets, s), s.addr.String()
		}
		config.Control = func(_, _ string, raw syscall.RawConn) error { return setOptions(raw, sharePort) }
	}
	if err != nil {
		for _, s := range sockets {
			_ = s.Close() // nothing was written
		}
		return nil, nil, err
	}
	return sockets[:n], sockets[n:], nil
}

// tune forbids fragments, as QUIC must, and asks for the time of each datagram. On a wildcard address it also asks
// where each was sent, since the reply must come from there.
func tune(c *net.UDPConn) error {
	options := []option{
		sharePort,
		{unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer},
		{unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer},
		{unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
		{unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE},
	}
	local, destination := addrPortOf(c.LocalAddr()).Addr(), option{unix.IPPROTO_IP, unix.IP_PKTINFO, 1}
	if local.Is6() {
		options = append(options, option{unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE})
		destination = option{unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1} // it covers IPv4 too
	}
	if local.IsUnspecified() {
		options = append(options, destination)
	}
	raw, _ := c.SyscallConn() // it fails only for a nil connection
	return setOptions(raw, options...)
}
