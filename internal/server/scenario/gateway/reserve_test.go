package gateway

import (
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/simnet"
)

func TestASpendAsksTwoReplicasAndWaitsLittleForASlowOne(t *testing.T) {
	for slow := range 3 {
		t.Run(fmt.Sprint("replica ", slow), func(t *testing.T) { simulate(t, "", func(w *bed) { spendBesideASlowReplica(w, slow) }) })
	}
}

func spendBesideASlowReplica(w *bed, slow int) {
	asked := 0
	spend := func(within time.Duration) (votes int) {
		before := w.Ledger.Votes()
		for range 10 {
			question := w.phone("q").ask()
			time.Sleep(within)
			if asked++; w.Ledger.Spent() != asked {
				w.t.Errorf("with replica %d slow, spend %d took over %v", slow, asked, within)
			}
			time.Sleep(200 * time.Millisecond)
			question.hangUp()
		}
		return w.Ledger.Votes() - before
	}
	if votes := spend(time.Millisecond / 2); votes != 20 {
		w.t.Errorf("ten spends took %d votes", votes)
	}
	w.Net.SetPath(w.gateway.Name, w.Ledger.Replicas[slow].Name(), simnet.Path{Delay: 50 * time.Millisecond})
	spend(2 * time.Millisecond)
	if votes := spend(time.Millisecond / 2); votes != 20 {
		w.t.Errorf("once replica %d was known to be slow, ten spends took %d votes", slow, votes)
	}
}

// Two replicas voted on the first message. With one of them cut off, its copy gets one yes and one "spent", which decide nothing.
func TestARepeatedMessageWaitsForNoLostReplicaIfItsNodeHasTheAnswer(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.engine = echo
		p := w.phone("q")
		p.ask().hangUp()
		w.Net.SetPath(w.gateway.Name, w.Ledger.Replicas[0].Name(), simnet.Path{Cut: true})
		again := p.ask()
		time.Sleep(8 * time.Second)
		if waited := again.arrivals()[0].Sub(again.sentAt); waited > 150*time.Millisecond || again.refusal() != nil {
			w.t.Errorf("it waited %v, and got %v", waited, again.refusal())
		}
		w.expectInferences(1)
	})
}

// The first message won one vote and no more. The second needs the vote of a slow replica, which comes before or after
// the node has said that it has no answer. Its relay may go at any point.
func TestARepeatedMessageThatWinsAContestedTokenStartsItsAnswer(t *testing.T) {
	const ms = time.Millisecond
	for _, vote := range []time.Duration{80 * ms, 300 * ms} {
		for _, hangUp := range []time.Duration{60 * ms, 100 * ms, 200 * ms, time.Second} {
			t.Run(fmt.Sprint(vote, " ", hangUp), func(t *testing.T) {
				simulate(t, "", func(w *bed) {
					w.engine, w.hasty = echo, true
					w.setDistance(0, 50*ms)
					way := func(replica int, p simnet.Path) { w.Net.SetPath(w.gateway.Name, w.Ledger.Replicas[replica].Name(), p) }
					p := w.phone("q")
					way(1, simnet.Path{Cut: true})
					way(2, simnet.Path{Cut: true})
					p.ask()
					time.Sleep(100 * ms)
					for _, r := range w.Ledger.Replicas[1:] {
						w.Net.Reset(w.gateway.Name, r.Name())
					}
					way(1, simnet.Path{})
					way(2, simnet.Path{Delay: vote / 2})
					time.Sleep(8 * time.Second)

					second := p.ask()
					time.Sleep(hangUp)
					second.hangUp()
					time.Sleep(time.Second)
					w.expectInferences(1)
				})
			})
		}
	}
}
