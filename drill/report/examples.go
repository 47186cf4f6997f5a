package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// An Example is one question's story, for whoever must find out why a row failed.
type Example struct {
	AtS   float64 `json:"at_s"`
	Ms    float64 `json:"ms"` // its added wait, or if it failed the time that took
	Story string  `json:"story"`
}

// examples holds the longest few of those that it was offered, longest first.
type examples []Example

const maxExamples = 12

func (e *examples) wants(d time.Duration) bool {
	return len(*e) < maxExamples || float64(millis(d)) > (*e)[maxExamples-1].Ms
}

func (e *examples) add(more ...Example) {
	all := append(*e, more...)
	slices.SortStableFunc(all, func(a, b Example) int { return cmp.Compare(b.Ms, a.Ms) })
	*e = all[:min(len(all), maxExamples)]
}

// keepExample keeps a scored question if it is among the slowest to be answered, or to fail.
func (z *summarizer) keepExample(q *record.Question) {
	if q.Result == record.Answered {
		z.offer(&z.Slowest, q, q.AddedFirst)
	} else {
		z.offer(&z.Failures, q, q.End-q.At)
	}
}

func (z *summarizer) offer(list *examples, q *record.Question, took time.Duration) {
	if !list.wants(took) {
		return
	}
	traits := append(z.classes(q)[1:], fmt.Sprint(q.RequestBytes, " bytes"))
	for trait, holds := range map[string]bool{"had a ticket": q.Ticket, "had a connection": q.Connected, "light": q.Light, "drew ahead": len(q.Draws) > 0 && q.Draws[0].Ahead} {
		if holds {
			traits = append(traits, trait)
		}
	}
	slices.Sort(traits[len(z.classes(q)):])
	story := []string{fmt.Sprintf("%s; asked %v ms late", strings.Join(traits, ", "), millis(q.Late))}
	var seats []uint32
	for _, d := range q.Draws {
		seats = append(seats, d.Seat)
	}
	story = append(story, fmt.Sprint("held seats ", seats))
	for _, a := range q.Attempts {
		story = append(story, fmt.Sprintf("at %v ms to seat %d: %s", millis(a.At-q.At), a.Seat, cmp.Or(a.Error, "answered")))
	}
	if q.Resumes > 0 {
		story = append(story, fmt.Sprint(q.Resumes, " resumes"))
	}
	if q.Result != record.Answered {
		story = append(story, fmt.Sprint(q.Result, ": ", q.Error))
	}
	list.add(Example{q.At.Seconds(), float64(millis(took)), strings.Join(story, "; ")})
}
