package link_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
)

func TestAProbeThatIsLostIsSentAgainBeforeTheLinkIsChecked(t *testing.T) {
	const tick = 50 * time.Millisecond
	stopped, stop := context.WithCancel(t.Context())
	stop() // The test makes the ticks.
	w := link.Watch(stopped, link.Patience{Tick: tick, Idle: time.Hour, Open: time.Hour, Suspect: time.Hour, Abandon: time.Hour, Dead: time.Hour})
	filtered := make(chan error)
	l := connect(t, link.Options{Watcher: w, Sparse: true}, func(c *tls.Conn) {
		raw, err := sock.Under(c).Conn.(*net.TCPConn).SyscallConn()
		if err == nil {
			raw.Control(func(fd uintptr) { // The peer's kernel acknowledges the handshake now, and not among the probes. It then drops every packet.
				err = errors.Join(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1),
					unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}))
			})
		}
		filtered <- err
		<-t.Context().Done()
	})
	if err := <-filtered; err != nil {
		t.Skip("this kernel takes no socket filter: ", err)
	}
	for w.Look() == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(tick) // The kernel counts its silence in milliseconds.
	l.Doubt()
	for range 10 {
		w.Look()
	}
	if got, want := l.Pings(), uint64(sock.StuckAfter/tick); got != want {
		t.Errorf("it sent %d probes, want %d", got, want)
	}
}
