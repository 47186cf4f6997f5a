package scenario

import (
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// Of 15 seats, the floor leaves 9 live, and a lost zone 10.
var (
	aboveTheFloor = []uint32{9, 10, 11, 12, 13, 14}
	oneZone       = aboveTheFloor[1:]
)

// tryToDraw asks a new question. It returns the odds that its free draw had of meeting any one seat, as a multiple of 1 in 15.
func (p *phone) tryToDraw(n int) float64 {
	p.t.Helper()
	p.fillWallet()
	p.requests = nil
	p.draws = nil
	_, err := p.ask(fmt.Sprint(n))
	switch {
	case err == nil:
		return 15 / float64(p.draws[0].LiveSeats)
	case blindlot.CodeOf(err) != blindlot.FleetTooSmall:
		p.t.Fatal(err)
	}
	return 0
}

// stopTheLog has every server show the present view from now on.
func stopTheLog(f *fabrictest.Fabric) {
	then := time.Now()
	f.Views = func(_ string, size uint64) ([]byte, int) { return prover.Marshal(f.Log.View(size, 1, then)), 0 }
}

// victimKeepsItsShare opens 300 chats, and lets the servers act before each. They are told whether the last was refused.
func victimKeepsItsShare(p *phone, f *fabrictest.Fabric, before func(p *phone, f *fabrictest.Fabric, n int, refused bool)) error {
	const questions = 300
	f.Engine = fabrictest.Echo
	odds, answered, refused := 0.0, 0, false
	for n := range questions {
		before(p, f, n, refused)
		its := p.tryToDraw(n)
		if refused = its == 0; !refused {
			odds += its
			answered++
		}
	}
	if most := 32 + float64(answered)*5/4; odds > most+1 || answered < 76 {
		return fmt.Errorf("%d of %d questions were answered, at odds of %.0f draws; want at least 76, at odds of at most %.0f", answered, questions, odds, most)
	}
	return nil
}

func TestAVictimAtTheFloorKeepsNearItsShare(t *testing.T) {
	atFloor := func(f *fabrictest.Fabric, floor bool) {
		state := manifest.Live
		if floor {
			state = manifest.Out
		}
		f.SetSeats(state, aboveTheFloor...)
	}
	for name, before := range map[string]func(p *phone, f *fabrictest.Fabric, n int, refused bool){
		"it is held on old views": func(_ *phone, f *fabrictest.Fabric, _ int, _ bool) {
			atFloor(f, true)
			stopTheLog(f)
			time.Sleep(3 * time.Minute)
		},
		"the floor is logged whenever it will be taken": func(_ *phone, f *fabrictest.Fabric, n int, refused bool) {
			time.Sleep(3 * time.Minute)
			atFloor(f, !refused && (n < 80 || n%2 == 0))
		},
		"only prepared draws see the floor": func(p *phone, f *fabrictest.Fabric, _ int, _ bool) {
			time.Sleep(3 * time.Minute)
			atFloor(f, true)
			p.prepare()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 15, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				if err := victimKeepsItsShare(p, f, before); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestNoDeviceIsRefusedInTheFirstHoursOfALostZone(t *testing.T) {
	for _, gap := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			simulateChats(t, 15, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.Engine = fabrictest.Echo
				f.SetSeats(manifest.Out, oneZone...)
				n, lost := 0, time.Now()
				for ; p.tryToDraw(n) > 0 && time.Since(lost) < 6*time.Hour; n++ {
					time.Sleep(gap)
				}
				if lasted := time.Since(lost); lasted < 160*time.Minute || lasted > 5*time.Hour {
					t.Errorf("new chats were answered for %v", lasted)
				}
				p.restart()
				if p.tryToDraw(n) > 0 {
					t.Error("a restart made room")
				}
				f.SetSeats(manifest.Live, oneZone[3:]...)
				time.Sleep(gap)
				if p.tryToDraw(n) == 0 {
					t.Error("a question was refused with 12 of 15 seats live")
				}
			})
		})
	}
}

func TestABusyDeviceGoesOnWhenTheLogPausesInALostZone(t *testing.T) {
	simulateChats(t, 15, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = fabrictest.Echo
		f.SetSeats(manifest.Out, oneZone...)
		stopTheLog(f)
		for n := range 200 {
			if time.Sleep(time.Second); p.tryToDraw(n) == 0 {
				t.Fatalf("question %d was refused", n)
			}
		}
	})
}

func TestFewChatsFollowTheirSeatsToAReleaseThatNoOtherRuns(t *testing.T) {
	simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		next := f.NewRelease("next")
		f.Log.Append(next, f.Log.Manifest())
		f.Log.Update(func(m *manifest.Manifest) {
			m.Releases = append(m.Releases, next.Measurement())
			f.Approve(m)
		})
		give := func(seat uint32, release uint8) {
			f.Log.Update(func(m *manifest.Manifest) { m.Seats[seat].Release = release })
			f.Rekey()
		}
		const chats = 40
		followed := 0
		for n := range chats {
			p.fillWallet()
			c := p.chat()
			before := c.mustSay(fmt.Sprint("chat ", n))
			p.settle()
			give(before.Seat, 1)
			time.Sleep(time.Minute)
			paid := p.count(client.Paid)
			if after, err := c.say("and more"); err == nil && after.Measurement != before.Measurement && p.count(client.Paid) == paid {
				followed++
			}
			p.settle()
			give(before.Seat, 0)
			time.Sleep(30 * time.Minute)
		}
		if followed < 4 || followed > 4+chats/16 {
			t.Errorf("%d of %d chats followed", followed, chats)
		}
	})
}

func TestAChatKeepsItsSeatWhenTheOldReleaseIsDroppedAfterARollout(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		c := p.chat()
		before := c.mustSay("before")
		p.settle()
		next := f.NewRelease("next")
		f.Log.Append(next, f.Log.Manifest())
		f.Log.Update(func(m *manifest.Manifest) {
			m.Releases = []attest.Measurement{next.Measurement()}
			f.Approve(m)
		})
		f.Rekey()
		time.Sleep(time.Minute)
		if after := c.mustSay("after"); after.Seat != before.Seat || after.Measurement == before.Measurement {
			t.Errorf("the chat went from seat %d to seat %d, on release %.8s", before.Seat, after.Seat, after.Measurement)
		}
		p.wantRedraws(0)
	})
}
