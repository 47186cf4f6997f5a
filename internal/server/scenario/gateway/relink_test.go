package gateway

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

func TestASeatThatSharesItsMachineIsNotJudgedDownWhileTwoGatewaysLinkAgain(t *testing.T) {
	if judgedDownWhileTwoGatewaysLinkAgain(t, func(attest.Seat) string { return "platform" }) {
		t.Error("it is judged down")
	}
}

func TestKnownIssueASoundSeatIsJudgedDownWhileTwoGatewaysLinkAgain(t *testing.T) {
	down := judgedDownWhileTwoGatewaysLinkAgain(t, func(seat attest.Seat) string { return fmt.Sprint("platform-", seat) })
	known.Issue(t, down, "with two of its links closed, a sound seat that is alone on its machine is judged down: %v", down)
}

// Retiring a TLS authority closes each link at a random time. Here the test closes those of seat 0, each just
// before its gateway looks at its seats, and the controller's own table judges the reports.
func judgedDownWhileTwoGatewaysLinkAgain(t *testing.T, platformOf func(attest.Seat) string) (down bool) {
	t.Helper()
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
				for seat := range attest.Seat(len(listed)) {
					table.Heartbeat(now, health.Platform{Name: platformOf(seat)}, api.Heartbeat{Seats: []api.SeatHealth{{Seat: seat, Ready: true}}})
				}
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
		last = watch(func() { time.Sleep(10 * time.Second) }) // The controller forgets that the seat was late.
		down = closeLinks(w.Gateways[:2]...)
	})
	return down
}

// Its nodes may have closed its links meanwhile, and it finds that out one link at a time.
func TestAGatewayThatWakesReportsOnlyOnceItHasHadTimeToLinkAgain(t *testing.T) {
	world.Simulate(t, world.Config{Seats: 3}, func(t *testing.T, w *world.World) {
		var reports atomic.Int64
		time.Sleep(5*time.Second + servertiming.GatewayReport/6)
		w.Gateways[0].SetPaused(true)
		time.Sleep(time.Minute)
		w.OnReport(func(*world.Server, api.Report) { reports.Add(1) })
		w.Gateways[0].SetPaused(false)
		time.Sleep(900 * time.Millisecond)
		early := reports.Load()
		if time.Sleep(time.Second); early > 0 || reports.Load() == 0 {
			t.Errorf("it made %d reports in its first 0.9 s, and %d in 1.9 s", early, reports.Load())
		}
	})
}
