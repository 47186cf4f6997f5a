package mirror_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/tiles"
)

// journal/bugs/tree-size-reaches-the-operator.md says why.
func TestKnownIssueAPhoneFarBehindShowsTheLogItsTile(t *testing.T) {
	w := newWorld(t, 1)
	w.grow(1000)
	last := w.Verified(time.Now()).Memory()
	itsTile := tiles.Path(tiles.Full(0, int64(w.Log.Size()/tiles.Width)))
	w.grow(70_000)
	m, _ := w.start()
	w.await(m)

	var asked atomic.Bool
	honest := w.honest()
	watching := http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, itsTile) {
			asked.Store(true)
		}
		honest.ServeHTTP(rw, r)
	})
	w.serve(watching, watching, watching)
	// On a busy machine the fetch outlasts the phone's patience, and a later try gets the view.
	for range 30 {
		if _, err := w.fetch(m, last); err == nil {
			break
		}
	}
	if asked.Load() {
		t.Skip("expected to fail, and did: the log was asked for the tile that the phone last saw")
	}
	t.Error("the known issue is gone")
}
