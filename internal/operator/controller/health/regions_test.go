package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A globe has seats 0 to 2 in the first region and 3 to 6 in "us". Seat 6 is in no roster, and so counts toward the first pool.
type globe struct {
	*Table
	now     time.Time
	picture *Picture
}

func newGlobe() *globe {
	g := &globe{now: time.Unix(1800000000, 0)}
	g.Table = New(g.now)
	g.Atlas = Atlas{Zones: map[string]string{"us": "us"}, Pools: map[string]string{"chat-us": "us"}}
	return g
}

// pass returns each seat's Reach after a time in which the leader has heard the platforms and the gateways of some zones.
// A gateway with a "!" has no ledger.
func (g *globe) pass(d time.Duration, platforms, gateways string) (reach []Reach) {
	seats := map[string][]attest.Seat{"eu": {0, 1, 2}, "us": {3, 4, 5, 6}}
	for end := g.now.Add(d); g.now.Before(end); g.now = g.now.Add(100 * time.Millisecond) {
		for zone := range strings.FieldsSeq(platforms) {
			for _, seat := range seats[zone] {
				g.Heartbeat(g.now, Platform{Name: zone}, api.Heartbeat{Zone: zone, Seats: []api.SeatHealth{{Seat: seat, Ready: true}}})
			}
		}
		for i, zone := range strings.Fields(gateways) {
			zone, noLedger := strings.CutSuffix(zone, "!")
			g.Report(g.now, Gateway{Name: fmt.Sprint(zone, i), Zone: zone}, api.Report{Reached: manifest.NewRoster(seats[zone]...), NoLedger: noLedger})
		}
		g.picture = g.JudgePools(g.now, []bool{true, true, true, true, true, true, false}, map[string][]attest.Seat{"": {0, 1, 2, 6}, "chat-us": {3, 4, 5}})
	}
	for _, s := range g.picture.Seats {
		reach = append(reach, s.Reach)
	}
	return reach
}

func TestASeatIsJudgedByTheGatewaysOfItsOwnRegion(t *testing.T) {
	for name, c := range map[string]struct {
		lasts               time.Duration
		platforms, gateways string
		want                Reach
	}{
		"the other region has more gateways": {time.Minute, "eu us", "eu eu eu us", Reached},
		"the region is cut off":              {time.Minute, "eu", "eu eu eu", Unknown},
		"its gateways are restarting":        {8 * time.Second, "eu us", "eu eu eu", Unknown},
		"its gateways are dead":              {time.Minute, "eu us", "eu eu eu", Lost},
		"its ledger is dead":                 {time.Minute, "eu us", "eu eu eu us!", Lost},
		"every ledger is":                    {time.Minute, "eu us", "eu! eu! eu! us!", Reached},
	} {
		g := newGlobe()
		g.pass(5*time.Second, "eu us", "eu eu eu us")
		want := []Reach{Reached, Reached, Reached, c.want, c.want, c.want}
		if got := g.pass(c.lasts, c.platforms, c.gateways); !slices.Equal(got[:6], want) || (got[6] == Reached) != strings.Contains(c.gateways, "us") {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

func TestALeaderThatWasCutOffWaitsForEachRegionsGateways(t *testing.T) {
	g := newGlobe()
	g.pass(5*time.Second, "eu us", "eu us")
	g.pass(time.Minute, "", "")
	if got := g.pass(3*time.Second, "eu us", "eu"); slices.Contains(got, Lost) {
		t.Errorf("got %v", got)
	}
}

func TestALeaderThatIsOutheardHoldsSilenceAgainstNobody(t *testing.T) {
	for _, heard := range []struct{ platforms, gateways string }{{"eu us", "eu eu"}, {"us", ""}, {"", "eu"}, {"", ""}} {
		g := newGlobe()
		g.pass(5*time.Second, "eu us", "eu eu us us")
		g.pass(3*time.Second, heard.platforms, heard.gateways)
		g.Outheard = true
		for range 60 {
			g.pass(time.Second, heard.platforms, heard.gateways)
			if i := slices.IndexFunc(g.picture.Seats, func(s Seat) bool { return s.Down() || s.Gone }); i >= 0 {
				t.Fatalf("hearing %+v, it finds %+v", heard, g.picture.Seats[i])
			}
		}
	}
}
