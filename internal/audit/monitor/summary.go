package monitor

import (
	"fmt"
	"strings"
	"time"
)

// A Summary answers a newcomer's first three questions, each in one sentence.
type Summary struct {
	// Well is set only if there is no alert and the witnesses have just confirmed the log.
	Well      bool   `json:"well"`
	Verdict   string `json:"verdict"`
	Running   string `json:"running"`
	Confirmed string `json:"confirmed"`
}

func (r *Report) summarize() Summary {
	if r.Cosigned.IsZero() {
		s := Summary{Verdict: "The monitor is still reading the log.", Running: "What runs is not known yet.", Confirmed: "Nothing has been confirmed yet."}
		if len(r.Alerts) > 0 {
			s.Verdict = alertsInForce(len(r.Alerts))
		}
		return s
	}
	unconfirmed := r.Time.Sub(r.Cosigned) > unconfirmedAfter
	s := Summary{
		Well:      len(r.Alerts) == 0 && !unconfirmed,
		Verdict:   "All is well: the public log shows nothing wrong.",
		Running:   r.running(unconfirmed),
		Confirmed: fmt.Sprintf("Independent witnesses last confirmed this at %s.", stamp(r.Cosigned)),
	}
	if unconfirmed {
		s.Verdict = "The monitor cannot tell whether all is well."
		s.Confirmed = fmt.Sprintf("Nothing has been confirmed since %s.", stamp(r.Cosigned))
	}
	if len(r.Alerts) > 0 {
		s.Verdict = alertsInForce(len(r.Alerts))
	}
	return s
}

func alertsInForce(n int) string {
	if n == 1 {
		return "Something is wrong: there is 1 alert."
	}
	return fmt.Sprintf("Something is wrong: there are %d alerts.", n)
}

func (r *Report) running(past bool) string {
	var names []string
	for _, release := range r.Releases {
		if release.Seats > 0 {
			names = append(names, fmt.Sprintf("release %d (%s)", release.Number, short(release.Measurement)))
		}
	}
	lead, verb := "Now", "are"
	if past {
		lead, verb = "When last confirmed,", "were"
	}
	if names == nil {
		return fmt.Sprintf("%s none of the %s machines %s in service.", lead, number(r.Seats), verb)
	}
	return fmt.Sprintf("%s %s of %s machines %s in service, running %s.", lead, number(r.Live), number(r.Seats), verb, strings.Join(names, " and "))
}

// stamp words a time for people anywhere.
func stamp(t time.Time) string {
	if t.IsZero() {
		return "the log's start"
	}
	return t.UTC().Format("15:04:05 UTC on 2 Jan 2006")
}
