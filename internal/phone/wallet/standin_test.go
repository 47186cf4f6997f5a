package wallet

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func standInOf(epoch int) *manifest.Manifest {
	m := manifestOf(epoch)
	m.StandIn = true
	return m
}

func (p *phone) payUnder(m *manifest.Manifest) (waited bool) {
	p.t.Helper()
	p.change(func() { p.manifest = m })
	key, waited := p.ask()
	if key != keyID(m.Token) {
		p.t.Fatalf("under epoch %d it paid with another key's token", m.Token.Epoch)
	}
	return waited
}

func TestThreeStandInsArePaidFromTheReserveAndEachTakesOneDayOfIt(t *testing.T) {
	run(t, func(p *phone) {
		t := p.t
		p.ask()
		time.Sleep(time.Hour)
		for epoch := 2; epoch <= 4; epoch++ {
			if p.payUnder(standInOf(epoch)) {
				t.Errorf("under epoch %d it waited for an issuer", epoch)
			}
			w := &must(device.Read(t.Context(), p.Storage)).Wallet
			if count := must(p.CountOf(t.Context(), w)); count.Tokens != 1 {
				t.Errorf("it counts %d tokens, and has one", count.Tokens)
			}
			if days := len(w.Tokens) / 2; days != manifest.MaxComingKeys+1-epoch {
				t.Errorf("under epoch %d it has a reserve for %d days", epoch, days)
			}
		}
	})
}

// An operator could show a stand-in for a second, and then go on accepting its tokens, which only the phones of that second hold.
func TestAStandInsTokensNeverLeaveOnceItHasGone(t *testing.T) {
	for name, refill := range map[string]bool{"from the reserve": false, "bought under it": true} {
		t.Run(name, func(t *testing.T) {
			run(t, func(p *phone) {
				p.ask()
				time.Sleep(time.Hour)
				if p.payUnder(standInOf(2)); refill {
					time.Sleep(time.Hour)
				}
				for range 20 {
					p.payUnder(manifestOf(3)) // which accepts epoch 2
				}
			})
		})
	}
}

func TestAStandInThatMovesToTheMainFieldKeepsItsTokens(t *testing.T) {
	run(t, func(p *phone) {
		p.payUnder(standInOf(2))
		p.payUnder(manifestOf(2))
		p.change(func() { p.manifest = manifestOf(3) })
		if key, waited := p.ask(); waited || key != keyID(manifestOf(2).Token) {
			p.t.Error("the next rotation cost the phone its tokens")
		}
	})
}
