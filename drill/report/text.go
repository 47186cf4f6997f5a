package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Verdict is the report in one sentence.
func (r *Report) Verdict() string {
	verdict := "FAILED"
	if r.Passed {
		verdict = "PASSED"
	}
	return verdict + fmt.Sprintf(": %s at scale %s (%d nodes, %v questions/s)", r.Workload, r.Scale, r.Nodes, r.RateRPS)
}

// Text is the report on one screen.
func (r *Report) Text() string {
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	for _, fact := range r.Facts() {
		fmt.Fprintf(w, "%s\t%s\n", fact[0], fact[1])
	}
	fmt.Fprint(w, "\nadded wait, ms\tsamples\tp50\tp90\tp99\tp99.9\n")
	for _, c := range r.Classes() {
		fmt.Fprintf(w, "%s\t%d\t%v\t%v\t%v\t%v\n", c.Name, c.Samples, c.P50, c.P90, c.P99, c.P999)
	}
	fmt.Fprint(w, "\nstage of the wait, ms\tmean\tp50\tp90\tp99\tmean of the slowest 1%\n")
	for _, s := range r.Stages.Each {
		fmt.Fprintf(w, "%s\t%v\t%v\t%v\t%v\t%v\n", s.Name, s.Mean, s.P50, s.P90, s.P99, s.SlowestMean)
	}
	if len(r.Hosts) > 0 {
		const shown = 8
		fmt.Fprint(w, "\nhost, most stolen first\tbusy, %\twaiting for a core, %\tstolen, %\tpackets/s\n")
		for _, h := range r.Hosts[:min(len(r.Hosts), shown)] {
			fmt.Fprintf(w, "%s\t%v\t%v\t%v\t%v\n", h.Name, h.BusyPercent, h.QueuedPercent, h.StolenPercent, h.PacketsPerS)
		}
	}
	fmt.Fprintln(w)
	for _, row := range r.Rows {
		fmt.Fprintf(w, "%s\t%s\t%v\t%s\t%s\n", row.Mark(), row.Metric, row.Value, row.Bound(), row.Scope())
	}
	_ = w.Flush()
	fmt.Fprintln(&b)
	for _, line := range slices.Concat(r.Notes, r.Problems()) {
		fmt.Fprintln(&b, line)
	}
	return b.String() + r.Verdict() + "\n"
}

// Facts lists the headline figures, each with its label.
func (r *Report) Facts() [][2]string {
	promises := fmt.Sprintf("no violation in %d checks", len(r.Promises))
	if len(r.Violations) > 0 {
		promises = "BROKEN: " + listed(r.Promises, slices.Sorted(maps.Keys(r.Violations)))
	}
	facts := [][2]string{
		{"questions", fmt.Sprintf("%d: %s", r.Questions, largest(r.Results))},
		{"errors", largest(r.Errors)},
		{"failed attempts", largest(r.AttemptErrors)},
		{"redraws", fmt.Sprintf("%d, of which later turns paid %d", r.Redraws, r.LaterTurnsRedraws)},
		{"resumes", fmt.Sprintf("%d, and %d answers were interrupted", r.Resumes, r.InterruptedAnswers)},
		{"refetches", fmt.Sprintf("%d, of which %d failed", r.Refetches, r.RefetchesFailed)},
		{"refetch errors", largest(r.RefetchErrors)},
		{"promises", promises},
		{"fabric CPU, µs/answer", largest(r.FabricCPUUsPerAnswer)},
		{"other CPU, µs/answer", largest(r.OtherCPUUsPerAnswer)},
		{"tokens/answer", fmt.Sprintf("%v burnt, %v issued", r.TokensPerAnswer, r.TokensIssuedPerAnswer)},
		{"warm dials with a ticket", r.WarmTicketShare.String()},
		{"bytes/refetch", r.BytesPerRefetch.String()},
		{"generator late, p99", r.lateness()},
	}
	return slices.DeleteFunc(facts, func(f [2]string) bool { return f[1] == "" })
}

// Problems lists what fails the run, rows aside.
func (r *Report) Problems() []string {
	var lines []string
	for _, promise := range slices.Sorted(maps.Keys(r.Violations)) {
		for _, example := range r.Violations[promise] {
			lines = append(lines, promise+": "+example)
		}
	}
	return append(lines, r.Troubles...)
}

// A Class is a group of waits with its name.
type Class struct {
	Name string
	Spread
}

// Classes lists the waits by class of question, the delay of chunks, and the control's waits.
func (r *Report) Classes() []Class {
	var classes []Class
	for _, name := range slices.Sorted(maps.Keys(r.AddedFirstMs)) {
		classes = append(classes, Class{name, r.AddedFirstMs[name]})
	}
	return append(classes, Class{"each chunk", r.AddedChunkMs},
		Class{"control, one trip", r.ControlMs["one_trip"]}, Class{"control, two trips", r.ControlMs["two_trips"]})
}

// largest lists a map's entries from the greatest down, as far as a line or two allows.
func largest[V cmp.Ordered](m map[string]V) string {
	keys := slices.SortedFunc(maps.Keys(m), func(a, b string) int { return cmp.Or(cmp.Compare(m[b], m[a]), cmp.Compare(a, b)) })
	const width = 150
	for n := len(keys); ; n-- {
		if text := listed(m, keys[:n]); len(text) <= width && n == len(keys) {
			return text
		} else if len(text) <= width {
			return fmt.Sprintf("%s and %d more", text, len(keys)-n)
		}
	}
}

func listed[V any](m map[string]V, keys []string) string {
	var items []string
	for _, k := range keys {
		items = append(items, fmt.Sprintf("%s %v", k, m[k]))
	}
	return strings.Join(items, ", ")
}

// Mark is "ok", "FAIL", or "miss" for a stretch goal.
func (r Row) Mark() string {
	switch {
	case r.OK:
		return "ok"
	case r.BeyondBrief:
		return "miss"
	}
	return "FAIL"
}

// Bound says what the row allows.
func (r Row) Bound() string {
	var bounds []string
	if r.Min != nil {
		bounds = append(bounds, fmt.Sprint("min ", *r.Min))
	}
	if r.Max != nil {
		bounds = append(bounds, fmt.Sprint("max ", *r.Max))
	}
	if r.IsExposure() {
		bounds = append(bounds, fmt.Sprint(r.FairShareMultiple, " × fair"))
	}
	return strings.Join(bounds, ", ")
}

// Scope says which questions the row covers, in which slices it failed, and what the control took.
func (r Row) Scope() string {
	parts := []string{fmt.Sprintf("%v-%v s", r.WindowS[0], r.WindowS[1])}
	if r.EachS > 0 {
		parts[0] += fmt.Sprintf(" by %v", r.EachS)
	}
	parts = append(parts, r.Only.State, strings.Join(r.Only.Kinds, "+"), r.Only.Link)
	if r.Only.Answered {
		parts = append(parts, "answered")
	}
	if r.Only.Turn != "" {
		parts = append(parts, r.Only.Turn+" turns")
	}
	if r.Only.Targeted != nil {
		parts = append(parts, map[bool]string{true: "targets", false: "others than targets"}[*r.Only.Targeted])
	}
	if r.BeyondBrief {
		parts = append(parts, "stretch goal")
	}
	if failed := slices.IndexFunc(r.Slices, func(s Slice) bool { return !s.OK }); failed >= 0 && len(r.Slices) > 1 {
		parts = append(parts, fmt.Sprintf("first fails at %v s", r.Slices[failed].WindowS[0]))
	}
	if r.Control != nil {
		parts = append(parts, fmt.Sprintf("control %v and %v", r.Control.OneTrip, r.Control.TwoTrips))
	}
	return strings.Join(slices.DeleteFunc(parts, func(s string) bool { return s == "" }), ", ")
}

// lateness tells of light phones too, if there were any.
func (r *Report) lateness() string {
	text := r.GeneratorLateP99Ms.String() + " ms"
	if r.LightLateP99Ms.Measured() {
		text += ", and " + r.LightLateP99Ms.String() + " ms for light phones"
	}
	return text
}
