package gateway

import (
	"testing"

	"larchmere.example/blindlot/internal/wire/problem"
)

func TestAFloodOfRequestsPutsOutOnlyTheOldestRepeats(t *testing.T) {
	var r repeats
	const flood = 3*maxRepeats + 7
	for n := range name(flood) {
		r.note(n, problem.NotHeld)
	}
	_, oldest := r.find(0)
	if word, _ := r.find(flood - maxRepeats); oldest || word != problem.NotHeld || len(r.newer)+len(r.older) > 2*maxRepeats {
		t.Errorf("of %d and %d requests, the oldest is known: %v; a recent one got %q", len(r.newer), len(r.older), oldest, word)
	}
}
