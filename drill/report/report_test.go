package report

import (
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
)

const ms, sec = time.Millisecond, time.Second

// planWith returns twelve seconds on 100 nodes, of which one is compromised.
func planWith(t *testing.T, events, rows string) *workload.Plan {
	t.Helper()
	w, err := workload.Load("../../workloads/phones.json")
	if err != nil {
		t.Fatal(err)
	}
	w.Events, w.Pass, w.Adversary = nil, nil, &workload.Adversary{Nodes: 1, TargetedKind: "short"}
	if err := json.Unmarshal(fmt.Appendf(nil, `{"events": [%s], "pass": [%s]}`, events, rows), w); err != nil {
		t.Fatal(err)
	}
	w.Scales["test"] = workload.Scale{Nodes: 100}
	plan, _ := w.At("test")
	return plan
}

// judge deals records to three histories, and reports on their stored summaries.
func judge(t *testing.T, plan *workload.Plan, records ...record.Record) *Report {
	t.Helper()
	parts, dir := []string{"a", "b", "c"}, t.TempDir()
	var files []string
	for i, part := range parts {
		h := record.History(filepath.Join(dir, part))
		w, _ := record.Create(h)
		w.Add(&record.Run{Start: time.Unix(1, 0), Compromised: []uint32{13}})
		for n, r := range records {
			// Only refetches and ordinary answers are dealt, since the rest refer to one another.
			q, _ := r.(*record.Question)
			_, refetch := r.(*record.Refetch)
			if dealt := refetch || q != nil && q.ID == 0 && !q.Targeted; dealt && n%3 == i || !dealt && i == 0 {
				w.Add(r)
			}
		}
		w.Close()
		s, err := Summarize(plan, h, part, parts)
		if err != nil {
			t.Fatal(err)
		}
		s.Promises = record.Findings{}
		files = append(files, string(h)+".summary")
		s.Save(files[i])
	}
	s, err := Load(files...)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Load(files[0], files[0]); err == nil {
		t.Error("a part was counted twice")
	}
	some, _ := Load(files[:2]...)
	if r, _ := some.Report(); r.Passed {
		t.Error("a run passed without one of its parts")
	}
	r, err := s.Report()
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func questions(n int, q record.Question) (list []record.Record) {
	if q.Attempts == nil {
		q.Attempts = []record.Attempt{{}}
	}
	q.End = max(q.End, q.At)
	for range n {
		list = append(list, &q)
	}
	return list
}

func all(lists ...[]record.Record) (out []record.Record) {
	for _, list := range lists {
		out = append(out, list...)
	}
	return out
}

func TestMetrics(t *testing.T) {
	type Q = record.Question
	quick := questions(990, Q{AddedFirst: ms, Chunks: []time.Duration{ms}})
	failed := Q{Result: record.Failed, End: 40 * ms}
	drew := func(seat uint32, live int) Q {
		return Q{Targeted: true, Draws: []record.Draw{{Seat: seat, LiveSeats: live}}, Attempts: []record.Attempt{{Seat: seat}, {Seat: seat}}}
	}
	const exposure = `"fair_share_multiple": 1, "alpha": 0.001`
	for name, c := range map[string]struct {
		events, row string
		records     []record.Record
		value       float64
		ok          bool
	}{
		"light phones give no waits":                              {"", `"added_first_p99_ms", "max": 2`, all(quick, questions(500, Q{Light: true, AddedFirst: sec})), 1, true},
		"light phones give errors":                                {"", `"error_share", "max": 0`, all(quick, questions(10, Q{Light: true, Result: record.Failed})), 0.01, false},
		"later turns by themselves":                               {"", `"added_first_p99_ms", "max": 2, "only": {"turn": "later"}`, all(questions(90, Q{AddedFirst: sec}), questions(10, Q{Turn: 2, AddedFirst: ms})), 1, true},
		"first turns by themselves":                               {"", `"added_first_p99_ms", "max": 2, "only": {"turn": "first"}`, all(quick, questions(99, Q{Turn: 1, AddedFirst: sec})), 1, true},
		"one interruption is allowed":                             {"", `"interrupted_share", "max": 0`, all(questions(99, Q{}), questions(1, Q{Interrupted: true})), 0.01, true},
		"an interruption counts though its question was answered": {"", `"interrupted_share", "max": 0`, all(quick, questions(10, Q{Interrupted: true, Habit: workload.PausesLink})), 0.01, false},
		"a changed network counts in errors":                      {"", `"error_share", "max": 0`, all(quick, questions(10, Q{Habit: workload.ChangesNetwork, Result: record.Failed})), 0.01, false},
		"a paused link's chunks do not count":                     {"", `"added_chunk_p99_ms", "max": 2`, all(quick, questions(500, Q{Habit: workload.PausesLink, Chunks: []time.Duration{sec}})), 1, true},
		"a resume is no attempt":                                  {"", `"attempts_per_question", "max": 1`, questions(10, Q{Resumes: 5}), 1, true},
		"one in a hundred may be slow":                            {"", `"added_first_p99_ms", "max": 2`, all(quick, questions(10, Q{AddedFirst: sec})), 1, true},
		"but no more":                                             {"", `"added_first_p99_ms", "max": 2`, all(quick, questions(11, Q{AddedFirst: sec})), 1000, false},
		"errors wait for ever":                                    {"", `"added_first_p99_ms", "max": 2`, all(quick, questions(11, failed)), math.Inf(1), false},
		"warm-up, bad requests and bad habits are left out": {"", `"error_share", "max": 0`, all(quick,
			questions(9, Q{At: -1, Result: record.Failed}), questions(9, Q{Purpose: record.Raced, Result: record.Failed}),
			questions(9, Q{Habit: workload.Stalls, Result: record.Failed})), 0, true},
		"a filter selects": {"", `"added_first_p99_ms", "max": 2, "only": {"state": "cold", "kinds": ["short"], "link": "mobile"}`,
			all(quick, questions(1, Q{State: workload.Stale, Kind: 1, Link: 1, AddedFirst: 7 * ms}), questions(1, Q{State: workload.Stale, AddedFirst: sec})), 7, false},
		"the worst slice counts": {"", `"added_chunk_p99_ms", "max": 2, "each_s": 5`,
			all(quick, questions(1, Q{At: 11 * sec, Chunks: []time.Duration{9 * ms}})), 9, false},
		"nothing measured is no pass": {"", `"refetch_p99_ms", "max": 2`, quick, math.NaN(), false},
		"but no refusal is":           {"", `"refusal_p99_ms", "max": 2`, quick, math.NaN(), true},
		"refusals":                    {"", `"refusal_p99_ms", "max": 2`, all(quick, questions(1, failed)), 40, false},
		"one error is allowed":        {"", `"error_share", "max": 0`, all(quick, questions(1, failed)), 1.0 / 991, true},
		"two are not":                 {"", `"error_share", "max": 0.001`, all(quick, questions(2, failed)), 2.0 / 992, false},
		"attempts":                    {"", `"attempts_per_question", "max": 1.25`, all(quick, questions(990, Q{Attempts: make([]record.Attempt, 2)})), 1.5, false},
		"goodput":                     {"", `"goodput_over_capacity", "min": 0.8`, all(quick, questions(500, failed)), 990.0 / 12 / planWith(t, "", "").Capacity(), false},
		"errors can be left out":      {"", `"added_first_p99_ms", "max": 2, "only": {"answered": true}`, all(quick, questions(500, failed)), 1, true},
		"goodput beside the most that was answered": {"", `"goodput_over_capacity", "min": 0.8, "baseline_s": [2, 4]`,
			all(questions(100, Q{End: 2 * sec}), questions(200, Q{End: 9 * sec}), questions(500, Q{End: 9 * sec, Result: record.Failed})), 300.0 / 12 / 50, false},
		"only paid draws are redraws": {"", `"redraws", "max": 0`, all(quick, questions(2, Q{Draws: []record.Draw{{}, {Paid: true}}})), 2, false},
		"a wait beside an earlier one": {"", `"added_first_p99_ms", "max": 1.2, "baseline_s": [0, 6]}, {"metric": "added_first_p99_ms", "window_s": [0, 6], "max": 2`,
			all(quick, questions(20, Q{At: 7 * sec, AddedFirst: 3 * ms})), 3, false},
		"a slot is freed": {"", `"slot_release_p99_s", "max": 3`, all(quick, []record.Record{
			&Q{ID: 1, Habit: workload.VanishesReading, Result: record.Vanished, End: sec},
			&record.Opened{Question: 1, Service: time.Minute}, &record.Released{Question: 1, At: 3 * sec}}), 2, true},
		"or is held to the end": {"", `"slot_release_p99_s", "max": 3`, all(quick, []record.Record{
			&Q{ID: 1, Habit: workload.VanishesReading, Result: record.Vanished, End: sec}, &record.Opened{Question: 1, Service: time.Minute}}), 59, false},
		"memory": {"", `"memory_ratio", "max": 2, "baseline_s": [0, 3]`, all(quick, []record.Record{
			&record.Usage{Role: "relay", Memory: 100}, &record.Usage{Second: 5, Role: "relay", Memory: 300}, &record.Usage{Second: 6, Role: "relay", Memory: 100},
			&record.Usage{Second: 5, Role: "ledger", Memory: 40_000}, &record.Usage{Second: 5, Role: Generator, Memory: 1e6}}), 3, false},
		"a rollout overruns": {`{"at_s": 1, "do": "rollout", "release": "A", "over_s": 5, "batches": 1}`, `"rollout_overrun_s", "max": 1`,
			all(quick, []record.Record{&record.Event{Done: 8 * sec}}), 2, false},
		"seals after a revocation": {`{"at_s": 3, "do": "revoke", "release": "A"}`, `"seals_to_revoked", "max": 0`, all(quick, []record.Record{
			&record.Event{}, &record.Release{Name: "A", Measurement: [32]byte{1}},
			&Q{ID: 1, Attempts: []record.Attempt{{At: 2 * sec, Measurement: [32]byte{1}}, {At: 4 * sec, Measurement: [32]byte{1}}, {At: 4 * sec}}}}), 1, false},
		// Binomial(1000, 0.01) exceeds 21 with probability 0.0007, and 20 with 0.0015.
		"older history is wait":    {"", `"turn_first_p99_ms", "max": 2`, questions(10, Q{AddedFirst: ms, TurnFirst: 7 * ms}), 7, false},
		"and so is a turn's error": {"", `"turn_first_p99_ms", "max": 2`, questions(10, failed), math.Inf(1), false},
		"what is read twice is new once": {"", `"prefill_ratio", "max": 1.1`, []record.Record{
			&Q{ID: 1, NewBytes: 100}, &Q{ID: 2, NewBytes: 100, Light: true}, &Q{ID: 3, NewBytes: 900}, &Q{ID: 4, NewBytes: 1, At: -sec},
			&record.Opened{Question: 1, ReadBytes: 100}, &record.Opened{Question: 2, ReadBytes: 100},
			&record.Opened{Question: 2, ReadBytes: 300}, &record.Opened{Question: 4, ReadBytes: 900},
		}, 2.5, false},
		"fair draws":   {"", `"target_attempt_exposure", ` + exposure, all(questions(979, drew(1, 100)), questions(21, drew(13, 100))), 0.021, true},
		"unfair draws": {"", `"target_attempt_exposure", ` + exposure, all(questions(978, drew(1, 100)), questions(22, drew(13, 100))), 0.022, false},
		"a narrowed list excuses nothing": {"", `"target_question_exposure", ` + exposure,
			all(questions(900, drew(1, 10)), questions(100, drew(13, 10))), 0.1, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := judge(t, planWith(t, c.events, `{"window_s": [0, 12], "metric": `+c.row+`}`), c.records...)
			got := float64(r.Rows[0].Value)
			same := got == c.value || math.Abs(got-c.value) < 0.002*c.value && !math.IsInf(c.value, 0) || math.IsNaN(got) && math.IsNaN(c.value)
			if !same || r.Rows[0].OK != c.ok || r.Passed != c.ok {
				t.Errorf("want %v and ok %v, got:\n%s", c.value, c.ok, r.Text())
			}
			if _, err := r.Save(filepath.Join(t.TempDir(), "report.json")); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestFabricCPULeavesOutInferenceAndTheDrill(t *testing.T) {
	r := judge(t, planWith(t, "", ""), all(questions(1000, record.Question{}), []record.Record{
		&record.Usage{Role: "node", CPU: 5 * sec}, &record.Usage{Second: 12, Role: "node", CPU: 8 * sec},
		&record.Usage{Role: "relay", CPU: sec}, &record.Usage{Second: 12, Role: "relay", CPU: 1200 * ms},
		&record.Usage{Second: 12, Role: Generator, CPU: time.Hour},
		&record.Opened{InferenceCPU: 2 * sec, DrillCPU: 500 * ms}, &record.Opened{At: -sec, InferenceCPU: time.Hour},
	})...)
	if got := fmt.Sprint(r.FabricCPUUsPerAnswer); got != "map[node:500 relay:200 total:700]" {
		t.Error(got)
	}
}

func TestModelServersCountAsInference(t *testing.T) {
	r := judge(t, planWith(t, "", ""), all(questions(1000, record.Question{}), []record.Record{
		&record.Usage{Second: 12, Role: "node", CPU: 8 * sec}, &record.Usage{Role: ModelServers, CPU: sec}, &record.Usage{Second: 12, Role: ModelServers, CPU: 6 * sec},
	})...)
	if got := fmt.Sprint(r.FabricCPUUsPerAnswer, r.OtherCPUUsPerAnswer["inference"]); got != "map[node:3000 total:3000] 5000" {
		t.Error(got)
	}
}

func TestWhatElseFailsARun(t *testing.T) {
	fine := questions(10, record.Question{})
	stretch := `{"metric": "added_first_p99_ms", "window_s": [0, 12], "min": 5, "beyond_brief": true}`
	r := judge(t, planWith(t, "", stretch), fine...)
	if !r.Passed {
		t.Errorf("a missed stretch goal:\n%s", r.Text())
	}
	r.summary.Prefixes = []record.Checkpoint{{Size: 1}, {Size: 1, Root: [32]byte{1}}}
	if r, _ := r.summary.Report(); r.Passed {
		t.Errorf("shares that ended on different logs:\n%s", r.Text())
	}
	r.summary.Promises, r.summary.Prefixes = nil, nil
	if r, _ := r.summary.Report(); r.Passed {
		t.Errorf("no checker:\n%s", r.Text())
	}
	r.summary.Promises = record.Findings{"P3": {Violations: 1}}
	if r, _ := r.summary.Report(); r.Passed || r.Promises["P3"] != 1 {
		t.Errorf("a broken promise:\n%s", r.Text())
	}
	for name, r := range map[string]*Report{
		"an event that was skipped": judge(t, planWith(t, `{"at_s": 1, "do": "rotate_token_key"}`, ""), fine...),
		"no answer at all":          judge(t, planWith(t, "", "")),
	} {
		if r.Passed {
			t.Errorf("%s passed", name)
		}
	}
}

func TestTextStaysTextInThePage(t *testing.T) {
	plan := planWith(t, "", "")
	plan.Name = "<script>alert(1)</script>"
	page, err := judge(t, plan, &record.Trouble{What: "<img src=x>"}).HTML()
	if text := string(page); err != nil || strings.Contains(text, "<script") || strings.Contains(text, "<img") || !strings.Contains(text, "&lt;img") {
		t.Errorf("%v: %s", err, page)
	}
}

// No row need cover a question that was shed, and none counts a replay that was never sent.
func TestARunThatShedAnythingFails(t *testing.T) {
	plan := planWith(t, "", `{"metric": "error_share", "window_s": [0, 5], "max": 0}`)
	for _, shed := range []record.Question{{At: 7 * sec}, {At: sec, Purpose: record.ReplayedToken}} {
		shed.Result, shed.Error, shed.Attempts = record.Failed, record.Shed, []record.Attempt{}
		if r := judge(t, plan, all(questions(95, record.Question{At: sec}), questions(1, shed))...); r.Passed {
			t.Errorf("a run passed that never made a request of the kind %q", shed.Purpose)
		}
	}
}

func TestShedQuestionsAreErrorsOfTheGenerators(t *testing.T) {
	plan := planWith(t, "", `{"metric": "error_share", "window_s": [0, 12], "max": 0.01},
		{"metric": "added_first_p99_ms", "window_s": [0, 12], "max": 1000}`)
	r := judge(t, plan, all(
		questions(95, record.Question{At: sec}),
		questions(5, record.Question{At: sec, Result: record.Failed, Error: record.Shed, Attempts: []record.Attempt{}}),
	)...)
	if r.Passed || r.Rows[0].Value != 0.05 || r.Rows[1].Value != infinite || r.Errors[record.Shed] != 5 {
		t.Errorf("passed %v, with rows %+v and errors %v", r.Passed, r.Rows, r.Errors)
	}
	if troubles := strings.Join(r.Troubles, " "); !strings.Contains(troubles, "never asked 5 questions") {
		t.Errorf("the troubles are %q", troubles)
	}
}

func TestFailedRefetchesAreCountedByCause(t *testing.T) {
	busy := &record.Refetch{At: sec, Error: "busy:overloaded"}
	r := judge(t, planWith(t, "", `{"metric": "refetch_p99_ms", "window_s": [0, 12], "max": 500}`),
		&record.Refetch{At: sec, Wait: ms}, busy, busy, &record.Refetch{At: sec, Error: "offline"}, busy)
	if text := strings.Join(strings.Fields(r.Text()), " "); !strings.Contains(text, "refetches 5, of which 4 failed refetch errors busy:overloaded 3, offline 1") {
		t.Error(r.Text())
	}
}

func TestTheControlAndTheHostsStandBesideTheWaits(t *testing.T) {
	r := judge(t, planWith(t, "", `{"metric": "added_first_p99_ms", "window_s": [0, 6], "max": 5}`),
		&record.Question{AddedFirst: sec, End: 2 * sec, Ticket: true, Attempts: []record.Attempt{{}}},
		&record.Control{At: sec, Trips: 1, Wait: ms}, &record.Control{At: sec, Trips: 2, Wait: 2 * ms}, &record.Control{At: 7 * sec, Trips: 2, Failed: true},
		&record.Host{Name: "h", Span: 10 * sec, Total: 100 * sec, Idle: 50 * sec, Stolen: 20 * sec, Packets: 5000})
	row := r.Rows[0]
	if *row.Control != (ControlP99{1, 2}) || r.ControlMs["two_trips"].P99 != infinite {
		t.Errorf("the row's control is %v, and the run's %v", row.Control, r.ControlMs)
	}
	if slowest := row.Slices[0].Slowest; len(slowest) != 1 || !strings.Contains(slowest[0].Story, "had a ticket") {
		t.Errorf("the row that failed tells of %v", slowest)
	}
	if len(r.Hosts) != 1 || r.Hosts[0] != (Host{Name: "h", BusyPercent: 30, StolenPercent: 20, PacketsPerS: 500}) {
		t.Errorf("the hosts are %v", r.Hosts)
	}
}
