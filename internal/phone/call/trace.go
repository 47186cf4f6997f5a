package call

import (
	"time"

	"larchmere.example/blindlot/internal/phone/question"
)

// A Trace says where one call spent its time until it returned. It never leaves the device.
type Trace struct {
	Device  time.Duration // its queue, storage and arithmetic
	View    time.Duration // waiting for a relay's view
	Token   time.Duration // waiting for the app's sign-in and an issuer
	Gateway time.Duration // from the first request for the seat until its node is heard: relay, gateway, ledger and retries
	Model   time.Duration // while the node is heard, and the app has none of the answer
	Release string        // the measurement of the last node that was verified, if any
}

// lap adds the time since the last to the stage that the call was in.
func (c *Call) lap(now Time, waits bool) {
	t := c.question.Trace
	if t == nil || c.answer.delivered { // The app may be reading it by now.
		return
	}
	if c.stage != nil {
		*c.stage += now.Steady.Sub(c.lapped)
	}
	if c.lapped = now.Steady; c.seat.recipient != nil {
		t.Release = c.seat.recipient.Measurement().String()
	}
	switch open := c.requests.open; {
	case !waits:
		c.stage = &t.Device
	case c.device.regions.awaitingTokens[c] && c.token.state != tokenUnused:
		c.stage = &t.Token
	case c.machine.HearsNode():
		c.stage = &t.Model
	case len(open) == 0 && !c.seat.asked, len(open) > 0 && open[len(open)-1].need == question.ViewOnly:
		c.stage = &t.View
	default:
		c.stage = &t.Gateway
	}
}
