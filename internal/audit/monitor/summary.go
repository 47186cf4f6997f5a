package monitor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest/amend"
)

// A Summary answers a newcomer's first three questions. It claims only what the log shows,
// and the log lists a dead seat for as long as the floor needs it.
type Summary struct {
	// Well is set only if there is no alert, the witnesses have just confirmed the log, and a relay hears it.
	Well bool `json:"well"`
	// Wrong is set if an alert is in force, other than for a dip from which the fleet has recovered.
	Wrong     bool   `json:"wrong"`
	Verdict   string `json:"verdict"`
	Running   string `json:"running"`
	Confirmed string `json:"confirmed"`
}

func (r *Report) summarize() Summary {
	confirmed := fresh(r.Cosigned, r.Time)
	planned := slices.ContainsFunc(r.conditions, func(f Finding) bool { return f.Kind == KindShrinking && !f.Alert })
	s := Summary{
		Well:      len(r.Alerts) == 0 && confirmed && r.LogHeard,
		Wrong:     slices.ContainsFunc(r.Alerts, func(f Finding) bool { return !f.over() || r.Live < amend.Unshrunk(r.Seats) && !planned }),
		Verdict:   "The public log shows nothing wrong.",
		Running:   r.running(confirmed),
		Confirmed: fmt.Sprintf("Independent witnesses last confirmed the log at %s.", stamp(r.Cosigned)),
	}
	if r.Development {
		s.Confirmed = fmt.Sprintf("The log was last confirmed at %s. This is a development fleet: one party holds every key, the witnesses' too, so nothing here is independent.", stamp(r.Cosigned))
	}
	switch {
	case r.Cosigned.IsZero():
		s.Verdict, s.Running, s.Confirmed = "The monitor is still reading the log.", "What runs is not known yet.", "Nothing has been confirmed yet."
	case !confirmed:
		s.Verdict = "The monitor cannot tell how things stand now."
		s.Confirmed = fmt.Sprintf("Nothing has been confirmed since %s.", stamp(r.Cosigned))
	case !r.LogHeard:
		s.Verdict = "The monitor cannot tell whether the log runs: no relay has said so yet."
	case len(r.Alerts) > 0:
		s.Verdict = fmt.Sprintf("Machines were missing, and that is over: %s from the last hour.", thereAre(len(r.Alerts)))
	}
	switch {
	case slices.ContainsFunc(r.Alerts, func(f Finding) bool { return f.Kind == KindUnheard }):
		s.Verdict = fmt.Sprintf("Something is wrong: the fleet cannot be heard, and %s.", thereAre(len(r.Alerts)))
	case slices.ContainsFunc(r.Alerts, func(f Finding) bool { return f.Kind == KindUnreachable }):
		s.Verdict = fmt.Sprintf("Something is wrong: the monitor cannot get the log from any of the service's relays, and %s.", thereAre(len(r.Alerts)))
	case slices.ContainsFunc(r.Alerts, func(f Finding) bool { return f.Kind == KindLogDown }):
		s.Verdict = fmt.Sprintf("Something is wrong: the log is down, and %s.", thereAre(len(r.Alerts)))
	case slices.ContainsFunc(r.Alerts, func(f Finding) bool { return f.Kind == KindWitnesses }):
		s.Verdict = fmt.Sprintf("Something is wrong: too few witnesses cosign the log, and %s.", thereAre(len(r.Alerts)))
	case s.Wrong:
		s.Verdict = fmt.Sprintf("Something is wrong: %s.", thereAre(len(r.Alerts)))
	}
	return s
}

func thereAre(alerts int) string {
	if alerts == 1 {
		return "there is 1 alert"
	}
	return fmt.Sprintf("there are %d alerts", alerts)
}

func (r *Report) running(confirmed bool) string {
	var names []string
	for _, release := range r.Releases {
		if release.Live() > 0 {
			names = append(names, fmt.Sprintf("release %d (%s)", release.Number, short(release.Measurement)))
		}
	}
	lists := "The log lists"
	if !confirmed {
		lists = "When last confirmed, the log listed"
	}
	if names == nil {
		return fmt.Sprintf("%s none of the %s machines for phones to draw.", lists, number(r.Seats))
	}
	return fmt.Sprintf("%s %s of %s machines for phones to draw, on %s. It does not show whether they answer.",
		lists, number(r.Live), number(r.Seats), strings.Join(names, " and "))
}

// stamp words a time for people anywhere.
func stamp(t time.Time) string {
	if t.IsZero() {
		return "the log's start"
	}
	return t.UTC().Format("15:04:05 UTC on 2 Jan 2006")
}
