package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

func TestAStandingDoubtCostsAtMostAThousandProbesASecond(t *testing.T) {
	const reports = 40
	for doubted, want := range map[int]int{10: 10 * (reports - 1), 3333: 2 * 3333} {
		probed, now := probeTimes{}, time.Now()
		round := func() (probes int) {
			for seat := range attest.Seat(doubted) {
				if probed.due(seat, doubted, time.Millisecond, now) {
					probes++
				}
			}
			now = now.Add(servertiming.GatewayReport)
			return probes
		}
		first, repeated := round(), 0
		for range reports - 1 {
			repeated += round()
		}
		if first != doubted || repeated != want {
			t.Errorf("of %d seats in doubt, %d were probed at once, and there were %d more probes in 10 s", doubted, first, repeated)
		}
	}
}

func TestAPauseDuringAReportPutsOffTheNext(t *testing.T) {
	// The wait for a leader that never replies is no pause.
	for took, want := range map[time.Duration]time.Duration{servertiming.GatewayReport: lookEvery, time.Minute: lookEvery + relinkTime} {
		synctest.Test(t, func(t *testing.T) {
			ended := time.Now()
			if err := awaitLook(t.Context(), ended.Add(-took)); err != nil || time.Since(ended) != want {
				t.Errorf("after a report that took %v it waited %v, want %v: %v", took, time.Since(ended), want, err)
			}
		})
	}
}

func TestASlowSeatInDoubtIsProbedAgainOnlyAfterManyRoundTrips(t *testing.T) {
	for trip, want := range map[time.Duration]time.Duration{100 * time.Millisecond: 3200 * time.Millisecond, time.Second: longestReprobe} {
		probed, now := probeTimes{}, time.Now()
		if !probed.due(0, 1, trip, now) || probed.due(0, 1, trip, now.Add(want-1)) || !probed.due(0, 1, trip, now.Add(want)) {
			t.Errorf("with a round trip of %v, it is not probed at once and again after %v", trip, want)
		}
	}
}
