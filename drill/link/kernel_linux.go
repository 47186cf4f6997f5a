package link

import (
	"errors"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// No call in this file blocks, so none tells the scheduler. The runtime would otherwise hand the
// processor to another thread during a send, which carries its packet all the way to the server's socket.

// A poller has two sets of sockets. News of a prompt one ends a wait, and that of a polled one waits to be asked for.
type poller struct {
	prompt, polled, alarm int
	file                  *os.File // of prompt, so that the runtime's own poller does the waiting
	raw                   syscall.RawConn
	events                [256]unix.EpollEvent
}

func newPoller() (*poller, error) {
	prompt, promptErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	polled, polledErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	alarm, alarmErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err := errors.Join(promptErr, polledErr, alarmErr, unix.SetNonblock(prompt, true)); err != nil {
		return nil, err
	}
	p := &poller{prompt: prompt, polled: polled, alarm: alarm, file: os.NewFile(uintptr(prompt), "links")}
	var err error
	p.raw, err = p.file.SyscallConn()
	return p, errors.Join(err, p.add(alarm, false))
}

// stop ends the present wait and all later ones. The descriptors stay open, since sockets may still name them.
func (p *poller) stop() { _ = p.file.SetReadDeadline(epoch) }

func (p *poller) add(fd int, polled bool) error {
	set := p.prompt
	if polled {
		set = p.polled
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set, unix.EPOLL_CTL_ADD, fd, &event))
}

// remove has nothing to do, since closing a descriptor takes it out of its set.
func (p *poller) remove(int) {}

// setAlarm makes a wait end at t. Setting the timer clears its count, so it is never read.
func (p *poller) setAlarm(t moment) {
	left := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(t-now(), 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.alarm), 0, uintptr(unsafe.Pointer(&left)), 0, 0, 0) // it fails only for a bad argument
}

// wait returns at the alarm, or with news of prompt sockets.
func (p *poller) wait(news []notice) ([]notice, error) {
	err := p.raw.Read(func(uintptr) (woken bool) {
		news, woken = p.collect(news, p.prompt)
		return woken
	})
	return news, err
}

// poll appends the news of polled sockets.
func (p *poller) poll(news []notice) []notice {
	news, _ = p.collect(news, p.polled)
	return news
}

func (p *poller) collect(news []notice, set int) (_ []notice, found bool) {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno != 0 {
			return news, true // the loop looks again
		}
		for _, e := range p.events[:n] {
			if int(e.Fd) != p.alarm {
				news = append(news, notice{int(e.Fd), eventsOf(e.Events)})
			}
		}
		found = found || n > 0
		if int(n) < len(p.events) {
			return news, found
		}
	}
}

func eventsOf(flags uint32) (e events) {
	if flags&unix.EPOLLIN != 0 {
		e |= readable
	}
	if flags&unix.EPOLLOUT != 0 {
		e |= writable
	}
	if flags&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		e |= readable | writable | hungUp
	}
	return e
}

// newSocket returns a descriptor that never blocks. If stamped is set, receive tells when each packet came.
func newSocket(family, kind int, stamped bool) (int, error) {
	fd, err := unix.Socket(family, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err == nil && stamped {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // without it, packets count from when they are read
	}
	return fd, err
}

func connect(fd int, to netip.AddrPort) error {
	if !to.Addr().Is4() {
		return unix.Connect(fd, sockaddr(to))
	}
	addr := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	*(*[2]byte)(unsafe.Pointer(&addr.Port)) = [2]byte{byte(to.Port() >> 8), byte(to.Port())}
	_, _, errno := unix.RawSyscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&addr)), unsafe.Sizeof(addr))
	return asError(errno)
}

func closeSocket(fd int) { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) }

func send(fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	return max(int(n), 0), asError(errno)
}

// receive also returns when the last of the bytes reached this machine.
func receive(fd int, p []byte) (n int, came moment, err error) {
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec
	}
	buffer := unix.Iovec{Base: &p[0]}
	buffer.SetLen(len(p))
	message := unix.Msghdr{Iov: &buffer, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	got, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, 0, errno
	}
	present := time.Now()
	came = present.Sub(epoch)
	if control.Type == unix.SCM_TIMESTAMPNS {
		came -= max(time.Duration(present.UnixNano()-control.stamp.Nano()), 0)
	}
	return int(got), came, nil
}

// setBuffers asks for buffers of that size. Only root gets more than the system's limit.
func setBuffers(fd, size int) {
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, size) // the caller asks what it got
	}
}

// A vector describes datagrams to sendmmsg and recvmmsg.
type vector struct {
	buffers  [burst]unix.Iovec
	messages [burst]struct {
		unix.Msghdr
		size uint32
	}
	segments [burst]struct {
		unix.Cmsghdr
		size uint16
	}
}

func (d *datagrams) describe(i, size int) {
	d.buffers[i].Base = &d.data[i][0]
	d.buffers[i].SetLen(size)
	d.messages[i].Iov, d.messages[i].Iovlen = &d.buffers[i], 1
}

// send returns how many of the datagrams from first on have left. Each run of one size
// passes through this machine's network stack as one packet, which the kernel then cuts up.
func (d *datagrams) send(fd, first int) (sent int, _ error) {
	runs := 0
	for i := first; i < d.count; i++ {
		d.buffers[i].Base = &d.data[i][0]
		d.buffers[i].SetLen(d.sizes[i])
		if i == first || d.sizes[i] != d.sizes[i-1] {
			d.messages[runs].Msghdr = unix.Msghdr{Iov: &d.buffers[i], Iovlen: 1}
			runs++
			continue
		}
		message, segment := &d.messages[runs-1], &d.segments[runs-1]
		segment.Level, segment.Type, segment.size = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(d.sizes[i])
		segment.SetLen(unix.CmsgLen(int(unsafe.Sizeof(segment.size))))
		message.Control = (*byte)(unsafe.Pointer(segment))
		message.SetControllen(int(unsafe.Sizeof(*segment)))
		message.Iovlen++
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(fd), uintptr(unsafe.Pointer(&d.messages)), uintptr(runs), 0, 0, 0)
	for i := range max(int(n), 0) {
		sent += int(d.messages[i].Iovlen)
	}
	return sent, asError(errno)
}

// receive replaces the datagrams with those that have come.
func (d *datagrams) receive(fd int) error {
	if d.messages[0].Iov == nil {
		for i := range burst {
			d.describe(i, len(d.data[i]))
		}
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&d.messages)), burst, 0, 0, 0)
	d.count = max(int(n), 0)
	for i := range d.count {
		d.sizes[i] = int(d.messages[i].size)
	}
	return asError(errno)
}

func asError(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

// setDeaf makes the kernel drop every packet for a socket, so that not even an acknowledgement goes back, or ends that.
func setDeaf(fd int, deaf bool) {
	if !deaf {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		return
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	_ = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
}
