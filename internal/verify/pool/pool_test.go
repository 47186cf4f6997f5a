package pool_test

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

var old, next, vision = attest.Measurement{1}, attest.Measurement{2}, attest.Measurement{3}

func twoRegions() (*manifest.Approval, pool.Table) {
	a := &manifest.Approval{Roster: manifest.FirstSeats(5), Releases: []attest.Measurement{old, next}}
	return a, pool.Table{
		Pools: []pool.Pool{
			{Name: "chat-eu", Models: []string{"chat"}, Region: "eu", Roster: a.Roster, Releases: a.Releases, LeastLive: 2},
			{Name: "chat-us", Models: []string{"chat"}, Region: "us", Roster: manifest.NewRoster(5, 6), Releases: []attest.Measurement{next}, LeastLive: 1},
			{Name: "vision", Models: []string{"vision", "Org/Vision-2.5"}, Region: "eu", Roster: manifest.NewRoster(7, 8, 9), Releases: []attest.Measurement{vision}, LeastLive: 3},
		},
	}
}

func TestEachPoolHasOnlyItsOwnSeatsOnItsOwnReleases(t *testing.T) {
	_, table := twoRegions()
	m := &manifest.Manifest{Releases: []attest.Measurement{old, next, vision}}
	for _, release := range []uint8{0, 1, 2, 0, 0, 0, 1, 2, 2, 1, 1} {
		m.Seats = append(m.Seats, manifest.SeatEntry{State: manifest.Live, Release: release})
	}
	m.Seats[3].State = manifest.Draining
	for i, want := range []struct {
		live  []attest.Seat
		floor int
	}{{[]attest.Seat{0, 1, 4}, 3}, {[]attest.Seat{6}, 2}, {[]attest.Seat{7, 8}, 3}} {
		p := table.Pools[i]
		if live := slices.Collect(p.LiveSeats(m)); !slices.Equal(live, want.live) || p.Live(m) != len(live) || p.Floor() != want.floor {
			t.Errorf("%s has the live seats %v and a floor of %d, want %v", p.Name, live, p.Floor(), want)
		}
		for seat := range attest.Seat(len(m.Seats) + 1) {
			if state, _ := p.Seat(m, seat); (state == manifest.Live) != slices.Contains(want.live, seat) {
				t.Errorf("%s has seat %d as %v", p.Name, seat, state)
			}
		}
	}
}

func TestAManifestFromBeforeApprovalsIsOnePool(t *testing.T) {
	m := &manifest.Manifest{Releases: []attest.Measurement{old}, Seats: make([]manifest.SeatEntry, 10)}
	m.Seats[4].State = manifest.Live
	if p := pool.First(m, 2); p.Live(m) != 1 || p.Floor() != 2 {
		t.Errorf("%d seats are live, and the floor is %d", p.Live(m), p.Floor())
	}
}

func TestATableIsReadAsItWasWritten(t *testing.T) {
	a, table := twoRegions()
	data := drafting.MarshalPools(table, a)
	if got, err := pool.ParseTable(data, a); err != nil || !reflect.DeepEqual(got.Pools, table.Pools) {
		t.Errorf("got %+v, %v", got, err)
	}
	for n := range data {
		if _, err := pool.ParseTable(data[:n], a); err == nil {
			t.Errorf("its first %d bytes were taken for a table", n)
		}
	}
}

func TestABadTableIsRefusedWithTheReason(t *testing.T) {
	for want, spoil := range map[string]func(*pool.Table){
		"from 1 to 32 pools":          func(t *pool.Table) { t.Pools = nil },
		"the approval's own roster":   func(t *pool.Table) { t.Pools[0].Roster = manifest.FirstSeats(4) },
		`"chat-eu" also has the seat`: func(t *pool.Table) { t.Pools[2].Roster = manifest.NewRoster(4, 7, 8) },
		"two pools have this name":    func(t *pool.Table) { t.Pools[2].Name = "chat-us" },
		"lower-case letters":          func(t *pool.Table) { t.Pools[1].Name = "Chat US" },
		"from 1 to 16 model names":    func(t *pool.Table) { t.Pools[1].Models = nil },
		"model names must differ":     func(t *pool.Table) { t.Pools[1].Models = []string{"chat", "chat"} },
		"each once":                   func(t *pool.Table) { t.Pools[1].Releases = []attest.Measurement{next, next} },
		"the 2 seats of its roster":   func(t *pool.Table) { t.Pools[1].LeastLive = 3 },
		"every pool has a region":     func(t *pool.Table) { t.Pools[1].Region = "" },
		`region "U S"`:                func(t *pool.Table) { t.Pools[1].Region = "U S" },
	} {
		a, table := twoRegions()
		spoil(&table)
		if err := table.Validate(a); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParseTable(f *testing.F) {
	a, table := twoRegions()
	f.Add(drafting.MarshalPools(table, a))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := pool.ParseTable(data, a)
		if err == nil && (got.Validate(a) != nil || !bytes.Equal(drafting.MarshalPools(got, a), data)) {
			t.Fatalf("%+v is invalid, or has two encodings", got)
		}
	})
}

func FuzzShifts(f *testing.F) {
	a, table := twoRegions()
	table.Zones = []manifest.Roster{manifest.NewRoster(0, 2), manifest.NewRoster(1, 3)}
	table.Pools[0].LeastLive, table.Pools[0].Shifts = 1, viewtest.Nights(4, 1)
	if err := drafting.FillPools(table, a); err != nil {
		f.Fatal(err)
	}
	f.Add(a.Annex.Sections[manifest.AnnexShifts], uint32(1800000000))
	f.Fuzz(func(t *testing.T, data []byte, unix uint32) {
		a := drafting.NextApproval(a, a.Expiry)
		a.Annex.Sections[manifest.AnnexShifts] = data
		got, err := pool.TableOf(a)
		if err != nil {
			return
		}
		if drafting.FillPools(got, a) != nil || !bytes.Equal(a.Annex.Sections[manifest.AnnexShifts], data) {
			t.Fatalf("%+v is invalid, or has two encodings", got)
		}
		for _, p := range got.Pools {
			now, next := p.At(time.Unix(int64(unix), 0)).Roster, p.At(time.Unix(int64(unix)+3600, 0)).Roster
			if now.Len() == 0 || now.Without(p.Roster).Len() > 0 || now.Without(next).Len() > 0 && next.Without(now).Len() > 0 {
				t.Fatalf("the shift %s is followed by %s", now, next)
			}
		}
	})
}

func TestTheFirstFormatOfShiftsIsStillRead(t *testing.T) {
	const first = "02000201050002010a010000140e0800000110000004080000011000000408000001100000040800000110000004080000011000000408000001100000040800000110000004"
	a, table := twoRegions()
	table.Pools[0].LeastLive = 1
	if err := drafting.FillPools(table, a); err != nil {
		t.Fatal(err)
	}
	a.Annex.Sections[manifest.AnnexShifts], _ = hex.DecodeString(first)
	got, err := pool.TableOf(a)
	if err != nil {
		t.Fatal(err)
	}
	want, shifts := viewtest.Nights(4, 1), got.Pools[0].Shifts
	if shifts.Drain != want.Drain || !slices.Equal(shifts.Runs, want.Runs) || !slices.Equal(got.Zones, []manifest.Roster{manifest.NewRoster(0, 2), manifest.NewRoster(1, 3)}) {
		t.Errorf("got %+v over the zones %v", shifts, got.Zones)
	}
}
