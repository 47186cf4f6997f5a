package question

import (
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

// A zone dies in mid-answer, with the seat and relay A. The other relays' gateways blame the seat after a delay,
// which decides whose turn it is when the phone has waited long enough.
func TestAnAnswerWhoseZoneIsLostEndsSoonAfterTheWaitForItsSeat(t *testing.T) {
	for delay := 10 * time.Millisecond; delay < 400*time.Millisecond; delay += 10 * time.Millisecond {
		w := newWorld(nil)
		for _, step := range []string{"view", "seated with-bundle", "ready"} {
			w.report(strings.Fields(step)[0], strings.Fields(step)[1:])
		}
		w.Chunk(w.now, w.nextSend(t).ID, true)
		lost := w.now
		for ended := false; !ended; {
			switch action := w.Next(w.now, w.present()).(type) {
			case Send:
				if w.route(action) != "A" {
					w.now = w.now.Add(delay)
					w.Failed(w.now, w.present(), action.ID, faultOf(args{"seat"}))
				}
			case Wait:
				w.now = action.Until
			case Done:
				ended = true
			}
		}
		if took := w.now.Sub(lost); took > timing.ReaderWait+3*time.Second {
			t.Errorf("with refusals after %v, the user was told after %v", delay, took)
		}
	}
}
