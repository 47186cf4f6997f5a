package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A slowLedger takes spendTime over each spend.
type slowLedger struct{ *world }

const spendTime = 100 * time.Millisecond

func (l slowLedger) Start(_ *link.Batch, epoch manifest.LedgerEpoch, signed [32]byte, done func(*link.Batch, error)) {
	time.AfterFunc(spendTime, func() { l.world.Start(nil, epoch, signed, done) })
}

// loseRelayInSpend sends the phone's question, whose relay goes before the ledger has answered.
func loseRelayInSpend(w *world, p *phone) {
	w.router.ledger = slowLedger{w}
	p.ask().hangUp()
	time.Sleep(spendTime)
	synctest.Wait()
	w.router.ledger = w
}

func TestARelayThatGoesDuringTheSpendCostsNoToken(t *testing.T) {
	simulate(t, "", func(w *world) {
		p := w.phone("q")
		loseRelayInSpend(w, p)
		p.finish(p.ask(), "1")
		w.expectInferences(1)
	})
}

func TestARefusedSpendStartsNothingAfterItsRelayHasGone(t *testing.T) {
	simulate(t, "", func(w *world) {
		w.ledger = problem.TokenSpent
		loseRelayInSpend(w, w.phone("q"))
		w.expectInferences(0)
	})
}
