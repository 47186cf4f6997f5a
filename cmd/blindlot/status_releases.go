package main

import (
	"fmt"
	"io"
	"strings"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/wire/launch"
)

func printReleases(w io.Writer, releases []api.Release, cohorts []api.Cohort) {
	for _, r := range releases {
		state := fmt.Sprintf("%d of %d seats live", r.Live, r.Seats)
		if r.Answered+r.Failed > 0 {
			state += fmt.Sprintf("; their engines answered %d and failed %d", r.Answered, r.Failed)
		}
		for _, c := range cohorts {
			if c.Release == r.Measurement {
				state += cohortAlert(c, cohorts)
			}
		}
		if r.Revoked {
			state = "revoked"
		} else if r.Unapproved {
			state = "not approved"
		}
		if r.LostBinary != "" {
			state += "; no log replica in reach has its binary: publish it again"
		}
		fmt.Fprintf(w, "  %s\tentry %d\tcommit %.12q\t%s\t%s\n", r.Measurement, r.Index, r.Commit, state, r.Name)
	}
}

// cohortAlert returns nothing for a cohort that does well enough.
func cohortAlert(c api.Cohort, all []api.Cohort) string {
	alert := fmt.Sprintf("; ALERT: it fails %.1f%%%s", 100*c.FailedShare(), inPool(c.Pool))
	switch last, found := c.Beside(all); {
	case found && c.WorseThan(last):
		return alert + fmt.Sprintf(", and %.12s fails %.1f%%", last.Release, 100*last.FailedShare())
	case c.Failing():
		return alert
	default:
		return ""
	}
}

func inPool(name string) string {
	if name == "" {
		return ""
	}
	return " in pool " + name
}

// printCohorts sets the releases of each pool side by side. A dash stands for a figure that is not yet clear of its noise.
func printCohorts(w io.Writer, cohorts []api.Cohort) {
	heading := "What users get, since each node started\n  release\tseats\tfailed\tcut short\tempty\trejected\tfirst token\tprompt\tcached\twritten\tcauses\n"
	for _, c := range cohorts {
		s := c.Sample
		asked := s.Whole + s.Truncated + s.Empty + s.Rejected + s.Failed
		if c.Answered+c.Failed+asked == 0 {
			continue
		}
		fmt.Fprintf(w, "%s  %.12s%s\t%d\t%.1f%%\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", heading, c.Release, inPool(c.Pool), c.Seats, 100*c.FailedShare(),
			ratio("%.1f%%", 100*s.Truncated, asked), ratio("%.1f%%", 100*s.Empty, asked), ratio("%.1f%%", 100*s.Rejected, asked),
			ratio("%.0f ms", s.FirstTokenMillis, s.Finished), ratio("%.0f", s.Prompt, s.Finished), ratio("%.0f", s.Cached, s.Finished), ratio("%.0f", s.Written, s.Finished),
			describeCauses(s, asked))
		heading = ""
	}
	if heading == "" {
		fmt.Fprintln(w)
	}
}

func ratio(format string, sum, over uint64) string {
	if sum == 0 || over == 0 {
		return "-"
	}
	return fmt.Sprintf(format, float64(sum)/float64(over))
}

func describeCauses(s launch.Counts, asked uint64) string {
	var said []string
	say := func(cause string, count uint64) {
		if count > 0 {
			said = append(said, cause+" "+ratio("%.1f%%", 100*count, asked))
		}
	}
	say("unfit", s.Unfit)
	say("invalid", s.Invalid)
	say("too-long", s.TooLong)
	say("unsupported", s.Unsupported)
	say("refused", s.Refused)
	return strings.Join(said, ", ")
}
