package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// These tests are of a sender's day as it ends, and when its seat is lost.

// A tie ends only once a view shows that it has. The servers see the draw that is prepared meanwhile, and then choose whether to show one.
func TestServersCannotVetoADrawThatIsPreparedAsATieEnds(t *testing.T) {
	for name, tc := range map[string]struct {
		chat func(*phone) *conversation
		life time.Duration
	}{"a sender's day": {(*phone).unnamedChat, draw.TieLife}, "a named chat's idle hour": {(*phone).chat, draw.TieIdle}} {
		for _, liked := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, liked: %v", name, liked), func(t *testing.T) {
				simulateChats(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
					c := tc.chat(p)
					old := c.mustSay("Hi").Seat
					p.settle()
					time.Sleep(tc.life - 2*time.Minute)
					stopTheLog(f)
					time.Sleep(3 * time.Minute)
					p.Prepare()
					time.Sleep(10 * time.Second)
					held := p.state().Draws.Held
					if held == nil {
						t.Fatal("no draw was prepared")
					}
					p.settle()
					if f.Views = nil; liked {
						p.Refresh(t.Context())
					}
					for range 2 {
						if seat := c.mustSay("Hi again").Seat; seat != held.Seat && seat != old {
							t.Fatalf("it prepared seat %d, and went from %d to %d", held.Seat, old, seat)
						}
						time.Sleep(time.Minute)
					}
				})
			})
		}
	}
}

// strandSenders takes a third of the seats out for good under a shared client's senders, and has each ask every quarter of an hour
// until the client's redraws are spent. It returns those whose last request failed.
func strandSenders(p *phone, f *fabrictest.Fabric) (stranded []*conversation) {
	for n := range 120 {
		c := p.unnamedChat()
		c.options = message{"user": fmt.Sprint(n)}
		if p.fillWallet(); c.mustSay("Hi").Seat < 4 {
			stranded = append(stranded, c)
		}
	}
	p.settle()
	f.SetSeats(manifest.Out, seatsFrom(0, 4)...)
	for range 2 {
		time.Sleep(15 * time.Minute)
		stranded = slices.DeleteFunc(stranded, func(c *conversation) bool {
			p.fillWallet()
			_, err := c.say("Hi again")
			return err == nil
		})
	}
	return stranded
}

func TestKnownIssueALostZoneStrandsTheSendersOfASharedClient(t *testing.T) {
	simulateChats(t, 12, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		stranded := strandSenders(p, f)
		known.Issue(t, len(stranded) > 0, "%d of 120 senders still fail after half an hour", len(stranded))
	})
}

func TestAStrandedSenderIsToldAtOnceAndANamedChatIsAnswered(t *testing.T) {
	simulateChats(t, 12, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		stranded := strandSenders(p, f)
		for _, c := range stranded {
			var err error
			p.fillWallet()
			within(t, time.Second, func() { _, err = c.say("And now?") })
			if text := fmt.Sprint(err); blindlot.CodeOf(err) != blindlot.Unavailable || !strings.Contains(text, blindlot.ChatHeader) || strings.Contains(text, "in a moment") {
				t.Fatalf("got %v", err)
			}
		}
		p.chat().mustSay("Hi")
		p.settle()
		f.SetSeats(manifest.Live, seatsFrom(0, 4)...)
		time.Sleep(time.Minute)
		stranded[0].mustSay("Is the seat back?")
	})
}

func TestASenderWithNoMoveLeftWaitsOutAShortEviction(t *testing.T) {
	simulateChats(t, 12, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		seat := p.unnamedChat().mustSay("Hi").Seat
		p.settle()
		p.change(func(st *device.State) { st.Draws.Ties[0].Moves = draw.MaxDailyMoves })
		f.SetSeats(manifest.Out, seat)
		time.Sleep(time.Minute)
		time.AfterFunc(7*time.Second, func() { f.SetSeats(manifest.Live, seat) })
		p.unnamedChat().mustSay("Hi")
	})
}

// A seat that goes back may have been lent to weaker software, so a sender with no move left must not follow it.
func TestASenderWithNoMoveLeftIsToldOfARollback(t *testing.T) {
	simulateChats(t, 12, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		next := f.NewRelease("next")
		f.Log.Append(next, f.Log.Manifest())
		f.Log.Update(func(m *manifest.Manifest) {
			m.Releases = append(m.Releases, next.Measurement())
			f.Approve(m)
			for i := range m.Seats {
				m.Seats[i].Release = 1
			}
		})
		f.Rekey()
		seat := p.unnamedChat().mustSay("Hi").Seat
		p.settle()
		p.change(func(st *device.State) { st.Draws.Ties[0].Moves = draw.MaxDailyMoves })
		f.Log.Update(func(m *manifest.Manifest) { m.Seats[seat].Release = 0 })
		f.Rekey()
		time.Sleep(time.Minute)
		_, err := p.unnamedChat().say("And now?")
		if text := fmt.Sprint(err); !strings.Contains(text, "earlier release") || !strings.Contains(text, blindlot.ChatHeader) || f.Started() != 1 {
			t.Errorf("%d questions ran, and it got %v", f.Started(), err)
		}
		p.chat().mustSay("Hi")
	})
}
