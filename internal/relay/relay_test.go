package relay

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestAViewStandsUntilAWithdrawalOrUntilTheRelayCannotTell(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	fleet := viewtest.NewFleet(4, now)
	fleet.Log.Update(func(m *manifest.Manifest) {
		m.Releases = append(m.Releases, attest.Measurement{2})
		fleet.Approve(m)
	})
	sealedUnder := fleet.Log.Size()
	fleet.Log.Update(func(m *manifest.Manifest) { m.Seats[0] = manifest.SeatEntry{} })
	withheld := fleet.Snapshot(now)
	if !stands(withheld, sealedUnder, now) {
		t.Error("an eviction stopped a turn")
	}

	fleet.Log.Update(func(m *manifest.Manifest) { m.Releases = m.Releases[:1] })
	revoked := fleet.Snapshot(now)
	switch {
	case stands(revoked, sealedUnder, now):
		t.Error("a turn passed after a revocation")
	case !stands(revoked, fleet.Log.Size(), now):
		t.Error("a turn that knew of the revocation was stopped")
	case stands(withheld, sealedUnder, now.Add(30*time.Second)):
		t.Error("a relay that is kept from the log passed a turn 30 s after the revocation")
	case stands(nil, sealedUnder, now):
		t.Error("a relay with no view passed a turn")
	}
}
