package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

const spendTime = 100 * time.Millisecond

// loseRelayInSpend sends the phone's question, whose relay goes before the ledger has answered.
func loseRelayInSpend(w *bed, p *phone) {
	setWay := func(way simnet.Path) {
		for _, replica := range w.Ledger.Replicas {
			w.Net.SetPath(w.gateway.Name, replica.Name(), way)
		}
	}
	setWay(simnet.Path{Delay: spendTime / 2})
	p.ask().hangUp()
	time.Sleep(spendTime)
	synctest.Wait()
	setWay(simnet.Path{})
}

func TestARelayThatGoesDuringTheSpendCostsNoToken(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone("q")
		loseRelayInSpend(w, p)
		p.finish(p.ask(), "1")
		w.expectInferences(1)
	})
}

// A phone's transport cuts an upload when TCP takes over from QUIC, and so does a relay that dies.
func TestAnUploadThatIsCutShortCostsNoToken(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := cutUpload(w, 40<<10)
		p.finish(p.ask(), "1")
		w.expectInferences(1)
	})
}

// A phone sends a body of over 64 KiB in parts, so this is its largest upload with a token.
func TestAPhonesLargestMessageThatIsCutAtItsEndCostsNoToken(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone(strings.Repeat("q", 64<<10))
		s := w.seal(p.Ask(false).Bytes())
		c := w.open(s, nil)
		c.send(s.bytes[:len(s.bytes)-1], false)
		synctest.Wait()
		c.hangUp()
		p.finish(p.ask(), "1")
		w.expectInferences(1)
	})
}

// journal/bugs/quic-and-tcp-burn-a-token.md says why this is left.
func TestKnownIssueAnUploadThatIsCutAfter96KiBCostsItsToken(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := cutUpload(w, 200<<10)
		p.refused(p.ask(), problem.TokenSpent)
	})
	t.Skip("expected to fail: the question's next copy finds its token spent")
}

// cutUpload sends half of a question of that size, and hangs up.
func cutUpload(w *bed, size int) *phone {
	p := w.phone(strings.Repeat("q", size))
	c, _ := w.postHalf(w.seal(p.Ask(false).Bytes()), nil)
	c.hangUp()
	return p
}

func TestARefusedSpendStartsNothingAfterItsRelayHasGone(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone("q")
		p.pay(w.spentToken())
		loseRelayInSpend(w, p)
		w.expectInferences(1)
	})
}

// spentToken returns a token that has paid for an inference, which has ended.
func (w *bed) spentToken() token.Token {
	p, spent := w.phone("q"), world.Mint()
	p.pay(spent)
	p.ask()
	p.send(p.Cancel()).refusal()
	return spent
}
