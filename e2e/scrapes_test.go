package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/deploy/cluster"
)

// scrapes record a fleet's real metrics, for Prometheus to judge by the shipped alert rules.
// Each scrape stands for one interval, so an alert that waits for many minutes takes a test only seconds.
type scrapes struct {
	fleet    *fleet
	interval time.Duration
	count    int
	series   map[string][]string
}

func (f *fleet) scrapesEvery(interval time.Duration) *scrapes {
	if _, err := exec.LookPath("promtool"); err != nil {
		f.t.Skip("needs promtool, from Prometheus")
	}
	return &scrapes{fleet: f, interval: interval, series: map[string][]string{}}
}

var sampleLine = regexp.MustCompile(`(?m)^(blindlot_\w+)(?:{(.*)})? (\S+)$`)

func (s *scrapes) take() {
	servers := slices.DeleteFunc(s.fleet.processes(), func(p cluster.Process) bool { return p.Admin == "" })
	pages := make([][]byte, len(servers))
	var fetching sync.WaitGroup
	for i, p := range servers {
		fetching.Go(func() { pages[i], _ = s.fleet.admin(p.Name, "/metrics") }) // A dead server leaves a gap.
	}
	fetching.Wait()
	for i, p := range servers {
		for _, sample := range sampleLine.FindAllStringSubmatch(string(pages[i]), -1) {
			name := fmt.Sprintf("%s{instance=%q,%s}", sample[1], p.Name, sample[2])
			gap := slices.Repeat([]string{"_"}, s.count-len(s.series[name]))
			s.series[name] = slices.Concat(s.series[name], gap, sample[3:])
		}
	}
	s.count++
}

// firing returns the names of the alerts that fire at the last scrape.
// promtool has no query of such series, but when a test expects no alert, it lists those that it got.
func (s *scrapes) firing() (alerts []string) {
	type object = map[string]any
	var input []object
	for name, values := range s.series {
		input = append(input, object{"series": name, "values": strings.Join(values, " ")})
	}
	query := object{"expr": `count by (alertname) (ALERTS{alertstate="firing"})`, "eval_time": (time.Duration(s.count-1) * s.interval).String()}
	out, err := exec.Command("promtool", "test", "rules", writeTemp(s.fleet.t, must(json.Marshal(object{
		"rule_files": []string{must(filepath.Abs("../deploy/alerts.yml"))},
		"tests":      []object{{"interval": s.interval.String(), "input_series": input, "promql_expr_test": []object{query}}},
	})))).CombinedOutput()
	for _, found := range regexp.MustCompile(`alertname=\\?"(\w+)`).FindAllSubmatch(out, -1) {
		alerts = append(alerts, string(found[1]))
	}
	if err != nil && alerts == nil {
		s.fleet.t.Fatalf("promtool: %v: %s", err, out)
	}
	// These fleets have no canary and no archive.
	return slices.DeleteFunc(alerts, func(name string) bool { return name == "CanaryMissing" || name == "ArchiveBehind" })
}

func (s *scrapes) wantFiring(alert string, want bool) {
	s.fleet.t.Helper()
	alerts := s.firing()
	s.fleet.t.Logf("firing: %v", alerts)
	if slices.Contains(alerts, alert) != want {
		s.fleet.t.Errorf("%s fires: %t, want %t", alert, !want, want)
	}
}
