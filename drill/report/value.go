package report

import (
	"encoding/json"
	"math"
	"strconv"
	"time"
)

// A Value is a measured number. JSON has no word for two of them, so a value that could not be
// measured is written as null, and an infinite one as 1e308.
type Value float64

var (
	noValue  = Value(math.NaN())
	infinite = Value(math.Inf(1))
)

// Measured reports whether there was anything to measure.
func (v Value) Measured() bool { return !math.IsNaN(float64(v)) }

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) {
	if !v.Measured() {
		return []byte("null"), nil
	}
	return json.Marshal(min(float64(v), 1e308))
}

func (v Value) String() string {
	switch {
	case !v.Measured():
		return "none"
	case v == infinite:
		return "infinite"
	case v >= 100:
		return strconv.FormatFloat(float64(v), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(v), 'g', 3, 64)
}

func millis(d time.Duration) Value { return Value(d) / Value(time.Millisecond) }

func ratio[A, B ~int | ~int64 | ~float64](a A, b B) Value {
	if b == 0 {
		return noValue
	}
	return Value(a) / Value(b)
}
