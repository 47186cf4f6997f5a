package speed

import (
	"cmp"
	"slices"

	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

const (
	// A seat's pacing is slow from leastLate, and from lateFactor times its peers' median.
	leastLate, lateFactor = servertiming.SlowLate, 4
	// Its model is slow from tokenFactor times what its peers take for a token in a batch of the same size.
	tokenFactor = 1.5
	// Either must also be outlierFactor times that of nine in ten peers. Resting a few seats is no cure for a slower kind of machine.
	outlierFactor = 1.25
	// A seat is excused if it has aimFactor times its peers' work. Chance alone gives an idle pool's seat up to chanceOpen more answers.
	aimFactor, chanceOpen = 2, 8
	// leastPeers is the fewest seats that can be compared.
	leastPeers = 10
)

// A Reading is one seat's latest measurements.
type Reading struct {
	launch.Speed
	// Open is how many questions its node runs or queues.
	Open float64
}

// Judge compares seats that run the same release in one pool. For each it returns zero if it is not slow,
// and otherwise how many times its limit it has reached, which is at least 1.
func Judge(peers []Reading) []float64 {
	slowness := make([]float64, len(peers))
	judgePacing(peers, slowness)
	judgeModels(peers, slowness)
	return slowness
}

// judgePacing leaves out the peers that have yet to time themselves, unless the pool is so idle that too few are left.
// Where all nodes are late, the first of them to find that out would otherwise seem the only slow ones.
func judgePacing(peers []Reading, slowness []float64) {
	if len(peers) < leastPeers || !slices.ContainsFunc(peers, func(r Reading) bool { return r.Late >= leastLate }) {
		return
	}
	timed := slices.DeleteFunc(slices.Clone(peers), func(r Reading) bool { return r.Untimed })
	if len(timed) < leastPeers {
		timed = peers
	}
	late := sorted(timed, func(r Reading) float64 { return float64(r.Late) })
	limit := max(float64(leastLate), lateFactor*late.at(0.5), outlierFactor*late.at(0.9))
	mostOpen := aimFactor*sorted(peers, func(r Reading) float64 { return r.Open }).at(0.5) + chanceOpen
	for i, r := range peers {
		if float64(r.Late) >= limit && r.Open <= mostOpen {
			slowness[i] = float64(r.Late) / limit
		}
	}
}

// judgeModels does not excuse a seat for its open answers, since a slow model's answers stay open for longer.
// It goes by the work that the model gets done, which slowness never raises: the contexts that it reads, and the tokens that it writes.
func judgeModels(peers []Reading, slowness []float64) {
	timed := slices.DeleteFunc(slices.Clone(peers), func(r Reading) bool { return r.Token <= 0 })
	if len(timed) < leastPeers {
		return
	}
	usual := fit(timed)
	excess := func(r Reading) float64 { return float64(r.Token) / usual(r.Batch) }
	work := func(r Reading) float64 { return float64(r.Batch) / float64(r.Token) }
	limit := max(tokenFactor, outlierFactor*sorted(timed, excess).at(0.9))
	mostWork := aimFactor * sorted(timed, work).at(0.75)
	mostWritten := aimFactor * sorted(timed, func(r Reading) float64 { return r.Open / float64(r.Token) }).at(0.75)
	for i, r := range peers {
		if r.Token > 0 && excess(r) >= limit && work(r) <= mostWork && (r.Open-chanceOpen)/float64(r.Token) <= mostWritten {
			slowness[i] = max(slowness[i], excess(r)/limit)
		}
	}
}

// fit returns the time that the seats usually take for a token in a batch of any size. It is a straight line whose slope and
// height are medians, so a few slow or lying seats do not move it. It sorts timed.
func fit(timed []Reading) func(batch int) float64 {
	slices.SortFunc(timed, func(a, b Reading) int { return cmp.Compare(a.Batch, b.Batch) })
	slopes, half := sample{}, len(timed)/2
	for i, small := range timed[:half] {
		if large := timed[len(timed)-half+i]; large.Batch > small.Batch {
			slopes = append(slopes, float64(large.Token-small.Token)/(float64(large.Batch)-float64(small.Batch)))
		}
	}
	slope := 0.0
	if slices.Sort(slopes); len(slopes) > 0 {
		slope = max(slopes.at(0.5), 0)
	}
	base := sorted(timed, func(r Reading) float64 { return float64(r.Token) - slope*float64(r.Batch) }).at(0.5)
	// Below the batches that were seen the line is a guess, so no seat has to beat the quickest tenth.
	quickest := sorted(timed, func(r Reading) float64 { return float64(r.Token) }).at(0.1)
	return func(batch int) float64 { return max(base+slope*float64(batch), quickest) }
}

// A sample is in ascending order, and not empty.
type sample []float64

func sorted(readings []Reading, value func(Reading) float64) sample {
	s := make(sample, len(readings))
	for i, r := range readings {
		s[i] = value(r)
	}
	slices.Sort(s)
	return s
}

func (s sample) at(quantile float64) float64 { return s[int(quantile*float64(len(s)-1))] }
