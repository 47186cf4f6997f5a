//go:build !linux

package link

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A poller looks at every socket at each tick. That is enough for the small loads that are played on other systems than Linux.
type poller struct {
	sockets sync.Map // by descriptor
	stopped atomic.Bool
}

func newPoller() (*poller, error) { return new(poller), nil }

func (p *poller) stop() { p.stopped.Store(true) }

func (p *poller) add(fd int, _ bool) error {
	p.sockets.Store(fd, nil)
	return nil
}

func (p *poller) remove(fd int) { p.sockets.Delete(fd) }

func (p *poller) setAlarm(moment) {}

func (p *poller) poll(news []notice) []notice { return news }

func (p *poller) wait(news []notice) ([]notice, error) {
	time.Sleep(Fine)
	if p.stopped.Load() {
		return nil, net.ErrClosed
	}
	var all []unix.PollFd
	for fd := range p.sockets.Range {
		all = append(all, unix.PollFd{Fd: int32(fd.(int)), Events: unix.POLLIN})
	}
	_, _ = unix.Poll(all, 0) // the next tick looks again
	for _, s := range all {
		n := notice{int(s.Fd), writable}
		if s.Revents != 0 {
			n.events |= readable
		}
		news = append(news, n)
	}
	return news, nil
}

func newSocket(family, kind int, _ bool) (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := unix.Socket(family, kind, 0)
	if err != nil {
		return 0, err
	}
	unix.CloseOnExec(fd)
	return fd, unix.SetNonblock(fd, true)
}

func connect(fd int, to netip.AddrPort) error { return unix.Connect(fd, sockaddr(to)) }

func closeSocket(fd int) { _ = unix.Close(fd) }

func send(fd int, p []byte) (int, error) {
	n, err := unix.Write(fd, p)
	return max(n, 0), err
}

func receive(fd int, p []byte) (n int, came moment, err error) {
	n, err = unix.Read(fd, p)
	return max(n, 0), now(), err
}

// setDeaf does nothing, so a silent phone's kernel still acknowledges what it is sent.
func setDeaf(int, bool) {}

// setBuffers leaves them as they are, so each shared socket carries few flows.
func setBuffers(_, _ int) {}

type vector struct{}

func (d *datagrams) send(fd, first int) (int, error) {
	if _, err := send(fd, d.at(first)); err != nil {
		return 0, err
	}
	return 1, nil
}

func (d *datagrams) receive(fd int) (err error) {
	for d.count = 0; d.count < burst; d.count++ {
		if d.sizes[d.count], _, err = receive(fd, d.data[d.count][:]); err != nil {
			break
		}
	}
	return err
}
