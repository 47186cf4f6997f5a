package sock

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAPeerIsUnheardOnlyWhileItOwesAnAcknowledgement(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	peer, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	accepted, err := Quiet(l.Accept())
	if err != nil {
		t.Fatal(err)
	}
	c := accepted.(*Conn)
	defer c.Abort()
	const pause = 100 * time.Millisecond
	time.Sleep(pause)
	asked := time.Now()
	if last, _ := c.Hearing(); last.Before(asked) || c.Wrote() {
		t.Error("an idle peer counts as unheard")
	}

	// The peer's kernel now drops every packet, as if it had lost its signal.
	raw, _ := peer.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	})
	if err != nil {
		t.Skip("this kernel takes no socket filter: ", err)
	}
	c.Write([]byte("chunk"))
	if last, trip := c.Hearing(); time.Since(last) < pause/2 || trip <= 0 || !c.Wrote() {
		t.Errorf("a peer that has gone was heard %v ago, over a trip of %v", time.Since(last), trip)
	}
}
