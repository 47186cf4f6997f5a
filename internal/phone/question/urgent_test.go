package question

import "testing"

// Only an urgent request may go over UDP, of which some networks let a handshake pass and nothing after it.
func TestAHedgeIsNotUrgentOnceARequestHasStalledAfterItsHandshake(t *testing.T) {
	w := newWorld(nil)
	send := func() Send {
		for {
			switch action := w.Next(w.now, w.present()).(type) {
			case Send:
				w.route(action)
				return action
			case Wait:
				w.now = action.Until
			default:
				t.Fatalf("got %#v", action)
			}
		}
	}
	send()
	second := send()
	w.Heard(w.now, second.ID)
	if third, fourth := send(), send(); !second.Urgent || third.Urgent || fourth.Urgent {
		t.Errorf("urgent after silence: %t, and after a stall: %t, %t", second.Urgent, third.Urgent, fourth.Urgent)
	}
}
