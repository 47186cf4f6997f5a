package gateway

import "testing"

// play gives a window so many ticks with one queue and count of open requests, and a question in each. It returns the last load.
func (w *window) play(ticks int, queue float64, open int64) (load float64) {
	for range ticks {
		w.admits(open)
		load = w.step(queue, open)
	}
	return load
}

func TestAWindowClosesBehindAQueueAndEndsWithIt(t *testing.T) {
	var w window
	if w.play(100, onset/2, 1000); !w.admits(1e6) || w.queuedLately() {
		t.Fatal("a short queue closed the window")
	}
	if load := w.play(5, onset, 1000); w.admits(1000) || !w.admits(700) || load <= 1 || !w.queuedLately() {
		t.Fatalf("behind a queue it has %d places, and a load of %v", w.places.Load(), load)
	}
	if w.play(3*calmTicks, 0, 5000); !w.admits(5000) {
		t.Errorf("with the queue gone and five times the demand, it has only %d places", w.places.Load())
	}
	if load := w.play(lateTicks, 0, 5000); w.places.Load() != 0 || load != 0 || w.queuedLately() {
		t.Errorf("long after the queue it has %d places, and a load of %v", w.places.Load(), load)
	}
}

func TestAQueueThatFewAnswersDoNotCureRefusesNoLightLoad(t *testing.T) {
	var w window
	if w.play(10_000, 5, 10); !w.admits(leastWindow) {
		t.Errorf("it has %d places", w.places.Load())
	}
}
