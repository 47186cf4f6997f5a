package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// margin is how late a chunk may reach the gateway and still leave in time.
const margin = paceStep

// To a gateway, a node that is far away is like one whose clock is behind. These seats' chunks come at each step of a stride.
func TestTheStepOfAChunkHidesItsNodesClock(t *testing.T) {
	for name, blocked := range map[string]bool{"as datagrams": false, "over the link": true} {
		t.Run(name, func(t *testing.T) {
			simulateCell(t, 8200*time.Microsecond, func(c *cell) {
				for seat := range attest.Seat(cellSeats) {
					c.changeWay(seat, func(p *simnet.Path) { p.NoUDP = blocked })
				}
				c.sendAll(c.askers()[:60], question)
				chunks := only(c.watch(2*time.Second), func(s sighting) bool { return s.index > 0 })
				if len(chunks) < 600 {
					c.t.Fatalf("only %d chunks came", len(chunks))
				}
				expectOnGrid(c.t, chunks, paceStride)
			})
		})
	}
}

// stamps is an engine whose every chunk holds the time at which it was made.
func stamps(_ context.Context, _ *node.Question, a node.Answer) error {
	return a.Pull(func(dst []byte) ([]byte, bool) {
		return binary.BigEndian.AppendUint64(dst, uint64(time.Now().UnixNano())), false
	})
}

// delays returns how long each chunk of stamps has taken to reach the relay.
func (p *phone) delays(c *call) (delays []time.Duration) {
	arrivals := c.arrivals()
	p.read(c)
	for i, at := range arrivals {
		delays = append(delays, at.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(p.text[8*i:])))))
	}
	return delays
}

// afterAShift has judge look at the delays of an answer's chunks, for nodes that are behind by various times.
func afterAShift(t *testing.T, judge func(t *testing.T, behind time.Duration, delays []time.Duration)) {
	for behind := 500 * time.Microsecond; behind < paceStride; behind += 7 * time.Millisecond {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			simulateUntapped(t, func(w *bed) {
				w.engine = stamps
				w.setDistance(0, behind)
				w.phone("first").ask()
				time.Sleep(3 * time.Second) // Its later chunks must not shift the node again.
				p := w.phone("second")
				c := p.ask()
				time.Sleep(2 * time.Second)
				judge(w.t, behind, p.delays(c)[1:12])
			})
		})
	}
}

func TestANodeWithAWrongClockSoonLosesLessThanAStepBeyondTheMargin(t *testing.T) {
	afterAShift(t, func(t *testing.T, behind time.Duration, delays []time.Duration) {
		if slices.Min(delays) < behind+margin || slices.Max(delays) >= behind+margin+paceStep {
			t.Fatalf("chunks took %v", delays)
		}
	})
}

// The margin hides a node that is late, and costs every chunk a step. journal/strides.md has the other ways that were weighed.
func TestKnownIssueAChunkWaitsAStepOrMoreAtItsGateway(t *testing.T) {
	afterAShift(t, func(t *testing.T, behind time.Duration, delays []time.Duration) {
		known.Issue(t, slices.Max(delays) >= behind+paceStep, "chunks took %v", delays)
	})
}

// A relay that saw a node's answers fall behind together would know that they share a seat.
func TestOpenAnswersKeepTheirPaceWhenTheirNodeFallsAStepBehindOrCatchesUp(t *testing.T) {
	for near := 500 * time.Microsecond; near < paceStride; near += 7 * time.Millisecond {
		for _, blocked := range []bool{false, true} {
			t.Run(fmt.Sprint(near, " UDP blocked: ", blocked), func(t *testing.T) {
				simulateUntapped(t, func(w *bed) {
					w.engine = stamps
					var calls []*call
					for _, behind := range []time.Duration{0, margin, 0, margin / 2, margin, 0} {
						w.changeWay(0, func(p *simnet.Path) { p.Delay, p.NoUDP = near+behind, blocked })
						calls = append(calls, w.phone("q").ask())
						time.Sleep(3 * time.Second) // That is long enough for a shift.
					}
					for n, c := range calls {
						if err := checkPace(c.arrivals()); err != nil {
							w.t.Errorf("answer %d: %v", n, err)
						}
					}
				})
			})
		}
	}
}

// countDelays counts an answer's chunks by how long they took. For 400 ms they come so long after the gateway's tick.
func (w *bed) countDelays(late time.Duration) map[time.Duration]int {
	w.engine = stamps
	p := w.phone("q")
	c := p.ask()
	time.Sleep(time.Second)
	w.setDistance(0, gatewayLag+late)
	time.Sleep(400 * time.Millisecond)
	w.setDistance(0, 0)
	time.Sleep(time.Second)
	count := map[time.Duration]int{}
	for _, delay := range p.delays(c)[1:] {
		count[delay]++
	}
	return count
}

// onlyWaited reports whether the two or three late chunks left so long after the gateway's tick, and all the others as usual.
func onlyWaited(count map[time.Duration]int, usual, late time.Duration) bool {
	n := count[gatewayLag+late]
	return len(count) == 2 && count[gatewayLag+usual] > 0 && n >= 2 && n <= 3
}

func TestAChunkThatMissesItsStrideWaitsOnlyAStep(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		if count := w.countDelays(time.Millisecond); len(count) != 1 || count[gatewayLag+paceStep] == 0 {
			w.t.Errorf("chunks took %v", count)
		}
	})
}

func TestKnownIssueAChunkThatIsInTimeWaitsAsLongAsALateOne(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		count := w.countDelays(time.Millisecond)
		known.Issue(w.t, !onlyWaited(count, 0, paceStep), "chunks took %v", count)
	})
}

func TestAChunkThatIsLaterThanTheMarginWaitsOneStride(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		if count := w.countDelays(margin + time.Millisecond); !onlyWaited(count, margin, margin+paceStride) {
			w.t.Errorf("chunks took %v", count)
		}
	})
}

// journal/strides.md says why no margin can hide every delay.
func TestKnownIssueARelaySeesANodeFallOverAStepBehind(t *testing.T) {
	var uneven error
	simulateUntapped(t, func(w *bed) {
		c := w.phone("q").ask()
		time.Sleep(time.Second)
		w.setDistance(0, 2*margin)
		time.Sleep(time.Second)
		uneven = checkPace(c.arrivals())
	})
	known.Issue(t, uneven != nil, "%v", uneven)
}

// Releases serve side by side in a rollout, and a relay could tell their nodes apart by any of these figures.
// They are those of the last release, so do not change them.
func TestHeartbeatsKeepTheSizeAndPaceOfTheLastRelease(t *testing.T) {
	const size, gap, leastFirstGap = 296, 270 * time.Millisecond, 210 * time.Millisecond
	simulateCell(t, 0, func(c *cell) {
		c.engine = thinks(time.Minute)
		var calls []*call
		for range 300 {
			calls = append(calls, c.phone("q").ask())
			time.Sleep(time.Millisecond)
		}
		c.sendAll(c.askers()[:20], question)
		for _, s := range only(c.watch(2*time.Second), func(s sighting) bool { return s.index > 0 }) {
			if s.size != size {
				c.t.Fatalf("a heartbeat had %d bytes", s.size)
			}
		}
		for _, call := range calls {
			times := call.arrivals()
			if first := times[0].Sub(call.sentAt); first < leastFirstGap || first > timing.NodeHeartbeat || times[2].Sub(times[1]) != gap || checkPace(times) != nil {
				c.t.Fatalf("a question of %v got heartbeats at %v", call.sentAt, times)
			}
		}
	})
}

// Over these ways a seat's chunks come on both sides of a step. A relay could group its answers by the chunks that leave out of time.
var edgesOfAStride = map[string]simnet.Path{
	"mostly in time":          {Delay: gatewayLag - 700*time.Microsecond},
	"the same, over the link": {Delay: gatewayLag - 700*time.Microsecond, NoUDP: true},
	"one or two steps late":   {Delay: gatewayLag + paceStep - 700*time.Microsecond},
	"mostly a step early":     {Delay: gatewayLag + 2*paceStep - 700*time.Microsecond},
}

func TestASeatAtTheEdgeOfAStrideNeverMissesIt(t *testing.T) {
	t.Parallel()
	for name, way := range edgesOfAStride {
		t.Run(name, func(t *testing.T) {
			simulateUntapped(t, func(w *bed) {
				w.engine, way.Jitter = repeats(15), time.Millisecond
				w.changeWay(0, func(p *simnet.Path) { *p = way })
				for n := range 30 {
					c := w.phone("q").ask()
					time.Sleep(3 * time.Second)
					if err := checkPace(c.arrivals()); err != nil {
						w.t.Errorf("answer %d: %v", n, err)
					}
				}
			})
		})
	}
}

// checkPace fails unless an answer's middle chunks came at the starts of strides, evenly spaced.
func checkPace(arrivals []time.Time) error {
	middle := arrivals[1 : len(arrivals)-1]
	for i, at := range middle {
		if at.Sub(at.Truncate(paceStride)) != gatewayLag || i > 0 && at.Sub(middle[i-1]) != middle[1].Sub(middle[0]) {
			return fmt.Errorf("chunk %d came %v after the first, at %s", i, at.Sub(middle[0]), at.Format("05.000"))
		}
	}
	return nil
}
