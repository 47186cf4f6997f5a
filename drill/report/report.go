package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/drill/check"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
)

// Generator is the role under which the drill's own processes record their CPU time.
// It is no part of the fabric.
const Generator = "generator"

// ModelServers is the role of the mocks that nodes front. Their CPU time is inference, and is also in that of the nodes.
const ModelServers = "model_server"

// Version is the version of the report's JSON.
const Version = 1

// punctual is the lateness beyond which the latency rows measure the generator too.
const punctual Value = 2

// A Report is the verdict on one run. The package comment explains its fields.
type Report struct {
	Version  int       `json:"version"`
	Workload string    `json:"workload"`
	Scale    string    `json:"scale"`
	Nodes    int       `json:"nodes"`
	RateRPS  float64   `json:"base_rate_rps"`
	Start    time.Time `json:"start"`
	Passed   bool      `json:"passed"`

	Questions            int64            `json:"questions"`
	Answered             int64            `json:"answered"`
	Results              map[string]int64 `json:"results"`
	Errors               map[string]int64 `json:"errors"`
	AttemptErrors        map[string]int64 `json:"attempt_errors"`
	FirstAttemptFailures int64            `json:"first_attempt_failures"`
	RestartedStreams     int64            `json:"restarted_streams"`
	InterruptedAnswers   int64            `json:"interrupted_answers"`
	Resumes              int64            `json:"resumes"`
	Redraws              int64            `json:"redraws"`
	LaterTurnsRedraws    int64            `json:"later_turns_redraws"`
	AskedByLightPhones   int64            `json:"asked_by_light_phones"`
	BadRequests          map[string]int64 `json:"bad_requests"`
	Refetches            int64            `json:"refetches"`
	RefetchesFailed      int64            `json:"refetches_failed"`
	RefetchErrors        map[string]int64 `json:"refetch_errors"`

	Promises   map[string]int      `json:"promises"`
	Violations map[string][]string `json:"violations,omitempty"`
	Rows       []Row               `json:"rows"`

	AddedFirstMs map[string]Spread `json:"added_first_ms"`
	AddedChunkMs Spread            `json:"added_chunk_ms"`
	ControlMs    map[string]Spread `json:"control_ms"`
	Stages       Stages            `json:"stages"`
	Hosts        []Host            `json:"hosts"`

	FabricCPUUsPerAnswer  map[string]Value `json:"fabric_cpu_us_per_answer"`
	OtherCPUUsPerAnswer   map[string]Value `json:"other_cpu_us_per_answer"`
	PeakMemoryBytes       map[string]int64 `json:"peak_memory_bytes"`
	BytesPerRefetch       Value            `json:"bytes_per_refetch"`
	TokensPerAnswer       Value            `json:"tokens_per_answer"`
	TokensIssuedPerAnswer Value            `json:"tokens_issued_per_answer"`
	WarmTicketShare       Value            `json:"warm_ticket_share"`
	GeneratorLateP99Ms    Value            `json:"generator_late_p99_ms"`
	LightLateP99Ms        Value            `json:"light_late_p99_ms"`

	Slowest  []Example `json:"slowest"`
	Failures []Example `json:"failures,omitempty"`

	Events   []Event  `json:"events"`
	Troubles []string `json:"troubles,omitempty"`
	Notes    []string `json:"notes,omitempty"`

	summary *Summary
}

// A Spread describes a set of waits.
type Spread struct {
	Samples int64 `json:"samples"`
	P50     Value `json:"p50"`
	P90     Value `json:"p90"`
	P99     Value `json:"p99"`
	P999    Value `json:"p99.9"`
}

func (h *histogram) spread() Spread {
	return Spread{h.count(), h.ms(0.5), h.ms(0.9), h.ms(0.99), h.ms(0.999)}
}

// A Host is how hard one computer worked in the scored time.
type Host struct {
	Name          string `json:"name"`
	Roles         string `json:"roles"`
	BusyPercent   Value  `json:"busy_percent"`
	KernelPercent Value  `json:"kernel_percent"` // a part of the busy time
	DiskPercent   Value  `json:"disk_percent"`   // idle, and waiting for a disk
	QueuedPercent Value  `json:"queued_percent"` // the time in which some thread waited for a core
	StolenPercent Value  `json:"stolen_percent"` // the time for which its hypervisor ran something else
	PacketsPerS   Value  `json:"packets_per_s"`
}

// An Event is one of the workload's events, as it happened.
type Event struct {
	What   string  `json:"what"`
	AtS    float64 `json:"at_s"`
	DoneS  float64 `json:"done_s"`
	Target string  `json:"target,omitempty"`
	Error  string  `json:"error,omitempty"`
}

// Report judges the run.
func (s *Summary) Report() (*Report, error) {
	plan, err := s.Workload.At(s.Scale)
	if err != nil {
		return nil, err
	}
	answered := s.Results[record.Answered.String()]
	r := &Report{
		Version: Version, Workload: plan.Name, Scale: s.Scale, Nodes: plan.Scale.Nodes, RateRPS: plan.Scale.BaseRateRPS, Start: s.Start,
		Answered: answered, Results: s.Results, Errors: s.Errors, AttemptErrors: s.Retries, BadRequests: s.Bad,
		FirstAttemptFailures: s.Counts[firstFailed], RestartedStreams: s.Counts[restarted],
		InterruptedAnswers: s.Counts[interrupted], Resumes: s.Counts[resumes], AskedByLightPhones: s.Counts[askedLightly],
		Redraws: s.Counts[redraws], LaterTurnsRedraws: s.Counts[laterRedraws],
		ControlMs:    map[string]Spread{"one_trip": s.Control[0].spread(), "two_trips": s.Control[1].spread()},
		AddedFirstMs: map[string]Spread{}, AddedChunkMs: s.Chunks.spread(), Stages: s.Stages.report(),
		BytesPerRefetch:       ratio(s.Counts[refetchBytes], s.Counts[refetches]),
		TokensPerAnswer:       ratio(s.Counts[tokensBurnt], answered),
		TokensIssuedPerAnswer: ratio(s.Counts[tokensIssued], s.Counts[completed]),
		WarmTicketShare:       ratio(s.Counts[warmDialledWithTicket], s.Counts[warmDialled]),
		GeneratorLateP99Ms:    s.Late.ms(0.99),
		LightLateP99Ms:        s.LightLate.ms(0.99),
		Rows:                  []Row{}, Events: []Event{},
		Slowest: s.Slowest, Failures: s.Failures,
		Troubles: slices.Clone(s.Troubles),
		summary:  s,
	}
	for _, sec := range s.Seconds {
		r.Questions += sec.Asked
	}
	for _, n := range s.RefetchErrors {
		r.RefetchesFailed += n
	}
	r.Refetches, r.RefetchErrors = s.Counts[refetches]+r.RefetchesFailed, s.RefetchErrors
	for class, h := range s.Waits {
		r.AddedFirstMs[class] = h.spread()
	}
	for i := range plan.Pass {
		r.Rows = append(r.Rows, s.row(plan, i))
	}
	r.addUsage()
	r.addHosts()
	r.addEvents()
	r.addPromises()
	r.addTroubles()
	if r.LightLateP99Ms > lightPunctual {
		r.Notes = append(r.Notes, fmt.Sprintf("Light phones were %v ms late at p99, so the servers met smoother load than the workload's.", r.LightLateP99Ms))
	}
	if r.GeneratorLateP99Ms > punctual {
		r.Notes = append(r.Notes, fmt.Sprintf("The generator was %v ms late at p99, so the latency rows measure the generator too.", r.GeneratorLateP99Ms))
	}
	if r.AskedByLightPhones > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("Light phones asked %d of the %d questions. Errors count over all, and waits over the other %d, which used the real client.",
			r.AskedByLightPhones, r.Questions, r.Questions-r.AskedByLightPhones))
	}
	r.Passed = len(r.Troubles) == 0 && len(r.Violations) == 0 &&
		!slices.ContainsFunc(r.Rows, func(row Row) bool { return !row.OK && !row.BeyondBrief })
	return r, nil
}

func (r *Report) addUsage() {
	s := r.summary
	perAnswer := func(d time.Duration) Value { return ratio(d, s.Counts[completed]) / Value(time.Microsecond) }
	inference, notes := time.Duration(s.Counts[inferenceCPU]), time.Duration(s.Counts[notesCPU])
	if mocks := s.Usage[ModelServers]; mocks != nil {
		inference += mocks[len(mocks)-1].CPU - mocks[0].CPU
	}
	r.FabricCPUUsPerAnswer, r.PeakMemoryBytes = map[string]Value{}, map[string]int64{}
	r.OtherCPUUsPerAnswer = map[string]Value{"inference": perAnswer(inference), "node_notes": perAnswer(notes)}
	if n := s.Counts[completedLightly]; n > 0 {
		r.OtherCPUUsPerAnswer["light_phone"] = ratio(s.Counts[lightCPU], n) / Value(time.Microsecond)
	}
	var total time.Duration
	for role, samples := range s.Usage {
		cpu := samples[len(samples)-1].CPU - samples[0].CPU
		switch role {
		case Generator:
			r.OtherCPUUsPerAnswer[role] = perAnswer(cpu)
			continue
		case ModelServers:
			continue
		case "node":
			cpu -= inference + notes
		}
		total += cpu
		r.FabricCPUUsPerAnswer[role] = perAnswer(cpu)
		r.PeakMemoryBytes[role] = slices.MaxFunc(samples, func(a, b usage) int { return cmp.Compare(a.Memory, b.Memory) }).Memory
	}
	r.FabricCPUUsPerAnswer["total"] = perAnswer(total)
}

// addHosts lists the hosts, those that lost most time to their hypervisor first.
func (r *Report) addHosts() {
	for _, h := range r.summary.Hosts {
		r.Hosts = append(r.Hosts, Host{
			Name: h.Name, BusyPercent: 100 * ratio(h.Total-h.Idle-h.Stolen, h.Total), StolenPercent: 100 * ratio(h.Stolen, h.Total),
			Roles: h.Roles, KernelPercent: 100 * ratio(h.Kernel, h.Total), DiskPercent: 100 * ratio(h.Disk, h.Total), QueuedPercent: 100 * ratio(h.Queued, h.Span),
			PacketsPerS: ratio(h.Packets, h.Span.Seconds()),
		})
	}
	slices.SortFunc(r.Hosts, func(a, b Host) int {
		return cmp.Or(cmp.Compare(b.StolenPercent, a.StolenPercent), cmp.Compare(a.Name, b.Name))
	})
}

func (r *Report) addEvents() {
	s := r.summary
	slices.SortStableFunc(s.Events, func(a, b record.Event) int { return cmp.Compare(a.Index, b.Index) })
	happened := map[int]bool{}
	for _, e := range s.Events {
		what := s.Workload.Events[e.Index].String()
		r.Events = append(r.Events, Event{what, e.At.Seconds(), e.Done.Seconds(), e.Target, e.Error})
		if happened[e.Index] = true; e.Error != "" {
			r.Troubles = append(r.Troubles, fmt.Sprintf("%s at %.0f s: %s", what, e.At.Seconds(), e.Error))
		}
	}
	for i, e := range s.Workload.Events {
		if !happened[i] {
			r.Troubles = append(r.Troubles, fmt.Sprintf("%s at %v s did not happen", e, e.AtS))
		}
	}
}

func (r *Report) addPromises() {
	found := maps.Clone(r.summary.Promises)
	if found == nil {
		r.Troubles = append(r.Troubles, "the promises were not checked")
		return
	}
	found.Add(check.Inconsistent, check.Agree(r.summary.Prefixes))
	r.Promises, r.Violations = map[string]int{}, map[string][]string{}
	for promise, f := range found {
		if r.Promises[promise] = f.Violations; f.Violations > 0 {
			r.Violations[promise] = f.Examples
		}
	}
}

func (r *Report) addTroubles() {
	s := r.summary
	if missing := slices.DeleteFunc(slices.Clone(s.Expected), func(p string) bool { return slices.Contains(s.Parts, p) }); len(missing) > 0 {
		r.Troubles = append(r.Troubles, "parts of the run are missing: "+strings.Join(missing, ", "))
	}
	replays := slices.ContainsFunc(s.Workload.Events, func(e workload.Event) bool { return e.Do == workload.ReplayAccepted })
	if replays && !slices.ContainsFunc(slices.Collect(maps.Keys(s.Bad)), func(fate string) bool { return strings.HasPrefix(fate, record.ReplayedToken.String()) }) {
		r.Troubles = append(r.Troubles, "replay_accepted found no token to replay")
	}
	// The servers were spared that load, and a row may allow errors or not cover its time.
	shed := s.Errors[record.Shed] + s.RefetchErrors[record.Shed]
	for fate, n := range s.Bad {
		if strings.HasSuffix(fate, record.Shed) {
			shed += n
		}
	}
	if shed > 0 {
		r.Troubles = append(r.Troubles, fmt.Sprintf("the generator ran out of CPU, memory or files, and never asked %d questions", shed))
	}
	if r.Answered == 0 {
		r.Troubles = append(r.Troubles, "no question was answered")
	}
}

// Save writes the report as JSON to path, and as a page beside it, whose path it returns.
func (r *Report) Save(path string) (page string, err error) {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return "", err
	}
	if err := os.WriteFile(path, append(data, '\n'), 0o644); err != nil {
		return "", err
	}
	page = strings.TrimSuffix(path, ".json") + ".html"
	if data, err = r.HTML(); err != nil {
		return "", err
	}
	return page, os.WriteFile(page, data, 0o644)
}

// lightPunctual is the lateness of light phones, in milliseconds, beyond which the report mentions it.
const lightPunctual = 100
