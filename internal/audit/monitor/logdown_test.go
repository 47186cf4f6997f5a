package monitor_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
)

// say has each relay give its word on whether the log is down, and all say whether it has answered.
func (w *world) say(down [2]string, answered string) {
	for relay, word := range down {
		w.serve(relay, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			rw.Header().Set("Blindlot-Log-Down", word)
			rw.Header().Set("Blindlot-Log-Answered", answered)
			w.Log.Handler(w.now).ServeHTTP(rw, r)
		}))
	}
}

func TestALogThatOnlyDeputiesKeepCosignedIsAnAlert(t *testing.T) {
	// One relay that is cut off from the log is no outage. A relay that has just started says nothing.
	for words, down := range map[[2]string]bool{{"1", "1"}: true, {"", "1"}: true, {"0", "1"}: false, {"0", "0"}: false, {"", ""}: false} {
		w := newWorld(t, 10)
		w.say(words, "")
		var want []monitor.Kind
		if down {
			want = append(want, "log-down")
		}
		r := w.once()
		if w.wantAlerts(r, want...); r.Summary.Well != slices.Contains(words[:], "0") {
			t.Errorf("the relays say %q, and the summary is %+v", words, r.Summary)
		}
	}
}

const green = `class="good"`

func TestThePageIsNotGreenUntilARelayHearsTheLog(t *testing.T) {
	w := newWorld(t, 10)
	w.once()
	restarted := w.open()
	if s := restarted.Report().Summary; s.Well {
		t.Errorf("a monitor that has asked nobody yet says %+v", s)
	}
	restarted.Close()
	w.say([2]string{"", ""}, "")
	wantCounts(t, w.browse(), map[string]int{green: 0, "cannot tell whether the log runs": 1})

	w.say([2]string{"1", "1"}, "1") // as deputies answer
	began := w.now()
	w.once()
	w.wait(3 * time.Minute)
	w.say([2]string{"", ""}, "") // Both relays restart, and so does the monitor.
	wantCounts(t, w.browse(), map[string]int{green: 0, "Something is wrong: the log is down": 1, "the log was down": 0})

	w.say([2]string{"0", ""}, "1")
	wantCounts(t, w.browse(), map[string]int{green: 1, "the log was down from before " + began.UTC().Format(time.TimeOnly): 1})
}

func TestThePageBlamesTheWitnessesIfTheLogAnswers(t *testing.T) {
	w := newWorld(t, 10)
	frozen := w.now()
	serve := func(answered string) {
		for relay := range w.relays {
			w.serve(relay, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				rw.Header().Set("Blindlot-Log-Down", "1")
				rw.Header().Set("Blindlot-Log-Answered", answered)
				w.Log.Handler(func() time.Time { return frozen }).ServeHTTP(rw, r)
			}))
		}
	}
	w.wait(2 * time.Minute)
	serve("")
	w.wantAlerts(w.once(), monitor.KindLogDown)
	serve("1")
	wantCounts(t, w.browse(), map[string]int{"too few witnesses cosign the log": 1, "It needs 5 of " + w.Root.Witnesses[0].Name() + ", ": 1, "log is down": 0})
	w.show(w.Log, w.Log)
	wantCounts(t, w.page(), map[string]int{green: 1, "too few witnesses cosigned the log from": 1})
}

func TestThePageWordsARelaysFailurePlainly(t *testing.T) {
	w := newWorld(t, 10)
	w.once()
	w.serve(0, http.NotFoundHandler())
	w.serve(1, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	wantCounts(t, w.browse(), map[string]int{
		"Relay " + w.Root.Relays[0] + " does not serve the log.": 1, "Relay " + w.Root.Relays[1] + " cannot be reached.": 1,
		"/v1/view": 0, "EOF": 0, "10 seats and 1 release<": 1,
	})
}
