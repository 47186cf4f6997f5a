package front

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"
)

func TestAnHTTP2ConnectionGetsSmallFramesAndIsSoonPinged(t *testing.T) {
	t.Parallel()
	conn, in := start(t, "h2")()
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(25 * time.Second))
	io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00")
	const settingsFrame, pingFrame, maxFrameSize = 4, 6, 5
	for {
		var header [9]byte
		if _, err := io.ReadFull(in, header[:]); err != nil {
			t.Fatal("no ping came:", err)
		}
		payload := make([]byte, header[2])
		io.ReadFull(in, payload)
		for ; header[3] == settingsFrame && len(payload) >= 6; payload = payload[6:] {
			if size := binary.BigEndian.Uint32(payload[2:]); binary.BigEndian.Uint16(payload) == maxFrameSize && size > 16<<10 {
				t.Errorf("the settings allow frames of %d bytes", size)
			}
		}
		if header[3] == pingFrame {
			return
		}
	}
}

// Go's client sends no key updates, so the test writes in place of their replies.
func TestARequestIsNotReadWhileItsSenderIsBehind(t *testing.T) {
	t.Parallel()
	s := new(Server)
	phone, _ := startServer(t, s)()
	defer phone.Close()
	io.WriteString(phone, post+"Content-Length: 1000000\r\n\r\n")
	var c *conn
	for c == nil || !c.secure.Load() || c.reply.Load() == nil {
		time.Sleep(time.Millisecond)
		if guests := s.Crowd.Guests(); len(guests) > 0 {
			c = guests[0].(*conn)
		}
	}
	probe := &conn{tls: tls.Server(endless{c.sock}, new(tls.Config)), sock: c.sock}
	probe.reading.Store(true)
	c.send(make([]byte, 32<<20))
	read := make(chan struct{})
	go func() {
		defer close(read)
		probe.Read(make([]byte, 1))
	}()
	select {
	case <-read:
		t.Errorf("the connection was read with a backlog of %d bytes", c.backlog())
	case <-time.After(200 * time.Millisecond):
	}
}

// An endless is a connection whose reads never wait.
type endless struct{ net.Conn }

func (endless) Read(p []byte) (int, error)  { return len(p), nil }
func (endless) Write(p []byte) (int, error) { return len(p), nil }
