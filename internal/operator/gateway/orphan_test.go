package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/ohttp"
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

// A phone's transport cuts an upload when TCP takes over from QUIC, and so does a relay that dies.
func TestAnUploadThatIsCutShortCostsNoToken(t *testing.T) {
	simulate(t, "", func(w *world) {
		p := cutUpload(w, 40<<10)
		p.finish(p.ask(), "1")
		w.expectInferences(1)
	})
}

// journal/bugs/quic-and-tcp-burn-a-token.md says why this is left.
func TestKnownIssueAnUploadThatIsCutAfter64KiBCostsItsToken(t *testing.T) {
	simulate(t, "", func(w *world) {
		p := cutUpload(w, 200<<10)
		p.refused(p.ask(), problem.TokenSpent)
	})
	t.Skip("expected to fail: the question's next copy finds its token spent")
}

// cutUpload sends half of a question of that size, and hangs up.
func cutUpload(w *world, size int) *phone {
	p := w.phone(strings.Repeat("q", size))
	outer := must(ohttp.NewRequestSealer(outerKey.Config(), ohttp.Chunked))
	c, _ := w.halfPart(outer, must(outer.Append([]byte{byte(ohttp.Chunked)}, p.Ask(false).Bytes(), true)))
	c.hangUp()
	return p
}

func TestARefusedSpendStartsNothingAfterItsRelayHasGone(t *testing.T) {
	simulate(t, "", func(w *world) {
		w.ledger = problem.TokenSpent
		loseRelayInSpend(w, w.phone("q"))
		w.expectInferences(0)
	})
}
