package monitor_test

import (
	"encoding/json"
	"errors"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
)

// branch returns a fork of w's log, from entry 3, that has size entries.
func (w *world) branch(size uint64) *viewtest.Log {
	fork := w.Log.Fork(3)
	for fork.Size() < size {
		fork.Update(func(m *manifest.Manifest) { m.Extensions = manifest.Extensions{255: {1}} })
	}
	return fork
}

func (w *world) evidence(r *monitor.Report) (e monitor.Evidence) {
	w.t.Helper()
	if len(r.Alerts) == 0 || r.Alerts[0].Kind != monitor.KindFork {
		w.t.Fatalf("alerts %v", r.Alerts)
	}
	if err := config.Load(filepath.Join(w.dir, r.Alerts[0].Evidence), &e); err != nil {
		w.t.Fatal(err)
	}
	return e
}

func TestEveryForkBecomesEvidence(t *testing.T) {
	for name, expose := range map[string]func(w *world) *monitor.Report{
		"handed in, smaller":     func(w *world) *monitor.Report { return w.once(w.branch(5).Note(w.now())) },
		"handed in, of one size": func(w *world) *monitor.Report { return w.once(w.branch(8).Note(w.now())) },
		"handed in, larger": func(w *world) *monitor.Report {
			w.wantAlerts(w.once(w.branch(10).Note(w.now())), monitor.KindWithheld)
			w.wave(0, 1, 0, 0)
			return w.once()
		},
		"a phone's conflict": func(w *world) *monitor.Report {
			_, err := view.Verify(w.Root, w.Verified(w.now()).Memory(), prover.Marshal(w.branch(8).View(8, 1, w.now())), w.now())
			data, _ := json.Marshal(err.(*view.Refusal).Conflict) //nolint:errorlint // Verify returns it bare
			return w.once(data)
		},
		"one relay, with no cosignatures": func(w *world) *monitor.Report {
			fork := w.branch(6)
			fork.Witnesses = nil
			w.show(fork)
			return w.once()
		},
		"every relay, later": func(w *world) *monitor.Report { w.once(); w.show(w.branch(12), w.branch(12)); return w.once() },
		"under a retired key": func(w *world) *monitor.Report {
			held := w.branch(5).Note(w.now())
			w.Log.Signers[0] = notesign.NewLogSigner(w.Log.Origin, viewtest.Seed())
			w.Succeed(w.Root, func(r *trustroot.Root) { r.Log.Keys = []checkpoint.LogKey{w.Log.Signers[0].Key()} })
			return w.once(held)
		},
		"under a later key": func(w *world) *monitor.Report {
			w.Log.Signers[0] = notesign.NewLogSigner(w.Log.Origin, viewtest.Seed())
			w.Succeed(w.Root, func(r *trustroot.Root) { r.Log.Keys = []checkpoint.LogKey{w.Log.Signers[0].Key()} })
			return w.once(w.branch(5).Note(w.now()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 10)
			w.wave(0, 1, 0, 0)
			w.wave(1, 2, 0, 0)
			e := w.evidence(expose(w))
			if _, err := e.Check(w.Root); err != nil {
				t.Fatal(err)
			}
			if _, err := e.Check(viewtest.NewFleet(1, w.now()).Root); err == nil {
				t.Error("the evidence holds against another log")
			}
			w.wait(48 * time.Hour)
			w.wave(2, 3, 0, 0)
			w.wave(3, 4, 0, 0)
			w.show(w.Log, w.Log)
			w.wantAlerts(w.once(), monitor.KindFork)
		})
	}
}

func TestAnHonestLogCannotBeFramed(t *testing.T) {
	w := newWorld(t, 10)
	w.wave(0, 1, 0, 0)
	w.wave(1, 2, 0, 0)
	honest := w.Log.Fork(5)
	w.wantAlerts(w.once(honest.Note(w.now())))

	e := w.evidence(w.once(w.branch(5).Note(w.now())))
	forged := w.branch(5)
	forged.Signers[0] = notesign.NewLogSigner(w.Log.Origin, viewtest.Seed())
	for name, change := range map[string]func(*monitor.Evidence){
		"a true prefix":   func(e *monitor.Evidence) { e.Smaller = string(honest.Note(w.now())) },
		"a false proof":   func(e *monitor.Evidence) { e.Smaller = string(honest.Note(w.now())); e.Prefix[0]++ },
		"a forged branch": func(e *monitor.Evidence) { e.Smaller = string(forged.Note(w.now())) },
	} {
		bad := e
		change(&bad)
		if _, err := bad.Check(w.Root); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestACheckpointIsCalledAheadOnlyIfItIsKept(t *testing.T) {
	w := newWorld(t, 10)
	w.wave(0, 1, 0, 0)
	m := w.open()
	defer m.Close()
	m.Sync(t.Context())
	submit := func(log *viewtest.Log) {
		if verdict, err := m.Submit(log.Note(w.now())); verdict != monitor.Ahead || err != nil {
			t.Fatal(verdict, err)
		}
	}
	for range 40 {
		w.Log.Update(func(*manifest.Manifest) {})
		submit(w.Log)
	}
	submit(w.branch(20))
	w.show(w.Log, w.Log)
	m.Sync(t.Context())
	w.evidence(m.Report())

	var notes [][]byte
	for range 1025 {
		w.Log.Update(func(*manifest.Manifest) {})
		notes = append(notes, w.Log.Note(w.now()))
	}
	if _, err := m.Submit(notes...); !errors.Is(err, problem.Overloaded) {
		t.Errorf("more than it can keep: %v", err)
	}
}

func TestHandingInOverHTTP(t *testing.T) {
	w := newWorld(t, 10)
	w.wave(0, 1, 0, 0)
	m := w.open()
	defer m.Close()
	if _, err := monitor.Open(w.Root, w.dir, monitor.Options{}); err == nil {
		t.Error("two monitors share one folder")
	}
	m.Sync(t.Context())
	do := func(method, path, body string) string {
		rec := httptest.NewRecorder()
		m.Handler().ServeHTTP(rec, httptest.NewRequest(method, path, strings.NewReader(body)))
		return rec.Body.String()
	}
	for body, want := range map[string]string{
		string(w.Log.Note(w.now())): `"consistent"`, string(w.branch(4).Note(w.now())): `"fork"`, string(w.branch(9).Note(w.now())): `"ahead"`,
		strings.TrimSpace(strings.ReplaceAll(string(w.Log.Note(w.now())), "\n", "\r\n")): `"consistent"`,
		"{}": "malformed", "": "malformed", strings.Repeat("x", checkpoint.MaxNoteSize+1): "too-large",
	} {
		if got := do("POST", "/v1/checkpoint", body); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if got := do("GET", "/evidence/"+m.Report().Alerts[0].Evidence, ""); !strings.Contains(got, `"smaller"`) {
		t.Errorf("evidence: %s", got)
	}
	if got := do("GET", "/evidence/monitor.json", ""); !strings.Contains(got, "not-found") {
		t.Errorf("the state was served: %s", got)
	}
}

func FuzzEvidence(f *testing.F) {
	fleet := viewtest.NewFleet(1, time.Now())
	note := string(fleet.Log.Note(time.Now()))
	seed, _ := json.Marshal(monitor.Evidence{Version: 1, Smaller: note, Larger: note, Prefix: fleet.Log.Checkpoint(time.Now()).Root})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var e monitor.Evidence
		if json.Unmarshal(data, &e) != nil {
			return
		}
		if proven, err := e.Check(fleet.Root); err == nil {
			t.Fatalf("a log that signed one checkpoint was framed: %s", proven)
		}
	})
}
