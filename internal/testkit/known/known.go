// Package known marks a test that shows an open bug, and so is expected to fail.
package known

import (
	"testing"
	"testing/synctest"
)

// Issue skips t while its fault shows. It fails t once the fault is gone, so that the issue is struck off.
func Issue(t testing.TB, shows bool, format string, args ...any) {
	t.Helper()
	if !shows {
		t.Fatalf("the known issue did not show: "+format, args...)
	}
	t.Skipf("expected to fail: "+format, args...)
}

// Simulate is synctest.Test, which by itself reports a story that skipped as one that passed.
func Simulate(t *testing.T, story func(*testing.T)) {
	skipped := false
	synctest.Test(t, func(t *testing.T) {
		defer func() { skipped = t.Skipped() }()
		story(t)
	})
	if skipped {
		t.SkipNow()
	}
}
