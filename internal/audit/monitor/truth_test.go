package monitor_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestAFleetThatIsHeldSmallAlertsInTenMinutes(t *testing.T) {
	for name, pretend := range map[string]func(w *world, n int){
		"a drain that is called back": func(w *world, _ int) {
			w.set(50, 51, manifest.Draining, 0)
			w.set(50, 51, manifest.Live, 0)
		},
		"other seats drain in their place": func(w *world, n int) {
			w.Log.Update(func(m *manifest.Manifest) {
				for i := range m.Seats {
					m.Seats[i].State = map[bool]manifest.State{true: manifest.Draining, false: manifest.Live}[i/30 == (n+1)%3]
				}
			})
		},
		"one seat moves for show": func(w *world, n int) { w.wave(50+n, 51+n, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100)
			w.publish(w.NewRelease("second"))
			w.once()
			w.set(0, 30, manifest.Draining, 0)
			w.set(0, 30, manifest.Out, 0)
			for n := range 3 {
				w.wantAlerts(w.once())
				w.wait(4 * time.Minute)
				pretend(w, n)
			}
			w.wantAlerts(w.once(), monitor.KindShrinking)
		})
	}
}

func TestANewMonitorExcusesNoDipWithoutAMove(t *testing.T) {
	w := newWorld(t, 100)
	w.set(0, 30, manifest.Draining, 0)
	w.set(0, 30, manifest.Out, 0)
	w.wait(3 * time.Hour)
	w.wantAlerts(w.once(), monitor.KindShrinking)
}

func TestANewMonitorExcusesADipOnlyWhileARolloutGoesOn(t *testing.T) {
	drain := func(w *world) { w.set(70, 100, manifest.Draining, 0) }
	out := func(w *world) {
		drain(w)
		w.set(70, 100, manifest.Out, 0)
	}
	for name, c := range map[string]struct {
		moved int
		then  func(*world)
		want  []monitor.Kind
	}{
		"held out after a rollout": {100, func(w *world) {
			w.set(70, 100, manifest.Draining, 1)
			w.set(70, 100, manifest.Out, 0)
		}, []monitor.Kind{monitor.KindShrinking}},
		"held out after a trial": {10, out, []monitor.Kind{monitor.KindShrinking}},
		"draining":               {70, drain, nil},
		"the last seats restart": {70, func(w *world) {
			out(w)
			w.Log.Update(func(m *manifest.Manifest) { amend.SetRestarting(m, 70, 99) })
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100)
			w.publish(w.NewRelease("second"))
			for first := 0; first < c.moved; first += 10 {
				w.wave(first, first+10, 0, 1)
			}
			c.then(w)
			w.wait(3 * time.Hour)
			w.wantAlerts(w.once(), c.want...)
		})
	}
}

func TestALongRolloutExplainsItsDip(t *testing.T) {
	w := newWorld(t, 200)
	w.publish(w.NewRelease("second"))
	w.once()
	w.set(0, 50, manifest.Draining, 0)
	for first := 0; first < 150; first += 10 {
		w.set(first, first+10, manifest.Out, 0)
		w.Log.Update(func(m *manifest.Manifest) {
			for i := first; i < first+10; i++ {
				m.Seats[i], m.Seats[i+50].State = manifest.SeatEntry{State: manifest.Live, Release: 1}, manifest.Draining
			}
		})
		w.wait(4 * time.Minute)
		w.wantAlerts(w.once())
	}
}

func TestDrainsDoNotHideSeatsLeftOnAnotherRelease(t *testing.T) {
	w := newWorld(t, 100)
	w.publish(w.NewRelease("a debug build"))
	w.wave(0, 5, 0, 1)
	w.once()
	w.wait(11 * time.Minute)
	w.set(50, 51, manifest.Draining, 0)
	w.wantAlerts(w.once(), monitor.KindLent)
}

func TestEvictionsThatMayBeRecentCount(t *testing.T) {
	flap := func(w *world) {
		for range 4 {
			w.fallBack(5, 6)
		}
	}
	for _, ranBefore := range []bool{true, false} {
		w := newWorld(t, 10)
		if ranBefore {
			w.once()
		}
		w.wait(2 * time.Hour)
		flap(w)
		r := w.once()
		if w.wantAlerts(r, monitor.KindFlapping); !strings.Contains(r.Alerts[0].Text, "perhaps within an hour") {
			t.Errorf("it claims too much: %v", r.Alerts)
		}
		w.wait(61 * time.Minute)
		w.wantAlerts(w.once())
	}

	w := newWorld(t, 10)
	flap(w)
	w.wait(24 * time.Hour)
	w.rotate(0, 24*time.Hour, 1)
	w.wait(2 * time.Hour)
	w.fallBack(5, 6)
	w.wantAlerts(w.once())
}

func TestANoteThatCannotBeVerifiedIsNotPassedOver(t *testing.T) {
	w := newWorld(t, 10)
	w.wave(0, 1, 0, 0)
	m := w.open()
	defer m.Close()
	m.Sync(t.Context())
	w.wave(0, 1, 0, 0)
	unknown := w.branch(9)
	unknown.Signers = []notesign.LogSigner{notesign.NewLogSigner(w.Log.Origin, viewtest.Seed())}
	piece, _ := json.Marshal(view.Conflict{Accepted: string(w.Log.Note(w.now())), Offered: string(unknown.Note(w.now()))})
	if verdict, err := m.Submit(piece); !errors.Is(err, problem.Malformed) {
		t.Errorf("got %q, %v", verdict, err)
	}
}

func TestADamagedStateKeepsTheCheckpointsThatWereAhead(t *testing.T) {
	for _, handedAfter := range []bool{false, true} {
		w := newWorld(t, 10)
		w.wave(0, 1, 0, 0)
		w.once()
		damage := func() { os.WriteFile(filepath.Join(w.dir, "monitor.json"), nil, 0o600) }
		if handedAfter {
			damage()
		}
		m := w.open()
		if verdict, err := m.Submit(w.branch(9).Note(w.now()), w.branch(30).Note(w.now())); verdict != monitor.Ahead || err != nil {
			t.Fatal(verdict, err)
		}
		m.Close()
		damage()
		w.wantAlerts(w.once(), monitor.KindWithheld)
		damage()
		w.wave(0, 1, 0, 0)
		w.wave(0, 1, 0, 0)
		w.evidence(w.once())
	}
}

func pageOf(m *monitor.Monitor) *httptest.ResponseRecorder {
	rec := httptest.NewRecorder()
	m.Handler().ServeHTTP(rec, httptest.NewRequest(http.MethodGet, "/", nil))
	return rec
}

func (w *world) page() string {
	m := w.open()
	defer m.Close()
	m.Sync(w.t.Context())
	return pageOf(m).Body.String()
}

func TestAVerdictAgesWhileTheMonitorIsStuck(t *testing.T) {
	w := newWorld(t, 12)
	m := w.open()
	defer m.Close()
	m.Sync(t.Context())
	reply := pageOf(m)
	if got := reply.Header().Get("Cache-Control"); got != "no-store" {
		t.Errorf("a browser may keep the page: %s", got)
	}
	wantCounts(t, reply.Body.String(), map[string]int{
		"shows nothing wrong": 1, "does not show whether they answer": 1, "in service": 0, "is well": 0,
		`<i class="signed">`: 7, `<noscript><meta http-equiv="refresh" content="5">`: 1, `data-time="08:00:00 UTC`: 1,
	})
	w.wait(46 * time.Second)
	wantCounts(t, pageOf(m).Body.String(), map[string]int{"shows nothing wrong": 0, `<i class="signed">`: 0, ">Unknown<": 1, `<body class="old">`: 1})
}

func TestThePageGivesTimesAsBounds(t *testing.T) {
	w := newWorld(t, 10)
	w.once()
	w.wait(time.Hour)
	w.publish(w.NewRelease("second"))
	for i := range 10 {
		w.wave(i, i+1, 0, 1)
	}
	const bounds = "between 08:00:00 and 09:00:00 UTC on 15 Jan 2027"
	wantCounts(t, w.page(), map[string]int{
		"First given to machines " + bounds: 1, "The last one left it " + bounds: 1, "release</span> " + bounds: 1,
		"First given to machines at some time before 08:00:00": 1,
	})
}

func TestATrialEndsWhenItsOnlySeatIsRetired(t *testing.T) {
	w := newWorld(t, 12)
	w.publish(w.NewRelease("second"))
	w.wave(0, 1, 0, 1)
	w.once()
	w.set(0, 1, manifest.Out, 0)
	w.wait(11 * time.Minute)
	w.wantAlerts(w.once(), monitor.KindLent)
	w.Log.Update(func(m *manifest.Manifest) { memo.SetRetired(m, attest.Seat(0)) })
	w.wantAlerts(w.once())
}

func TestRetiredSeatsAreNoPartOfARollout(t *testing.T) {
	w := newWorld(t, 12)
	w.publish(w.NewRelease("second"))
	w.set(10, 12, manifest.Out, 0)
	w.Log.Update(func(m *manifest.Manifest) { memo.SetRetired(m, attest.Seat(10), attest.Seat(11)) })
	for i := range 10 {
		w.wave(i, i+1, 0, 1)
	}
	wantCounts(t, w.page(), map[string]int{"10 of 10 machines are on it": 1})
}

func TestThePageSaysThatADipIsOver(t *testing.T) {
	w := newWorld(t, 12)
	w.once()
	w.set(0, 4, manifest.Out, 0)
	wantCounts(t, w.page(), map[string]int{"Something is wrong": 1})
	w.set(0, 4, manifest.Live, 0)
	wantCounts(t, w.page(), map[string]int{"Something is wrong": 0, "that is over": 1, `id="summary" class="unsure"`: 1, "<h2>Alerts": 1})
}

func TestSeatsThatRestAreNoAlert(t *testing.T) {
	w := newWorld(t, 100)
	w.publish(w.NewRelease("second"))
	for n := range 40 { // Two seats rest at a time, and others take their place. Halfway comes a rollout, which begins with them.
		release := uint8(n / 21)
		w.set(n, n+2, manifest.Draining, release)
		w.wait(11 * time.Minute)
		w.wantAlerts(w.once())
		if n != 20 {
			w.set(n, n+2, manifest.Live, release)
			continue
		}
		for first := n; first < n+100; first += 10 {
			w.wave(first%100, first%100+10, 0, 1)
		}
	}
	if i := slices.IndexFunc(w.once().History, func(f monitor.Finding) bool { return f.Alert }); i >= 0 {
		t.Errorf("the history has %v", w.once().History[i])
	}
}
