package pool_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/pool"
)

// Phones hold tokens under a tag, and approvals have signed it.
func TestARegionsTagNeverChanges(t *testing.T) {
	if tag := pool.TagOf("us", "eu"); hex.EncodeToString(tag[:]) != "686f6d65e349da8e" || pool.TagOf("eu", "eu") != (pool.Tag{}) {
		t.Errorf("got %x", tag)
	}
}

func TestTheAppTeamSignsEachRegionsTag(t *testing.T) {
	a, table := twoRegions()
	us := pool.TagOf("us", "eu")
	if data := drafting.MarshalPools(table, a); !bytes.Contains(data, slices.Concat([]byte("\x02eu"), make([]byte, 8), []byte("\x02us"), us[:])) {
		t.Errorf("got %q", data)
	}
}
