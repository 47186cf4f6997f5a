package gateway

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// Retiring a TLS authority closes each link at a random time. Here the test closes those of seat 0, each just
// before its gateway looks at its seats, and the controller's own table judges the reports.
func TestKnownIssueASoundSeatIsJudgedDownWhileTwoGatewaysLinkAgain(t *testing.T) {
	const lookEvery = servertiming.GatewayReport / 3
	world.Simulate(t, world.Config{Gateways: 3, Seats: 3}, func(t *testing.T, w *world.World) {
		type verdict struct {
			looks map[*world.Server]time.Time
			down  bool
		}
		table, listed := health.New(time.Now()), []bool{true, true, true}
		table.Judge(time.Now(), listed)
		// watch calls do, and listens for two seconds. It returns each gateway's last report, and whether seat 0 was ever judged down.
		watch := func(do func()) verdict {
			v := verdict{looks: map[*world.Server]time.Time{}}
			w.OnReport(func(from *world.Server, r api.Report) {
				now := time.Now()
				table.Heartbeat(now, health.Platform{Name: "platform"}, api.Heartbeat{Seats: []api.SeatHealth{{Seat: 0, Ready: true}, {Seat: 1, Ready: true}, {Seat: 2, Ready: true}}})
				table.Report(now, health.Gateway{Name: from.Name}, r)
				v.looks[from], v.down = now, v.down || table.Judge(now, listed).Seat(0).Down()
			})
			do()
			time.Sleep(2 * time.Second)
			w.OnReport(nil)
			return v
		}
		time.Sleep(5 * time.Second)
		last := watch(func() {})
		closeLinks := func(gateways ...*world.Server) (down bool) {
			last = watch(func() {
				for _, g := range gateways {
					untilLook := 2*lookEvery - time.Since(last.looks[g])%lookEvery
					time.AfterFunc(untilLook-5*time.Millisecond, func() { w.Net.Reset(g.Name, w.Node(0).Front()) })
				}
			})
			return last.down
		}
		if last.down || closeLinks(w.Gateways[0]) {
			t.Fatal("the seat is judged down with at most one link closed")
		}
		down := closeLinks(w.Gateways[:2]...)
		known.Issue(t, down, "with two of its links closed, a sound seat is judged down: %v", down)
	})
}
