package monitor_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

func TestEachSeatHasOneLoggedChipOfItsOwn(t *testing.T) {
	// Seats 0 to 8 are enrolled soundly. Each case gives what is logged for seat 9.
	withChipOfSeat0 := func(w *world) attest.Certificate { return w.Authority.Enrol(w.Certificate(9), w.Machine(0).ID()) }
	for want, last := range map[string]func(*world) []attest.Certificate{
		"one chip holds more than one of the seats 0,9": func(w *world) []attest.Certificate { return []attest.Certificate{withChipOfSeat0(w)} },
		"the log names no chip for seats 9":             func(*world) []attest.Certificate { return nil },
		"a second chip was certified for seats 9": func(w *world) []attest.Certificate {
			return []attest.Certificate{w.Certificate(9), withChipOfSeat0(w)}
		},
		"no hardware authority signed": func(w *world) []attest.Certificate {
			return []attest.Certificate{attester.NewAuthoritySigner(viewtest.Seed()).Enrol(w.Certificate(9), w.Machine(20).ID()), w.Certificate(9)}
		},
		// A chip may take a new seat once its old one has left the approval.
		"": func(w *world) []attest.Certificate {
			w.Log.Update(func(m *manifest.Manifest) {
				m.Seats[0] = manifest.SeatEntry{}
				w.Approve(m, func(a *manifest.Approval) { a.Roster = a.Roster.Without(manifest.NewRoster(0)) })
			})
			return []attest.Certificate{withChipOfSeat0(w)}
		},
	} {
		w := newWorld(t, 10)
		w.DemandHardware(evidence.TDX)
		e := &logentry.Enrolment{Certificates: last(w)}
		for seat := range attest.Seat(9) {
			e.Certificates = append(e.Certificates, w.Certificate(seat))
		}
		w.Log.Append(e, w.Log.Manifest())
		for range 2 { // The second monitor has only the first one's state.
			alerts := w.once().Alerts
			if len(alerts) != min(len(want), 1) || want != "" && !strings.Contains(alerts[0].Text, want) {
				t.Errorf("got %v, want %q", alerts, want)
			}
		}
	}
}

func TestAManifestVouchesOnlyForChipsThatAreLogged(t *testing.T) {
	w := newWorld(t, 2)
	w.DemandHardware(evidence.TDX)
	w.Enrol(w.Certificate(0), w.Certificate(1))
	w.wantAlerts(w.once())

	// The operator lists the root for one manifest only, which a victim's phone could be shown.
	hidden := &logentry.Enrolment{Certificates: []attest.Certificate{w.Authority.Enrol(w.Certificate(1), w.Machine(20).ID())}}
	honest := enrolments.In(w.Log.Manifest())
	for _, records := range []enrolments.Records{append(honest, enrolments.RecordOf(hidden, 0)), honest} {
		w.Log.Update(func(m *manifest.Manifest) { enrolments.Set(m, records) })
	}
	if alerts := w.once().Alerts; len(alerts) != 1 || !strings.Contains(alerts[0].Text, "no enrolment has logged") {
		t.Errorf("the alerts are %v", alerts)
	}
}

// In the stored state, seats 0 to 7 have a chip each, seat 8 has none, and seat 9 has seat 0's.
func TestAStateWithChipsIsStillRead(t *testing.T) {
	var got []string
	for _, alert := range storedReport(t, "testdata/v3-chips").Alerts {
		got = append(got, alert.Text)
	}
	if slices.Sort(got); !slices.Equal(got, []string{"one chip holds more than one of the seats 0,9", "the log names no chip for seats 8"}) {
		t.Errorf("the alerts are %q", got)
	}
}

// forgetChips takes the chips out of the stored state. A monitor of 68e117b stores none, since it passes over enrolments as entries that it cannot read.
func (w *world) forgetChips() {
	path := filepath.Join(w.dir, "monitor.json")
	var file struct {
		State map[string]json.RawMessage `json:"state"`
	}
	var audit map[string]json.RawMessage
	data, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(data, &file) != nil || json.Unmarshal(file.State["audit"], &audit) != nil {
		w.t.Fatalf("the state is %q, %v", data, err)
	}
	delete(audit, "chips")
	file.State["audit"], _ = json.Marshal(audit)
	state, _ := json.Marshal(file.State)
	if err := os.WriteFile(path, fmt.Appendf(nil, `{"sha256":"%x","state":%s}`, sha256.Sum256(state), state), 0o600); err != nil {
		w.t.Fatal(err)
	}
}

// journal/bugs/upgraded-monitor-misses-chips.md says why this is left.
func TestKnownIssueAnUpgradedMonitorMissesTheChipsThatItSkipped(t *testing.T) {
	w := newWorld(t, 2)
	w.DemandHardware(evidence.TDX)
	w.Log.Append(&logentry.Enrolment{Certificates: []attest.Certificate{w.Certificate(0), w.Certificate(1)}}, w.Log.Manifest())
	w.wantAlerts(w.once())
	w.forgetChips()
	alerts := w.once().Alerts
	known.Issue(t, len(alerts) == 1 && strings.Contains(alerts[0].Text, "the log names no chip"), "every seat is enrolled, and the alerts are %v", alerts)
}
