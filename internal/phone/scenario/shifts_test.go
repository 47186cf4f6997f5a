package scenario

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A night is the 10 of 50 seats that serve from a midnight for eight hours.
type night struct {
	midnight time.Time
	seats    manifest.Roster
}

func (n night) sleepUntil(d time.Duration) { time.Sleep(time.Until(n.midnight.Add(d))) }

func (n night) has(seat uint32) bool { return n.seats.Has(attest.Seat(seat)) }

func (n night) others() []uint32 { return slices.DeleteFunc(seatsFrom(0, 50), n.has) }

// simulateNight leaves every seat live in the manifest, as an operator would that wanted to call in the whole roster.
func simulateNight(t *testing.T, test func(*testing.T, *phone, *fabrictest.Fabric, night)) {
	simulatePools(t, []poolOf{{"chat", "chat", 50}}, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Log.Update(func(m *manifest.Manifest) {
			table, _ := pool.TableOf(m.Approval)
			table.Pools[0].Shifts = viewtest.Nights(50, 10)
			f.ApprovePools(m, table)
		})
		pools, _ := pool.All(f.Log.Manifest(), 1)
		midnight := time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)
		test(t, p, f, night{midnight, pools[0].At(midnight).Roster})
	})
}

func TestAChatThatEndsWithinTheDrainPaysNothingForAChangeOfShift(t *testing.T) {
	simulateNight(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric, n night) {
		n.sleepUntil(-21 * time.Minute)
		var c *conversation
		var seat uint32
		for i := 0; c == nil || n.has(seat); i++ {
			p.fillWallet()
			c = p.chat()
			seat = c.mustSay(fmt.Sprint("chat ", i)).Seat
		}
		for minute := -19; minute < 0; minute += 3 {
			n.sleepUntil(time.Duration(minute) * time.Minute)
			if a, turn := p.answerFrom("chat", fmt.Sprint(minute)), c.mustSay("more"); turn.Seat != seat || !n.has(a.Seat) || a.LiveSeats != 10 {
				t.Fatalf("at minute %d a new question went to seat %d, and the chat from %d to %d", minute, a.Seat, seat, turn.Seat)
			}
		}
		p.wantRedraws(0)
		n.sleepUntil(3 * time.Minute)
		if turn := c.mustSay("more"); !n.has(turn.Seat) || p.state().Draws.Excess.Sum > 0 {
			t.Errorf("after the drain the chat went to seat %d", turn.Seat)
		}
		p.wantRedraws(1)
	})
}

func TestAVictimDrawsOnlyFromTheShiftWhateverItsClockAndTheManifestSay(t *testing.T) {
	for _, skew := range []time.Duration{-100 * time.Second, 0, 8 * time.Minute} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			simulateNight(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric, n night) {
				p.opts.Now = func() time.Time { return time.Now().Add(skew) }
				p.restart()
				for _, change := range []time.Duration{-20 * time.Minute, 8*time.Hour - 20*time.Minute} {
					for since := -9*time.Minute - 30*time.Second; since < 10*time.Minute; since += time.Minute {
						n.sleepUntil(change + since)
						thin := (since > 0) == (change < 0)
						if a := p.answerFrom("chat", fmt.Sprint(change+since)); thin != (a.LiveSeats == 10) || thin && !n.has(a.Seat) {
							t.Fatalf("at %v seat %d was drawn from %d", change+since, a.Seat, a.LiveSeats)
						}
					}
				}
				p.wantRedraws(0)
			})
		})
	}
}

func TestAVictimIsNotKeptOnAThinShiftForLong(t *testing.T) {
	simulateNight(t, func(t *testing.T, p *phone, f *fabrictest.Fabric, n night) {
		f.SetSeats(manifest.Out, n.others()...)
		n.sleepUntil(9 * time.Hour)
		for i := range 40 {
			p.fillWallet()
			time.Sleep(3 * time.Minute)
			// Each has five times the odds of a draw from the shift that is due, and 32 allows 8 of those.
			if _, err := p.askModel("chat", fmt.Sprint(i)); (err == nil) != (i < 8) || err != nil && !errors.Is(err, blindlot.FleetTooSmall) {
				t.Fatalf("question %d: %v", i, err)
			}
		}
	})
}

func TestAVictimIsNotPushedIntoAnotherShift(t *testing.T) {
	simulateNight(t, func(t *testing.T, p *phone, f *fabrictest.Fabric, n night) {
		f.SetSeats(manifest.Out, seatsFrom(0, 50)...)
		f.SetSeats(manifest.Live, n.others()...)
		n.sleepUntil(time.Hour)
		if _, err := p.askModel("chat", "hello"); !errors.Is(err, blindlot.FleetTooSmall) || p.count(call.Free, call.Ahead) > 0 {
			t.Errorf("with the night's seats out, a question ended with %v", err)
		}
	})
}

func TestSendersFollowEachChangeOfShiftForNothingAndAtNoOtherTime(t *testing.T) {
	simulateNight(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric, n night) {
		const senders = 60
		var seats [senders]uint32
		// ask has each sender ask, and returns how many have changed seats, and how many are at the night's.
		ask := func(at time.Duration) (moved, nightly int) {
			n.sleepUntil(at)
			for sender := range senders {
				c := p.unnamedChat()
				c.options = message{"user": fmt.Sprint(sender), "model": "chat"}
				p.fillWallet()
				seat := c.mustSay("Hi").Seat
				if seat != seats[sender] {
					moved++
				}
				if seats[sender] = seat; n.has(seat) {
					nightly++
				}
			}
			return moved, nightly
		}
		_, stay := ask(-3 * time.Hour)
		if moved, nightly := ask(time.Hour); moved != senders-stay || nightly != senders {
			t.Errorf("%d senders were at the night's seats already, %d moved, and %d are there now", stay, moved, nightly)
		}
		// The shift grows from 10 seats to 50, so each moves with a chance of four in five.
		if moved, nightly := ask(9 * time.Hour); moved != senders-nightly || moved < binomialQuantile(senders, 0.8, 1e-7) {
			t.Errorf("in the morning %d moved, and %d are at the night's seats", moved, nightly)
		}
		if moved, _ := ask(10 * time.Hour); moved > 0 {
			t.Errorf("an hour later %d moved", moved)
		}
		p.wantRedraws(0)
	})
}

// Servers that hold seats of the night can have a morning's first request drawn from those. It must not stay there for the day.
func TestASenderThatDrewFromTheNightsSeatsInTheMorningFollowsTheShift(t *testing.T) {
	const morning = 8*time.Hour - 20*time.Minute
	for name, holdBack := range map[string]func(*fabrictest.Fabric, night){
		"under an old view":              func(f *fabrictest.Fabric, _ night) { stopTheLog(f) },
		"before the day's seats started": func(f *fabrictest.Fabric, n night) { f.SetSeats(manifest.Out, n.others()...) },
	} {
		for _, prepares := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, prepared: %v", name, prepares), func(t *testing.T) {
				simulateNight(t, func(t *testing.T, _ *phone, f *fabrictest.Fabric, n night) {
					const phones = 20
					n.sleepUntil(morning - time.Minute)
					holdBack(f, n)
					n.sleepUntil(morning + time.Second)
					var chats []*conversation
					for range phones {
						p := newPhone(t, f, blindlot.MemoryStorage())
						if p.fillWallet(); prepares {
							p.Prepare()
							time.Sleep(8 * time.Second)
						}
						c := p.unnamedChat()
						if d := c.mustSay("Hi"); d.LiveSeats != 10 || prepares != (p.count(call.Prepared) == 1) {
							t.Fatalf("it drew %+v", p.draws)
						}
						p.settle()
						chats = append(chats, c)
					}
					f.Views = nil
					f.SetSeats(manifest.Live, n.others()...)
					n.sleepUntil(9 * time.Hour)
					stayed := 0
					for _, c := range chats {
						if n.has(c.mustSay("Hi again").Seat) {
							stayed++
						}
					}
					if stayed > binomialQuantile(phones, 0.2, 1-1e-7) {
						t.Errorf("%d of %d senders are at the night's seats, which are a fifth of the day's", stayed, phones)
					}
				})
			})
		}
	}
}
