package log

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/testkit/known"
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

// Neither version of the first bundle is under a present key, so the one that comes first wins the tie.
func TestKnownIssueAHostileWitnessOutvotesEntriesUnderARetiredKey(t *testing.T) {
	own, retired, words := newSigners(t), newSigners(t), "a"+strings.Repeat(" b", 300)
	kept := [][]byte{parcelsOf(t, retired, words)[0], parcelsOf(t, own, words)[1]}
	forged := parcelsOf(t, newSigners(t), "a"+strings.Repeat(" x", 300))
	known.Simulate(t, func(t *testing.T) {
		reclaimed := func(hostileDelay time.Duration) int {
			n := &notary{origin: testOrigin, signers: own, quorum: 2}
			for _, s := range []delayedShelf{{kept, 10 * time.Millisecond}, {forged, hostileDelay}} {
				n.witnesses = append(n.witnesses, &witness{url: "http://witness.test", direct: &http.Client{Transport: s}})
			}
			return len(n.findLoss(t.Context(), merkle.Tree{}.With([][]byte{[]byte("a")}), 301).entries)
		}
		if got := reclaimed(20 * time.Millisecond); got != 300 {
			t.Fatalf("%d of 300 entries are reclaimed if the honest witness answers first", got)
		}
		got := reclaimed(0)
		known.Issue(t, got < 300, "%d of 300 entries are reclaimed if the hostile witness answers first", got)
	})
}
