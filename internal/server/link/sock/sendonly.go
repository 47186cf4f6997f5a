package sock

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"larchmere.example/blindlot/internal/base/machine"
)

// DialSendOnly returns a UDP socket that sends to one address and is never read. It cuts each write into datagrams of the
// given size, and a shorter last one. A write never waits: what the kernel will not take is lost. The caller must not write during or after Close.
func DialSendOnly(ctx context.Context, to netip.AddrPort, size int) (io.WriteCloser, error) {
	addr := net.UDPAddrFromAddrPort(to)
	if m := machine.Of(ctx); m != nil {
		conn, err := m.ListenPacket("0.0.0.0:0")
		return addressed{conn, addr, size}, err
	}
	conn, err := net.DialUDP("udp", nil, addr)
	if err != nil {
		return nil, err
	}
	// The runtime's poller would wake after each datagram, to hear that the socket has room again. It does not watch a duplicate.
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err := errors.Join(err, conn.SetReadBuffer(0)); err != nil {
		return nil, err
	}
	var duplicate int
	if closed := raw.Control(func(fd uintptr) { duplicate, err = syscall.Dup(int(fd)) }); closed != nil || err != nil {
		return nil, errors.Join(closed, err)
	}
	syscall.CloseOnExec(duplicate)
	return descriptor{uintptr(duplicate), size}, nil
}

type descriptor struct {
	fd   uintptr
	size int
}

func (d descriptor) Write(p []byte) (int, error) {
	if len(p) > d.size {
		if n, err := writeSegments(d.fd, p, d.size); !errors.Is(err, errors.ErrUnsupported) {
			return n, err
		}
	}
	return writeEach(p, d.size, func(datagram []byte) (int, error) { return write(d.fd, datagram) })
}

func (d descriptor) Close() error { return syscall.Close(int(d.fd)) }

type addressed struct {
	net.PacketConn
	to   net.Addr
	size int
}

func (a addressed) Write(p []byte) (int, error) {
	return writeEach(p, a.size, func(datagram []byte) (int, error) { return a.WriteTo(datagram, a.to) })
}

// writeEach stops at the first datagram that fails.
func writeEach(p []byte, size int, write func([]byte) (int, error)) (written int, err error) {
	for datagram := range slices.Chunk(p, size) {
		if _, err := write(datagram); err != nil {
			return written, err
		}
		written += len(datagram)
	}
	return written, nil
}
