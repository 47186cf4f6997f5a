package topology

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/server/mtls"
)

func standard(seats int) *Topology {
	t := Standard("test", Size{Seats: seats})
	t.AssignPorts(7000)
	return t
}

func TestStandardBearsTheLossOfAZone(t *testing.T) {
	for _, seats := range []int{3, 16, 20, 31, 200, 2000, 10000} {
		top := standard(seats)
		if err := top.Validate(); err != nil || top.SeatCount() != seats {
			t.Fatalf("%d seats: got %d, %v", seats, top.SeatCount(), err)
		}
		inZone := map[string]int{}
		for _, m := range top.With(mtls.Platform) {
			inZone[m.Zone] += len(m.Seats)
		}
		for zone, n := range inZone {
			if seats-n < top.Floor() {
				t.Errorf("%d seats: without %s, %d are left and the floor is %d", seats, zone, seats-n, top.Floor())
			}
		}
		if top.Quorum() != 5 {
			t.Errorf("the quorum is %d of 7", top.Quorum())
		}
	}
}

func TestSurvivesItsFile(t *testing.T) {
	want, path := standard(100), filepath.Join(t.TempDir(), "topology.json")
	if err := configfile.Save(path, want); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestMistakesNameTheirKey(t *testing.T) {
	last := func(t *Topology) *Machine { return &t.Machines[len(t.Machines)-1] }
	for want, spoil := range map[string]func(*Topology){
		`"fleet"`:          func(t *Topology) { t.Fleet = "" },
		`"name"`:           func(t *Topology) { last(t).Name = "../etc" },
		`another machine`:  func(t *Topology) { last(t).Name = "log-1" },
		`"role"`:           func(t *Topology) { last(t).Role = "node" },
		`"host"`:           func(t *Topology) { last(t).Host = "example.org:443" },
		`overlap`:          func(t *Topology) { last(t).Port-- },
		`"zone"`:           func(t *Topology) { last(t).Zone = "" },
		`serves seat 0`:    func(t *Topology) { last(t).Seats = Seats{0} },
		`shard 0 needs 3`:  func(t *Topology) { t.Machines = slices.Delete(t.Machines, 10, 11) },
		`"witness_quorum"`: func(t *Topology) { t.WitnessQuorum = 3 },
		`at most 4 witnesses`: func(t *Topology) {
			for i, m := range t.Machines {
				t.Machines[i].OtherSoftware = m.Role == "witness" && m.Name > "witness-2"
			}
		},
		`from 5 to 6`: func(t *Topology) {
			i := slices.IndexFunc(t.Machines, func(m Machine) bool { return m.Role == "witness" })
			t.Machines, t.WitnessQuorum = slices.Delete(t.Machines, i, i+1), 4
		},
		`"min_live_seats"`: func(t *Topology) { t.MinLiveSeats = 5 },
	} {
		top := standard(4)
		spoil(top)
		if err := top.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %s, got %v", want, err)
		}
	}
}

func FuzzSeats(f *testing.F) {
	for _, seed := range []string{"0-99, 250", "7", "3-1", "", "0-4294967295", " 1 - 2,3"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var first, second Seats
		if first.UnmarshalText([]byte(text)) != nil || len(first) >= MaxSeats {
			return
		}
		written, _ := first.MarshalText()
		if err := second.UnmarshalText(written); err != nil || !slices.Equal(first, second) {
			t.Errorf("%q was written as %q, which reads as %v, %v", text, written, second, err)
		}
	})
}

func TestReplacedReplicaGetsTheNextGeneration(t *testing.T) {
	top := standard(4)
	if err := top.Replace("log-2", "new.example"); err != nil {
		t.Fatal(err)
	}
	m, _ := top.Machine("log-2")
	if m.Generation != 1 || !strings.HasPrefix(m.Addr(), "new.example:") || !strings.HasPrefix(m.AdminAddr(), "127.0.0.1:") {
		t.Errorf("got %+v, with admin at %s", m, m.AdminAddr())
	}
	if top.Replace("platform-1", "") == nil || top.Replace("log-9", "") == nil {
		t.Error("a platform or an unknown machine was replaced")
	}
}

func FuzzDecode(f *testing.F) {
	file, _ := json.Marshal(standard(4))
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		var top Topology
		if config.Decode("topology", data, &top) == nil && (top.Floor() > top.SeatCount() || 2*top.Quorum() <= len(top.With(mtls.Witness))+1) {
			t.Fatalf("%q is taken, with a floor of %d and a quorum of %d", data, top.Floor(), top.Quorum())
		}
	})
}

func TestZonesGetEqualSeats(t *testing.T) {
	for _, seats := range []int{3, 4, 20, 31, 2000} {
		for platforms := 3; platforms <= 40; platforms++ {
			byZone := map[string]int{}
			for _, m := range Standard("fleet", Size{Seats: seats, Platforms: platforms}).With(mtls.Platform) {
				if byZone[m.Zone] += len(m.Seats); len(m.Seats) == 0 {
					t.Errorf("%d seats on %d platforms: %s has none", seats, platforms, m.Name)
				}
			}
			if a, b, c := byZone[ZoneName(1)], byZone[ZoneName(2)], byZone[ZoneName(3)]; a+b+c != seats || max(a, b, c) > min(a, b, c)+1 {
				t.Errorf("%d seats on %d platforms: %v", seats, platforms, byZone)
			}
		}
	}
}
