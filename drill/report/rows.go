package report

import (
	"encoding/json"
	"math"
	"slices"

	"larchmere.example/blindlot/drill/workload"
)

// A Row is a pass row with its result. Value and Control are those of its worst slice.
type Row struct {
	workload.Row
	Value   Value       `json:"value"`
	OK      bool        `json:"ok"`
	Control *ControlP99 `json:"control_p99_ms,omitempty"`
	Slices  []Slice     `json:"slices"`
}

// UnmarshalJSON reads a row of a report, which has more fields than that of a workload.
func (r *Row) UnmarshalJSON(data []byte) error {
	type asked workload.Row
	return json.Unmarshal(data, &struct {
		*asked
		Value   *Value       `json:"value"`
		OK      *bool        `json:"ok"`
		Control **ControlP99 `json:"control_p99_ms"`
		Slices  *[]Slice     `json:"slices"`
	}{(*asked)(&r.Row), &r.Value, &r.OK, &r.Control, &r.Slices})
}

// A Slice is the result of a row in one of its windows.
type Slice struct {
	WindowS workload.Window `json:"window_s"`
	Value   Value           `json:"value"`
	OK      bool            `json:"ok"`
	// Samples counts what was measured, and Count those of them that the metric is a share of.
	Samples int64 `json:"samples,omitempty"`
	Count   int64 `json:"count,omitempty"`

	FirstAttemptFailures int64 `json:"first_attempt_failures,omitempty"`
	RestartedStreams     int64 `json:"restarted_streams,omitempty"`

	// Control is the control's p99 in the same window, beside a wait.
	Control *ControlP99 `json:"control_p99_ms,omitempty"`

	// Slowest has the stories of the slowest questions, if a limit on waits was missed.
	Slowest []Example `json:"slowest,omitempty"`

	// Allowed is the greatest Count that is within an exposure row's bound, and
	// OverFleetShare is Value divided by the compromised share of the whole fleet.
	Allowed        *int64 `json:"allowed,omitempty"`
	OverFleetShare *Value `json:"over_fleet_share,omitempty"`
}

// ControlP99 is the p99, in milliseconds, of a question's hops over bare forwarders on the same hosts.
// One trip is a prepared question's path, and two trips fetch a bundle first.
type ControlP99 struct {
	OneTrip  Value `json:"one_trip"`
	TwoTrips Value `json:"two_trips"`
}

// mayBeEmpty lists the metrics that hold when there was nothing to measure.
var mayBeEmpty = []workload.Metric{workload.RefusalP99, workload.TargetAttemptExposure, workload.TargetQuestionExposure}

func (s *Summary) row(plan *workload.Plan, index int) Row {
	row := Row{Row: plan.Pass[index], Value: noValue, OK: true}
	for i, window := range row.Row.Slices() {
		slice := s.slice(plan, row.Row, window, &s.Cells[index][i])
		worse := slice.Value > row.Value
		if row.Min != nil && row.Max == nil {
			worse = slice.Value < row.Value
		}
		if !row.Value.Measured() || row.OK && !slice.OK || row.OK == slice.OK && worse {
			row.Value, row.Control = slice.Value, slice.Control
		}
		row.OK, row.Slices = row.OK && slice.OK, append(row.Slices, slice)
	}
	row.OK = row.OK && (row.Value.Measured() || slices.Contains(mayBeEmpty, row.Metric))
	return row
}

func (s *Summary) slice(plan *workload.Plan, row workload.Row, window workload.Window, c *cell) Slice {
	out := Slice{
		WindowS: window, Samples: c.N + c.Waits.count(), Count: c.Hits,
		FirstAttemptFailures: c.FirstFailed, RestartedStreams: c.Restarted,
	}
	switch row.Metric {
	case workload.AddedFirstP99, workload.TurnFirstP99, workload.AddedChunkP99, workload.RefusalP99, workload.RefetchP99:
		if out.Value = c.Waits.ms(0.99); row.IsRatioOfWaits() {
			out.Value /= s.Cells[plan.BaselineOf(row)][0].Waits.ms(0.99)
		}
	case workload.SlotReleaseP99:
		out.Value = c.Waits.ms(0.99) / 1000
	case workload.ErrorShare, workload.InterruptedShare, workload.AttemptsPerQuestion, workload.PrefillRatio,
		workload.TargetAttemptExposure, workload.TargetQuestionExposure:
		out.Value = ratio(c.Hits, c.N)
	case workload.GoodputOverCapacity:
		out.Value = ratio(c.Hits, float64(min(window[1], plan.DurationS)-window[0])*plan.Capacity())
		if row.BaselineS.Length() > 0 {
			out.Value = s.answerRate(window) / s.bestAnswerRate(row.BaselineS)
		}
	case workload.SealsToRevoked, workload.Redraws:
		out.Value = Value(c.Hits)
	case workload.MemoryRatio:
		out.Value = ratio(s.peakMemory(window), s.peakMemory(row.BaselineS))
	case workload.RolloutOverrun:
		out.Value = s.overrun(window)
	}

	if c.Control[0].count() > 0 {
		out.Control = &ControlP99{OneTrip: c.Control[0].ms(0.99), TwoTrips: c.Control[1].ms(0.99)}
	}
	if row.IsExposure() {
		const redrawBudget = 4
		var allowed int64
		if c.N > 0 {
			allowed = binomialQuantile(c.N+redrawBudget*c.Targets, row.FairShareMultiple*c.Fair/float64(c.N), row.Alpha)
		}
		overFleet := out.Value * ratio(plan.Scale.Nodes, plan.Adversary.Nodes)
		out.Allowed, out.OverFleetShare, out.OK = &allowed, &overFleet, c.Hits <= allowed
		return out
	}
	forgiven := (row.Metric == workload.ErrorShare || row.Metric == workload.InterruptedShare) && c.Hits <= 1
	tooHigh := row.Max != nil && out.Value > Value(*row.Max) && !forgiven
	tooLow := row.Min != nil && out.Value < Value(*row.Min)
	out.OK = !tooHigh && !tooLow
	if !out.OK {
		out.Slowest = c.Slowest
	}
	return out
}

// answerRate is how many answers ended in each second of a window.
func (s *Summary) answerRate(window workload.Window) Value {
	var ended, seconds int64
	for i, sec := range s.Seconds {
		if t := workload.Seconds(i); window[0] <= t && t < window[1] {
			ended, seconds = ended+sec.Ended, seconds+1
		}
	}
	return ratio(ended, seconds)
}

// bestAnswerRate is the greatest answerRate of any ten seconds in a window.
func (s *Summary) bestAnswerRate(window workload.Window) (best Value) {
	length := min(window.Length(), 10)
	for from := window[0]; from+length <= window[1]; from++ {
		if rate := s.answerRate(workload.Window{from, from + length}); rate > best {
			best = rate
		}
	}
	return best
}

// spentTokenBytes is the most that the three replicas together may keep in memory for a spent token.
const spentTokenBytes = 3 * 16

// peakMemory is the fabric's greatest memory in a window, less what spent tokens account for.
func (s *Summary) peakMemory(window workload.Window) int64 {
	var peak, asked int64
	for i, sec := range s.Seconds {
		asked += sec.Asked
		if t := workload.Seconds(i + 1); t <= window[0] || t > window[1] {
			continue
		}
		var total int64
		for role, samples := range s.Usage {
			switch role {
			case Generator:
			case "ledger":
				total += max(samples[i+1].Memory-asked*spentTokenBytes, 0)
			default:
				total += samples[i+1].Memory
			}
		}
		peak = max(peak, total)
	}
	return peak
}

// overrun is the longest that a rollout which began in the window ran past its time.
func (s *Summary) overrun(window workload.Window) Value {
	worst := noValue
	for _, e := range s.Events {
		planned := s.Workload.Events[e.Index]
		if planned.Do != workload.Rollout || !window.Contains(planned.AtS.Duration()) {
			continue
		}
		over := Value(max(e.Done-(planned.AtS+planned.OverS).Duration(), 0).Seconds())
		if e.Error != "" {
			over = infinite
		}
		if !worst.Measured() || over > worst {
			worst = over
		}
	}
	return worst
}

// binomialQuantile returns the least x for which Binomial(n, p) exceeds x with probability at most alpha.
func binomialQuantile(n int64, p, alpha float64) int64 {
	if p >= 1 {
		return n
	}
	lnFactorial := func(k int64) float64 { v, _ := math.Lgamma(float64(k + 1)); return v }
	tail := 0.0
	for x := n; x > 0 && p > 0; x-- {
		tail += math.Exp(lnFactorial(n) - lnFactorial(x) - lnFactorial(n-x) + float64(x)*math.Log(p) + float64(n-x)*math.Log1p(-p))
		if tail > alpha {
			return x
		}
	}
	return 0
}
