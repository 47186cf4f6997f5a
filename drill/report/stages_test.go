package report

import (
	"maps"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// Two shares have 99 quick questions each, and one whose first envelope failed.
func TestTheSlowestQuestionsShowTheirOwnStagesAfterAMerge(t *testing.T) {
	const ms = time.Millisecond
	var sum stageTally
	for range 2 {
		var share stageTally
		for n := range 100 {
			q := record.Question{At: 100 * ms, Late: ms, AddedFirst: 10 * ms, Attempts: []record.Attempt{{At: 103 * ms, Seat: 1, Started: true}}}
			if n == 0 {
				q.AddedFirst, q.Attempts = 510*ms, []record.Attempt{{At: 103 * ms, Seat: 1}, {At: 603 * ms, Seat: 7, Started: true}}
			}
			j, ok := journeyOf(&q)
			if !ok {
				t.Fatal("an answered question has no journey")
			}
			share.add(j, j.sent+4*ms)
		}
		sum.merge(&share)
	}
	got := sum.report()
	for i, want := range [][2]Value{{1, 1}, {2, 2}, {5, 500}, {4, 4}, {3, 3}} {
		if s := got.Each[i]; s.Mean != want[0] || s.SlowestMean != want[1] || s.Samples != 200 {
			t.Errorf("got %+v, want the means %v", s, want)
		}
	}
	if !maps.Equal(got.SlowestSeats, map[uint32]int64{7: 2}) {
		t.Errorf("the slowest were on %v", got.SlowestSeats)
	}
}
