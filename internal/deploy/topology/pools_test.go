package topology

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

func written(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestABadListOfPoolsIsRefusedWithTheReason(t *testing.T) {
	const good = `{"name": "chat", "models": ["a"], "nodes": 3}`
	for second, want := range map[string]string{
		good: "two pools have this name",
		`{"name": "Big", "models": ["b"], "nodes": 1}`:               "lower-case",
		`{"name": "b", "nodes": 1}`:                                  "model names",
		`{"name": "b", "models": ["b c"], "nodes": 1}`:               "no space",
		`{"name": "b", "models": ["b"]}`:                             `key "nodes"`,
		`{"name": "b", "models": ["b"], "nodes": 99998}`:             `key "nodes"`,
		`{"name": "b", "models": ["b"], "nodes": 1, "region": "eu"}`: "region",
	} {
		if _, err := LoadPoolPlans(written(t, "["+good+","+second+"]")); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gave %v", second, err)
		}
	}
	for _, text := range []string{"", "[]", "null", "{}", `[{"nodes": 1}]`} {
		if _, err := LoadPoolPlans(written(t, text)); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
	plans, _ := LoadPoolPlans(written(t, "\ufeff["+good+",\r\n"+`{"name": "b", "models": ["b"], "nodes": 70}]`))
	top, err := WithPools("fleet", Size{}, plans)
	if top.AssignPorts(7000); errors.Join(err, top.Validate()) != nil || top.Floor() != 2 || top.SeatCount() != 73 || top.PoolOf(3) != "b" {
		t.Errorf("%+v, %v", top.Pools, errors.Join(err, top.Validate()))
	}
}

func TestAScheduleFillsTheWeekOrIsRefused(t *testing.T) {
	top, path := Standard("fleet", Size{Seats: 10}), filepath.Join(t.TempDir(), "topology.json")
	top.AssignPorts(7000)
	configfile.Save(path, top)
	load := func(shifts string) (*pool.Shifts, []manifest.Roster, error) {
		return LoadSchedule(written(t, fmt.Sprintf(`{"topology": %q, "shifts": [%s]}`, path, shifts)), 10)
	}
	shifts, zones, err := load(`{"days": ["mon"], "from": "06:00", "seats": 10}, {"days": ["sat"], "from": "00:00", "seats": 3}`)
	if want := []pool.Run{{Hours: 6, Seats: 3}, {Hours: 114, Seats: 10}, {Hours: 48, Seats: 3}}; err != nil || len(zones) != 3 || !slices.Equal(shifts.Runs, want) {
		t.Errorf("%+v, %v, %v", shifts, zones, err)
	}
	for text, want := range map[string]string{
		``:                               "two sizes",
		`{"from": "06:00", "seats": 3}`:  "two sizes",
		`{"from": "06:30", "seats": 3}`:  "whole hour",
		`{"from": "24:00", "seats": 3}`:  "whole hour",
		`{"from": "06:00", "seats": 11}`: "the pool's 10",
		`{"from": "23:00", "seats": 3, "days": ["Monday"]}`:                             "none of",
		`{"from": "06:00", "seats": 3}, {"from": "06:00", "seats": 4, "days": ["sun"]}`: "another begins on sun",
	} {
		if _, _, err := load(text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}
