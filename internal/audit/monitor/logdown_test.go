package monitor_test

import (
	"net/http"
	"testing"

	"larchmere.example/blindlot/internal/audit/monitor"
)

func TestALogThatOnlyDeputiesKeepCosignedIsAnAlert(t *testing.T) {
	w := newWorld(t, 10)
	// One relay that is cut off from the log is no outage. A relay of an earlier release says nothing.
	for words, down := range map[[2]string]bool{{"1", "1"}: true, {"", "1"}: true, {"0", "1"}: false, {"0", "0"}: false, {"", ""}: false} {
		for relay, word := range words {
			w.serve(relay, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				rw.Header().Set("Blindlot-Log-Down", word)
				w.Log.Handler(w.now).ServeHTTP(rw, r)
			}))
		}
		var want []monitor.Kind
		if down {
			want = append(want, "log-down")
		}
		r := w.once()
		if w.wantAlerts(r, want...); r.Summary.Well == down {
			t.Errorf("the relays say %q, and the summary is %+v", words, r.Summary)
		}
	}
}
