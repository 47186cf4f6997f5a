package monitor_test

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
)

func TestAFleetThatCannotBeHeardIsAnAlertWhileItLasts(t *testing.T) {
	w := newWorld(t, 2) // its floor keeps both seats listed
	mark := func() {
		index := w.once().Checkpoint.Size
		w.Log.Update(func(m *manifest.Manifest) { memo.SetUnheardAt(m, index) })
	}
	mark()
	for range 2 { // the second run reads no new entry
		r := w.once()
		if w.wantAlerts(r, monitor.KindUnheard); r.Summary.Well || !r.Summary.Wrong || !strings.Contains(r.Summary.Verdict, "cannot be heard") {
			t.Fatalf("the summary is %+v", r.Summary)
		}
	}
	w.Log.Update(func(m *manifest.Manifest) { memo.SetUnheardAt(m, 0) })
	r := w.once()
	if w.wantAlerts(r); r.History[0].Kind != monitor.KindUnheard {
		t.Errorf("the history is %v", r.History)
	}
	// A controller of an earlier release copies the mark for ever.
	mark()
	w.Log.Update(func(*manifest.Manifest) {})
	w.wantAlerts(w.once())
}
