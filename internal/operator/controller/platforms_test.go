package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A mockLine is the session of a platform that is certified for one seat.
type mockLine struct {
	seat attest.Seat

	mu     sync.Mutex
	orders []api.Orders
}

func (m *mockLine) platform() health.Platform {
	return health.Platform{Name: fmt.Sprint(m.seat), Serves: func(seat uint32) bool { return seat == uint32(m.seat) }}
}

func (m *mockLine) Notify(encoded []byte) {
	var notice api.Notice
	m.mu.Lock()
	defer m.mu.Unlock()
	if json.Unmarshal(encoded, &notice); notice.Orders != nil {
		m.orders = append(m.orders, *notice.Orders)
	}
}

func (m *mockLine) got() []api.Orders {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.orders
}

// tell sends a heartbeat on a line, which speaks of the given seat.
func (b *bench) tell(from *mockLine, seat attest.Seat, ready bool) {
	beat := api.Heartbeat{Seats: []api.SeatHealth{{Seat: seat, Addr: fmt.Sprint("of ", from.seat), Running: b.release, Ready: ready}}}
	if got := from.got(); got != nil {
		beat.Known = got[len(got)-1].Tag
	}
	encoded, _ := json.Marshal(beat)
	if err := b.controller.hear(from.platform().Name, from, encoded); err != nil {
		b.t.Error(err)
	}
}

// follower returns another replica of b's log, and a way to make it lead.
func (b *bench) follower() (f *bench, lead func()) {
	c := &controller{cfg: b.cfg, env: b.env, firstRoot: b.firstRoot, keys: b.keys, nameSeal: b.nameSeal, askReleases: b.askReleases}
	f = &bench{leader: &leader{controller: c}, t: b.t, release: b.release}
	return f, func() {
		old := b.term.(*memoryTerm)
		old.mu.Lock()
		term := &memoryTerm{entries: old.entries[:len(old.entries):len(old.entries)], state: old.state}
		old.mu.Unlock()
		ctx, cancel := context.WithCancel(context.Background())
		var leading sync.WaitGroup
		leading.Go(func() { c.Lead(ctx, term) })
		b.t.Cleanup(func() { cancel(); leading.Wait() })
		time.Sleep(50 * time.Millisecond)
		f.leader = c.leader.Load()
	}
}

func TestANewLeaderKnowsTheFleetAndSendsOnlyOrdersThatWereMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seats, missed, late, departed, rogue = 100, 0, 1, 2, 3
		first := newBench(t, seats, time.Now)
		next, lead := first.follower()
		var lines []*mockLine
		for seat := range attest.Seat(seats) {
			lines = append(lines, &mockLine{seat: seat})
			first.tell(lines[seat], seat, true)
		}
		next.tell(lines[late], late, false)
		time.Sleep(1100 * time.Millisecond)
		for seat, line := range lines {
			if seat != late {
				next.tell(line, attest.Seat(seat), true)
			}
		}
		next.tell(lines[rogue], 50, false)
		next.forget(fmt.Sprint(departed), lines[departed])
		first.forget(fmt.Sprint(missed), lines[missed])
		if _, err := first.setSeats(httptest.NewRequest(http.MethodPost, "/", nil), api.SeatOrder{Action: api.Retire, Seats: []attest.Seat{missed}}); err != nil {
			t.Fatal(err)
		}
		lead()

		for seat, h := range next.watch.picture.Load().Seats {
			if unknown := seat == late || seat == departed || seat == rogue; h.Heard == unknown || h.Heard && (!h.Ready || h.Addr != fmt.Sprint("of ", seat)) {
				t.Errorf("seat %d: %+v", seat, h)
			}
			if got := lines[seat].got(); seat != missed && len(got) != 1 || seat == missed && (len(got) != 2 || len(got[1].Run) > 0 || got[1].Term <= got[0].Term) {
				t.Errorf("seat %d has been sent %+v", seat, got)
			}
		}
		if doubts, _ := next.report(fromGateway(), api.Report{Reached: manifest.FirstSeats(seats)}); doubts.Seats != manifest.NewRoster(late, departed, rogue) {
			t.Errorf("a gateway is told to doubt %v", doubts.Seats)
		}
	})
}

func TestChangedOrdersGoAtOnceToTheirPlatformAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, retired, other := newBench(t, 10, time.Now), &mockLine{seat: 0}, &mockLine{seat: 1}
		b.tell(retired, 0, true)
		b.tell(other, 1, true)
		b.setSeats(httptest.NewRequest(http.MethodPost, "/", nil), api.SeatOrder{Action: api.Retire, Seats: []attest.Seat{0}})
		if got := retired.got(); len(got) != 2 || len(got[0].Run) != 1 || len(got[1].Run) != 0 || len(other.got()) != 1 {
			t.Errorf("one was sent %+v, and the other %+v", got, other.got())
		}
	})
}

func TestALargeFleetAtRestIsPlannedOnceASecondAndNewsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seats = 10_000
		b := newBench(t, seats, time.Now)
		b.beat(0, seats, true, api.Orders{})
		steps := func(ticks int) (n int) {
			for range ticks {
				last := b.watch.picture.Load()
				b.report(fromGateway(), api.Report{Reached: manifest.FirstSeats(seats)})
				if time.Sleep(stepEvery); b.watch.picture.Load() != last {
					n++
				}
			}
			return n
		}
		steps(30)
		b.beat(0, seats, true, api.Orders{})
		if n := steps(50); n != 5 {
			t.Errorf("%d steps in five seconds", n)
		}
		for steps(1) == 0 {
		}
		b.beat(7, 8, false, api.Orders{})
		if steps(3); b.describe().Live != seats-1 {
			t.Error("a sick seat is still live")
		}
	})
}

func TestAnOrderForAWholeFleetIsSentInTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seats = 5 * mostAnnounced
		b := newBench(t, seats, time.Now)
		var lines []*mockLine
		for seat := range attest.Seat(seats) {
			lines = append(lines, &mockLine{seat: seat})
			b.tell(lines[seat], seat, true)
		}
		stopped := func() (n int) {
			for _, line := range lines {
				if got := line.got(); len(got) == 2 && len(got[1].Run) == 0 {
					n++
				}
			}
			return n
		}
		if _, err := b.revoke(httptest.NewRequest(http.MethodPost, "/", nil), api.Revocation{Release: b.release}); err != nil {
			t.Fatal(err)
		}
		first := stopped()
		if time.Sleep(5 * stepEvery); first != mostAnnounced || stopped() != seats {
			t.Errorf("%d platforms were told at once, and %d in the end", first, stopped())
		}
	})
}

func TestGaugesShareOneWalkOfTheFleetUntilTheNextStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now)
		synctest.Wait()
		if first, second := b.gauged(), b.gauged(); &first.Releases[0] != &second.Releases[0] {
			t.Error("each gauge describes the fleet anew")
		}
		b.setSeats(httptest.NewRequest(http.MethodPost, "/", nil), api.SeatOrder{Action: api.Retire, Seats: []attest.Seat{0}})
		if live := b.gauged().Live; live != 9 {
			t.Errorf("%d seats are live", live)
		}
	})
}

// Every gateway fetches each seat's place, so one that outgrew a session's message would leave them all without a directory.
func TestOnePlatformsHeartbeatSwellsNeitherTheDirectoryNorTheLeader(t *testing.T) {
	long := strings.Repeat("<", 3<<20)
	for name, beat := range map[string]string{
		"a long address":         `{"seats":[{"addr":"` + long + `"}]}`,
		"a long zone":            `{"zone":"` + long + `","seats":[{}]}`,
		"a long state":           `{"seats":[{"standby":"` + long + `"}]}`,
		"a seat a million times": `{"seats":[` + strings.Repeat("{},", 1<<20) + `{}]}`,
		"a seat of no fleet":     `{"seats":[{"seat":4000000000}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, rogue := newBench(t, 10, time.Now), &mockLine{seat: 0}
				b.tell(&mockLine{seat: 1}, 1, true)
				if err := b.controller.hear("0", rogue, []byte(beat)); err == nil {
					t.Error("the heartbeat was taken")
				}
				if places, err := b.directory(fromGateway(), api.DirectoryQuery{}); err != nil || len(places) > 100 || !strings.Contains(string(places), "of 1") {
					t.Errorf("the directory has %d bytes: %v", len(places), err)
				}
			})
		})
	}
}

// A replica that has just started takes some hundreds of platforms' handshakes a second, and fewer if it is starved.
func TestALeaderThatPlatformsAreStillConnectingToEvictsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seats, arriving = 10_000, 150
		b := newBench(t, seats, time.Now)
		time.Sleep(3 * stepEvery) // the first step logs a manifest, whoever is heard
		synctest.Wait()
		size, interval := b.term.Size(), int(health.Interval(seats)/time.Second)
		for second := range seats/arriving + interval {
			for group := second % interval; group <= second && group*arriving < seats; group += interval {
				b.beat(group*arriving, min((group+1)*arriving, seats), true, api.Orders{})
			}
			for range 4 {
				b.report(fromGateway(), api.Report{Reached: manifest.FirstSeats(seats)})
				time.Sleep(time.Second / 4)
			}
			if live := b.describe().Live; live != seats || b.term.Size() != size {
				t.Fatalf("after %d s, %d seats are live, and the log has %d more manifests", second, live, b.term.Size()-size)
			}
		}
	})
}
