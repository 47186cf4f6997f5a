package mirror_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mirror"
)

func TestASmallerCheckpointConfirmsNoView(t *testing.T) {
	w := newWorld(t, 10)
	w.grow(3)
	m, stop := w.start()
	w.await(m)
	stop()
	shrunken := w.Log.Fork(3).Handler(time.Now)
	w.serve(shrunken, shrunken, shrunken)
	m, _ = w.start()
	if err := m.Refresh(t.Context()); err == nil || m.LogHeard() {
		t.Errorf("a log that has lost entries counts as heard: %v", err)
	}
}

func TestAReplicaThatIsMerelyLiveGivesNothingFresh(t *testing.T) {
	w := newWorld(t, 10)
	m, _ := w.start()
	w.await(m)
	brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if m.AwaitFresh(brief) == nil {
		t.Error("a view passes for fresh, though no witness was asked")
	}

	lagging := w.Log.Fork(w.Log.Size()).Handler(time.Now)
	w.serve(paused, lagging, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/log/checkpoint":
			lagging.ServeHTTP(rw, r)
			return
		case "/log/" + mirror.FreshPath:
			r.URL.Path = "/log/checkpoint"
		}
		w.honest().ServeHTTP(rw, r)
	}))
	w.grow(1)
	if err := m.AwaitFresh(t.Context()); err != nil || m.Latest().Checkpoint().Size != w.Log.Size() {
		t.Errorf("it has %d of %d entries: %v", m.Latest().Checkpoint().Size, w.Log.Size(), err)
	}
}
