package scenario

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestAVictimThatAllowsOneRegionFailsRatherThanLeave(t *testing.T) {
	type attack struct {
		play func(*phone)
		want blindlot.Code
	}
	attacks := map[string]attack{
		"its pool is under its floor": {func(p *phone) { p.fabric.SetSeats(manifest.Out, seatsFrom(10, 15)...) }, blindlot.FleetTooSmall},
		"the pools are left out":      {func(p *phone) { p.fabric.Log.Update(leaveOutPools) }, blindlot.UntrustedLog},
	}
	for name, fail := range regionFailures {
		attacks[name] = attack{play: func(p *phone) { p.failRegion(1, fail) }}
	}
	for name, a := range attacks {
		t.Run(name, func(t *testing.T) {
			simulateRegions(t, euAndUS, []string{"us"}, func(t *testing.T, used *phone, f *fabrictest.Fabric) {
				used.answerIn("us", "before")
				a.play(used)
				time.Sleep(time.Minute)
				for _, p := range []*phone{used, newPhone(t, f, blindlot.MemoryStorage())} {
					p.prepare()
					if _, err := p.ask("after"); err == nil || a.want != "" && !errors.Is(err, a.want) {
						t.Errorf("the question ended with %v", err)
					}
					p.Refill(t.Context())
					p.Models(t.Context())
					p.Close()
					p.wantOnlyIn(1)
				}
			})
		})
	}
}

func leaveOutPools(m *manifest.Manifest) {
	m.Approval = new(*m.Approval)
	m.Approval.Annex = nil
}

func TestAChatLeavesARegionThatItsAppNoLongerAllows(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		ctx := blindlot.WithChat(t.Context(), "a chat")
		before, _ := p.Ask(ctx, []byte("one"))
		p.Close()
		f.Allowed = []string{"us"}
		p.restart()
		p.paths()
		time.Sleep(time.Minute)
		if after, err := p.Ask(ctx, []byte("two")); err != nil || before.Pool != "eu" || after.Pool != "us" {
			t.Fatalf("the chat went from %+v to %+v: %v", before, after, err)
		}
		p.settle()
		p.wantOnlyIn(1)
	})
}

// The attacker's seats are in a second region of a tenth the size. No manifest shows anything amiss.
func TestAVictimThatIsPushedIntoAnotherRegionKeepsNearItsShare(t *testing.T) {
	const large, small, questions = 100, 10, 24
	for name, push := range map[string]func(p *phone, n int){
		"the first region never answers":       func(p *phone, _ int) { p.failRegion(0, refuseConnection) },
		"it fails once the draw has been seen": func(p *phone, _ int) { p.failRegion(0, regionFailures["only views work"]) },
		"it fails every third question": func(p *phone, n int) {
			if p.failRegion(0, regionFailures["only views work"]); n%3 != 0 {
				p.intercept(nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			regions := []world.Region{{Name: "eu", Seats: large}, {Name: "us", Seats: small}}
			simulateRegions(t, regions, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				fill := fillerOf(p)
				for n := range questions {
					fill()
					push(p, n)
					time.Sleep(40 * time.Second)
					p.ask(fmt.Sprint(n))
				}
				excess, inSmall := 0.0, 0
				for _, d := range p.draws {
					if excess += large/float64(d.LiveSeats) - 1; d.Seat >= large {
						inSmall++
					}
				}
				if most := 32 + float64(len(p.draws))*2/3; excess > most || inSmall == 0 || len(p.draws) > 4+questions*33/32 {
					t.Errorf("%d of %d draws were in the small region, for an excess of %.0f; want some, and at most %.0f", inSmall, len(p.draws), excess, most)
				}
				t.Logf("%d of %d draws were in the small region", inSmall, len(p.draws))
			})
		})
	}
}

// Each region fails whatever is drawn in it. Only one whose gateways answer can draw the victim there.
func TestAVictimThatIsPushedBackAndForthPaysForEachMove(t *testing.T) {
	const questions = 8
	for name, attack := range map[string]struct {
		play func(*fabrictest.Fabric)
		paid int
	}{
		"gateways refuse": {func(f *fabrictest.Fabric) { f.Gateway = func(fabrictest.Request) error { return problem.Unavailable } }, 4},
		"only views work": {func(f *fabrictest.Fabric) { f.Intercept = regionFailures["only views work"] }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				attack.play(f)
				fill := fillerOf(p)
				for n := range 2 * questions {
					fill()
					p.ask(fmt.Sprint(n / 2))
					p.restart()
				}
				if paid := p.count(client.Paid); paid != attack.paid || p.freeDraws() > questions {
					t.Errorf("%d questions made %d free draws and %d paid ones", questions, p.freeDraws(), paid)
				}
			})
		})
	}
}

// fillerOf returns a fillWallet for two regions.
func fillerOf(p *phone) func() {
	p.fabric.NoLedger = true
	var tokens []device.Token
	for region := range 2 {
		tokens = append(tokens, device.Token{Epoch: 1, Bytes: world.MintFor(p.fabric.Home(region)).Marshal()})
	}
	return func() {
		p.change(func(st *device.State) { st.Wallet = device.Wallet{Tokens: slices.Repeat(tokens, 12), Used: 1} })
	}
}
