package network

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const oneWay = 500 * time.Microsecond

var (
	lab            *Network
	labErr         error
	a1, a2, b, out = Address(1, 0), Address(1, 1), Address(2, 0), Address(Outside, 0)
)

// TestMain runs the tests again in a network namespace of their own.
func TestMain(m *testing.M) {
	if os.Getenv("IN_NAMESPACE") != "" {
		labErr = buildLab()
	} else if os.Geteuid() != 0 {
		labErr = errSkip
	} else {
		again := exec.Command("/proc/self/exe", os.Args[1:]...)
		again.Env, again.Stdout, again.Stderr = append(os.Environ(), "IN_NAMESPACE=1"), os.Stdout, os.Stderr
		again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if labErr = again.Run(); again.ProcessState != nil {
			os.Exit(again.ProcessState.ExitCode())
		}
		labErr = errSkip
	}
	m.Run()
}

var errSkip = errors.New("these tests need the right to create network namespaces")

// buildLab starts an echo server on ports 1 and 2 of each machine.
func buildLab() (err error) {
	if lab, err = New(); err != nil {
		return err
	}
	for _, addr := range []netip.Addr{a1, a2, b, out} {
		err = errors.Join(err, lab.Add(addr), lab.Within(addr, func() error { return errors.Join(echo(":1"), echo(":2")) }))
	}
	tuns, detourErr := lab.Detour(2)
	for _, tun := range tuns {
		go Delay(tun, oneWay)
	}
	return errors.Join(err, detourErr)
}

func echo(addr string) error {
	l, err := net.Listen("tcp4", addr)
	go func() {
		for l != nil {
			if c, err := l.Accept(); err == nil {
				go io.Copy(c, struct{ io.Reader }{c})
			}
		}
	}()
	return err
}

func needLab(t testing.TB) {
	if errors.Is(labErr, errSkip) {
		t.Skip(labErr)
	} else if labErr != nil {
		t.Fatal(labErr)
	}
}

func dial(from, to netip.Addr, port uint16) (c net.Conn, err error) {
	connect := func() error {
		c, err = net.DialTimeout("tcp4", netip.AddrPortFrom(to, port).String(), 700*time.Millisecond)
		return err
	}
	if from == Hub {
		return c, connect()
	}
	return c, lab.Within(from, connect)
}

// expect checks that a connection is made, or else that it fails by silence alone.
func expect(t *testing.T, reachable bool, from, to netip.Addr, port uint16) {
	t.Helper()
	c, err := dial(from, to, port)
	if err == nil {
		c.Close()
	}
	if timeout, _ := errors.AsType[net.Error](err); reachable != (err == nil) || err != nil && !timeout.Timeout() {
		t.Errorf("%s to %s:%d: reachable should be %t, but got %v", from, to, port, reachable, err)
	}
}

func roundTrips(t testing.TB, from, to netip.Addr, size, n int) []time.Duration {
	c, err := dial(from, to, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	buf, times := make([]byte, size), make([]time.Duration, n)
	for i := range times {
		began := time.Now()
		go c.Write(make([]byte, size))
		if _, err := io.ReadFull(c, buf); err != nil {
			t.Fatal(err)
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times
}

func TestZonesAreNeverCloserThanTheirDelay(t *testing.T) {
	needLab(t)
	for _, size := range []int{1, 1 << 20} {
		if least := roundTrips(t, a1, b, size, 20)[0]; least < 2*(oneWay-wakeUps) {
			t.Errorf("%d bytes went and came back in %v", size, least)
		}
	}
}

func TestOneWayLossIsSilentAndSparesOthers(t *testing.T) {
	needLab(t)
	heal, err := lab.Drop(Flow{Zone(1), Zone(2)})
	if err != nil {
		t.Fatal(err)
	}
	expect(t, false, a1, b, 1)
	expect(t, false, b, a1, 1)
	expect(t, true, a1, a2, 1)
	expect(t, true, a1, out, 1)
	expect(t, true, Hub, a1, 1)
	if err := heal(); err != nil {
		t.Fatal(err)
	}
	expect(t, true, a1, b, 1)
}

func TestSilenceHidesEvenResets(t *testing.T) {
	needLab(t)
	for _, port := range []uint16{0, 2, 3} { // nothing listens on 3
		heal, err := lab.Silence(a1, port)
		if err != nil {
			t.Fatal(err)
		}
		expect(t, false, Hub, a1, max(port, 2))
		expect(t, port != 0, b, a1, 1)
		if err := heal(); err != nil {
			t.Fatal(err)
		}
		expect(t, true, b, a1, 2)
	}
}

// BenchmarkRoundTrip shows how precise the delay line is.
func BenchmarkRoundTrip(bench *testing.B) {
	needLab(bench)
	for name, to := range map[string]netip.Addr{"same_zone": a2, "1ms_away": b} {
		bench.Run(name, func(bench *testing.B) {
			times := roundTrips(bench, a1, to, 200, bench.N)
			bench.ReportMetric(float64(times[len(times)/2].Microseconds()), "p50-µs")
			bench.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
		})
	}
}

// BenchmarkBusyRoundTrip is the same for a line that holds so many packets that it naps.
func BenchmarkBusyRoundTrip(bench *testing.B) {
	needLab(bench)
	var (
		others sync.WaitGroup
		done   atomic.Bool
	)
	for range 4 * busyHeld {
		c, err := dial(a1, b, 1)
		if err != nil {
			bench.Fatal(err)
		}
		others.Go(func() {
			defer c.Close()
			for buf := make([]byte, 200); !done.Load(); time.Sleep(rand.N(200 * time.Microsecond)) {
				_, _ = c.Write(buf)
				_, _ = io.ReadFull(c, buf)
			}
		})
	}
	times := roundTrips(bench, a1, b, 200, bench.N)
	done.Store(true)
	others.Wait()
	bench.ReportMetric(float64(times[0].Microseconds()), "least-µs")
	bench.ReportMetric(float64(times[len(times)/2].Microseconds()), "p50-µs")
	bench.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
}
