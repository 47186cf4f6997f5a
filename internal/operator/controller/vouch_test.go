package controller

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// The stored state is the same whether the rollout from release 0 to release 1 is a rollback or not.
func TestTheLogShowsWhetherAnEarlierReleasesRolloutCanBeRolledBack(t *testing.T) {
	for name, c := range map[string]struct {
		listedOn []uint8 // before the rollout
		wayBack  bool
	}{
		"a rollout":  {[]uint8{0}, true},
		"a rollback": {[]uint8{0, 1, 0}, false},
		"a rollback from a release that never served": {[]uint8{1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				data, _ := os.ReadFile("testdata/state-v1-proving.json")
				fleet, err := parseFleet(data)
				if err != nil {
					t.Fatal(err)
				}
				f := viewtest.NewFleet(len(fleet.Seats), time.Now())
				var logged []*manifest.Manifest
				for _, release := range c.listedOn {
					m := f.Log.Manifest()
					m.Releases = []attest.Measurement{fleet.Measurement(1), fleet.Measurement(2)}
					f.Approve(m)
					for i := range m.Seats {
						m.Seats[i].Release = release
					}
					logged = append(logged, m)
				}
				fleet.Releases[1].Index = 0
				b := benchOn(t, f, fleet, time.Now, logged...)
				time.Sleep(time.Second)
				if from := b.describe().Rollout.From; (from == fleet.Measurement(1)) != c.wayBack {
					t.Errorf("a rollback would go to %s", from)
				}
			})
		})
	}
}
