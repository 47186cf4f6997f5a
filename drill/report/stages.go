package report

import (
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// stageNames are the parts of an added wait, in order. They add up to it.
var stageNames = [...]string{
	"generator late",
	"until the first envelope", // the connection, view, bundle and token, and sealing
	"failed envelopes",
	"envelope to node",   // relay, gateway, ledger, opening and the wait for a slot
	"first output, back", // the engine's lateness, and the way back, less the phone's link both ways
}

type stageTimes [len(stageNames)]time.Duration

// A journey is what the phone knows of an answered question. The node's note gives the rest.
type journey struct {
	known stageTimes
	sent  time.Duration // the envelope that was answered
	wait  time.Duration
	seat  uint32
	token [32]byte
}

func journeyOf(q *record.Question) (journey, bool) {
	i := slices.IndexFunc(q.Attempts, func(a record.Attempt) bool { return a.Started })
	if q.Result != record.Answered || i < 0 {
		return journey{}, false
	}
	first, answered := q.Attempts[0], q.Attempts[i]
	return journey{stageTimes{q.Late, first.At - q.At - q.Late, answered.At - first.At}, answered.At, q.AddedFirst, answered.Seat, answered.Token}, true
}

// A stageTally gathers the stages of the real clients' answered questions.
type stageTally struct {
	Each [len(stageNames)]histogram
	// ByWait groups the questions by the sketch's step of their whole wait, so that the slowest can be found after a merge.
	ByWait map[int]*stageGroup
}

type stageGroup struct {
	Count int64
	Sums  stageTimes
	Seats counts[uint32]
}

func (g *stageGroup) merge(o *stageGroup) {
	g.Count += o.Count
	for i, d := range o.Sums {
		g.Sums[i] += d
	}
	g.Seats.merge(o.Seats)
}

func (t *stageTally) group(step int) *stageGroup {
	if t.ByWait == nil {
		t.ByWait = map[int]*stageGroup{}
	}
	if t.ByWait[step] == nil {
		t.ByWait[step] = new(stageGroup)
	}
	return t.ByWait[step]
}

func (t *stageTally) add(j journey, opened time.Duration) {
	times := j.known
	times[3] = opened - j.sent
	times[4] = j.wait - times[0] - times[1] - times[2] - times[3]
	for i, d := range times {
		t.Each[i].add(d)
	}
	t.group(stepOf(j.wait)).merge(&stageGroup{1, times, counts[uint32]{j.seat: 1}})
}

func (t *stageTally) merge(o *stageTally) {
	for i := range t.Each {
		t.Each[i].merge(&o.Each[i])
	}
	for step, g := range o.ByWait {
		t.group(step).merge(g)
	}
}

// Stages says where the added wait of answered questions went.
type Stages struct {
	Each []Stage `json:"each"`
	// SlowestSeats counts the slowest 1% of the questions by their seat.
	SlowestSeats map[uint32]int64 `json:"slowest_seats"`
}

// A Stage is one part of the added wait, in milliseconds.
type Stage struct {
	Name string `json:"name"`
	Spread
	Mean Value `json:"mean"`
	// SlowestMean is the mean over the 1% of questions whose whole wait was longest.
	SlowestMean Value `json:"slowest_mean"`
}

func (t *stageTally) report() Stages {
	var all, slowest stageGroup
	for _, step := range slices.Backward(slices.Sorted(maps.Keys(t.ByWait))) {
		if all.merge(t.ByWait[step]); 100*slowest.Count < t.Each[0].count() {
			slowest.merge(t.ByWait[step])
		}
	}
	mean := func(g stageGroup, stage int) Value { return ratio(g.Sums[stage], g.Count) / Value(time.Millisecond) }
	s := Stages{SlowestSeats: slowest.Seats}
	for i, name := range stageNames {
		s.Each = append(s.Each, Stage{name, t.Each[i].spread(), mean(all, i), mean(slowest, i)})
	}
	return s
}
