package link_test

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link"
)

func TestAWatcherThatIsCutOffKnowsItBeforeItGivesUpAStream(t *testing.T) {
	const tick = 50 * time.Millisecond
	stopped, stop := context.WithCancel(t.Context())
	stop() // The test makes the ticks.
	w := link.Watch(stopped, link.Patience{
		Tick: tick, Asked: 3 * tick, Idle: time.Hour, Abandon: 4 * tick, Dead: time.Hour, Stretch: 1, RollCall: time.Second,
	})
	var asked *link.Link
	for range 5 {
		asked = connect(t, link.Options{Watcher: w}, func(*tls.Conn) {})
	}
	for w.Look() < 5 {
		time.Sleep(time.Millisecond)
	}
	if w.CutOff() {
		t.Fatal("idle links count as lost")
	}
	asked.Open(newCollector()).Send(nil, []byte("question"), true)
	warning := 0
	for w.Look(); !asked.Silent(); w.Look() {
		if w.CutOff() {
			warning++
		}
	}
	if warning < 2 {
		t.Errorf("it knew %d ticks before", warning)
	}
}
