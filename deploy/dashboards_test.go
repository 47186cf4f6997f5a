package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/serve"
)

func TestDashboards(t *testing.T) {
	if !isolate(t) {
		return
	}
	s := newSite(t)
	defer s.showLogs()
	s.launch()
	s.scrape("prometheus.yml")
	s.checkDashboards()
}

// A viewer is a party with a Prometheus of its own.
type viewer struct{ party, dashboard, prometheus string }

var (
	relaysViewer = viewer{"relays", "relays.json", "127.0.0.1:9091"}
	viewers      = []viewer{{"operator", "operator.json", "127.0.0.1:9090"}, relaysViewer, {"witness-1", "witness.json", "127.0.0.1:9092"}}
)

// scrape starts a canary, and each viewer's Prometheus.
func (s *site) scrape(config string) {
	s.spawn("canary", s.path("bin", "blindlot"), "canary", "--config", s.path("app", "device.json"), "--state", s.path("canary"),
		"--admin", "127.0.0.1:9400", "--every", "1s")
	text, err := os.ReadFile("grafana/" + config)
	s.must(err)
	for _, v := range viewers {
		s.copyInto(s.path(v.party, "grafana"), "grafana")
		s.copyInto(s.path(v.party, "alerts.yml"), "alerts.yml")
		fit := strings.NewReplacer("15s", "1s", "{names: [blindlot]}", "{names: ["+v.party+"]}\n        kubeconfig_file: "+kubeconfig)
		s.must(os.WriteFile(s.path(v.party, "grafana", config), []byte(fit.Replace(string(text))), 0o600))
		s.as(v.party, `cd "$D/grafana"; `+s.manual("targets.jq"))
		if v.party == "operator" {
			s.must(os.WriteFile(s.path(v.party, "grafana", "targets-more.json"), []byte(s.manual(`"canary"`)), 0o600))
		}
		s.spawn("prometheus-"+v.party, "prometheus", "--config.file", s.path(v.party, "grafana", config),
			"--storage.tsdb.path", s.path(v.party, "series"), "--web.listen-address", v.prometheus)
	}
}

type sample struct {
	Metric map[string]string
	Value  [2]any // The time, and the number as text.
}

// query returns an expression's samples, and fails unless one is a number.
// The site runs no model, so a ratio of a model's counts must only find its series: it is 0 over 0.
func (s *site) query(v viewer, expr string) ([]sample, error) {
	var reply struct{ Data struct{ Result []sample } }
	body, err := serve.Get(s.Context(), http.DefaultClient, "http://"+v.prometheus+"/api/v1/query?query="+url.QueryEscape(expr))
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	ofModel := strings.Contains(expr, "blindlot_model_") && strings.Contains(expr, " / ")
	if err == nil && !slices.ContainsFunc(reply.Data.Result, func(s sample) bool { return ofModel || s.Value[1] != "NaN" }) {
		err = errors.New("no data")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %s: %w", v.party, expr, err)
	}
	return reply.Data.Result, nil
}

func (s *site) checkDashboards() {
	for _, v := range viewers {
		s.checkTargets(v)
		var dashboard struct {
			Panels []struct {
				Targets []struct{ Expr string }
			}
		}
		text, err := os.ReadFile("grafana/" + v.dashboard)
		s.must(errors.Join(err, json.Unmarshal(text, &dashboard)))
		asked := 0
		for _, panel := range dashboard.Panels {
			for _, target := range panel.Targets {
				asked++
				s.eventually(func() error {
					_, err := s.query(v, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
					return err
				})
			}
		}
		if asked == 0 || asked != strings.Count(string(text), `"expr"`) {
			s.Errorf("%s has other queries than the %d that were asked", v.dashboard, asked)
		}
	}
}

// checkTargets waits until a viewer scrapes the machines that its party provisioned, and no others, under the alerts' job.
func (s *site) checkTargets(v viewer) {
	want := strings.Fields(s.as(v.party, `ls "$D/machines"`))
	slices.Sort(want)
	s.eventually(func() error {
		samples, err := s.query(v, `up{role!="canary"}`)
		var got []string
		for _, up := range samples {
			if up.Value[1] != "1" || up.Metric["job"] != "blindlot" || up.Metric["role"] == "" {
				return fmt.Errorf("%s has the target %v", v.party, up)
			}
			got = append(got, up.Metric["instance"])
		}
		if slices.Sort(got); err == nil && !slices.Equal(got, want) {
			return fmt.Errorf("%s scrapes %q, and runs %q", v.party, got, want)
		}
		return err
	})
}
