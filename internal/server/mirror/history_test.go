package mirror_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/view"
)

// The tile in which the checkpoint of absentPhone ends.
const absentTile = 3

var absentPath = "/log/" + tiles.Path(tiles.Full(0, absentTile))

// absentPhone returns the memory of a phone that is further behind than a mirror's cache reaches.
func (w *world) absentPhone() view.Memory {
	w.grow(1000)
	last := w.Verified(time.Now()).Memory()
	w.grow(150_000)
	return last
}

func (w *world) eventually(what string, done func() bool) {
	w.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			w.t.Fatal("timed out until", what)
		}
	}
}

// awaitHistory returns the file of leaf hashes, once it is whole.
func (w *world) awaitHistory() (path string, contents []byte) {
	for n := range int64(w.Log.Size() / tiles.Width) {
		contents = append(contents, get(w.honest(), "/log/"+tiles.Path(tiles.Full(0, n))).Body.Bytes()...)
	}
	path = filepath.Join(w.dir, "mirror-hashes-0")
	w.eventually("the relay had every hash", func() bool {
		stored, _ := os.ReadFile(path)
		return bytes.Equal(stored, contents)
	})
	return path, contents
}

// openCold returns a mirror that is not running, and has no tile in memory. The counter is that of requests for the absent phone's tile.
func (w *world) openCold() (*mirror.Mirror, *atomic.Int32) {
	asked, honest := new(atomic.Int32), w.honest()
	watching := http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, absentPath) {
			asked.Add(1)
		}
		honest.ServeHTTP(rw, r)
	})
	w.serve(watching, watching, watching)
	os.Remove(filepath.Join(w.dir, "mirror-tiles"))
	return w.open(), asked
}

func TestAPhoneFarBehindShowsTheLogNothing(t *testing.T) {
	w := newWorld(t, 1)
	last := w.absentPhone()
	_, stop := w.start()
	w.awaitHistory()
	stop()

	// If a monitor's request went to the log, the operator could play one, and see whether a phone had brought the tile into memory.
	m, asked := w.openCold()
	if code := get(m.Handler(), absentPath).Code; code != http.StatusOK || asked.Load() > 0 {
		t.Errorf("a monitor got status %d, and the log %d requests", code, asked.Load())
	}
	m, asked = w.openCold()
	w.eventually("the phone had a view", func() bool { _, err := w.fetch(m, last); return err == nil })
	if asked.Load() > 0 {
		t.Error("the log was asked for the tile that the phone last saw")
	}
}

func TestADamagedTileIsMendedButNotAtAPhonesRequest(t *testing.T) {
	w := newWorld(t, 1)
	last := w.absentPhone()
	_, stop := w.start()
	path, contents := w.awaitHistory()
	stop()
	contents[absentTile*tiles.Width*32] ^= 1
	if err := os.WriteFile(path, contents[:len(contents)/2], 0o600); err != nil {
		t.Fatal(err)
	}
	m, asked := w.openCold()
	if code := get(m.Handler(), last.Path(w.Root)).Code; code != http.StatusServiceUnavailable || asked.Load() > 0 {
		t.Errorf("the phone got status %d, and the log %d requests", code, asked.Load())
	}
	m, _ = w.start()
	w.awaitHistory()
	w.eventually("the phone had a view", func() bool { _, err := w.fetch(m, last); return err == nil })
}
