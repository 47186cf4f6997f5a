package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// Every gateway pings every seat that it is told to doubt.
func TestALeaderThatHearsNoPlatformDoubtsFewSeatsAtATimeAndAllInTurn(t *testing.T) {
	const seats = 1000
	now, listed, all := time.Now(), slices.Repeat([]bool{true}, seats), manifest.FirstSeats(seats)
	table, doubted := New(now), manifest.Roster{}
	for range seats/mostLate + 1 {
		now = now.Add(100 * time.Millisecond)
		table.Judge(now, listed)
		doubts := table.Report(now, Gateway{Name: "gateway"}, api.Report{Reached: all}).Seats
		if doubted = doubted.With(doubts); doubts.Len() > mostLate {
			t.Fatalf("%d seats are doubted at once", doubts.Len())
		}
	}
	if doubted != all {
		t.Errorf("never doubted: %v", all.Without(doubted))
	}
}

func TestEqualReportsEachHaveAVote(t *testing.T) {
	now, listed := time.Now(), slices.Repeat([]bool{true}, 6)
	table := New(now)
	for g, reached := range [][]attest.Seat{{0, 1, 2, 3}, {0, 1, 2, 3}, {0, 1, 2, 3}, {0, 1, 2, 4}, {0, 1, 2, 4, 5}} {
		table.Report(now, Gateway{Name: fmt.Sprint(g)}, api.Report{Reached: manifest.NewRoster(reached...)})
	}
	if p := table.Judge(now, listed); p.Seats[3].Reach != Reached || p.Seats[4].Reach != Lost {
		t.Errorf("three of five reach %v, and two of five %v", p.Seats[3].Reach, p.Seats[4].Reach)
	}
}

func TestANewLeaderDoubtsNoSeatWhoseHeartbeatItHasYetToRead(t *testing.T) {
	const seats = 10_000
	now, listed, all := time.Now(), slices.Repeat([]bool{true}, seats), manifest.FirstSeats(seats)
	table := New(now)
	table.Judge(now, listed)
	for seat := range attest.Seat(seats) {
		age := map[attest.Seat]time.Duration{0: 13 * time.Second, 1: 11 * time.Second, 2: 10 * time.Second}[seat]
		table.Recall(now, now.Add(-age), Platform{Name: fmt.Sprint(seat)}, api.Heartbeat{Seats: []api.SeatHealth{{Seat: seat, Ready: true}}})
	}
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, 1}, {2 * time.Second, 1}, {3 * time.Second, 3}} {
		table.Judge(now.Add(step.after), listed)
		if got := table.Report(now.Add(step.after), Gateway{Name: "gateway"}, api.Report{Reached: all}).Seats; got != manifest.FirstSeats(step.want) {
			t.Errorf("after %v it doubts %v", step.after, got)
		}
	}
}

func TestAGatewaysOwnQueueEvictsNoSeatWhosePlatformVouchesForIt(t *testing.T) {
	const seats, missed = 12, attest.Seat(0)
	zoneOf := func(seat attest.Seat) string { return fmt.Sprint("zone-", seat/4) }
	for name, c := range map[string]struct {
		queued        int // of three gateways
		unreached     int // the first seats
		platformQuiet bool
		want          Reach
	}{
		"no gateway has a queue":   {0, 1, false, Lost},
		"a majority has none":      {1, 1, false, Lost},
		"most have one":            {2, 1, false, Unknown},
		"its platform is quiet":    {3, 1, true, Lost},
		"its zone is lost with it": {3, 4, false, Lost},
	} {
		now, listed := time.Now(), slices.Repeat([]bool{true}, seats)
		table := New(now)
		table.Judge(now, listed)
		for seat := range attest.Seat(seats) {
			if seat != missed || !c.platformQuiet {
				table.Heartbeat(now, Platform{Name: fmt.Sprint(seat)}, api.Heartbeat{Zone: zoneOf(seat), Seats: []api.SeatHealth{{Seat: seat, Ready: true}}})
			}
		}
		for g := range 3 {
			reached := manifest.FirstSeats(seats).Without(manifest.FirstSeats(c.unreached))
			table.Report(now, Gateway{Name: fmt.Sprint(g)}, api.Report{Reached: reached, Queued: g < c.queued})
		}
		if got := table.Judge(now, listed).Seats[missed].Reach; got != c.want {
			t.Errorf("%s: the verdict is %v, want %v", name, got, c.want)
		}
	}
}

// A zone's gateways come back from a cut with thousands of links to make, and the others may have no room for pings.
func TestOnlyASeatThatAGatewayHasLostIsDoubted(t *testing.T) {
	const seats = 12
	now, listed, all := time.Now(), slices.Repeat([]bool{true}, seats), manifest.FirstSeats(seats)
	table, beat := New(now), api.Heartbeat{Zone: "zone"}
	for _, seat := range all.Seats() {
		beat.Seats = append(beat.Seats, api.SeatHealth{Seat: seat, Ready: true})
	}
	doubtsAfter := func(returning manifest.Roster) (doubts manifest.Roster) {
		for range 3 {
			now = now.Add(100 * time.Millisecond)
			table.Heartbeat(now, Platform{Name: "platform"}, beat)
			table.Report(now, Gateway{Name: "returning"}, api.Report{Reached: returning})
			table.Judge(now, listed)
			doubts = table.Report(now, Gateway{Name: "sound"}, api.Report{Reached: all}).Seats
		}
		return doubts
	}
	table.Judge(now, listed)
	now = now.Add(time.Minute)
	if doubts := doubtsAfter(manifest.FirstSeats(9)); doubts.Len() > 0 {
		t.Errorf("%v are doubted while a gateway has yet to reach three", doubts)
	}
	if doubts := doubtsAfter(manifest.FirstSeats(7)); doubts != all {
		t.Errorf("only %v of the zone are doubted once it has lost two", doubts)
	}
}

type mockSession bool

func (unread *mockSession) Unread() bool { return bool(*unread) }

func TestALeaderThatWasPausedDoubtsNoSeatWhoseHeartbeatLiesUnread(t *testing.T) {
	now, listed, all := time.Now(), []bool{true, true}, manifest.FirstSeats(2)
	table, unread := New(now), []mockSession{true, false}
	table.Judge(now, listed)
	for seat := range attest.Seat(2) {
		table.Heartbeat(now, Platform{Session: &unread[seat]}, api.Heartbeat{Seats: []api.SeatHealth{{Seat: seat, Ready: true}}})
	}
	now = now.Add(1500 * time.Millisecond)
	for range 3 { // however long it takes to catch up
		now = now.Add(LeastGap)
		table.Judge(now, listed)
		if got := table.Report(now, Gateway{Name: "gateway"}, api.Report{Reached: all}).Seats; got != manifest.NewRoster(1) {
			t.Errorf("it doubts %v", got)
		}
	}
}
