package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/load"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
)

// tallyEvery is how often a share reports to its host, and a host to the user.
const tallyEvery workload.Seconds = 5

// A tally is a share's questions that ended since its last.
type tally struct {
	Answered, Failed, Open int
	Shed                   int
	P50, P99               time.Duration
}

// sendTallies writes a line of JSON for each tally, until ctx ends.
func sendTallies(ctx context.Context, c clock, g *load.Generator, to io.Writer) {
	for t := firstTally(g.Plan); c.sleep(ctx, t) == nil; t += tallyEvery {
		p := g.Progress()
		line := tally{Answered: p.Answered, Failed: p.Failed, Open: p.Open, Shed: p.Shed}
		if slices.Sort(p.Waits); len(p.Waits) > 0 {
			line.P50, line.P99 = p.Waits[len(p.Waits)/2], p.Waits[len(p.Waits)*99/100]
		}
		_ = json.NewEncoder(to).Encode(line) // progress is a courtesy
	}
}

func firstTally(plan *workload.Plan) workload.Seconds {
	return tallyEvery * workload.Seconds(1-int(plan.WarmupS/tallyEvery))
}

// progress adds up the tallies of a host's shares.
type progress struct {
	host *host

	mu  sync.Mutex
	sum tally
}

func (p *progress) follow(lines io.Reader) {
	var t tally
	for in := json.NewDecoder(lines); in.Decode(&t) == nil; {
		p.mu.Lock()
		s := p.sum
		p.sum = tally{s.Answered + t.Answered, s.Failed + t.Failed, s.Open + t.Open, s.Shed + t.Shed, max(s.P50, t.P50), max(s.P99, t.P99)}
		p.mu.Unlock()
	}
}

// show prints the sum just after each round of tallies, with the waits of the slowest share.
func (p *progress) show(ctx context.Context) {
	h := p.host
	for t := firstTally(h.plan); t <= h.plan.DurationS && len(h.self().Shares) > 0; t += tallyEvery {
		if timing.Sleep(ctx, h.clock.Start.Add(t.Duration()+300*time.Millisecond)) != nil {
			return
		}
		p.mu.Lock()
		s := p.sum
		p.sum = tally{}
		p.mu.Unlock()
		when := fmt.Sprintf("%4v of %v s", t, h.plan.DurationS)
		if t <= 0 {
			when = fmt.Sprintf("%*s", len(when), "warm-up")
		}
		shed := ""
		if s.Shed > 0 {
			shed = fmt.Sprintf("; the generator shed %d", s.Shed)
		}
		h.say("%s %7.0f answers/s %6d open %5d failed   added wait p50 %.1f ms, p99 %.1f ms%s",
			when, float64(s.Answered)/float64(tallyEvery), s.Open, s.Failed, s.P50.Seconds()*1000, s.P99.Seconds()*1000, shed)
	}
}
