package log

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/log/merkle"
)

// A delayedShelf is a witness that serves its parcels after a delay.
type delayedShelf struct {
	parcels [][]byte
	delay   time.Duration
}

func (s delayedShelf) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(s.delay)
	w := httptest.NewRecorder()
	if index, err := strconv.Atoi(path.Base(r.URL.Path)); err == nil && index < len(s.parcels) {
		w.Write(s.parcels[index])
	}
	return w.Result(), nil
}

// Neither version of the first bundle is under a present key, so only the checkpoint at the end tells which is right.
func TestHostileWitnessesOutvoteNoEntriesUnderARetiredKey(t *testing.T) {
	own, retired, words := newSigners(t), newSigners(t), "a"+strings.Repeat(" b", 300)
	kept := [][]byte{parcelsOf(t, retired, words)[0], parcelsOf(t, own, words)[1]}
	forged := parcelsOf(t, newSigners(t), "a"+strings.Repeat(" x", 300))
	synctest.Test(t, func(t *testing.T) {
		honest := delayedShelf{kept, 10 * time.Millisecond}
		for name, shelves := range map[string][]delayedShelf{
			"one that is slower": {honest, {forged, 20 * time.Millisecond}},
			"one that is faster": {honest, {forged, 0}},
			"two that agree":     {{forged, 0}, honest, {forged, 0}},
		} {
			n := &notary{origin: testOrigin, signers: own, quorum: len(shelves)}
			for _, s := range shelves {
				n.witnesses = append(n.witnesses, &witness{url: "http://witness.test", direct: &http.Client{Transport: s}})
			}
			if got := len(n.findLoss(t.Context(), merkle.Tree{}.With([][]byte{[]byte("a")}), 301).entries); got != 300 {
				t.Errorf("beside %s, %d of 300 entries are reclaimed", name, got)
			}
		}
	})
}
