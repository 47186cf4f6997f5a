package scenario

import (
	"testing"

	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Planned work should cost no redraw, but a free one on the operator's word would let it steer.
func TestKnownIssueAChatPaysToLeaveASeatThatIsHeldOut(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		c := p.chat()
		seat := c.mustSay("before").Seat
		p.settle()
		f.Log.Update(func(m *manifest.Manifest) { m.Seats[seat].State = manifest.Out })
		f.Gateway = func(r fabrictest.Request) error {
			if r.Seat == seat {
				return problem.SeatUnavailable
			}
			return nil
		}
		if err := p.sendAs(c.name, append(c.messages, says("user", "after"))...); err != nil {
			t.Fatal(err)
		}
		p.wantRedraws(1)
	})
	t.Skip("expected to fail, and did: the chat paid a redraw")
}
