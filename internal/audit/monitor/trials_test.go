package monitor_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
)

// try logs an approval with a trial of the newest release on the first ten seats for a day, which so many keys sign.
func (w *world) try(keys int) { w.tryRelease(len(w.Log.Manifest().Releases)-1, keys) }

func (w *world) tryRelease(release, keys int) {
	w.Log.Update(func(m *manifest.Manifest) {
		w.Approve(m)
		signed := trials.Signed{List: trials.List{{Release: m.Releases[release], Seats: manifest.FirstSeats(10), End: w.now().Add(24 * time.Hour)}}}
		for _, key := range w.Offline[:keys] {
			drafting.SignTrials(&signed, m.Approval, w.Root.Fleet, key)
		}
		trials.Set(m, signed)
	})
}

func TestATrialExcusesOnlyWhatTheAppTeamSigned(t *testing.T) {
	var none []monitor.Kind
	lent, old := []monitor.Kind{monitor.KindLent}, []monitor.Kind{monitor.KindOldRelease}
	begin := func(w *world) { w.try(w.Root.RootThreshold); w.wave(0, 10, 0, 1) }
	rest := func(w *world, d time.Duration) { w.once(); w.wait(d); w.once() }
	for name, c := range map[string]struct {
		want   []monitor.Kind
		notice bool
		do     func(w *world)
	}{
		"its seats":              {none, true, begin},
		"signed late":            {none, true, func(w *world) { w.wave(0, 10, 0, 1); w.try(w.Root.RootThreshold) }},
		"no trial":               {lent, false, func(w *world) { w.wave(0, 10, 0, 1) }},
		"too few keys":           {lent, false, func(w *world) { w.try(w.Root.RootThreshold - 1); w.wave(0, 10, 0, 1) }},
		"another seat after":     {lent, false, func(w *world) { begin(w); w.wave(50, 51, 0, 1) }},
		"another seat before":    {lent, false, func(w *world) { w.wave(50, 51, 0, 1); begin(w) }},
		"past its end":           {lent, false, func(w *world) { begin(w); rest(w, 24*time.Hour) }},
		"under a later approval": {lent, false, func(w *world) { begin(w); w.Log.Update(func(m *manifest.Manifest) { w.Approve(m) }) }},
		"no drain":               {lent, true, func(w *world) { w.try(w.Root.RootThreshold); w.set(0, 10, manifest.Live, 1) }},
		"rolled back":            {none, false, func(w *world) { begin(w); w.wave(0, 10, 1, 0) }},
		"rolled back twice": {old, false, func(w *world) {
			begin(w)
			w.wave(0, 10, 1, 0)
			w.wave(0, 10, 0, 1)
			w.wave(0, 10, 1, 0)
		}},
		"half rolled back, past its end": {lent, false, func(w *world) { begin(w); w.wave(0, 5, 1, 0); rest(w, 24*time.Hour) }},
		"rolled out": {none, false, func(w *world) {
			begin(w)
			for seat := 10; seat < 100; seat += 10 {
				w.wave(seat, seat+10, 0, 1)
			}
		}},
		"back once others have followed": {slices.Concat(lent, old), false, func(w *world) {
			begin(w)
			for seat := 10; seat < 100; seat += 10 {
				w.wave(seat, seat+10, 0, 1)
			}
			w.wave(0, 1, 1, 0)
		}},
		"over a seat that was lent to another release": {lent, true, func(w *world) {
			w.wave(50, 51, 0, 1)
			w.publish(w.NewRelease("third"))
			w.try(w.Root.RootThreshold)
			w.wave(0, 10, 0, 2)
		}},
		"beside a seat that missed the last rollout": {none, true, func(w *world) {
			for seat := 0; seat < 99; seat += 11 {
				w.wave(seat, seat+11, 0, 1)
			}
			w.publish(w.NewRelease("third"))
			w.try(w.Root.RootThreshold)
			w.wave(0, 10, 1, 2)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 100)
			w.rotate(0, 72*time.Hour, 1)
			w.publish(w.NewRelease("second"))
			w.once()
			c.do(w)
			rest(w, 11*time.Minute)
			r := w.once()
			w.wantAlerts(r, c.want...)
			if noticed := slices.ContainsFunc(r.History, func(f monitor.Finding) bool { return strings.Contains(f.Text, "are trying") }); noticed != c.notice {
				t.Errorf("the history is %v", r.History)
			}
		})
	}
}

// narrow shows the page 320 pixels wide, and counts what overflows and the words of a release's heading that are split over lines.
const narrow = `<!doctype html><iframe src="monitor/" style="width: 320px; height: 800px; border: 0"></iframe><pre id="seen"></pre><script>
const frame = document.querySelector("iframe");
frame.onload = () => {
  const page = frame.contentDocument, texts = page.createTreeWalker(page.getElementById("releases"), NodeFilter.SHOW_TEXT);
  let split = 0;
  for (let text; (text = texts.nextNode()); ) {
    for (const word of text.data.matchAll(/\b[\w,]{1,12}\b/g)) {
      const range = page.createRange();
      range.setStart(text, word.index);
      range.setEnd(text, word.index + word[0].length);
      if (range.getClientRects().length > 1) split++;
    }
  }
  const outside = [...page.querySelectorAll("body *")].filter(e => e.getBoundingClientRect().right > 320).length;
  document.getElementById("seen").append("split=" + split + ";outside=" + outside + ";", page.getElementById("summary").className, page.body.innerText);
};
</script>`

func TestThePageShowsATrialAndEachReleasesSeatsOnANarrowPhone(t *testing.T) {
	w := newWorld(t, 2000)
	w.publish(w.NewRelease("second"))
	w.try(w.Root.RootThreshold)
	w.wave(0, 7, 0, 1)
	w.set(1000, 1100, manifest.Draining, 0)
	w.once()
	w.wait(11 * time.Minute)
	dom := w.browseThrough(func(m *monitor.Monitor) http.Handler {
		return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/" {
				io.WriteString(rw, narrow)
				return
			}
			reply := httptest.NewRecorder() // without the policy, which forbids frames
			http.StripPrefix("/monitor", m.Handler()).ServeHTTP(reply, r)
			rw.Header().Set("Content-Type", reply.Header().Get("Content-Type"))
			io.Copy(rw, reply.Body)
		})
	})
	wantCounts(t, dom, map[string]int{
		"split=0;outside=0;good": 1, "It runs on seats 7-1999.": 1, "Trial of": 1, "Rollout to": 0,
		"It runs on seats 0-6. That is a trial, which the app's makers have signed for seats 0-9 until": 1,
	})
}
