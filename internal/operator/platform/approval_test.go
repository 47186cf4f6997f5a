package platform

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestOnlyApprovedReleasesAreLaunched(t *testing.T) {
	now, dir := time.Now(), t.TempDir()
	f := viewtest.NewFleet(1, now)
	first, second, firstApproval := f.Release.Measurement(), attest.Measurement{2}, f.Log.Manifest().Approval
	// Each step is judged by a platform that has just restarted.
	want := func(step string, change func(*manifest.Manifest), release attest.Measurement, allowed bool) {
		t.Helper()
		f.Log.Update(change)
		if newApprovals(dir, slog.Default()).allow(f.Snapshot(now), release, now) != allowed {
			t.Errorf("%s: want %v", step, allowed)
		}
	}
	withhold := func(m *manifest.Manifest) { m.Approval = nil }
	want("a fleet older than approvals", withhold, first, true)
	drafting.SetMinApprovalSerial(f.Root, 1)
	want("a new fleet with no approval yet", withhold, first, false)
	drafting.SetMinApprovalSerial(f.Root, 0)
	want("approved", func(m *manifest.Manifest) { m.Approval = firstApproval }, first, true)
	want("only in the manifest", func(m *manifest.Manifest) { m.Releases = append(m.Releases, second) }, second, false)
	want("added by the operator", func(m *manifest.Manifest) { m.Approval.Releases = m.Releases }, second, false)
	want("added by the app team", func(m *manifest.Manifest) { f.Approve(m) }, second, true)
	want("expired", func(m *manifest.Manifest) {
		f.Approve(m, func(a *manifest.Approval) { a.Expiry = now.Truncate(time.Second) })
	}, first, false)
	want("a step back", func(m *manifest.Manifest) { m.Approval = firstApproval }, first, false)
	want("withheld", withhold, first, false)
}

func TestADamagedSerialDoesNotStopAPlatformLaunching(t *testing.T) {
	now, dir := time.Now(), t.TempDir()
	f := viewtest.NewFleet(1, now)
	before := newApprovals(dir, slog.Default())
	before.allow(f.Snapshot(now), f.Release.Measurement(), now)
	record, err := os.ReadFile(before.file)
	if err != nil {
		t.Fatal(err)
	}
	record[0] ^= 4 // Serial 1 becomes 5.
	if err := os.WriteFile(before.file, record, 0o600); err != nil {
		t.Fatal(err)
	}
	if !newApprovals(dir, slog.Default()).allow(f.Snapshot(now), f.Release.Measurement(), now) {
		t.Error("it refuses the approval in force")
	}
}
