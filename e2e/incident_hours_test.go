package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// crowd returns phones whose clocks follow the calendar, once each has been answered.
func (y *year) crowd() *crowd {
	phones := y.fleet.crowd(forBuiltIn)
	phones.now = y.now
	phones.wantAllRight("before", oneRound)
	return phones
}

// To the fleet a jump of the calendar is a pause of every machine. So the crowd asks between the jumps, once one phone has been answered.
// A jump of an hour outlasts every quote.
func TestIncidentTheWholeLogIsDownForSixHours(t *testing.T) {
	playIncident(t)
	y := startOnCalendar(t, 6)
	phones := y.crowd()
	y.awaitDeputies()
	phones.wantAllRight("as the log dies", func() { y.kill("log-1", "log-2", "log-3"); time.Sleep(20 * time.Second) })
	for step := range 6 {
		y.advance(time.Hour)
		y.ask(t.TempDir())
		phones.wantAllRight(fmt.Sprint(y.ahead, " without it"), func() {
			y.crashNode(mtls.NodeName(uint32((step + 1) % 6)))
			for _, name := range []string{fmt.Sprint("platform-", step%6+1), fmt.Sprint([]string{"gateway-", "relay-", "issuer-"}[step%3], step/3%3+1)} {
				y.kill(name)
				y.startServers(name)
				time.Sleep(12 * time.Second)
			}
		})
	}
	phones.wantAllRight("as the log returns", func() {
		y.startServers("log-1", "log-2", "log-3")
		y.do("seat", "out", "--dir", y.dir, "0")
		oneRound()
	})
}

// The calendar moves in steps of 80 s, since a phone adds to its excess only once in 75 s while a third of the seats are lost.
func TestIncidentAZoneIsLostForHours(t *testing.T) {
	playIncident(t)
	const step = 80 * time.Second
	y := startOnCalendar(t, 6)
	phones, metrics := y.crowd(), y.scrapesEvery(step)
	phones.wantAllRight("as the zone dies", func() {
		for _, m := range must(topology.Load(y.Topology())).Machines {
			if m.Zone == topology.ZoneName(3) {
				y.kill(m.Name)
			}
		}
		eventually(t, func() error { return unless(y.status().Fleet.Live == 4, "the zone's seats are still listed") })
		oneRound()
	})

	// Nobody heeds the alert, until a phone that asks at every step refuses.
	busy := phones.newPhone()
	defer busy.Close()
	askBusy := func() error {
		question, want := forBuiltIn(0)
		a, err := busy.Ask(t.Context(), []byte(question))
		if err != nil {
			return err
		}
		return unless(string(a.Body) == want, "a wrong answer: %s", a.Body)
	}
	var refusal error
	for refusal == nil && y.ahead < 4*time.Hour {
		y.advance(step)
		y.ask(t.TempDir())
		phones.wantAllRight(fmt.Sprint("after ", y.ahead), func() { refusal = askBusy(); time.Sleep(time.Second / 2) })
		if metrics.take(); slices.Contains([]time.Duration{40 * time.Minute, 68 * time.Minute}, y.ahead) {
			metrics.wantFiring("FleetUnderRoster", y.ahead > time.Hour)
		}
	}
	if t.Logf("after %s the busy phone got %v", y.ahead, refusal); blindlot.CodeOf(refusal) != blindlot.FleetTooSmall || y.ahead < 160*time.Minute {
		t.Fatal("want fleet-too-small, and no sooner than 160 minutes")
	}

	phones.wantAllRight("as the roster shrinks", func() {
		y.appTeam = y.takeKeysOffline()
		y.signed("approval", "--drop-lost-seats")
		eventually(t, askBusy)
		oneRound()
	})
}
