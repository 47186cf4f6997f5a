package quic

import (
	"slices"
	"testing"
	"time"
)

// lose drops the nth datagram from now on that the server sends, and reports whether there was one.
func (s *sim) lose(n int) (happened func() bool) {
	s.fate = func(d *flying) []time.Duration {
		if d.from == serverAddr {
			if n--; n == -1 {
				return nil
			}
		}
		return perfect(d)
	}
	return func() bool { return n < 0 }
}

func TestAnyOneLostDatagramOfAServersCostsUnder100Milliseconds(t *testing.T) {
	const thinking = 5 * ms
	for _, kept := range []bool{false, true} {
		for _, size := range []int{200, 6000} {
			s := newSim(t, nil)
			s.serve = func(stream *tap) {
				stream.onFin = func() { s.after(thinking, func() { stream.Write(noise(size)) }) }
			}
			var costs []time.Duration
			for happened := (func() bool)(nil); happened == nil || happened(); {
				s.fate = perfect
				client, _ := s.connect()
				if !kept {
					client = s.dial()
				}
				happened = s.lose(len(costs))
				answer := client.ask(noise(2000))
				costs = append(costs, s.await("answer", func() bool { return len(answer.got) == size })-trip-thinking)
			}
			if t.Logf("kept %t, %d bytes: %v", kept, size, costs); slices.Max(costs) >= 100*ms || costs[len(costs)-1] != 0 {
				t.Fail()
			}
		}
	}
}

func TestALongEarlyAnswerLeavesEnoughToRepeatTheHandshake(t *testing.T) {
	s := newSim(t, nil)
	s.connect()
	s.serve = func(stream *tap) { stream.Write(noise(100_000)) }
	s.lose(0)
	client := s.dial()
	client.ask(noise(8000))
	if took := s.await("handshake", client.IsEstablished); took != trip+earlyProbeTimeout {
		t.Errorf("it took %v", took)
	}
}

func TestEarlyDataThatFillsTheWindowDoesNotHoldUpALostHello(t *testing.T) {
	s := newSim(t, nil)
	s.connect()
	s.fate = func(*flying) []time.Duration {
		s.fate = perfect
		return nil
	}
	if took := s.dial().roundTrip(100_000); took > time.Second {
		t.Errorf("it took %v", took)
	}
}

// quic-go holds its Finished message back while early data fills its window, and has no timer for that data.
func TestAServerRepeatsItsAcknowledgementOfEarlyDataUntilTheHandshakeEnds(t *testing.T) {
	s := newSim(t, nil)
	s.connect()
	s.serve = func(*tap) {}
	s.fate = func(d *flying) []time.Duration {
		if d.from == serverAddr && d.data[0]&longBit == 0 {
			return nil
		}
		return perfect(d)
	}
	client := s.dial()
	s.run(ms)
	client.ask(noise(15_000))
	s.run(oneWay + 20*ms)
	s.after(9*ms, func() { client.space(handshakeLevel).cryptoOut = sendBuffer{} })
	s.fate = perfect
	if s.run(4 * trip); len(client.app.flight) > 0 || s.last().IsEstablished() {
		t.Errorf("%d packets are not acknowledged", len(client.app.flight))
	}
}

// A bottleneck carries the server's datagrams at a fixed rate, and drops those that find its queue full.
type bottleneck struct {
	sim           *sim
	perByte       time.Duration
	free          Time
	sent, dropped int
}

func (b *bottleneck) fate(d *flying) []time.Duration {
	if d.from != serverAddr {
		return perfect(d)
	}
	now := b.sim.now
	if b.sent++; b.free.Sub(now) > trip {
		b.dropped++
		return nil
	}
	b.free = max(b.free, now).Add(b.perByte * time.Duration(len(d.data)))
	return []time.Duration{b.free.Sub(now) + oneWay}
}

func TestTwoDownloadsFillABottleneckAndShareIt(t *testing.T) {
	s := newSim(t, nil)
	s.serve = func(stream *tap) { stream.Write(make([]byte, 4<<20)) }
	first, _ := s.connect()
	second, _ := s.connect()
	link := &bottleneck{sim: s, perByte: 2 * time.Microsecond} // 4 Mbit/s
	s.fate = link.fate
	a, b := first.ask(nil), second.ask(nil)
	s.run(10 * time.Second)
	t.Logf("%d and %d bytes, with %d of %d datagrams dropped", len(a.got), len(b.got), link.dropped, link.sent)
	if len(a.got)+len(b.got) < 4_500_000 || min(len(a.got), len(b.got)) < 1_500_000 || link.dropped > link.sent/20 {
		t.Fail()
	}
}

func TestALargeWindowLeavesInSmallBursts(t *testing.T) {
	s := newSim(t, nil)
	s.serve = func(stream *tap) { stream.Write(make([]byte, 400_000)) }
	client, _ := s.connect()
	bursts := map[Time]int{}
	s.fate = func(d *flying) []time.Duration {
		if d.from == serverAddr {
			if bursts[s.now]++; bursts[s.now] > burstPackets+1 {
				t.Fatalf("%d datagrams at once", bursts[s.now])
			}
		}
		return perfect(d)
	}
	answer := client.ask(nil)
	if took := s.await("answer", func() bool { return len(answer.got) == 400_000 }); took > 5*trip {
		t.Errorf("it took %v", took)
	}
}

func TestAnOutageShrinksTheWindowAndCostsFewProbes(t *testing.T) {
	s := newSim(t, nil)
	s.serve = func(stream *tap) { s.fate, _ = cutOff, stream.Write(make([]byte, 100_000)) }
	client, server := s.connect()
	answer := client.ask(nil)
	s.run(5 * time.Second)
	s.fate = perfect
	s.await("loss", func() bool { return s.server.stats.Lost > 0 })
	if server.congestion.window != minWindow || s.server.stats.Probes > 6 {
		t.Errorf("the window is %d after %d probes", server.congestion.window, s.server.stats.Probes)
	}
	s.await("answer", func() bool { return len(answer.got) == 100_000 })
}
