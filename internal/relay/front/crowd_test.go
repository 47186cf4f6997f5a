package front

import (
	"errors"
	"io"
	"net/http"
	"syscall"
	"testing"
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
