package report

import (
	"encoding/json"
	"math"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// never is the wait of a question that failed.
const never = time.Duration(math.MaxInt64)

// A histogram holds waits in microseconds, to three digits. The zero value is empty.
type histogram struct {
	finite   *hdr.Histogram
	infinite int64
}

const longestWait = time.Hour

func (h *histogram) add(d time.Duration) {
	if d > longestWait {
		h.infinite++
		return
	}
	if h.finite == nil {
		h.finite = hdr.New(1, longestWait.Microseconds(), 3)
	}
	_ = h.finite.RecordValue(max(d, 0).Microseconds()) // in range
}

func (h *histogram) merge(o *histogram) {
	h.infinite += o.infinite
	if h.finite == nil {
		h.finite = o.finite
	} else if o.finite != nil {
		h.finite.Merge(o.finite)
	}
}

func (h *histogram) count() int64 {
	if h.finite == nil {
		return h.infinite
	}
	return h.infinite + h.finite.TotalCount()
}

// ms returns, in milliseconds, the least wait that a share q of all do not exceed.
func (h *histogram) ms(q float64) Value {
	n := h.count()
	rank := int64(math.Ceil(q*float64(n) - 1e-9))
	switch {
	case n == 0:
		return noValue
	case rank > n-h.infinite:
		return infinite
	}
	return Value(h.finite.ValueAtPercentile(100*float64(rank)/float64(n-h.infinite))) / 1000
}

type storedHistogram struct {
	Finite   string `json:"finite,omitempty"`
	Infinite int64  `json:"infinite,omitempty"`
}

func (h histogram) MarshalJSON() ([]byte, error) {
	stored := storedHistogram{Infinite: h.infinite}
	if h.finite != nil {
		text, err := h.finite.Encode(hdr.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		stored.Finite = string(text)
	}
	return json.Marshal(stored)
}

func (h *histogram) UnmarshalJSON(data []byte) (err error) {
	var stored storedHistogram
	if err = json.Unmarshal(data, &stored); err == nil && stored.Finite != "" {
		h.finite, err = hdr.Decode([]byte(stored.Finite))
	}
	h.infinite = stored.Infinite
	return err
}

// A sketch is a histogram in steps of a tenth, small enough to keep one for each second of a plot.
// Its keys are steps, and its values counts.
type sketch map[int]int64

const sketchStep = 1.1

func (s *sketch) add(d time.Duration) {
	if *s == nil {
		*s = sketch{}
	}
	(*s)[stepOf(d)]++
}

func stepOf(d time.Duration) int {
	us := max(min(d, longestWait).Microseconds(), 10)
	return int(math.Ceil(math.Log(float64(us)) / math.Log(sketchStep)))
}

func (s sketch) ms(q float64) Value {
	var n int64
	for _, count := range s {
		n += count
	}
	left := int64(math.Ceil(q * float64(n)))
	for step := 0; n > 0; step++ {
		wait := time.Duration(math.Pow(sketchStep, float64(step))) * time.Microsecond
		if wait >= longestWait {
			return infinite
		}
		if left -= s[step]; left <= 0 {
			return millis(wait)
		}
	}
	return noValue
}
