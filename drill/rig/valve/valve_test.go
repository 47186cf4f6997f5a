package valve

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestShutValveIsSilent(t *testing.T) {
	listen := func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l
	}
	v, near, echo := new(Valve), listen(), listen()
	go v.Serve(near, echo.Addr().String())
	go func() {
		if c, err := echo.Accept(); err == nil {
			io.Copy(c, c)
			c.Close()
		}
	}()
	c, err := net.Dial("tcp", near.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	expect := func(want byte, within time.Duration) error {
		c.SetReadDeadline(time.Now().Add(within))
		got := []byte{0}
		if _, err := c.Read(got); err != nil {
			return err
		} else if got[0] != want {
			t.Errorf("got %q, want %q", got, want)
		}
		return nil
	}
	if c.Write([]byte("a")); expect('a', time.Minute) != nil {
		t.Fatal("nothing passes an open valve")
	}
	reopen := v.Shut()
	c.Write([]byte("b"))
	if err := expect('b', 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a shut valve gave %v", err)
	}
	if reopen(); expect('b', time.Minute) != nil {
		t.Error("the byte that waited was lost")
	}
}
