package workload

import (
	"errors"
	"math"
	"math/rand/v2"
	"sort"
)

// Dist is a distribution of numbers. At most one field is set, and the zero value always draws 0.
type Dist struct {
	Fixed     *float64   `json:"fixed,omitempty"`
	Uniform   []float64  `json:"uniform,omitempty"` // low, high
	Lognormal *Lognormal `json:"lognormal,omitempty"`
	Quantiles Curve      `json:"quantiles,omitempty"` // probability, value
}

// Lognormal is a log-normal distribution, clipped at Max if that is set.
type Lognormal struct {
	Median float64 `json:"median"`
	Sigma  float64 `json:"sigma"`
	Max    float64 `json:"max,omitempty"`
}

// Draw returns one value.
func (d Dist) Draw(r *rand.Rand) float64 { return d.Quantile(r.Float64()) }

// Quantile returns the value below which a share p of draws lie.
func (d Dist) Quantile(p float64) float64 {
	switch {
	case d.Fixed != nil:
		return *d.Fixed
	case d.Uniform != nil:
		return d.Uniform[0] + p*(d.Uniform[1]-d.Uniform[0])
	case d.Lognormal != nil:
		const edge = 1e-9 // keeps an unclipped tail finite
		z := math.Sqrt2 * math.Erfinv(2*min(max(p, edge), 1-edge)-1)
		v := d.Lognormal.Median * math.Exp(d.Lognormal.Sigma*z)
		if d.Lognormal.Max > 0 {
			return min(v, d.Lognormal.Max)
		}
		return v
	case d.Quantiles != nil:
		return d.Quantiles.At(p)
	}
	return 0
}

// Mean integrates the distribution numerically.
func (d Dist) Mean() float64 {
	const steps = 20_000
	sum := 0.0
	for i := range steps {
		sum += d.Quantile((float64(i) + 0.5) / steps)
	}
	return sum / steps
}

func (d Dist) forms() int {
	n := 0
	for _, set := range []bool{d.Fixed != nil, d.Uniform != nil, d.Lognormal != nil, d.Quantiles != nil} {
		if set {
			n++
		}
	}
	return n
}

func (d Dist) validate() error {
	switch l := d.Lognormal; {
	case d.forms() > 1:
		return errors.New("takes only one of fixed, uniform, lognormal and quantiles")
	case d.Uniform != nil && (len(d.Uniform) != 2 || d.Uniform[0] > d.Uniform[1]):
		return errors.New("uniform must be [low, high]")
	case l != nil && (l.Median <= 0 || l.Sigma < 0 || l.Max < 0):
		return errors.New("lognormal needs a positive median, and no negative sigma or max")
	case d.Quantiles != nil && !d.Quantiles.isQuantileFunction():
		return errors.New("quantiles must be [probability, value] pairs that both rise, with probabilities from 0 to 1")
	}
	return nil
}

// Curve is a list of [x, y] points joined by straight lines, and level beyond its ends.
type Curve [][]float64

// At returns y at x.
func (c Curve) At(x float64) float64 {
	i := sort.Search(len(c), func(i int) bool { return c[i][0] > x })
	switch i {
	case 0:
		return c[0][1]
	case len(c):
		return c[i-1][1]
	}
	a, b := c[i-1], c[i]
	return a[1] + (b[1]-a[1])*(x-a[0])/(b[0]-a[0])
}

// Peak returns the greatest y.
func (c Curve) Peak() float64 {
	peak := math.Inf(-1)
	for _, p := range c {
		peak = max(peak, p[1])
	}
	return peak
}

func (c Curve) wellFormed() bool {
	for i, p := range c {
		if len(p) != 2 || i > 0 && p[0] < c[i-1][0] {
			return false
		}
	}
	return len(c) > 0
}

func (c Curve) isQuantileFunction() bool {
	return c.wellFormed() && c[0][0] >= 0 && c[len(c)-1][0] <= 1 &&
		sort.SliceIsSorted(c, func(i, j int) bool { return c[i][1] < c[j][1] })
}

// gamma draws from a gamma distribution with scale 1, by the method of Marsaglia and Tsang.
func gamma(r *rand.Rand, shape float64) float64 {
	if shape < 1 {
		return gamma(r, shape+1) * math.Pow(r.Float64(), 1/shape)
	}
	d := shape - 1.0/3
	for {
		x := r.NormFloat64()
		v := math.Pow(1+x/math.Sqrt(9*d), 3)
		if v > 0 && math.Log(r.Float64()) < x*x/2+d-d*v+d*math.Log(v) {
			return d * v
		}
	}
}

// choose draws the index of one of items, each with the probability that share gives.
func choose[T any](r *rand.Rand, items []T, share func(T) float64) int {
	p := r.Float64()
	for i, item := range items {
		if p -= share(item); p < 0 {
			return i
		}
	}
	return len(items) - 1
}
