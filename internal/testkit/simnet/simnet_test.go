package simnet_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func connect(t *testing.T, n *simnet.Network) (a *simnet.Machine, client, server net.Conn) {
	t.Cleanup(n.Close)
	a, l := n.Start("a"), must(n.Start("b").Listen("b:1"))
	return a, must(a.Dial(t.Context(), "b:1")), must(l.Accept())
}

var bad = simnet.Path{Delay: 10 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.2, Duplicate: 0.1}

func TestAStreamArrivesWholeOverABadPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, sent := simnet.New(1), make([]byte, 3<<20)
		rand.Read(sent)
		n.SetPath("a", "b", bad)
		_, client, server := connect(t, n)
		go func() {
			for piece := range slices.Chunk(sent, 5000) {
				client.Write(piece)
			}
			client.Close()
		}()
		if got, err := io.ReadAll(server); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("got %d bytes, %v", len(got), err)
		}
	})
}

func TestACutIsSilentAndACrashIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := simnet.New(1)
		a, client, server := connect(t, n)
		n.SetPath("a", simnet.Any, simnet.Path{Cut: true})
		client.Write([]byte("held"))
		a.Crash()
		began := time.Now()
		time.AfterFunc(time.Hour, func() { n.SetPath("a", simnet.Any, simnet.Path{}) })
		if got, err := io.ReadAll(server); string(got) != "held" || !errors.Is(err, syscall.ECONNRESET) || time.Since(began) != time.Hour {
			t.Errorf("got %q, %v after %v", got, err, time.Since(began))
		}
	})
}

func TestASeedDecidesTheFateOfDatagrams(t *testing.T) {
	arrivals := func(seed uint64) (order []byte) {
		synctest.Test(t, func(t *testing.T) {
			n := simnet.New(seed)
			n.SetPath("a", "b", bad)
			in := must(n.Start("b").ListenPacket("b:1"))
			out := must(n.Start("a").DialContext(t.Context(), "udp", "b:1"))
			for i := range byte(200) {
				out.Write([]byte{i})
			}
			in.SetReadDeadline(time.Now().Add(time.Second))
			for p := []byte{0}; ; order = append(order, p[0]) {
				if _, _, err := in.ReadFrom(p); err != nil {
					return
				}
			}
		})
		return order
	}
	first := arrivals(1)
	distinct := len(slices.Compact(slices.Sorted(slices.Values(first))))
	if slices.IsSorted(first) || distinct == 200 || distinct == len(first) {
		t.Errorf("none was reordered, lost or repeated: %v", first)
	}
	if !bytes.Equal(first, arrivals(1)) || bytes.Equal(first, arrivals(2)) {
		t.Error("the seed does not decide")
	}
}

func TestAnIdleMachinePutsOffItsPeriodicWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := simnet.New(1).Start("a")
		var ticks atomic.Int32
		ticker := periodic.NewTicker(machine.With(t.Context(), m), time.Second)
		defer ticker.Stop()
		go func() {
			for {
				select {
				case <-ticker.C:
					ticks.Add(1)
				case <-t.Context().Done():
					return
				}
			}
		}()
		time.Sleep(3500 * time.Millisecond)
		m.SetIdle(true)
		time.Sleep(1000 * time.Hour)
		m.SetIdle(false)
		if synctest.Wait(); ticks.Load() != 4 {
			t.Errorf("it ticked %d times, want three and one on waking", ticks.Load())
		}
	})
}

func TestACutOneWayAndAPauseHoldOnlyWhatTheyShould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := simnet.New(1)
		a, client, server := connect(t, n)
		var atA, atB, ticks atomic.Int64
		for conn, count := range map[net.Conn]*atomic.Int64{client: &atA, server: &atB} {
			go func() {
				for _, err := conn.Read(make([]byte, 1)); err == nil; _, err = conn.Read(make([]byte, 1)) {
					count.Add(1)
				}
			}()
		}
		exchange := func(when string, want [3]int64) {
			client.Write([]byte{0})
			server.Write([]byte{0})
			a.AfterFunc(time.Millisecond, func() { ticks.Add(1) })
			if time.Sleep(time.Second); [3]int64{atA.Load(), atB.Load(), ticks.Load()} != want {
				t.Errorf("%s: a has read %d, b %d, and %d timers have fired; want %v", when, atA.Load(), atB.Load(), ticks.Load(), want)
			}
		}
		heal := n.Cut("a", "b")
		exchange("cut from a to b", [3]int64{1, 0, 1})
		heal()
		exchange("healed", [3]int64{2, 2, 2})
		a.SetPaused(true)
		exchange("a is paused", [3]int64{2, 2, 2})
		a.SetPaused(false)
		exchange("a goes on", [3]int64{4, 4, 4})
	})
}
