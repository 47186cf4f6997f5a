package controller

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

func TestOpensStateOfVersion1(t *testing.T) {
	data, err := os.ReadFile("testdata/state-v1.json")
	if err != nil {
		t.Fatal(err)
	}
	fleet, err := parseFleet(data)
	if err != nil {
		t.Fatal(err)
	}
	if p := fleet.Progress(); p.Phase != api.Running || p.Moved != 1 || p.Draining != 1 || p.Restarting != 1 || fleet.InService() != 3 {
		t.Errorf("got %+v with %d seats in service", p, fleet.InService())
	}
	if again, _ := json.Marshal(stored{storedVersion, fleet}); string(again)+"\n" != string(data) {
		t.Errorf("it is stored again as %s", again)
	}
}

func TestOpensStateOfVersion2(t *testing.T) {
	fleet, data := openFixture(t, "state-v2.json")
	if again, _ := json.Marshal(stored{storedWithLives, fleet}); string(again)+"\n" != string(data) {
		t.Errorf("it is stored again as %s", again)
	}
}

// The version is the same, since the first release's replicas skip the fields that it did not have.
func TestOpensStateWithTheFieldsOfTheSecondRelease(t *testing.T) {
	data, err := os.ReadFile("testdata/state-v1-proving.json")
	if err != nil {
		t.Fatal(err)
	}
	fleet, err := parseFleet(data)
	if err != nil {
		t.Fatal(err)
	}
	if !fleet.Seats[0].Proving || fleet.Seats[1].Strikes != 2 || fleet.Rollout.Over != 5*time.Minute || fleet.Restart != 12*time.Second {
		t.Errorf("got %+v with %+v", fleet, fleet.Rollout)
	}
	if again, _ := json.Marshal(stored{storedVersion, fleet}); string(again)+"\n" != string(data) {
		t.Errorf("it is stored again as %s", again)
	}
}

func TestOpensStateWithTheFieldsOfTheThirdRelease(t *testing.T) {
	data, err := os.ReadFile("testdata/state-v1-terms.json")
	if err != nil {
		t.Fatal(err)
	}
	fleet, err := parseFleet(data)
	if err != nil {
		t.Fatal(err)
	}
	if p := fleet.Progress(); !p.Back || p.From != p.Release || len(p.Except) != 1 || !fleet.Seats[1].Broken || fleet.Seats[1].Able == 0 || !fleet.Seats[2].Slow {
		t.Errorf("got %+v with %+v", fleet, p)
	}
	if again, _ := json.Marshal(stored{storedVersion, fleet}); string(again)+"\n" != string(data) {
		t.Errorf("it is stored again as %s", again)
	}
}

// The notes from which the way back was once guessed are dropped, and all else is kept.
func TestOpensStateWithDebtsAndAReleaseThatWasGivenUp(t *testing.T) {
	notes := regexp.MustCompile(`,"given_up":true|,"before":\d+`)
	for name, holds := range map[string]func(*plan.Fleet) bool{
		"state-v1-owed.json":    func(f *plan.Fleet) bool { return f.Seats[2].Owed == 1 && !f.Seats[3].Expected },
		"state-v1-before.json":  func(f *plan.Fleet) bool { return f.Seats[2].Owed == 1 && f.Seats[3].Expected },
		"state-v1-settled.json": func(f *plan.Fleet) bool { return f.Rollout.From == 1 && f.Seats[0].Was == 1 },
		"state-v1-misled.json":  func(f *plan.Fleet) bool { return f.Rollout.From == 1 && f.Seats[0].Was == 2 },
	} {
		fleet, data := openFixture(t, name)
		if !holds(fleet) {
			t.Errorf("%s gave %+v", name, fleet)
		}
		if again, _ := json.Marshal(stored{storedVersion, fleet}); string(again)+"\n" != notes.ReplaceAllString(string(data), "") {
			t.Errorf("%s is stored again as %s", name, again)
		}
	}
}

func TestOpensStateWithPools(t *testing.T) {
	fleet, data := openFixture(t, "state-v1-pools.json")
	if second := fleet.Parts()[1]; len(second.Seats) != 2 || second.Current != 2 || second.Rollout.Target != 3 || fleet.Closed != manifest.NewRoster(0) {
		t.Errorf("got %+v", fleet)
	}
	if again, _ := json.Marshal(stored{storedVersion, fleet}); string(again)+"\n" != string(data) {
		t.Errorf("it is stored again as %s", again)
	}
}

func TestOpensStateWithAForcedRolloutAndASwitchingSeat(t *testing.T) {
	fleet, data := openFixture(t, "state-v1-forced.json")
	if !fleet.Rollout.Terms.Force || !fleet.Rollout.Checked || !fleet.Seats[1].Switching || !fleet.Restored {
		t.Errorf("got %+v", fleet)
	}
	if again, _ := json.Marshal(stored{storedVersion, fleet}); string(again)+"\n" != string(data) {
		t.Errorf("it is stored again as %s", again)
	}
}

func TestOpensStateWithRests(t *testing.T) {
	fleet, data := openFixture(t, "state-v1-rests.json")
	var m manifest.Manifest
	if fleet.Describe(&m); m.Seats[0].State != manifest.Draining || m.Seats[1].State != manifest.Live || fleet.Rests[1].Length != 2*time.Minute {
		t.Errorf("got %+v, and the seats %v", fleet, m.Seats)
	}
	if again, _ := json.Marshal(stored{storedVersion, fleet}); string(again)+"\n" != string(data) {
		t.Errorf("it is stored again as %s", again)
	}
}

func openFixture(t *testing.T, name string) (*plan.Fleet, []byte) {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	fleet, err := parseFleet(data)
	if err != nil {
		t.Fatal(err)
	}
	return fleet, data
}

// The third release wrote each state, and the manifests up to it, in the middle of a rollout to release C. Both name A as the way back.
// The settled fleet came from A. The misled one came from B, after a rollout of A had halted.
func TestAWayBackThatAnEarlierReleaseGuessedStandsOnlyIfTheSeatsCameFromIt(t *testing.T) {
	for name, want := range map[string]attest.Measurement{"settled": {'A'}, "misled": {}} {
		fromState, _ := openFixture(t, "state-v1-"+name+".json")
		lines, err := os.ReadFile("testdata/manifests-v1-" + name + ".hex")
		if err != nil {
			t.Fatal(err)
		}
		r := newRebuilder(releaseNames{}, nameSeal{})
		for _, release := range fromState.Releases {
			r.history.Release(release)
		}
		for i, line := range strings.Fields(string(lines)) {
			entry, _ := hex.DecodeString(line) // a bad line leaves no manifest at the end
			r.Visit(uint64(i), entry)
		}
		state, err := r.State()
		if err != nil {
			t.Fatal(err)
		}
		fromLog, err := parseFleet(state)
		if err != nil {
			t.Fatal(err)
		}
		for source, fleet := range map[string]*plan.Fleet{"state": fromState, "log": fromLog} {
			now := time.Unix(1_900_000_000, 0)
			fleet.Resume(now)
			for range 1000 {
				now = now.Add(time.Second)
				fleet.Step(now, allWell(fleet), plan.Limits{Floor: 4, Drain: servertiming.Drain, Restart: timing.Restart, Prove: servertiming.Drain / 3})
			}
			if p := fleet.Progress(); p == nil || p.Release != (attest.Measurement{'C'}) || p.Phase != api.Done || fleet.Rollout.Most != 1 || p.From != want {
				t.Errorf("from the %s fleet's %s: %+v", name, source, p)
			}
		}
	}
}

func TestOpensStateWithASeatThatIsUnheard(t *testing.T) {
	data, err := os.ReadFile("testdata/state-v1-unheard.json")
	if err != nil {
		t.Fatal(err)
	}
	fleet, err := parseFleet(data)
	if err != nil || !fleet.Seats[1].Unheard {
		t.Fatalf("got %+v, %v", fleet, err)
	}
}

// Both fixtures are from the middle of a rollout, which a new leader must finish.
func TestFinishesTheRolloutsOfEarlierReleases(t *testing.T) {
	for _, name := range []string{"testdata/state-v1.json", "testdata/state-v1-proving.json"} {
		data, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		fleet, err := parseFleet(data)
		if err != nil {
			t.Fatal(err)
		}
		now := time.Unix(1_900_000_000, 0)
		fleet.Resume(now)
		for range 120 {
			now = now.Add(time.Second)
			fleet.Step(now, allWell(fleet), plan.Limits{Floor: 1, Drain: servertiming.Drain, Restart: timing.Restart, Prove: servertiming.Drain / 3})
		}
		if p := fleet.Progress(); p.Phase != api.Done || p.Moved != 3 || fleet.Rollout.From != 1 || p.From != fleet.Measurement(0) || fleet.Current != 2 {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

// allWell returns a picture in which each seat has long answered on its release.
func allWell(fleet *plan.Fleet) *health.Picture {
	picture := &health.Picture{}
	for _, s := range fleet.Seats {
		node := api.SeatHealth{Ready: true, Running: fleet.Measurement(s.Release)}
		picture.Seats = append(picture.Seats, health.Seat{Heard: true, Reach: health.Reached, For: time.Hour, SeatHealth: &node})
	}
	return picture
}

// A state that is read at all can be run: every replica reads the same one, so a panic would stop all three.
func FuzzParseFleet(f *testing.F) {
	data, err := os.ReadFile("testdata/state-v1.json")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		fleet, err := parseFleet(data)
		if err != nil {
			return
		}
		picture := allWell(fleet)
		fleet.Resume(time.Unix(1_900_000_000, 0))
		for hour := range int64(3) {
			now := time.Unix(1_900_000_000+3600*hour, 0)
			fleet.Step(now, picture, plan.Limits{Floor: 1})
			fleet.Holdup(now, picture, plan.Limits{Floor: 1})
			fleet.Duty(0)
			fleet.Duty(1)
			fleet.Progress()
			fleet.Describe(&manifest.Manifest{})
			if err := fleet.Validate(); err != nil {
				t.Fatalf("a step left a state that cannot be read back: %v", err)
			}
		}
	})
}
