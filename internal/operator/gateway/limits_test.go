package gateway

import "testing"

func TestRelaysThatWantMoreComeToEvenSharesAndIdleOnesHoldNone(t *testing.T) {
	const places = 1000
	wanted, open := []int64{5000, 5000, 100, 0}, []int64{900, 0, 100, 0}
	for range 2000 {
		var total int64
		for _, n := range open {
			total += n
		}
		for i := range open {
			open[i] = min(wanted[i], int64(shareOf(places, open[i], total, len(open))))
		}
	}
	if open[1] < open[0]/2 || open[2] < 95 || open[0]+open[1]+open[2] < places-4 || open[0]+open[1]+open[2] > places+4 {
		t.Errorf("the relays have %v open", open)
	}
}
