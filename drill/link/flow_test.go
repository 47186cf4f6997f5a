package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/workload"
)

func onLoop(l *Loop, f func()) {
	done := make(chan struct{})
	l.Post(func() { f(); close(done) })
	<-done
}

// A testFlow is a flow, all that its receiver is told, and its server's end.
type testFlow struct {
	*Flow
	got    chan received
	ended  chan error
	server net.PacketConn
	addr   net.Addr // as the server sees it
}

type received struct {
	mark byte
	ago  time.Duration
}

const markAt = 1 + 8 // after a short header

func (f *testFlow) Receive(p []byte, ago time.Duration) { f.got <- received{p[markAt], ago} }
func (f *testFlow) Drained()                            {}
func (f *testFlow) End(err error)                       { f.ended <- err }

func listenUDP(t *testing.T) net.PacketConn {
	server := must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { server.Close() })
	return server
}

func openFlow(t *testing.T, l *Link, server net.PacketConn) *testFlow {
	f := &testFlow{got: make(chan received, 100), ended: make(chan error, 1), server: server}
	onLoop(l.loop, func() { f.Flow = must(l.OpenFlow(server.LocalAddr().String(), f)) })
	f.say(0)
	f.serverHears(t, 0)
	return f
}

func (f *testFlow) say(marks ...byte) {
	onLoop(f.link.loop, func() {
		for _, mark := range marks {
			f.Send(bytes.Repeat([]byte{mark}, sizeOf(mark)))
		}
	})
}

// sizeOf gives runs of one size, with shorter and longer datagrams between them.
func sizeOf(mark byte) int { return []int{1200, 1200, 1200, 40, 40, 30, 30, 1200, 700}[mark%9] }

func (f *testFlow) serverHears(t *testing.T, marks ...byte) {
	t.Helper()
	buf := make([]byte, 64<<10)
	for _, mark := range marks {
		n, from, err := f.server.ReadFrom(buf)
		if f.addr = from; err != nil || !bytes.Equal(buf[:n], bytes.Repeat([]byte{mark}, sizeOf(mark))) {
			t.Fatalf("the server got %d bytes of %d and %v, want datagram %d", n, buf[0], err, mark)
		}
	}
}

func (f *testFlow) reply(id uint64, mark byte) {
	must(f.server.WriteTo(append(binary.BigEndian.AppendUint64([]byte{0x40}, id), bytes.Repeat([]byte{mark}, 32)...), f.addr))
}

func (f *testFlow) phoneHears(t *testing.T, marks ...byte) (last received) {
	t.Helper()
	for _, mark := range marks {
		if last = <-f.got; last.mark != mark {
			t.Fatalf("the phone got datagram %d, want %d", last.mark, mark)
		}
	}
	return last
}

func TestFlowsShareASocketAndGetOnlyTheirOwn(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			loop, server := must(Start(t.Context(), Coarse)), listenUDP(t)
			a, b := openFlow(t, loop.NewLink(shape), server), openFlow(t, loop.NewLink(shape), server)
			var many []byte
			for mark := range byte(burst + 10) {
				many = append(many, mark)
			}
			a.say(many...)
			a.serverHears(t, many...)
			for _, mark := range many {
				a.reply(a.id, mark)
			}
			b.reply(b.id, 99)
			a.phoneHears(t, many...)
			b.phoneHears(t, 99)

			onLoop(loop, a.Close)
			heir := openFlow(t, a.link, server)
			onLoop(loop, func() { heir.SetResetToken(ResetToken(bytes.Repeat([]byte{3}, 16))) })
			heir.reply(a.id, 1)
			heir.reply(0, 2)
			heir.reply(1<<63, 3)
			heir.phoneHears(t, 3)
			if loop.Sockets() != 1 || len(a.got)+len(b.got) > 0 {
				t.Errorf("there are %d sockets, and %d stray datagrams", loop.Sockets(), len(a.got)+len(b.got))
			}
		})
	}
}

func TestAHeldDatagramWaitsForItsTimeOrForTheNext(t *testing.T) {
	loop := must(Start(t.Context(), Coarse))
	f := openFlow(t, loop.NewLink(workload.Link{}), listenUDP(t))
	onLoop(loop, func() { f.Hold(time.Hour) })
	f.reply(f.id, 1)
	f.reply(f.id, 2)
	if got := f.phoneHears(t, 1, 2); got.ago != 0 {
		t.Errorf("the second datagram was held for %v", got.ago)
	}
	var began moment
	onLoop(loop, func() { f.Hold(rtt); began = loop.flows.lastRead })
	f.reply(f.id, 3)
	if got := f.phoneHears(t, 3); got.ago != rtt {
		t.Errorf("a lone datagram was held for %v", got.ago)
	}
	atLeast(t, "the hold", now()-began, rtt-Coarse)
}

func TestAFlowMeetsItsLinksMishaps(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			loop, server := must(Start(t.Context(), Coarse)), listenUDP(t)
			open := func() *testFlow { return openFlow(t, loop.NewLink(shape), server) }
			sound, paused, silent, reset, trapped := open(), open(), open(), open(), open()
			paused.link.Pause(time.Hour)
			silent.link.End(true)
			reset.link.End(false)
			sprung := make(chan struct{})
			trapped.link.AfterSending(sizeOf(1)+1, func() { close(sprung) })
			trapped.say(1, 2)
			<-sprung
			for _, f := range []*testFlow{paused, silent, reset, trapped} {
				f.say(3)
				f.reply(f.id, 3)
			}
			sound.say(4)
			sound.reply(sound.id, 4)
			sound.serverHears(t, 1, 4)
			sound.phoneHears(t, 4)
			if n := len(paused.got) + len(silent.got) + len(reset.got) + len(trapped.got); n > 0 {
				t.Errorf("%d datagrams crossed a link that carries none", n)
			}
			if err := <-reset.ended; !errors.Is(err, syscall.ECONNABORTED) || len(silent.ended) > 0 {
				t.Errorf("a reset gave %v, and silence %d errors", err, len(silent.ended))
			}
			onLoop(loop, func() {
				if _, err := reset.link.OpenFlow(server.LocalAddr().String(), reset); !errors.Is(err, syscall.ENETUNREACH) {
					t.Errorf("a link that has ended gave %v", err)
				}
			})
		})
	}
}

func TestAStalledLoopDoesNotCountTheStall(t *testing.T) {
	const stall = 10 * longestStep
	loop := must(Start(t.Context(), Coarse))
	var before time.Time
	fired := make(chan time.Time, 1)
	var resumed time.Time
	onLoop(loop, func() {
		before = loop.Now()
		loop.NewTimer(func() { fired <- loop.Now() }).Reset(stall)
		time.Sleep(stall)
		resumed = time.Now()
	})
	atLeast(t, "the timer, by the loop's clock,", (<-fired).Sub(before), stall)
	atLeast(t, "the timer, after the stall,", time.Since(resumed), stall-longestStep)
}
