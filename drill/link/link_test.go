package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/workload"
)

// These tests check only that a link is no faster than it should be, so a busy machine cannot fail them.

const rtt = 40 * time.Millisecond

var shapes = map[string]workload.Link{"ideal": {}, "shaped": {RTTMs: 40}}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// connect returns the two ends of a TCP connection over l.
func connect(t *testing.T, l *Link) (phone, server net.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	phone = must(l.Dial(t.Context(), "tcp", listener.Addr().String()))
	server = must(listener.Accept())
	t.Cleanup(func() { phone.Close(); server.Close() })
	return phone, server
}

// send passes size bytes from one end to the other, and returns how long that took.
func send(t *testing.T, from, to net.Conn, size int) time.Duration {
	t.Helper()
	sent, got, began := make([]byte, size), make([]byte, size), time.Now()
	rand.Read(sent)
	go from.Write(sent)
	if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(sent, got) {
		t.Fatalf("%d bytes did not arrive as they were sent: %v", size, err)
	}
	return time.Since(began)
}

func atLeast(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if got < want {
		t.Errorf("%s took %v, want at least %v", what, got, want)
	}
}

func TestTCPPaysForItsHandshakeSlowStartAndRate(t *testing.T) {
	began := time.Now()
	phone, server := connect(t, New(workload.Link{RTTMs: 40}, false))
	atLeast(t, "the handshake", time.Since(began), rtt)
	// Windows of 10, 20 and 40 segments hold 70, so the last one leaves after three round trips.
	atLeast(t, "an upload", send(t, phone, server, 71*segmentBytes), 3*rtt+rtt/2)
	atLeast(t, "a download", send(t, server, phone, 11*segmentBytes), rtt+rtt/2)

	phone, server = connect(t, New(workload.Link{UpKbitS: new(8000.0)}, false))
	atLeast(t, "600 KB at 8 Mbit/s", send(t, phone, server, 600_000), 600*time.Millisecond)
}

func TestLossDelaysTCPAndDropsDatagrams(t *testing.T) {
	l := New(workload.Link{RTTMs: 2, Loss: 0.1}, false)
	phone, server := connect(t, l)
	send(t, phone, server, 200_000)

	lost := 0
	for range 10_000 {
		l.mu.Lock()
		if _, ok := l.carry(&l.up, time.Now(), 100); !ok {
			lost++
		}
		l.mu.Unlock()
	}
	if lost < 800 || lost > 1200 {
		t.Errorf("%d of 10,000 packets were lost, at a rate of a tenth", lost)
	}
}

func TestAPauseLosesDatagramsAndHoldsTCP(t *testing.T) {
	l := New(workload.Link{RTTMs: 40}, true)
	echo := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer echo.Close()
	go func() {
		for buf := make([]byte, 100); ; {
			n, from, err := echo.ReadFrom(buf)
			if err != nil {
				return
			}
			echo.WriteTo(buf[:n], from)
		}
	}()
	udp := must(l.Dial(t.Context(), "udp", echo.LocalAddr().String()))
	defer udp.Close()
	phone, server := connect(t, l)

	const pause = time.Second
	began := time.Now()
	l.Pause(pause)
	udp.Write([]byte("lost"))
	if time.Since(began) >= pause {
		t.Skip("this machine stalled for the whole pause")
	}
	send(t, phone, server, 100)
	atLeast(t, "TCP through a pause", time.Since(began), pause)
	send(t, server, phone, 100)

	began = time.Now()
	udp.Write([]byte("kept"))
	buf := make([]byte, 100)
	if got := string(buf[:must(udp.Read(buf))]); got != "kept" {
		t.Errorf("the first datagram to come back is %q", got)
	}
	atLeast(t, "a datagram's round trip", time.Since(began), rtt)
}

func TestAChangeOfNetwork(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name+", with resets", func(t *testing.T) {
			l := New(shape, false)
			phone, server := connect(t, l)
			l.Change(false, 0)
			if _, err := phone.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNABORTED) {
				t.Errorf("the phone read %v", err)
			}
			if _, err := server.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("the server read %v", err)
			}
			phone, server = connect(t, l)
			send(t, phone, server, 100)
		})
		t.Run(name+", in silence", func(t *testing.T) {
			if runtime.GOOS != "linux" {
				t.Skip("only Linux lets a socket be deaf")
			}
			l := New(shape, false)
			phone, server := connect(t, l)
			l.End(true)
			must(phone.Write([]byte("a")))
			must(server.Write([]byte("b")))
			for _, end := range []net.Conn{phone, server} {
				end.SetReadDeadline(time.Now().Add(3 * rtt))
				if _, err := end.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("an end read %v", err)
				}
				phone.Close()
			}
			if _, err := l.Dial(t.Context(), "udp", "127.0.0.1:9"); !errors.Is(err, syscall.ENETUNREACH) {
				t.Errorf("a phone that has gone dialled: %v", err)
			}
		})
	}
}

func TestAnUploadEndsAtItsTrap(t *testing.T) {
	for name, shape := range shapes {
		l := New(shape, false)
		phone, server := connect(t, l)
		l.AfterSending(5000, func() { l.End(false) })
		phone.Write(make([]byte, 9000))
		if got, _ := io.ReadAll(server); len(got) != 5000 {
			t.Errorf("%s: the server got %d bytes", name, len(got))
		}
	}
}
