package mirror_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/tiles"
)

func TestALongAbsentPhoneWaitsForNoTile(t *testing.T) {
	w := newWorld(t, 1)
	w.id = w.party.Identity(mtls.Gateway, "gateway") // A relay keeps every tile.
	ancient := w.Log.Size()
	w.grow(70_000)
	m, _ := w.start()
	w.await(m)
	release, honest := make(chan struct{}), w.honest()
	slow := http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/entries/") {
			paused(rw, r)
		} else if strings.Contains(r.URL.Path, "/tile/") {
			<-release
		}
		honest.ServeHTTP(rw, r)
	})
	w.serve(slow, slow, slow)
	for n := range int64(50) {
		go get(m.Handler(), "/log/"+tiles.Path(tiles.Full(tiles.Entries, 200+n))) // monitors, whose bundles never come
	}
	_, heldErr := m.HeldView(ancient, w.Root.Version)
	began := time.Now()
	_, err := m.View(ancient, w.Root.Version)
	took := time.Since(began)
	close(release)
	if heldErr == nil || err == nil || took > 5*time.Second {
		t.Fatalf("while the log gives no tile: %v from memory, and %v after %v", heldErr, err, took)
	}
	// The fetch has gone on, and no monitor's stood in its way.
	for ; heldErr != nil; _, heldErr = m.HeldView(ancient, w.Root.Version) {
		if time.Sleep(10 * time.Millisecond); time.Since(began) > time.Minute {
			t.Fatal("the tile was not kept")
		}
	}
}
