package front

import (
	"testing"
	"time"

	"github.com/quic-go/quic-go"
)

func TestAPhoneIsSilentOnlyOnceItsRoundTripExplainsNothing(t *testing.T) {
	const never = time.Minute
	for name, c := range map[string]struct {
		// The relay writes each writeEvery. The phone sends a packet each heardEvery, until gone.
		trip, writeEvery, heardEvery, gone, dropped time.Duration
	}{
		"it goes on a fast link":         {60 * time.Millisecond, sweepEvery, sweepEvery, 5 * time.Second, 7 * time.Second},
		"it is behind a queue of 3 s":    {3 * time.Second, sweepEvery, 9 * time.Second, never, never},
		"it goes behind that queue":      {3 * time.Second, sweepEvery, sweepEvery, 5 * time.Second, 23 * time.Second},
		"it claims an endless trip":      {time.Hour, sweepEvery, sweepEvery, 5 * time.Second, 35 * time.Second},
		"it goes while nothing is sent":  {0, 10 * time.Second, sweepEvery, 5 * time.Second, 12 * time.Second},
		"it answers each of rare writes": {0, 10 * time.Second, 10 * time.Second, never, never},
	} {
		var n session
		stats, at := quic.ConnectionStats{SmoothedRTT: c.trip}, time.Duration(0)
		for ; at < never; at += sweepEvery {
			n.wrote.Store(at%c.writeEvery == 0)
			if at%c.heardEvery == 0 && at <= c.gone {
				stats.PacketsReceived++
			}
			if n.silent(time.Unix(0, 0).Add(at), stats) {
				break
			}
		}
		if at > c.dropped || at < c.dropped-sweepEvery {
			t.Errorf("%s: dropped after %v, want %v", name, at, c.dropped)
		}
	}
}
