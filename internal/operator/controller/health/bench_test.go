package health

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// BenchmarkFleet times what a leader does ten times a second, for each report and for each directory, in a well fleet.
func BenchmarkFleet(b *testing.B) {
	for _, size := range [][2]int{{2000, 48}, {10_000, 3}, {10_000, 200}, {50_000, 1000}} {
		seats, gateways, now := size[0], size[1], time.Now()
		t, listed, all := New(now), slices.Repeat([]bool{true}, seats), manifest.FirstSeats(seats)
		pools := map[string][]attest.Seat{"": all.Seats()}
		t.JudgePools(now, listed, pools)
		for seat := range attest.Seat(seats) {
			health := api.SeatHealth{Seat: seat, Ready: true, Addr: fmt.Sprintf("10.1.%d.%d:7400", seat/250, seat%250)}
			t.Heartbeat(now, Platform{Name: fmt.Sprint(seat)}, api.Heartbeat{Zone: fmt.Sprint("zone-", seat%3), Seats: []api.SeatHealth{health}})
		}
		for g := range gateways {
			t.Report(now, Gateway{Name: fmt.Sprint(g)}, api.Report{Reached: manifest.FirstSeats(seats)})
		}
		t.JudgePools(now, listed, pools)
		b.Run(fmt.Sprint("judge/", seats, "x", gateways), func(b *testing.B) {
			for b.Loop() {
				t.JudgePools(now, listed, pools)
			}
		})
		b.Run(fmt.Sprint("report/", seats, "x", gateways), func(b *testing.B) {
			for b.Loop() {
				t.Report(now, Gateway{Name: "0"}, api.Report{Reached: all})
			}
		})
		b.Run(fmt.Sprint("directory/", seats, "x", gateways), func(b *testing.B) {
			for b.Loop() {
				data, _ := json.Marshal(t.Places())
				b.ReportMetric(float64(len(data)), "bytes")
			}
		})
	}
}
