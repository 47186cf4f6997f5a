package gateway

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// Behind a queue of 200 ms, real kernels send every packet twice. The relay's admission refuses nothing here, as for questions that were prepared.
func TestAGatewayWhoseNetworkIsALittleTooNarrowKeepsItsQueueShort(t *testing.T) {
	for name, c := range map[string]struct {
		node          string
		leastAnswered int   // in 100
		leastChunks   int64 // in the mean datagram. Answers share datagrams, so it is about 2.5 with pairs, and 1.7 without.
	}{
		"with pairs":      {`{"slots": 100}`, 66, 2},
		"on credit alone": {`{"slots": 100, "pace": "151ms"}`, 50, 1}, // No node sends such a pace in pairs.
	} {
		t.Run(name, func(t *testing.T) {
			new(bed).play(t, world.Config{Seats: 40, Node: c.node}, func(w *bed) {
				w.engine = repeats(40)
				var packets, datagrams, chunks atomic.Int64
				w.Net.Watch(func(p simnet.Packet) {
					if p.From == w.gateway.Name || p.To == w.gateway.Name {
						packets.Add(1)
					}
					if n := chunksIn(p); n > 0 {
						datagrams.Add(1)
						chunks.Add(n)
					}
				})
				time.Sleep(8 * time.Second) // The gateway times the way to each node.
				w.askSteadily(5 * time.Second)
				packets.Store(0)
				w.askSteadily(time.Second)
				w.Net.LimitPackets(w.gateway.Name, int(packets.Load())*85/100)
				w.askWhen(5*time.Second, w.relay.hasCredit)

				const looks, between = 40, 200 * time.Millisecond
				var calls []*call
				var lags []float64
				datagrams.Store(0)
				chunks.Store(0)
				for range looks {
					calls = append(calls, w.askWhen(between, w.relay.hasCredit)...)
					lags = append(lags, w.gateway.Gauge("blindlot_gateway_lag_seconds"))
				}
				share := w.gateway.Gauge("blindlot_gateway_paired_ratio")
				if n, in := chunks.Load(), datagrams.Load(); share == 0 || in == 0 || n < c.leastChunks*in {
					t.Errorf("the gateway asked for a share of %v in pairs, and %d chunks came in %d datagrams", share, n, in)
				}
				time.Sleep(6 * time.Second)
				asked, sent := int(looks*between/askGap), len(calls)
				answered := len(slices.DeleteFunc(calls, func(c *call) bool { return c.refusal() != nil }))
				slices.Sort(lags)
				if t.Log(lags[len(lags)/2], answered, asked); lags[len(lags)/2] >= 0.2 || answered < asked*c.leastAnswered/100 {
					t.Errorf("the median lag was %v s, and %d of %d questions were answered", lags[len(lags)/2], answered, asked)
				}
				if answered < sent {
					t.Errorf("the gateway refused %d questions that had credit", sent-answered)
				}
				if limit := w.relay.limit.Load(); limit != 0 {
					t.Errorf("with nothing open, the relay still has a limit of %d", limit)
				}
			})
		})
	}
}

// queueUntilPaired narrows the gateway's network until it asks for all answers in pairs. When it first sees the queue is a matter of chance.
func (w *bed) queueUntilPaired(t *testing.T) {
	t.Helper()
	w.Net.LimitPackets(w.gateway.Name, 300)
	w.askSteadily(time.Second)
	for end := time.Now().Add(3 * time.Second); w.gateway.Gauge("blindlot_gateway_paired_ratio") < 0.99; w.askSteadily(8 * askGap) {
		if time.Now().After(end) {
			t.Fatal("behind a queue, the gateway did not ask for pairs")
		}
	}
	w.Net.LimitPackets(w.gateway.Name, 1e6)
}

func TestPairsHalveTheDatagramsAndKeepThePace(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 4, Node: `{"slots": 100}`}, func(w *bed) {
		const pace = 150 * time.Millisecond
		w.engine = repeats(30)
		time.Sleep(8 * time.Second)
		w.askSteadily(time.Second) // The nodes' probes are confirmed.
		time.Sleep(5 * time.Second)
		datagrams, writes := w.countPackets()
		one := func() (sent int64, took time.Duration, gaps []time.Duration) {
			writes.Store(0)
			datagrams.Store(0)
			c := w.askSteadily(askGap)[0]
			time.Sleep(4 * time.Second)
			chunks, times := c.opened(), c.arrivals()
			if !chunks[len(chunks)-1].Last || writes.Load() > 4 {
				t.Fatalf("the answer did not end, or the gateway asked for some of it again in %d writes", writes.Load())
			}
			for i := 2; i < len(times)-1; i++ {
				gaps = append(gaps, times[i].Sub(times[i-1]))
			}
			return datagrams.Load(), times[len(times)-1].Sub(c.sentAt), gaps
		}
		single, usual, _ := one()

		w.queueUntilPaired(t)
		time.Sleep(6 * time.Second)
		paired, took, gaps := one()
		for tries := 0; paired >= single-1 && tries < 8; tries++ { // The share of pairs has begun to fall.
			paired, took, gaps = one()
		}
		if paired > single/2+2 || took > usual+pace {
			t.Errorf("in pairs, an answer took %d datagrams and %v. Singly it took %d and %v", paired, took, single, usual)
		}
		if gaps[0] > timing.NodeHeartbeat || slices.ContainsFunc(gaps[1:], func(gap time.Duration) bool { return gap.Round(time.Millisecond) != pace }) {
			t.Errorf("the relay got its chunks at gaps of %v", gaps)
		}

		time.Sleep(time.Minute)
		if sent, _, _ := one(); sent < single-1 {
			t.Errorf("a minute after the queue, an answer took %d datagrams, and %d before it", sent, single)
		}
	})
}

// A host that is short of processors serves the ledger's few bytes promptly, and falls behind on the links that carry the load.
func TestAGatewayThatIsLateForRelaysAndNodesAlikeSetsALimit(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 12, Node: `{"slots": 100}`}, func(w *bed) {
		w.engine = repeats(40)
		time.Sleep(20 * time.Second) // The gateway times the way to its relay.
		w.askSteadily(3 * time.Second)
		w.Net.SetPath(w.machine.Name(), w.gateway.Name, simnet.Path{Delay: 400 * time.Millisecond})
		if w.askSteadily(4 * time.Second); w.relay.limit.Load() != 0 {
			t.Fatal("a relay that is late by itself was set a limit")
		}
		for seat := range attest.Seat(12) {
			w.setDistance(seat, 150*time.Millisecond)
		}
		if w.askSteadily(4 * time.Second); w.relay.limit.Load() == 0 {
			t.Error("the relay has no limit")
		}
	})
}
