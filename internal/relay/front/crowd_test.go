package front

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestAServerThatIsShortOfDescriptorsMakesRoomByItself(t *testing.T) {
	const descriptors = 400 // which its phones share
	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors, Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	dial := start(t)
	oldest, in := dial()
	defer oldest.Close()
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit) // the server has read it

	io.WriteString(oldest, "HEAD / HTTP/1.1\r\nHost: r\r\n\r\n")
	if _, err := http.ReadResponse(in, nil); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { _, err := in.ReadByte(); ended <- err }()
	for range descriptors {
		select {
		case err := <-ended:
			if !errors.Is(err, io.EOF) {
				t.Errorf("the oldest connection: %v", err)
			}
			return
		default:
			conn, _ := dial()
			defer conn.Close()
		}
	}
	t.Error("the oldest connection is still open")
}

func TestUploadsThatDripMakeRoomForNewcomers(t *testing.T) {
	s := new(Server)
	dial := startServer(t, s)
	answering, answeringIn := dial()
	defer answering.Close()
	io.WriteString(answering, post+"Keep-Alive: pulse\r\nContent-Length: 5\r\n\r\nnever")
	dripping, in := dial()
	defer dripping.Close()
	io.WriteString(dripping, post+"Expect: 100-continue\r\nContent-Length: 100000\r\n\r\n")
	nextResponse(t, in)
	silent, err := net.Dial("tcp", dripping.RemoteAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	silent.Write([]byte{22}) // the start of a handshake
	for _, conn := range []net.Conn{dripping, silent} {
		// Each would otherwise last 10 s or more.
		for tries := 0; ; tries++ {
			s.Crowd.Thin(10)
			io.WriteString(dripping, "x")
			conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				break
			}
			if tries == 50 {
				t.Fatal("a connection that sends next to nothing keeps its descriptor")
			}
		}
	}
	for range 12 { // more heartbeats than were sent before the others went
		nextResponse(t, answeringIn)
	}
}
