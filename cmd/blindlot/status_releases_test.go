package main

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestStatusAlertsOnlyOnAReleaseThatDoesWorse(t *testing.T) {
	last := api.Cohort{Pool: "chat", Release: attest.Measurement{1}, Seats: 19, Answered: 9950, Failed: 50}
	for _, c := range []struct {
		pool             string
		answered, failed uint64
		want             string
	}{
		{"chat", 970, 30, "; ALERT: it fails 3.0% in pool chat, and 010000000000 fails 0.5%"},
		{"chat", 985, 15, ""},
		{"chat", 12, 4, ""},
		{"voice", 970, 30, ""},
		{"voice", 16, 16, "; ALERT: it fails 50.0% in pool voice"},
	} {
		trial := api.Cohort{Pool: c.pool, Release: attest.Measurement{2}, Seats: 1, Newest: true, Answered: c.answered, Failed: c.failed}
		if all := []api.Cohort{last, trial}; cohortAlert(trial, all) != c.want || cohortAlert(last, all) != "" {
			t.Errorf("%+v: got %q", c, cohortAlert(trial, all))
		}
	}
}

func TestStatusGivesEachReleasesSharesAndMeans(t *testing.T) {
	var out strings.Builder
	printCohorts(&out, []api.Cohort{{Seats: 40, Answered: 1900, Failed: 100, Sample: launch.Counts{
		Whole: 740, Truncated: 20, Rejected: 200, TooLong: 150, Failed: 40, Finished: 760, FirstTokenMillis: 760 * 420, Prompt: 760 * 2000, Cached: 760 * 1500, Written: 760 * 300,
	}}})
	if want := "\t40\t5.0%\t2.0%\t-\t20.0%\t420 ms\t2000\t1500\t300\ttoo-long 15.0%\n"; !strings.Contains(out.String(), want) {
		t.Errorf("got %q", out.String())
	}
}
