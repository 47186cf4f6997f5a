package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/verify/attest"
)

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

func TestANodeWithAWrongClockSoonLosesLessThanAStep(t *testing.T) {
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
				for _, delay := range p.delays(c)[1:12] {
					if delay >= behind+paceStep {
						w.t.Fatalf("chunks took %v", p.delays(c))
					}
				}
			})
		})
	}
}

func TestAChunkThatMissesItsStrideWaitsOnlyAStep(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.engine = stamps
		p := w.phone("q")
		c := p.ask()
		time.Sleep(time.Second)
		w.setDistance(0, gatewayLag+time.Millisecond)
		time.Sleep(400 * time.Millisecond)
		w.setDistance(0, 0)
		time.Sleep(time.Second)
		count := map[time.Duration]int{}
		for _, delay := range p.delays(c)[1:] {
			count[delay]++
		}
		if late := count[gatewayLag+paceStep]; len(count) != 2 || count[gatewayLag] == 0 || late < 2 || late > 3 {
			w.t.Errorf("chunks took %v", p.delays(c))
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

// unsteadyAnswers asks a seat at each edge 30 times. It describes each answer whose pace was uneven, but for the first few.
func unsteadyAnswers(t *testing.T, few int) (found []string) {
	var mu sync.Mutex
	t.Run("ways", func(t *testing.T) {
		for name, way := range edgesOfAStride {
			t.Run(name, func(t *testing.T) {
				simulateUntapped(t, func(w *bed) {
					w.engine, way.Jitter = repeats(15), time.Millisecond
					w.changeWay(0, func(p *simnet.Path) { *p = way })
					for n := range 30 {
						c := w.phone("q").ask()
						time.Sleep(3 * time.Second)
						if err := checkPace(c.arrivals()); err != nil && n >= few {
							mu.Lock()
							found = append(found, fmt.Sprintf("%s, answer %d: %v", name, n, err))
							mu.Unlock()
						}
					}
				})
			})
		}
	})
	return found
}

func TestKnownIssueASeatAtTheEdgeOfAStrideMissesItAtFirst(t *testing.T) {
	t.Parallel()
	found := unsteadyAnswers(t, 0)
	known.Issue(t, len(found) > 0, "%q", found)
}

func TestASeatAtTheEdgeOfAStrideSoonStopsMissingIt(t *testing.T) {
	t.Parallel()
	for _, answer := range unsteadyAnswers(t, 10) {
		t.Error(answer)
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
