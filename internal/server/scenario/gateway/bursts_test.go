package gateway

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
)

// A tick's datagrams cross the node's kernel as one, so a full buffer loses them all together.
func TestAnswersInPairsOutliveTheLossOfAllOfATicksDatagrams(t *testing.T) {
	new(bed).play(t, world.Config{Seats: 4, Node: `{"slots": 400}`}, func(w *bed) {
		const answers, times, wholeCall = 200, 25, 16
		w.engine = repeats(times)
		time.Sleep(8 * time.Second)
		w.askSteadily(time.Second) // The nodes' probes are confirmed.
		time.Sleep(5 * time.Second)
		w.queueUntilPaired(t)
		time.Sleep(6 * time.Second)
		if share := w.gateway.Gauge("blindlot_gateway_paired_ratio"); share < 0.5 {
			t.Fatalf("the gateway asks for a share of %v in pairs", share)
		}

		calls := map[*phone]*call{}
		w.hasty = true
		for i := range answers {
			p := w.phone(strings.Repeat(string(rune('a'+i%26)), 200))
			calls[p] = p.ask()
		}
		time.Sleep(time.Second)
		var lost atomic.Int64
		var tick time.Time
		w.Net.Lose(func(p simnet.Packet) bool {
			if p.To != w.gateway.Name || !tick.IsZero() && time.Since(tick) > 2*paceStride {
				return false
			}
			if lost.Add(1) == 1 {
				tick = time.Now()
			}
			return true
		})
		time.Sleep(4 * time.Second)
		if lost.Load() < wholeCall {
			t.Errorf("only %d datagrams were lost", lost.Load())
		}
		for p, c := range calls {
			if p.read(c); !p.whole || string(p.text) != strings.Repeat(string(p.request.Body), times) {
				t.Fatalf("an answer has %d bytes, and whole is %v", len(p.text), p.whole)
			}
		}
	})
}
