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

// A hall is three zones of machines, and three gateways that miss the same seats.
type hall struct {
	*Table
	now         time.Time
	size, share int // all seats, and those of one machine
}

func newHall(size, share int) *hall {
	h := &hall{now: time.Now(), size: size, share: share}
	h.Table = New(h.now)
	h.play(gatewayMemory+time.Second, manifest.Roster{})
	return h
}

// play returns the last verdict, and the doubts that follow it. Every platform vouches for its seats, as a dead one does until its heartbeat is due.
func (h *hall) play(length time.Duration, missed manifest.Roster) (p *Picture, doubts manifest.Roster) {
	report := api.Report{Reached: manifest.FirstSeats(h.size).Without(missed)}
	for range length / LeastGap {
		h.now = h.now.Add(LeastGap)
		for first := 0; first < h.size; first += h.share {
			beat := api.Heartbeat{Zone: fmt.Sprint(3 * first / h.size)}
			for seat := first; seat < first+h.share; seat++ {
				beat.Seats = append(beat.Seats, api.SeatHealth{Seat: attest.Seat(seat), Ready: true})
			}
			h.Heartbeat(h.now, Platform{Name: fmt.Sprint(first)}, beat)
		}
		for g := range 3 {
			h.Report(h.now, Gateway{Name: fmt.Sprint(g)}, report)
		}
		p = h.Judge(h.now, slices.Repeat([]bool{true}, h.size))
	}
	return p, h.Report(h.now, Gateway{Name: "0"}, report).Seats
}

func TestAFewLateSeatsOfAMachineThatStandsAreSparedForAWhile(t *testing.T) {
	h, one := newHall(48, 8), manifest.FirstSeats(1)
	p, doubts := h.play(time.Second, one)
	if p.Seats[0].Down() || doubts != manifest.FirstSeats(8) {
		t.Errorf("after a second, the verdict on the late seat is %v, and %v are doubted", p.Seats[0].Reach, doubts)
	}
	h.play(LeastGap, manifest.Roster{})
	if p, _ = h.play(longestStall, one); p.Seats[0].Down() {
		t.Error("two stalls were added up")
	}
	if p, _ = h.play(LeastGap, one); !p.Seats[0].Down() {
		t.Error("a seat that stays out of reach is still spared")
	}
	if p, _ = newHall(48, 8).play(LeastGap, manifest.FirstSeats(5)); !p.Seats[0].Down() {
		t.Error("a seat is spared although most of its machine is silent")
	}
}

// machinesSeats returns the seats of so many machines of eight, which are spread over the zones, but for the first few seats of each.
func (h *hall) machinesSeats(machines, but int) manifest.Roster {
	var seats []attest.Seat
	for m := range machines {
		for i := but; i < h.share; i++ {
			seats = append(seats, attest.Seat(m%3*h.size/3+m/3*h.share+i))
		}
	}
	return manifest.NewRoster(seats...)
}

func TestCongestedMachinesAreEvictedOnlyWhileTheyAreFew(t *testing.T) {
	for machines, want := range map[int]Reach{3: Lost, 12: Unknown} {
		h := newHall(240, 8)
		all, most := h.machinesSeats(machines, 0), h.machinesSeats(machines, 1) // Each machine's first seat comes and goes.
		h.play(LeastGap, all)
		h.play(LeastGap, manifest.Roster{})
		if p, _ := h.play(time.Second, all); p.Seats[1].Down() {
			t.Errorf("%d congested machines are given no time", machines)
		}
		var p *Picture
		for range 10 {
			h.play(LeastGap, most)
			p, _ = h.play(time.Second, all)
		}
		if p.Seats[1].Reach != want {
			t.Errorf("with %d congested machines, the verdict is %v", machines, p.Seats[1].Reach)
		}
		if p, _ := h.play(regainTime, all); !p.Seats[1].Down() {
			t.Errorf("%d machines that stay away are still spared", machines)
		}
	}
}

func TestALostZoneIsNotSparedForHavingBeenCongested(t *testing.T) {
	h, zone := newHall(240, 8), manifest.FirstSeats(80)
	h.play(LeastGap, zone)
	h.play(LeastGap, manifest.Roster{})
	if p, _ := h.play(LeastGap, zone); !p.Seats[0].Down() {
		t.Error("it is spared")
	}
}

func TestSuspicionOfAZoneSpreadsOnlyAsItIsBorneOut(t *testing.T) {
	const zone = 600
	h, lost := newHall(3*zone, 1), manifest.FirstSeats(2)
	_, doubts := h.play(2*LeastGap, lost)
	if others := doubts.Without(lost).Len(); others < suspectsPerLoss || others > 2*suspectsPerLoss {
		t.Fatalf("two losses have %d seats doubted", doubts.Len())
	}
	for range 2 {
		lost = lost.With(doubts)
		_, doubts = h.play(2*LeastGap, lost)
	}
	if found := lost.With(doubts); found != manifest.FirstSeats(zone) {
		t.Errorf("three rounds have found %d seats of a lost zone's %d", found.Len(), zone)
	}
}
