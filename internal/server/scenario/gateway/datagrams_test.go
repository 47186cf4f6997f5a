package gateway

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/problem"
)

// repeats returns an engine that writes its question so many times, 100 ms apart.
func repeats(times int) func(context.Context, *node.Question, node.Answer) error {
	return func(_ context.Context, q *node.Question, a node.Answer) error {
		for range times {
			if _, err := a.Write(q.Body); err != nil {
				return err
			}
			time.Sleep(100 * time.Millisecond)
		}
		return a.Finish(nil)
	}
}

// countPackets counts the datagrams that the gateway is sent from now on, and its writes to a node.
func (w *bed) countPackets() (datagrams, writes *atomic.Int64) {
	datagrams, writes = new(atomic.Int64), new(atomic.Int64)
	front := w.Node(0).Front()
	w.Net.Watch(func(p simnet.Packet) {
		if p.Datagram && p.To == w.gateway.Name {
			datagrams.Add(1)
		} else if p.From == w.gateway.Name && p.To == front {
			writes.Add(1)
		}
	})
	return datagrams, writes
}

// The relay has several links, so the answers belong to several loops, which share one link to the node.
func TestEachPhoneGetsItsWholeAnswerOnAnyPath(t *testing.T) {
	for name, paths := range map[string][2]simnet.Path{
		"sound":       {{Delay: time.Millisecond}, {Delay: time.Millisecond}},
		"lossy":       {{}, {Delay: time.Millisecond, Loss: 0.05, Duplicate: 0.2}},
		"reordering":  {{}, {Jitter: 40 * time.Millisecond}},
		"UDP blocked": {{NoUDP: true}, {NoUDP: true}},
		"UDP fails":   {{}, {NoUDP: true}},
	} {
		t.Run(name, func(t *testing.T) {
			new(bed).play(t, world.Config{Seed: 1, Node: `{"slots": 100}`}, func(w *bed) {
				const times = 30
				w.engine = repeats(times)
				w.changeWay(0, func(p *simnet.Path) { *p = paths[0] })
				calls := map[*phone]*call{}
				for i := range 24 {
					if i%4 == 0 {
						w.relay = w.dial(mtls.Relay, mtls.Gateway, w.gateway.Addr())
					}
					p := w.phone(fmt.Sprint("question ", i))
					calls[p] = p.ask()
				}
				time.Sleep(time.Second)
				w.changeWay(0, func(p *simnet.Path) { *p = paths[1] })
				junk := must(w.machine.DialContext(w.t.Context(), "udp", w.gateway.Addr()))
				for _, size := range []int{1, 28, 1232, 1400} {
					must(junk.Write(bytes.Repeat([]byte{0, 0, 0, 1}, 400)[:size]))
				}
				time.Sleep(5 * time.Second)
				for p, c := range calls {
					if p.read(c); !p.whole || string(p.text) != strings.Repeat(string(p.request.Body), times) {
						t.Errorf("%s got %q, and whole is %v", p.request.Body, p.text, p.whole)
					}
				}
			})
		})
	}
}

func TestAStreamedAnswerNeedsNothingButDatagrams(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		p := w.phone("q")
		c := p.ask()
		time.Sleep(7 * time.Second) // The gateway times the way to a new node.
		before := len(c.arrivals())
		datagrams, writes := w.countPackets()
		time.Sleep(3 * time.Second)
		// A node that has heard nothing for 4 s sends a ping.
		if chunks := len(c.arrivals()) - before; chunks < 15 || datagrams.Load() < int64(chunks-2) || writes.Load() > 1 {
			t.Errorf("%d chunks took %d datagrams, and %d writes to the node", chunks, datagrams.Load(), writes.Load())
		}
		p.finish(c, "1")
	})
}

func TestPiecesOfALongAnswerGetCredit(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.engine = func(ctx context.Context, q *node.Question, a node.Answer) error {
			for range 10 {
				a.Write([]byte("."))
				time.Sleep(100 * time.Millisecond)
			}
			return repeats(10)(ctx, q, a)
		}
		p := w.phone(strings.Repeat("q", 300_000))
		c := p.ask()
		time.Sleep(3 * time.Second)
		if p.read(c); !p.whole || len(p.text) != 3_000_010 {
			t.Errorf("got %d bytes, and whole is %v", len(p.text), p.whole)
		}
	})
}

// stallLink has the gateway's present link to the node deliver nothing for a while. Datagrams and new links get through.
// It returns the request that is the first to be held up.
func (w *bed) stallLink(d time.Duration) (*phone, *call) {
	p := w.phone("q")
	w.setDistance(0, d)
	w.hasty = true
	c := p.send(p.Resume())
	w.hasty = false
	w.setDistance(0, 0)
	return p, c
}

func TestDatagramsDoNotVouchForALinkThatIsStuck(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.phone("streams").ask()
		time.Sleep(7 * time.Second)
		p, c := w.stallLink(1900 * time.Millisecond)
		datagrams, _ := w.countPackets()
		p.refused(c, problem.SeatUnavailable)
		if datagrams.Load() < 2 {
			t.Error("no datagrams came meanwhile")
		}
	})
}

func TestAQuestionToANodeWhoseDatagramsComeNeedsNoPing(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.phone("streams").ask()
		time.Sleep(7 * time.Second)
		w.engine = thinks(200 * time.Millisecond)
		_, writes := w.countPackets()
		for range 5 {
			w.phone("q").ask()
			time.Sleep(430 * time.Millisecond)
		}
		if writes.Load() > 6 { // One ping may time the way to the node.
			t.Errorf("five questions took %d writes to the node", writes.Load())
		}
	})
}

func TestDatagramsDoNotDelayTheFindingOfAStuckLink(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.phone("streams").ask()
		time.Sleep(9 * time.Second) // The watch starts with more patience.
		_, c := w.stallLink(1900 * time.Millisecond)
		if time.Sleep(401 * time.Millisecond); !c.over() || c.refusal() == nil {
			t.Error("the request was not refused within 0.4 s")
		}
	})
}
