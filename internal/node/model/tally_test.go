package model

import (
	"math"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node/model/balance"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestEachEndIsCountedAsTheModelsOrTheUsers(t *testing.T) {
	const n = 100 * batch
	begun := job{firstToken: time.Millisecond}
	for name, c := range map[string]struct {
		err  error
		job  job
		want launch.Counts
	}{
		"whole":                 {nil, begun, launch.Counts{Whole: n}},
		"at the limit":          {nil, job{firstToken: 1, cutShort: true}, launch.Counts{Truncated: n}},
		"empty":                 {errEmpty, begun, launch.Counts{Empty: n}},
		"failed twice":          {errCannot, job{}, launch.Counts{Failed: n}},
		"hung":                  {errHung, job{}, launch.Counts{Failed: n}},
		"ignored a tool":        {errNoCall, begun, launch.Counts{Failed: n, Unfit: n}},
		"broke a call":          {errBrokenCall, begun, launch.Counts{Failed: n, Unfit: n}},
		"over the context":      {errContextExceeded.cause, job{}, launch.Counts{Rejected: n, TooLong: n}},
		"a photo":               {causes[0].refusal.cause, job{}, launch.Counts{Rejected: n, Unsupported: n}},
		"refused":               {refusedAs("no").cause, job{}, launch.Counts{Rejected: n, Refused: n}},
		"vectors of other size": {problem.Rejected, job{firstToken: 1, shape: shape{medium: vectorMedium}}, launch.Counts{Rejected: n, Refused: n}},
	} {
		var counts tally
		for range n {
			counts.add(c.err, &c.job, 100, balance.Usage{})
		}
		ends := func(c launch.Counts) []uint64 {
			return []uint64{c.Whole, c.Truncated, c.Empty, c.Failed, c.Unfit, c.Rejected, c.Invalid, c.TooLong, c.Unsupported, c.Refused}
		}
		got := ends(counts.published())
		for i, want := range ends(c.want) {
			// The noise of 100 batches has a deviation of 14. What lags behind a noisy count passes for whole until then.
			if math.Abs(float64(got[i])-float64(want)) > n/10 {
				t.Errorf("%s: got %+v, want about %+v", name, counts.published(), c.want)
			}
		}
	}
}

func TestSumsOfWaitsAndTokensComeClose(t *testing.T) {
	const n = 20_000 * batch
	var counts tally
	for range n {
		counts.add(nil, &job{firstToken: 600 * time.Millisecond}, 7000, balance.Usage{Prompt: 2000, Cached: 1500, Output: 300})
	}
	c := counts.published()
	for want, sum := range map[float64]uint64{600: c.FirstTokenMillis, 2000: c.Prompt, 1500: c.Cached, 300: c.Written, 1: c.FirstToken[1]} {
		// The wait has the most noise, with a deviation of 0.42%.
		if mean := float64(sum) / float64(c.Finished); math.Abs(mean/want-1) > 0.025 {
			t.Errorf("a mean of %v shows as %v", want, mean)
		}
	}
}

// The operator fills a batch with 15 questions of its own, and guesses from the counts whether the 16th was in its chat's cache.
// It may choose its own questions so that the sum moves with every batch. Odds of e to 1 would make it right 73% of the time.
func TestABatchOfTheOperatorsOwnQuestionsHidesTheLast(t *testing.T) {
	const rounds, size = 20_000, 1024
	var counts tally
	right := 0
	for round := range rounds {
		before, hit := counts.published().Cached, round%2
		for range batch - 1 {
			counts.add(nil, &job{}, size, balance.Usage{Prompt: size, Cached: size})
		}
		counts.add(nil, &job{}, size, balance.Usage{Prompt: size, Cached: hit * size})
		if guess := counts.published().Cached-before > (batch-1)*size+size/2; guess == (hit == 1) {
			right++
		}
	}
	if right > rounds*73/100 {
		t.Errorf("the operator was right in %d of %d batches", right, rounds)
	}
}

func TestNoiseShowsAlmostNoFailureOfASoundModel(t *testing.T) {
	const nodes = 1000
	blamed := 0
	for range nodes {
		var counts tally
		for range 100 * batch {
			counts.add(nil, &job{}, 100, balance.Usage{})
		}
		if counts.published().Failed > 0 {
			blamed++
		}
	}
	if blamed > 2 {
		t.Errorf("%d of %d sound nodes show a failure", blamed, nodes)
	}
}

func BenchmarkTally(b *testing.B) {
	var counts tally
	j := &job{firstToken: time.Second}
	for b.Loop() {
		counts.add(nil, j, 7000, balance.Usage{Prompt: 2000, Cached: 1500, Output: 300})
	}
}
