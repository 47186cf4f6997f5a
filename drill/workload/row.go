package workload

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// Metric names something that a pass row measures.
type Metric string

// The metrics. docs/drill.md defines them.
const (
	AddedFirstP99          Metric = "added_first_p99_ms"
	TurnFirstP99           Metric = "turn_first_p99_ms"
	PrefillRatio           Metric = "prefill_ratio"
	AddedChunkP99          Metric = "added_chunk_p99_ms"
	ErrorShare             Metric = "error_share"
	InterruptedShare       Metric = "interrupted_share"
	AttemptsPerQuestion    Metric = "attempts_per_question"
	Redraws                Metric = "redraws"
	RefusalP99             Metric = "refusal_p99_ms"
	GoodputOverCapacity    Metric = "goodput_over_capacity"
	SlotReleaseP99         Metric = "slot_release_p99_s"
	MemoryRatio            Metric = "memory_ratio"
	RefetchP99             Metric = "refetch_p99_ms"
	RolloutOverrun         Metric = "rollout_overrun_s"
	SealsToRevoked         Metric = "seals_to_revoked"
	TargetAttemptExposure  Metric = "target_attempt_exposure"
	TargetQuestionExposure Metric = "target_question_exposure"
)

const (
	boundFields    = "max? min?"
	exposureFields = "fair_share_multiple alpha"
)

// rowFields gives each metric's own fields. A trailing "?" marks an optional one.
var rowFields = map[Metric]string{
	AddedFirstP99:          boundFields + " baseline_s?",
	TurnFirstP99:           boundFields,
	PrefillRatio:           boundFields,
	AddedChunkP99:          boundFields,
	ErrorShare:             boundFields,
	InterruptedShare:       boundFields,
	AttemptsPerQuestion:    boundFields,
	Redraws:                boundFields,
	RefusalP99:             boundFields,
	GoodputOverCapacity:    boundFields + " baseline_s?",
	SlotReleaseP99:         boundFields,
	MemoryRatio:            boundFields + " baseline_s",
	RefetchP99:             boundFields,
	RolloutOverrun:         boundFields,
	SealsToRevoked:         boundFields,
	TargetAttemptExposure:  exposureFields,
	TargetQuestionExposure: exposureFields,
}

// Metrics lists them all.
func Metrics() []Metric { return slices.Sorted(maps.Keys(rowFields)) }

// Row is one condition for passing.
type Row struct {
	Metric            Metric   `json:"metric"`
	WindowS           Window   `json:"window_s"`
	EachS             Seconds  `json:"each_s,omitempty"`
	Only              Filter   `json:"only,omitzero"`
	Max               *float64 `json:"max,omitempty"`
	Min               *float64 `json:"min,omitempty"`
	BaselineS         Window   `json:"baseline_s,omitzero"`
	FairShareMultiple float64  `json:"fair_share_multiple,omitempty"`
	Alpha             float64  `json:"alpha,omitempty"`
	BeyondBrief       bool     `json:"beyond_brief,omitempty"` // a stretch goal: reported, but fails no run
}

// Filter selects questions. Its zero value selects all.
type Filter struct {
	State    string   `json:"state,omitempty"` // "warm" or "cold"
	Kinds    []string `json:"kinds,omitempty"`
	Link     string   `json:"link,omitempty"`
	Targeted *bool    `json:"targeted,omitempty"`
	Turn     string   `json:"turn,omitempty"` // "first" or "later"
	// Answered leaves out the questions that failed.
	Answered bool `json:"answered,omitempty"`
}

// Traits are what a Filter selects a question by.
type Traits struct {
	State      State
	Kind, Link string
	Targeted   bool
	Turn       int
	Answered   bool
}

// Matches reports whether f selects a question with these traits.
func (f Filter) Matches(t Traits) bool {
	return (f.State == "" || (f.State == "warm") == (t.State == Warm)) &&
		(len(f.Kinds) == 0 || slices.Contains(f.Kinds, t.Kind)) &&
		(f.Link == "" || f.Link == t.Link) &&
		(f.Targeted == nil || *f.Targeted == t.Targeted) &&
		(!f.Answered || t.Answered) &&
		(f.Turn == "" || (f.Turn == "later") == (t.Turn > 0))
}

// IsExposure reports whether the row is bounded by a fair share instead of max or min.
func (r Row) IsExposure() bool { return rowFields[r.Metric] == exposureFields }

// IsRatioOfWaits reports whether the row's waits are divided by those of another row.
func (r Row) IsRatioOfWaits() bool { return r.Metric == AddedFirstP99 && r.BaselineS != Window{} }

// BaselineOf returns the index of that other row, or -1.
func (w *Workload) BaselineOf(r Row) int {
	return slices.IndexFunc(w.Pass, func(other Row) bool {
		return other.Metric == r.Metric && other.WindowS == r.BaselineS && other.EachS == 0 && reflect.DeepEqual(other.Only, r.Only)
	})
}

// Slices returns the consecutive windows to which the row applies. The last may be shorter.
func (r Row) Slices() []Window {
	if r.EachS == 0 {
		return []Window{r.WindowS}
	}
	var out []Window
	for i := Seconds(0); i*r.EachS < r.WindowS.Length()-tolerance; i++ {
		out = append(out, Window{r.WindowS[0] + i*r.EachS, min(r.WindowS[0]+(i+1)*r.EachS, r.WindowS[1])})
	}
	return out
}

// UnmarshalJSON reads a row, and refuses fields that its metric does not take.
func (r *Row) UnmarshalJSON(data []byte) error {
	type plain Row
	if err := decodeStrict(data, (*plain)(r)); err != nil {
		return fmt.Errorf("pass row: %w", err)
	}
	own, ok := rowFields[r.Metric]
	if !ok {
		return fmt.Errorf("pass row: unknown metric %q", r.Metric)
	}
	if err := checkFields(data, "metric window_s each_s? only? beyond_brief? "+own); err != nil {
		return fmt.Errorf("pass row %q: %w", r.Metric, err)
	}
	return nil
}

// maxSlices bounds the histograms that one row needs.
const maxSlices = 10_000

func (r Row) validate(w *Workload) error {
	var c checker
	c.that(r.WindowS[0] >= 0 && r.WindowS.Length() > 0, "window_s must run forwards from 0 or later")
	c.that(r.WindowS[0] < w.DurationS, "window_s starts after the last arrival")
	c.that(r.EachS == 0 || r.EachS*maxSlices >= r.WindowS.Length(), "each_s must cut the window into 1 to %d slices", maxSlices)
	if r.IsExposure() {
		c.that(r.FairShareMultiple > 0 && r.Alpha > 0 && r.Alpha < 1, "fair_share_multiple must be positive, and alpha between 0 and 1")
		c.that(w.Adversary != nil, "the workload has no adversary")
	} else {
		c.that(r.Max != nil || r.Min != nil, "max or min is needed")
	}
	c.that(r.Metric != MemoryRatio && r.BaselineS == Window{} || r.BaselineS.Length() > 0, "baseline_s must run forwards")
	c.that(!r.IsRatioOfWaits() || w.BaselineOf(r) >= 0, "baseline_s must be the window_s of another row of this metric, with the same only and no each_s")
	c.that(slices.Contains([]string{"", "warm", "cold"}, r.Only.State), `only.state must be "warm" or "cold"`)
	c.that(slices.Contains([]string{"", "first", "later"}, r.Only.Turn), `only.turn must be "first" or "later"`)
	for _, kind := range r.Only.Kinds {
		c.that(w.kindIndex(kind) >= 0, "only.kinds names no kind %q", kind)
	}
	known := slices.ContainsFunc(w.Clients.Links, func(l Link) bool { return l.Name == r.Only.Link })
	c.that(r.Only.Link == "" || known, "only.link names no link %q", r.Only.Link)
	return errors.Join(c.errs...)
}
