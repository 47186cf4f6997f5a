package scenario

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The operator takes the victim's first choice under its floor, so that it turns to a pool of a tenth the size.
func TestAVictimThatIsPushedIntoASmallPoolKeepsNearItsShare(t *testing.T) {
	const large, small, questions = 100, 10, 60
	setLarge := func(f *fabrictest.Fabric, live uint32) {
		f.SetSeats(manifest.Live, seatsFrom(0, large)...)
		f.SetSeats(manifest.Out, seatsFrom(live, large)...)
	}
	for name, before := range map[string]func(p *phone, f *fabrictest.Fabric, n int){
		"the first choice stays under its floor": func(_ *phone, f *fabrictest.Fabric, _ int) { setLarge(f, 59) },
		"a draw at the floor comes first, to cover the next ones": func(_ *phone, f *fabrictest.Fabric, n int) {
			if setLarge(f, 59); n%10 == 0 {
				setLarge(f, 60)
			}
		},
		"only prepared draws see it so": func(p *phone, f *fabrictest.Fabric, _ int) {
			setLarge(f, 59)
			time.Sleep(6 * time.Second)
			p.prepare()
			setLarge(f, large)
		},
		"it falls once the draw has been seen, and other pools refill the budget": func(p *phone, f *fabrictest.Fabric, _ int) {
			f.Gateway = func(r fabrictest.Request) error {
				if r.Sealed && r.Seat < large {
					return problem.SeatUnavailable
				}
				return nil
			}
			setLarge(f, large)
			p.change(func(st *device.State) { st.Draws.Budget, st.Draws.Aside = draw.MaxBudget, 0 })
			time.Sleep(6 * time.Second)
			p.prepare()
			setLarge(f, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulatePools(t, []poolOf{{"large", "chat", large}, {"small", "chat", small}}, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				for n := range questions {
					p.fillWallet()
					before(p, f, n)
					time.Sleep(6 * time.Second)
					p.askModel("chat", fmt.Sprint(n))
				}
				odds, inSmall := 0.0, 0
				for _, s := range p.seals {
					odds += large / float64(s.LiveSeats)
					if s.Seat >= large {
						inSmall++
					}
				}
				// A draw that an earlier payment covers may be worth 5/3 draws from the whole roster, as in a fleet of one pool.
				if most := 32 + float64(len(p.seals))*5/3; odds > most || inSmall == 0 {
					t.Errorf("%d of %d questions went to the small pool, at odds of %.0f draws; want some, and at most %.0f", inSmall, len(p.seals), odds, most)
				}
				t.Logf("%d of %d sealed questions went to the small pool", inSmall, len(p.seals))
			})
		})
	}
}

func TestAVictimRefusesAViewWhosePoolsAreNotTheAppTeams(t *testing.T) {
	leaveOut := func(_ *fabrictest.Fabric, m *manifest.Manifest, _ pool.Table) { m.Approval.Annex = nil }
	for name, c := range map[string]struct {
		// seen says that the phone knows of pools by its memory, and not by its trust root.
		seen  bool
		forge func(*fabrictest.Fabric, *manifest.Manifest, pool.Table)
	}{
		"left out, though the trust root demands them": {false, leaveOut},
		"left out, though the phone has seen them":     {true, leaveOut},
		"one cut down to the attacker's seats": {true, func(_ *fabrictest.Fabric, m *manifest.Manifest, table pool.Table) {
			table.Pools[1].Roster = manifest.NewRoster(10, 11, 12)
			m.Approval.Annex.Sections[manifest.AnnexPools] = drafting.MarshalPools(table, m.Approval)
		}},
		"those of an earlier approval": {true, func(f *fabrictest.Fabric, m *manifest.Manifest, table pool.Table) {
			earlier := m.Approval.Annex
			f.ApprovePools(m, table)
			m.Approval.Annex = earlier
		}},
		"signed, with a seat in two pools": {true, func(f *fabrictest.Fabric, m *manifest.Manifest, table pool.Table) {
			f.ApprovePools(m, table)
			table.Pools[1].Roster = table.Pools[1].Roster.With(manifest.NewRoster(0))
			m.Approval.Annex.Sections[manifest.AnnexPools] = drafting.MarshalPools(table, m.Approval)
			m.Approval = f.SignApproval(*m.Approval)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulatePools(t, chatAndVision, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				if c.seen {
					p.answerFrom("vision", "before")
				} else {
					drafting.DemandPools(f.Root)
				}
				f.Log.Update(func(m *manifest.Manifest) {
					table, _ := pool.TableOf(m.Approval)
					c.forge(f, m, table)
				})
				p.seals, p.outcomes = nil, 0
				for _, model := range []string{"vision", "chat", "vision"} {
					time.Sleep(time.Minute)
					p.restart()
					if _, err := p.askModel(model, "after"); !errors.Is(err, blindlot.UntrustedLog) || len(p.seals) > 0 {
						t.Fatalf("a question for %s was sealed %d times, and ended with %v", model, len(p.seals), err)
					}
				}
			})
		})
	}
}

// The attacker's seats are in one pool. It gives them the other's release, and fails whatever goes elsewhere.
func TestAVictimMeetsNoSeatOfAnotherPool(t *testing.T) {
	const held, questions = 3, 96
	simulatePools(t, []poolOf{{"chat", "chat", 20}, {"vision", "vision", 1000}}, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Log.Update(func(m *manifest.Manifest) {
			for seat := range held {
				m.Seats[seat].Release = m.Seats[20].Release
			}
		})
		evil, named := &attacker{held: held, tactic: withholdBundle, seen: map[uint32]bool{}}, 0
		evil.play(f)
		for n := range questions {
			time.Sleep(30 * time.Second)
			p.fillWallet()
			for range 2 {
				ctx, cancel := context.WithTimeout(blindlot.WithModel(t.Context(), "vision"), 500*time.Millisecond)
				p.Ask(ctx, fmt.Append(nil, n))
				cancel()
				p.settle()
			}
			evil.mu.Lock()
			for seat := range evil.seen {
				if named++; seat < 20 {
					t.Errorf("question %d named seat %d", n, seat)
				}
			}
			clear(evil.seen)
			evil.mu.Unlock()
		}
		if most := 4 + questions*33/32; named > most || named < questions {
			t.Errorf("the victim named %d seats, and the limit is %d", named, most)
		}
	})
}

// Servers have seen a prepared draw, and stall a question of another pool until that draw would have expired.
func TestAVictimKeepsAPreparedDrawWhileAnotherPoolStalls(t *testing.T) {
	simulatePools(t, chatAndVision, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.prepare()
		held := p.state().Draws.Held.Seat
		f.Gateway = func(fabrictest.Request) error { return problem.Unavailable }
		p.askModel("vision", "a photo")
		f.Gateway = nil
		time.Sleep(time.Minute)
		if a := p.answerFrom("chat", "words"); a.Seat != held || p.count(call.Prepared) != 1 {
			t.Errorf("seat %d was prepared, and the question went to %d", held, a.Seat)
		}
	})
}

// The victim's other chats keep the budget full, and the attacker fails each seat of a model that it seldom asks.
func TestAVictimsRarelyUsedPoolGetsNoOtherPoolsRedraws(t *testing.T) {
	const questions = 6
	for _, models := range [][2]string{{"chat", "vision"}, {"vision", "chat"}} {
		rare, usual := models[0], models[1]
		t.Run(rare, func(t *testing.T) {
			simulatePools(t, chatAndVision, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				for n := range questions {
					f.Gateway = nil
					p.answerFrom(usual, fmt.Sprint(n))
					p.change(func(st *device.State) { st.Draws.Budget, st.Draws.Aside = draw.MaxBudget, 0 })
					f.Gateway = func(fabrictest.Request) error { return problem.SeatUnavailable }
					p.askModel(rare, fmt.Sprint(n))
					p.restart()
				}
				if paid := p.count(client.Paid); paid != 4 {
					t.Errorf("%d questions paid for %d moves", questions, paid)
				}
			})
		})
	}
}
