package gateway

import "testing"

// play gives a window so many ticks with one queue, while relays want so many open requests. It returns the last places.
func (w *window) play(ticks int, queue float64, wanted int64) (places int64) {
	for range ticks {
		open := wanted
		if places = w.places.Load(); places > 0 {
			open = min(open, places)
		}
		places = w.step(queue, open)
	}
	return places
}

func TestAWindowClosesBehindAQueueAndEndsWithIt(t *testing.T) {
	var w window
	if w.play(100, onset/2, 1000) != 0 || w.queuedLately() {
		t.Fatal("a short queue closed the window")
	}
	if places := w.play(5, onset, 1000); places >= 1000 || places < 700 || !w.queuedLately() {
		t.Fatalf("behind a queue it has %d places", places)
	}
	if places := w.play(3*calmTicks, 0, 5000); places != 0 && places < 5000 {
		t.Errorf("with the queue gone and five times the demand, it has only %d places", places)
	}
	if places := w.play(lateTicks, 0, 5000); places != 0 || w.queuedLately() {
		t.Errorf("long after the queue it has %d places", places)
	}
}

func TestAQueueThatFewAnswersDoNotCureRefusesNoLightLoad(t *testing.T) {
	var w window
	if places := w.play(10_000, 5, 10); places < leastWindow {
		t.Errorf("it has %d places", places)
	}
}

func TestAQueueThatTheWindowDoesNotCureLeavesAThirdOfItsPlaces(t *testing.T) {
	var w window
	if places := w.play(10_000, 5, 10_000); places < 2999 || places > 3000 {
		t.Errorf("it has %d places", places)
	}
}
