package unpack

import (
	"strings"
	"time"

	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/timing"
)

// Linger returns how long a request asks that its answer go on without a reader, up to timing.MaxLinger.
func Linger(fields bhttp.Fields) (linger time.Duration, _ error) {
	seen := false
	for _, f := range fields {
		if !strings.EqualFold(f.Name, envelope.LingerField) {
			continue
		}
		seconds := layout.DecodeField(f.Value)
		if seen || len(seconds) != 1 {
			return 0, errField
		}
		linger, seen = min(time.Duration(seconds[0])*time.Second, timing.MaxLinger), true
	}
	return linger, nil
}
