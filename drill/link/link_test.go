package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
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

func newLink(t *testing.T, shape workload.Link) *Link {
	return must(Start(t.Context(), Fine)).NewLink(shape)
}

// dial returns the two ends of a TCP connection over l.
func dial(t *testing.T, l *Link) (phone, server net.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	phone = must(l.Dial(t.Context(), "tcp", listener.Addr().String()))
	server = must(listener.Accept())
	t.Cleanup(func() { phone.Close(); server.Close() })
	return phone, server
}

// pass sends size bytes from one end to the other, and returns how long that took.
func pass(t *testing.T, from, to net.Conn, size int) time.Duration {
	t.Helper()
	sent, got, began := make([]byte, size), make([]byte, size), time.Now()
	rand.Read(sent)
	go from.Write(sent)
	if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(sent, got) {
		t.Fatalf("%d bytes did not arrive as they were sent: %v", size, err)
	}
	return time.Since(began)
}

// rounding is how much too soon a round trip may end: each of its crossings is rounded to the nearest grain.
const rounding = Fine

func atLeast(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if got < want {
		t.Errorf("%s took %v, want at least %v", what, got, want)
	}
}

func TestTCPPaysForItsHandshakeSlowStartAndRate(t *testing.T) {
	began := time.Now()
	phone, server := dial(t, newLink(t, workload.Link{RTTMs: 40}))
	atLeast(t, "the handshake", time.Since(began), rtt-rounding)
	// Windows of 10, 20 and 40 segments hold 70, so the last one leaves after three round trips.
	atLeast(t, "an upload", pass(t, phone, server, 71*segmentBytes), 3*rtt+rtt/2-rounding)
	atLeast(t, "a download", pass(t, server, phone, 11*segmentBytes), rtt+rtt/2-rounding)

	phone, server = dial(t, newLink(t, workload.Link{UpKbitS: new(8000.0)}))
	atLeast(t, "600 KB at 8 Mbit/s", pass(t, phone, server, 600_000), 600*time.Millisecond)
}

func TestLossDelaysTCPAndDropsDatagrams(t *testing.T) {
	l := newLink(t, workload.Link{RTTMs: 2, Loss: 0.1})
	phone, server := dial(t, l)
	pass(t, phone, server, 200_000)

	lost := 0
	for range 10_000 {
		l.mu.Lock()
		if _, ok := l.carry(&l.up, now(), 100); !ok {
			lost++
		}
		l.mu.Unlock()
	}
	if lost < 800 || lost > 1200 {
		t.Errorf("%d of 10,000 packets were lost, at a rate of a tenth", lost)
	}
}

func TestAPauseLosesDatagramsAndHoldsTCP(t *testing.T) {
	l := newLink(t, workload.Link{RTTMs: 40})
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
	phone, server := dial(t, l)

	const pause = time.Second
	began := time.Now()
	l.Pause(pause)
	udp.Write([]byte("lost"))
	if time.Since(began) >= pause {
		t.Skip("this machine stalled for the whole pause")
	}
	pass(t, phone, server, 100)
	atLeast(t, "TCP through a pause", time.Since(began), pause)
	pass(t, server, phone, 100)

	began = time.Now()
	udp.Write([]byte("kept"))
	buf := make([]byte, 100)
	if got := string(buf[:must(udp.Read(buf))]); got != "kept" {
		t.Errorf("the first datagram to come back is %q", got)
	}
	atLeast(t, "a datagram's round trip", time.Since(began), rtt-rounding)
}

func TestAChangeOfNetwork(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name+", with resets", func(t *testing.T) {
			l := newLink(t, shape)
			phone, server := dial(t, l)
			l.Change(false, 0)
			if _, err := phone.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNABORTED) {
				t.Errorf("the phone read %v", err)
			}
			if _, err := server.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("the server read %v", err)
			}
			phone, server = dial(t, l)
			pass(t, phone, server, 100)
		})
		t.Run(name+", in silence", func(t *testing.T) {
			if runtime.GOOS != "linux" {
				t.Skip("only Linux lets a socket be deaf")
			}
			l := newLink(t, shape)
			phone, server := dial(t, l)
			l.End(true)
			must(phone.Write([]byte("a")))
			must(server.Write([]byte("b")))
			time.AfterFunc(3*rtt, func() { phone.Close() })
			if _, err := phone.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
				t.Errorf("the phone read %v", err)
			}
			server.SetReadDeadline(time.Now().Add(3 * rtt))
			if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the server read %v", err)
			}
			if _, err := l.Dial(t.Context(), "udp", "127.0.0.1:9"); !errors.Is(err, syscall.ENETUNREACH) {
				t.Errorf("a phone that has gone dialled: %v", err)
			}
		})
	}
}

func TestAnUploadEndsAtItsTrap(t *testing.T) {
	for name, shape := range shapes {
		l := newLink(t, shape)
		phone, server := dial(t, l)
		l.AfterSending(5000, func() { l.End(false) })
		phone.Write(make([]byte, 9000))
		if got, _ := io.ReadAll(server); len(got) != 5000 {
			t.Errorf("%s: the server got %d bytes", name, len(got))
		}
	}
}

func TestFullBuffersHoldTheSenderAndLoseNothing(t *testing.T) {
	for name, shape := range map[string]workload.Link{"ideal": {}, "short": {RTTMs: 2}, "polled": {RTTMs: 8}} {
		t.Run(name, func(t *testing.T) {
			phone, server := dial(t, newLink(t, shape))
			pass(t, phone, lateReader{server, new(sync.Once)}, 6<<20)
			pass(t, server, lateReader{phone, new(sync.Once)}, 6<<20)
		})
	}
}

type lateReader struct {
	net.Conn
	first *sync.Once
}

func (r lateReader) Read(p []byte) (int, error) {
	r.first.Do(func() { time.Sleep(3 * rtt) })
	return r.Conn.Read(p)
}

func TestAnEndComesAfterItsBytesAndFreesTheSocket(t *testing.T) {
	for name, shape := range shapes {
		l := newLink(t, shape)
		phone, server := dial(t, l)
		must(server.Write([]byte("last words")))
		server.Close()
		if got, err := io.ReadAll(phone); string(got) != "last words" || err != nil {
			t.Errorf("%s: the phone read %q and %v", name, got, err)
		}
		phone.Close()

		phone, server = dial(t, l)
		must(phone.Write([]byte("goodbye")))
		phone.Close()
		if got, _ := io.ReadAll(server); string(got) != "goodbye" {
			t.Errorf("%s: the server read %q", name, got)
		}
		if _, err := l.Dial(t.Context(), "tcp", "127.0.0.1:1"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("%s: a closed port gave %v", name, err)
		}
		for l.loop.Sockets() > 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

// BenchmarkRoundTrip reports by how much an echo over a link misses the link's round trip, with 200 links at work.
func BenchmarkRoundTrip(b *testing.B) {
	const links, trip = 200, 60 * time.Millisecond
	loop := must(Start(b.Context(), Fine))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	errs := make([][]time.Duration, links)
	var phones sync.WaitGroup
	for i := range links {
		phone := must(loop.NewLink(workload.Link{RTTMs: 60}).Dial(b.Context(), "tcp", listener.Addr().String()))
		server := must(listener.Accept())
		go io.Copy(struct{ io.Writer }{server}, struct{ io.Reader }{server})
		phones.Go(func() {
			defer phone.Close()
			for range b.N {
				time.Sleep(mathrand.N(time.Millisecond))
				began := time.Now()
				must(phone.Write([]byte{0}))
				must(phone.Read([]byte{0}))
				errs[i] = append(errs[i], time.Since(began)-trip)
			}
		})
	}
	b.ResetTimer()
	phones.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(errs...)))
	for name, percent := range map[string]int{"p1-µs": 1, "p50-µs": 50, "p99-µs": 99} {
		b.ReportMetric(float64(all[len(all)*percent/100].Microseconds()), name)
	}
}
