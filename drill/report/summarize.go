package report

import (
	"math"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
)

// Summarize reduces one history, which is the named part of a run that has the expected parts.
// It leaves Promises for a checker to fill in.
func Summarize(plan *workload.Plan, h record.History, part string, expected []string) (*Summary, error) {
	z := summarizer{
		Summary: &Summary{
			Version: summaryVersion, Workload: plan.Workload, Scale: plan.ScaleName, Parts: []string{part}, Expected: expected,
			Counts: counts[string]{}, Results: counts[string]{}, Errors: counts[string]{}, Retries: counts[string]{}, Bad: counts[string]{},
			RefetchErrors: counts[string]{}, Waits: map[string]*histogram{}, Usage: map[string][]usage{},
			Seconds: make([]second, int(math.Ceil(float64(plan.DurationS)))),
		},
		plan:     plan,
		scored:   workload.Window{0, plan.DurationS},
		sampled:  workload.Window{0, workload.Seconds(math.Ceil(float64(plan.DurationS)))},
		revoked:  map[[32]byte]time.Duration{},
		vanished: map[record.ID]*vanished{},
		targets:  map[target]bool{},
		prefills: map[record.ID]*prefill{},
		unopened: map[record.ID]journey{},
	}
	for _, row := range plan.Pass {
		z.Cells = append(z.Cells, make([]cell, len(row.Slices())))
	}
	for r, err := range h.Records() {
		if err != nil {
			return nil, err
		}
		z.add(r)
	}
	for _, v := range z.vanished {
		if v.freed > v.End {
			z.eachCell(v.Question, func(row workload.Row, c *cell) {
				if row.Metric == workload.SlotReleaseP99 {
					c.Waits.add(v.freed - v.End)
				}
			})
		}
	}
	if own := z.Usage[Generator]; z.Counts[askedLightly] > 0 && len(own) > 0 {
		z.Counts[lightCPU], z.Counts[completedLightly] = int64(own[len(own)-1].CPU-own[0].CPU), z.Counts[completed]
	}
	return z.Summary, nil
}

type summarizer struct {
	*Summary
	plan        *workload.Plan
	scored      workload.Window // by arrival
	sampled     workload.Window // over which costs are measured
	compromised []uint32
	revoked     map[[32]byte]time.Duration // by measurement, since when
	vanished    map[record.ID]*vanished
	targets     map[target]bool
	prefills    map[record.ID]*prefill
	unopened    map[record.ID]journey // timed answers whose node's note is yet to come
}

// A prefill is a question that counts in some slices of prefill_ratio, once a node's note says that it was read.
type prefill struct {
	cells []*cell
	// newBytes is zero once it has been counted, since to read the question again only raises the ratio.
	newBytes int
}

type vanished struct {
	*record.Question
	freed time.Duration // when its last slot was
}

type target struct {
	cell   *cell
	device uint64
}

func (z *summarizer) add(r record.Record) {
	switch r := r.(type) {
	case *record.Run:
		z.Start, z.compromised = r.Start, r.Compromised
	case *record.Question:
		z.question(r)
	case *record.Opened:
		if z.sampled.Contains(r.At) {
			z.Counts[inferenceCPU] += int64(r.InferenceCPU)
			z.Counts[notesCPU] += int64(r.DrillCPU)
		}
		if v := z.vanished[r.Question]; v != nil {
			v.freed = r.At + r.Service
		}
		if j, ok := z.unopened[r.Question]; ok && j.token == r.Token {
			z.Stages.add(j, r.At)
			delete(z.unopened, r.Question)
		}
		if p := z.prefills[r.Question]; p != nil {
			for _, c := range p.cells {
				c.N, c.Hits = c.N+int64(p.newBytes), c.Hits+int64(r.ReadBytes)
			}
			p.newBytes = 0
		}
	case *record.Released:
		if v := z.vanished[r.Question]; v != nil {
			v.freed = r.At
		}
	case *record.Release:
		for _, e := range z.plan.Events {
			if e.Do == workload.Revoke && e.Release == r.Name {
				z.revoked[r.Measurement] = e.AtS.Duration()
			}
		}
	case *record.Refetch:
		z.refetch(r)
	case *record.Issued:
		if z.sampled.Contains(r.At) {
			z.Counts[tokensIssued] += int64(r.Tokens)
		}
	case *record.Usage:
		// A sample stands until the next, so that a role's CPU time never seems to fall.
		samples := z.role(r.Role)
		for i := max(r.Second, 0); i < len(samples); i++ {
			samples[i] = usage{r.CPU, r.Memory}
		}
	case *record.Control:
		z.control(r)
	case *record.Host:
		z.Hosts = append(z.Hosts, *r)
	case *record.Event:
		z.Events = append(z.Events, *r)
	case *record.Trouble:
		z.Troubles = append(z.Troubles, r.What)
	}
}

func (z *summarizer) refetch(r *record.Refetch) {
	wait := never
	if r.Error != "" {
		z.RefetchErrors[r.Error]++
	} else {
		wait = r.Wait
		z.Counts[refetches]++
		z.Counts[refetchBytes] += int64(r.Bytes)
	}
	for i, row := range z.plan.Pass {
		if c := z.cell(i, r.At); c != nil && row.Metric == workload.RefetchP99 {
			c.Waits.add(wait)
		}
	}
}

func (z *summarizer) control(r *record.Control) {
	if r.Trips < 1 || r.Trips > len(z.Control) || !z.scored.Contains(r.At) {
		return
	}
	wait := r.Wait
	if r.Failed {
		wait = never
	}
	z.Control[r.Trips-1].add(wait)
	for i, row := range z.plan.Pass {
		if c := z.cell(i, r.At); c != nil && (row.Metric == workload.AddedFirstP99 || row.Metric == workload.TurnFirstP99) {
			c.Control[r.Trips-1].add(wait)
		}
	}
}

// cell returns the slice of the given row in which an arrival falls, if any.
func (z *summarizer) cell(row int, at time.Duration) *cell {
	r, cells := &z.plan.Pass[row], z.Cells[row]
	switch {
	case !r.WindowS.Contains(at):
		return nil
	case r.EachS == 0:
		return &cells[0]
	}
	return &cells[min(int((at-r.WindowS[0].Duration())/r.EachS.Duration()), len(cells)-1)]
}

func (z *summarizer) eachCell(q *record.Question, do func(workload.Row, *cell)) {
	traits := workload.Traits{
		State: q.State, Kind: z.plan.Kinds[q.Kind].Name, Link: z.plan.Clients.Links[q.Link].Name, Targeted: q.Targeted, Turn: q.Turn,
		Answered: q.Result == record.Answered,
	}
	for i, row := range z.plan.Pass {
		if c := z.cell(i, q.At); c != nil && row.Only.Matches(traits) {
			do(row, c)
		}
	}
}

func (z *summarizer) question(q *record.Question) {
	// An answer that is wrong counts whenever it came, and whoever asked.
	if q.Result >= record.Wrong || q.Purpose == record.Ordinary && z.scored.Contains(q.At) {
		z.Results[q.Result.String()]++
	}
	if q.Purpose == record.Ordinary && q.Result == record.Answered && z.sampled.Contains(q.End) {
		z.Counts[completed]++
	}
	if q.Purpose == record.Ordinary && q.Result == record.Answered && z.scored.Contains(q.End) {
		z.Seconds[int(q.End/time.Second)].Ended++
	}
	if !z.scored.Contains(q.At) {
		return
	}
	if q.Purpose != record.Ordinary {
		fate := q.Result.String()
		if q.Result == record.Failed {
			fate = q.Error
		}
		z.Bad[q.Purpose.String()+"/"+fate]++
		return
	}
	if q.Light {
		z.Counts[askedLightly]++
		z.LightLate.add(q.Late)
	} else {
		z.Late.add(q.Late)
	}
	z.Counts[tokensBurnt] += int64(distinct(q.Attempts, func(a record.Attempt) [32]byte { return a.Token }))
	for _, d := range q.Draws {
		z.Counts[redraws] += one(d.Paid)
		z.Counts[laterRedraws] += one(d.Paid && q.Turn > 0)
	}
	if q.Result == record.Vanished {
		z.vanished[q.ID] = &vanished{Question: q}
	}
	o := outcomeOf(q)
	z.eachCell(q, func(row workload.Row, c *cell) { z.measure(row.Metric, c, q, o) })
	sec := &z.Seconds[int(q.At/time.Second)]
	sec.Asked++
	if !o.scored {
		return
	}

	z.Counts[firstFailed] += o.firstFailed
	z.Counts[restarted] += o.restarted
	z.Counts[interrupted] += one(q.Interrupted)
	if q.State == workload.Warm && !q.Connected && !q.Light {
		z.Counts[warmDialled]++
		z.Counts[warmDialledWithTicket] += one(q.Ticket)
	}
	z.Counts[resumes] += int64(q.Resumes)
	sec.Failed, sec.Retried = sec.Failed+o.failed, sec.Retried+o.firstFailed
	if o.failed > 0 {
		z.Errors[q.Error]++
	}
	for _, a := range q.Attempts {
		if a.Error != "" {
			z.Retries[a.Error]++
		}
	}
	if !q.Targeted && (o.timed || o.failed > 0) {
		z.keepExample(q)
	}
	if !o.timed {
		return
	}
	for _, class := range z.classes(q) {
		z.class(class).add(o.wait)
	}
	if !q.Targeted {
		sec.Waits.add(o.wait)
		if j, ok := journeyOf(q); ok {
			z.unopened[q.ID] = j
		}
	}
	for _, d := range o.chunks {
		z.Chunks.add(d)
		sec.Chunks.add(d)
	}
}

// An outcome is how a question counts in the metrics. Its counts are 0 or 1.
type outcome struct {
	scored, timed                  bool            // it counts in errors, and in waits too
	chunks                         []time.Duration // those that count
	wait                           time.Duration
	failed, firstFailed, restarted int64
}

func outcomeOf(q *record.Question) outcome {
	o := outcome{
		scored:      q.Habit.Scored(),
		timed:       q.Habit.Scored() && !q.Light,
		wait:        q.AddedFirst,
		failed:      one(q.Result != record.Answered),
		firstFailed: one(len(q.Attempts) == 0 || q.Attempts[0].Error != ""),
		restarted:   one(q.Restarts > 0),
	}
	if o.failed > 0 {
		o.wait = never
	}
	if o.timed && q.Habit == workload.Patient {
		o.chunks = q.Chunks
	}
	return o
}

func one(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func distinct[T any, K comparable](items []T, key func(T) K) int {
	n := 0
	for i, item := range items {
		if !slices.ContainsFunc(items[:i], func(o T) bool { return key(o) == key(item) }) {
			n++
		}
	}
	return n
}

// allQuestions is the class of every scored question that is not a target's.
const allQuestions = "all"

// classes names the groups whose waits the report gives whatever the pass rows ask.
func (z *summarizer) classes(q *record.Question) []string {
	if q.Targeted {
		return []string{"targeted"}
	}
	state := [...]string{"warm", "stale", "first contact"}[q.State]
	if q.Turn > 0 {
		state = "later turn"
	}
	switch {
	case q.Prepared:
		state += ", prepared"
	case q.State == workload.Warm && q.NewConnection:
		state += ", new connection"
	}
	classes := []string{allQuestions, state}
	if len(z.plan.Kinds) > 1 {
		classes = append(classes, "kind "+z.plan.Kinds[q.Kind].Name)
	}
	if len(z.plan.Clients.Links) > 1 {
		classes = append(classes, "link "+z.plan.Clients.Links[q.Link].Name)
	}
	return classes
}

// measure adds a question to a cell of the given metric.
func (z *summarizer) measure(metric workload.Metric, c *cell, q *record.Question, o outcome) {
	switch metric {
	case workload.GoodputOverCapacity:
		c.Hits += 1 - o.failed
	case workload.PrefillRatio:
		if z.prefills[q.ID] == nil {
			z.prefills[q.ID] = &prefill{newBytes: q.NewBytes}
		}
		z.prefills[q.ID].cells = append(z.prefills[q.ID].cells, c)
	case workload.Redraws:
		for _, d := range q.Draws {
			c.Hits += one(d.Paid)
		}
	case workload.SealsToRevoked:
		for _, a := range q.Attempts {
			since, revoked := z.revoked[a.Measurement]
			c.Hits += one(revoked && a.At >= since)
		}
	case workload.TargetAttemptExposure, workload.TargetQuestionExposure:
		if q.Targeted && q.Error != record.Shed { // one that was never asked must not raise the bound
			z.expose(metric, c, q)
		}
	}
	if !o.scored {
		return
	}
	switch metric {
	case workload.AddedFirstP99, workload.TurnFirstP99:
		if metric == workload.TurnFirstP99 && o.failed == 0 {
			o.wait = q.TurnFirst
		}
		if o.timed {
			c.Waits.add(o.wait)
			z.offer(&c.Slowest, q, min(o.wait, q.End-q.At))
		}
	case workload.AddedChunkP99:
		for _, d := range o.chunks {
			c.Waits.add(d)
		}
	case workload.ErrorShare:
		c.N, c.Hits = c.N+1, c.Hits+o.failed
		c.FirstFailed, c.Restarted = c.FirstFailed+o.firstFailed, c.Restarted+o.restarted
	case workload.InterruptedShare:
		c.N, c.Hits = c.N+1, c.Hits+one(q.Interrupted)
	case workload.AttemptsPerQuestion:
		c.N, c.Hits = c.N+1, c.Hits+int64(len(q.Attempts))
	case workload.RefusalP99:
		if o.timed && o.failed > 0 {
			c.Waits.add(q.End - q.At)
		}
	}
}

// leastLiveShare bounds the N of a fair share k/N, whatever a manifest says.
const leastLiveShare = 0.6

func (z *summarizer) expose(metric workload.Metric, c *cell, q *record.Question) {
	fleet := z.plan.Scale.Nodes
	fair := func(live int) float64 {
		return float64(len(z.compromised)) / max(float64(live), leastLiveShare*float64(fleet))
	}
	// Resends to a seat count once, but a seat that is drawn again counts again.
	var exposed int64
	for _, seat := range z.compromised {
		if slices.ContainsFunc(q.Attempts, func(a record.Attempt) bool { return a.Seat == seat }) {
			var drawn, remembered int64
			for _, d := range q.Draws {
				drawn += one(d.Seat == seat && !d.Remembered)
				remembered += one(d.Seat == seat && d.Remembered)
			}
			exposed += max(drawn, one(remembered == 0))
		}
	}
	if metric == workload.TargetAttemptExposure {
		for _, d := range q.Draws {
			if !d.Remembered {
				c.N, c.Fair = c.N+1, c.Fair+fair(d.LiveSeats)
			}
		}
		c.Hits += exposed
		return
	}
	live := fleet
	if len(q.Draws) > 0 {
		live = q.Draws[0].LiveSeats
	}
	reached := slices.ContainsFunc(q.Attempts, func(a record.Attempt) bool { return slices.Contains(z.compromised, a.Seat) })
	c.N, c.Hits, c.Fair = c.N+1, c.Hits+one(reached), c.Fair+fair(live)
	if t := (target{c, q.Device}); !z.targets[t] {
		z.targets[t] = true
		c.Targets++
	}
}
