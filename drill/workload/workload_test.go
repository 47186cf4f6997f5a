package workload

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const sample = "../../workloads/phones.json"

func samplePlan(t *testing.T) *Plan {
	t.Helper()
	w, err := Load(sample)
	if err != nil {
		t.Fatal(err)
	}
	p, err := w.At("one_machine")
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// survivesStorage checks that a workload means the same after it has been written and read again.
func survivesStorage(t *testing.T, w *Workload) {
	t.Helper()
	first, err := json.Marshal(w)
	if err != nil {
		t.Fatal(err)
	}
	again, err := Parse(first)
	if err != nil {
		t.Fatalf("%v, reading %s", err, first)
	}
	if second, _ := json.Marshal(again); string(first) != string(second) {
		t.Errorf("%s became %s", first, second)
	}
}

func TestFiles(t *testing.T) {
	for name, dir := range map[string]string{"own": "../../workloads", "shared": "../../../shared/workloads"} {
		t.Run(name, func(t *testing.T) {
			files, _ := filepath.Glob(dir + "/*.json")
			if len(files) == 0 {
				t.Skipf("there are no workloads in %s", dir)
			}
			for _, file := range files {
				w, err := Load(file)
				if err != nil {
					t.Fatal(err)
				}
				survivesStorage(t, w)
			}
		})
	}
}

func TestMistakesAreNamed(t *testing.T) {
	good, _ := os.ReadFile(sample)
	if _, err := Parse(append([]byte("\uFEFF"), strings.ReplaceAll(string(good), "\n", "\r\n")...)); err != nil {
		t.Errorf("as saved on Windows: %v", err)
	}
	for _, c := range []struct{ old, new, want string }{
		{`"seed"`, `"sead"`, `unknown field "sead"`},
		{`"schema": 1`, `"schema": 2`, "schema is 2"},
		{`"seed": 1,`, `"seed": 1,,`, "line 5"},
		{`"sigma": 0.8`, `"sigma": 0.8, "mean": 1`, `unknown field "mean"`},
		{`{"fixed": 20}`, `{"fixed": 20, "uniform": [1, 2]}`, "kinds.short.first_output_ms: takes only one"},
		{`[50, 200]`, `[200, 50]`, "uniform must be"},
		{`[50, 200]`, `[-50, 200]`, "can be negative"},
		{`[0.9, 50]`, `[0.9, 5]`, "quantiles must be"},
		{`"share": 0.45`, `"share": 0.4`, "kinds: share must add up to 1"},
		{`"flush_every_ms": null`, `"flush_every_ms": 70`, "a node has one pace"},
		{`"up_kbit_s": 5000`, `"up_kbit_s": 0`, "a rate must be positive or null"},
		{`[4, 1.2]`, `[4]`, "arrivals.profile"},
		{`"do": "crash"`, `"do": "explode"`, `unknown action "explode"`},
		{`"do": "crash"`, `"do": "cut_off", "from": "router"`, `from "router"`},
		{`"do": "crash"`, `"do": "crash_loop", "every_s": 0`, "every_s must be positive"},
		{`"do": "crash"`, `"do": "stutter", "every_s": 0.1, "down_s": 0.1`, "less than every_s"},
		{`"slots"`, `"engine": "gpu", "slots"`, `nodes.engine must be "model"`},
		{`"slots"`, `"engine": "model", "slots"`, "kinds.short: a model streams"},
		{`"added_first_p99_ms"`, `"added_first_p99_ms", "baseline_s": [0, 1]`, "the window_s of another row"},
		{`"do": "publish"`, `"do": "publish", "defect": "slow"`, `defect "slow"`},
		{`"duty": "gateway"`, `"duty": "router"`, `duty "router"`},
		{`"duty": "gateway", `, ``, `field "duty" is missing`},
		{`"do": "publish"`, `"do": "publish", "pick": "all"`, `["pick"] do not apply`},
		{`"do": "publish"`, `"do": "revoke"`, `release "B" has not been published`},
		{`"at_s": 10`, `"at_s": 100`, "after the run's end"},
		{`"error_share"`, `"errors"`, `unknown metric "errors"`},
		{`[0, 12], "max": 0}`, `[0, 12]}`, "max or min is needed"},
		{`[2, 8]`, `[2, 8, 9]`, "a window is [from, to]"},
		{`"link": "wifi"`, `"link": "5g"`, `no link "5g"`},
		{`"link": "wifi"`, `"colour": "red"`, `unknown field "colour"`},
	} {
		_, err := Parse([]byte(strings.Replace(string(good), c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s as %s: got %v, want %q", c.old, c.new, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	good, _ := os.ReadFile(sample)
	f.Add(good)
	f.Fuzz(func(t *testing.T, data []byte) {
		if w, err := Parse(data); err == nil {
			survivesStorage(t, w)
		}
	})
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > within*want {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestDistributions(t *testing.T) {
	near(t, "a lognormal mean", Dist{Lognormal: &Lognormal{Median: 100, Sigma: 0.5}}.Mean(), 100*math.Exp(0.125), 0.001)
	near(t, "a clipped tail", Dist{Lognormal: &Lognormal{Median: 100, Sigma: 2, Max: 300}}.Quantile(0.99), 300, 0)
	near(t, "a quantile", Dist{Quantiles: Curve{{0, 10}, {0.5, 20}, {1, 100}}}.Quantile(0.75), 60, 0)
	for _, shape := range []float64{0.25, 100} {
		const n = 200_000
		r := new(Workload).Rand("gamma", 0)
		var sum, squares float64
		for range n {
			v := gamma(r, shape)
			sum, squares = sum+v, squares+v*v
		}
		near(t, "a gamma mean", sum/n, shape, 0.02)
		near(t, "a gamma variance", squares/n-sum*sum/n/n, shape, 0.05)
	}
}

func TestSharesAddUpToTheWorkload(t *testing.T) {
	p := samplePlan(t)
	p.Scale.BaseRateRPS, p.Arrivals.Burst.CV = 20_000, 0
	const shares = 3
	var all, early, frequent, prepared, newcomers, during float64
	for i := range shares {
		last := time.Duration(math.MinInt64)
		for q := range p.Questions(Share{Index: i, Count: shares}) {
			if q.At < last || int(q.Device)%shares != i || int(q.Device) >= p.Scale.Devices {
				t.Fatalf("share %d has %+v after %v", i, q, last)
			}
			count := func(n *float64, is bool) {
				if is {
					*n++
				}
			}
			last = q.At
			count(&all, true)
			count(&early, q.At < 0)
			count(&frequent, int(q.Device) < p.Scale.Devices/20)
			count(&prepared, q.Prepared)
			count(&during, Window{8, 9}.Contains(q.At))
			count(&newcomers, Window{8, 9}.Contains(q.At) && q.State == FirstContact)
		}
	}
	near(t, "the warm-up's rate", early/2, 0.6*20_000, 0.02)
	near(t, "the rate at 8.5 s", during, 1.0875*20_000, 0.02)
	near(t, "the frequent askers' share", frequent/all, 0.3, 0.02)
	near(t, "the prepared share", prepared/all, 0.5, 0.02)
	near(t, "the share of first contacts under set_cold", newcomers/during, 0.5, 0.03)
}

func TestBurstsAreFleetWide(t *testing.T) {
	p := samplePlan(t)
	p.Scale.BaseRateRPS, p.Arrivals.Profile, p.Arrivals.Burst.CV = 40_000, Curve{{0, 1}}, 0.3
	var perSecond [2][12]float64
	for i := range perSecond {
		for q := range p.Questions(Share{Index: i, Count: 2}) {
			if (Window{0, 12}).Contains(q.At) {
				perSecond[i][q.At/time.Second]++
			}
		}
	}
	for second, n := range perSecond[0] {
		near(t, "one share's rate beside the other's", n, perSecond[1][second], 0.05)
	}
	if counts := perSecond[0][:]; slices.Max(counts) < 1.5*slices.Min(counts) {
		t.Errorf("the rate hardly moves: %v", counts)
	}
}

func TestTheSeedDecides(t *testing.T) {
	p := samplePlan(t)
	draw := func() []Question { return slices.Collect(p.Questions(Share{Index: 0, Count: 1})) }
	first := draw()
	if !reflect.DeepEqual(first, draw()) {
		t.Error("one seed gave two runs")
	}
	if p.Seed++; reflect.DeepEqual(first, draw()) {
		t.Error("two seeds gave one run")
	}
}

func TestRefetchesCrowdTheFront(t *testing.T) {
	p := samplePlan(t)
	times := slices.Collect(p.Refetches(p.Rand("test", 0), p.Events[1], Share{Index: 0, Count: 1}))
	front, _ := slices.BinarySearch(times, 3*time.Second)
	if len(times) != 2000 || !slices.IsSorted(times) || times[0] < 2*time.Second || times[1999] > 8*time.Second {
		t.Errorf("%d refetches from %v to %v", len(times), times[0], times[len(times)-1])
	}
	near(t, "the number in the first second", float64(front), 1000, 0.08)
}

func TestSharesOfNodesRoundUp(t *testing.T) {
	fleet, slow := Nodes{Classes: []Class{{0.85, 1}, {0.15, 1.3}}}, 0
	for seat := range 8 {
		if fleet.TimeFactor(seat, 8) > 1 {
			slow++
		}
	}
	if slow != 2 || ShareOf(0.005, 20) != 1 || ShareOf(0.07, 100) != 7 {
		t.Error(slow, ShareOf(0.005, 20), ShareOf(0.07, 100))
	}
}

func TestLaterTurnsKeepTheirDeviceAndLink(t *testing.T) {
	w, err := Load("../../workloads/chats.json")
	if err != nil {
		t.Fatal(err)
	}
	p, _ := w.At("one_machine")
	r := p.Rand("test", 0)
	var chats, turns, paused float64
	for first := range p.Questions(Share{Count: 1}) {
		chats++
		for q, more := first, true; more; {
			turns++
			if q.Habit == PausesLink && q.Lapse >= time.Second && q.Lapse <= 6*time.Second {
				paused++
			}
			if q.Habit == VanishesReading || q.Habit == VanishesUploading {
				break
			}
			answered, turn := q.At+time.Second, q.Turn
			q, more = p.NextTurn(r, q, answered)
			if more && (q.Device != first.Device || q.Link != first.Link || q.State != Warm || q.Turn != turn+1 || q.At-q.PrepareLead < answered) {
				t.Fatalf("%+v follows %+v", q, first)
			}
		}
	}
	near(t, "the turns of a chat", turns/chats, p.TurnsPerChat(), 0.02)
	near(t, "the share of links that pause", paused/turns, p.Clients.PauseLink, 0.05)
}
