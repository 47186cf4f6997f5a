package model

import (
	"math"
	"math/rand/v2"
)

// A noisySum is a sum over questions that reveals little of any one, even to somebody who knows all the others.
//
// Each batch adds Laplace noise as large as the most that one of its questions could add, so one question changes the odds of
// any result by a factor of e at most. The noise has a mean of zero, and a counter cannot fall. So the sum that is shown
// moves only once the noisy one has clearly outgrown it, and a count that is truly zero stays zero.
type noisySum struct {
	// sum has the noise of every batch that has closed, and shown is its value when it last stood out.
	sum   float64
	shown uint64
	// most is the scale of the open batch's noise, and variance that of all the noise since shown moved.
	most, variance float64
}

// add counts one question's amount, up to most. The caller must take most from what the gateway sees, since the noise shows it.
// It must call add for every question that could have had an amount, also with 0.
func (s *noisySum) add(amount, most int) {
	s.sum += float64(min(max(amount, 0), most))
	s.most = max(s.most, float64(most))
}

// count adds 1 or 0.
func (s *noisySum) count(is bool) {
	if s.add(0, 1); is {
		s.sum++
	}
}

// closeBatch returns the sum to show.
func (s *noisySum) closeBatch() uint64 {
	// Five deviations rule out chance over many batches. Laplace's long tail needs the second term for the first few.
	const deviations, tail = 5, 6
	if s.most == 0 {
		return s.shown
	}
	s.sum += s.most * (rand.ExpFloat64() - rand.ExpFloat64())
	s.variance += 2 * s.most * s.most
	if s.sum-float64(s.shown) > deviations*math.Sqrt(s.variance)+tail*s.most {
		s.shown, s.variance = uint64(s.sum), 0
	}
	s.most = 0
	return s.shown
}
