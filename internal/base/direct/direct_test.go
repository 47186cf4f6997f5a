package direct

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAStreamCarriesMoreThanItsBufferAndThenEnds(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	out, in := Conn(must(net.Dial("tcp", l.Addr().String()))), Conn(must(l.Accept()))
	defer in.Close()
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		defer out.Close()
		if n, err := out.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes, and %v", n, err)
		}
	}()
	if got, err := io.ReadAll(in); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d bytes, and %v", len(got), err)
	}
}

func TestDatagramsKeepTheirErrors(t *testing.T) {
	peer := must(net.ListenPacket("udp", "127.0.0.1:0"))
	c, p := must(Datagrams(new(net.Dialer).DialContext)(t.Context(), "udp", peer.LocalAddr().String())), make([]byte, 8)
	for _, datagram := range []string{"", "a"} {
		must(peer.WriteTo([]byte(datagram), c.LocalAddr()))
		if n, err := c.Read(p); string(p[:n]) != datagram || err != nil {
			t.Errorf("read %q and %v, want %q", p[:n], err, datagram)
		}
	}
	fails := func(want error) {
		if _, err := c.Read(p); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	c.SetReadDeadline(time.Now().Add(time.Millisecond))
	fails(os.ErrDeadlineExceeded)
	c.SetReadDeadline(time.Now().Add(time.Minute))
	peer.Close()
	must(c.Write(p))
	fails(syscall.ECONNREFUSED)
	c.Close()
	fails(net.ErrClosed)
}

func TestAnAppsOwnConnectionIsLeftAlone(t *testing.T) {
	own := struct{ *net.UDPConn }{must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	defer own.Close()
	if Conn(own) != net.Conn(own) {
		t.Error("its methods would be bypassed")
	}
}
