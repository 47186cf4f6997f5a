package monitor_test

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

var screenshot = flag.String("screenshot", "", "write a picture of the page to this `file`")

// browse returns the DOM that Chromium builds from the monitor's page.
func (w *world) browse(args ...string) string {
	return w.browseThrough(func(m *monitor.Monitor) http.Handler { return m.Handler() }, args...)
}

func (w *world) browseThrough(handler func(*monitor.Monitor) http.Handler, args ...string) string {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		w.t.Skip("chromium is not on the PATH")
	}
	m := w.open()
	defer m.Close()
	m.Sync(w.t.Context())
	server := httptest.NewServer(handler(m))
	defer server.Close()
	args = append(args, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--hide-scrollbars", "--user-data-dir="+w.t.TempDir(),
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--dump-dom")
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(w.t.Context(), 2*time.Minute)
	defer cancel()
	dom, err := exec.CommandContext(ctx, chromium, append(args, server.URL)...).Output()
	if err != nil {
		w.t.Fatal(err)
	}
	return string(dom)
}

func wantCounts(t *testing.T, dom string, counts map[string]int) {
	t.Helper()
	for text, want := range counts {
		if got := strings.Count(dom, text); got != want {
			t.Errorf("the page has %q %d times, want %d", text, got, want)
		}
	}
}

func TestThePageShowsARollout(t *testing.T) {
	w := newWorld(t, 2000)
	w.Root.Fleet = "larchmere"
	w.Release.Sign(w.Root.Fleet, w.Approver)
	first := w.Log.Manifest()
	w.Log = w.Log.Fork(0)
	w.Log.Append(w.Release, first)
	w.show(w.Log, w.Log)
	commit := func(n int) *logentry.Release {
		return w.NewRelease(fmt.Sprintf("%x", sha256.Sum256([]byte{byte(n)}))[:40])
	}
	w.publish(commit(1))
	for wave := range 12 {
		w.wave(wave*167, min(wave*167+167, 2000), 0, 1)
	}
	w.Log.Update(func(m *manifest.Manifest) {
		m.Releases = m.Releases[1:]
		for i := range m.Seats {
			m.Seats[i].Release = 0
		}
	})
	w.once()
	w.rotate(0, 24*time.Hour, 1)
	w.publish(commit(2))
	for _, seat := range []int{1311, 1640, 1893} {
		w.set(seat, seat+1, manifest.Out, 0)
	}
	for wave := range 5 {
		w.wave(wave*167, wave*167+167, 0, 1)
	}
	w.set(835, 1002, manifest.Draining, 0)
	w.set(835, 920, manifest.Out, 0)

	var args []string
	if *screenshot != "" {
		args = []string{"--screenshot=" + *screenshot, "--window-size=1280,1400"}
	}
	wantCounts(t, w.browse(args...), map[string]int{
		`: live on `: 1830, `: draining on `: 82, `: out"`: 88, "835 of 2,000 machines are on it": 1, "Seats draining: 920-1001.": 1,
		">approved<": 2, ">revoked<": 1, `<i class="signed">`: 7, ">The public log shows nothing wrong.": 1, "<h2>Alerts": 0,
		w.Release.Measurement().String(): 1, "seats began to move to release": 2, "First given to machines": 3, "835 machines<": 1, "995 machines, and 82 draining<": 1,
	})
}

func TestThePageKeepsTextAsText(t *testing.T) {
	w := newWorld(t, 10)
	const markup = `"><script>alert(1)</script><img/src=x>`
	w.Root.Fleet = markup
	w.wave(1, 2, 0, 0)
	w.publish(w.NewRelease(markup))
	w.wave(0, 1, 0, 1)
	w.once(w.branch(5).Note(w.now()))
	dom := w.browse()
	wantCounts(t, dom, map[string]int{"<script": 1, `<script src="page.js"`: 1, "<img": 0, "<h2>Alerts": 1, `href="evidence/fork-5-`: 1, ">unapproved<": 1})
	if !strings.Contains(dom, "<code>\"&gt;&lt;script&gt;alert(1)") {
		t.Error("the commit is not shown")
	}
}

// visit shows the page 390 pixels wide, selects a measurement and focuses a link, and notes what it sees at each change.
// The browser prints the page once it has loaded, which the image puts off until the visit is over.
const visit = `<iframe src="monitor/" style="width: 390px; height: 800px; border: 0"></iframe><pre id="seen"></pre><img src="hold"><script>
const frame = document.querySelector("iframe");
const note = (what, value) => document.getElementById("seen").append(what + "=" + value + ";");
const until = async holds => { while (!holds()) await new Promise(wake => setTimeout(wake, 50)); };
frame.onload = async () => {
  const page = frame.contentDocument, code = page.querySelector("#releases code"), link = page.querySelector("a");
  note("outside", [...page.querySelectorAll("body *")].filter(e => e.getBoundingClientRect().right > 390).length);
  const delays = new Set();
  frame.contentWindow.setTimeout = (then, delay) => { delays.add(delay); return setTimeout(then, 100); };
  link.focus();
  page.getSelection().selectAllChildren(code);
  const text = id => page.getElementById(id).textContent;
  const change = async (id, path) => {
    const was = text(id);
    await fetch(path);
    await until(() => text(id) !== was);
  };
  await change("running", "publish");
  note("running", text("running"));
  note("releases", [...page.querySelectorAll(".count")].map(e => e.textContent));
  note("selected", page.getSelection().toString());
  note("focused", page.activeElement === link);
  page.getSelection().selectAllChildren(page.body);
  await change("verdict", "shrink");
  note("alerts", page.querySelectorAll("#alerts li").length);
  await change("verdict", "break");
  note("verdict", text("verdict"));
  await change("verdict", "mend");
  note("every", [...delays]);
  frame.contentWindow.dispatchEvent(new PageTransitionEvent("pagehide", { persisted: true }));
  note("left", text("verdict"));
  await fetch("over");
};
</script>`

func TestThePageFitsAPhoneAndStaysCurrentWithoutReloading(t *testing.T) {
	w := newWorld(t, 2000)
	var down atomic.Bool
	over := make(chan struct{})
	dom := w.browseThrough(func(m *monitor.Monitor) http.Handler {
		return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/":
				io.WriteString(rw, "<!doctype html>"+visit)
				return
			case "/hold":
				select {
				case <-over:
				case <-r.Context().Done():
				}
				return
			case "/over":
				close(over)
				return
			case "/break", "/mend":
				down.Store(r.URL.Path == "/break")
				return
			case "/publish":
				w.publish(w.NewRelease("second"))
				w.set(0, 1, manifest.Out, 0)
				m.Sync(t.Context())
				return
			case "/shrink":
				w.set(0, 500, manifest.Out, 0)
				m.Sync(t.Context())
				return
			case "/monitor/":
				if down.Load() {
					http.Error(rw, "the monitor is down", http.StatusBadGateway)
					return
				}
			}
			reply := httptest.NewRecorder()
			http.StripPrefix("/monitor", m.Handler()).ServeHTTP(reply, r)
			rw.Header().Set("Content-Type", reply.Header().Get("Content-Type"))
			rw.Header().Set("Content-Security-Policy", strings.Replace(reply.Header().Get("Content-Security-Policy"), "ancestors 'none'", "ancestors 'self'", 1))
			io.Copy(rw, reply.Body)
		})
	})
	wantCounts(t, dom, map[string]int{
		"outside=0;": 1, "running=The log lists 1,999 of 2,000 machines": 1, "selected=" + w.Release.Measurement().String() + ";": 1,
		"focused=true;": 1, "verdict=This page cannot reach its monitor": 1,
		"releases=0 machines,1,999 machines;": 1, "alerts=1;": 1, "every=5000;": 1, "left=This page may be out of date": 1,
	})
	if t.Failed() {
		t.Log(dom)
	}
}

func TestThePageShowsNoRolloutAfterSeatsGoBack(t *testing.T) {
	w := newWorld(t, 8)
	w.publish(w.NewRelease("second"))
	for seat := range 2 {
		w.wave(seat, seat+1, 0, 1)
	}
	w.fallBack(0, 1)
	wantCounts(t, w.browse(), map[string]int{"Return to": 1, "1 machine yet to go back": 1, ">1 machine<": 1, "Rollout to": 0, "<progress": 0})
	w.fallBack(1, 2)
	w.Log.Update(func(m *manifest.Manifest) { m.Releases = m.Releases[:1] })
	wantCounts(t, w.page(), map[string]int{`id="rollout"`: 0, "It was revoked ": 1})
}

func TestWitnessesThatALogDidNotWaitForAreStillSigning(t *testing.T) {
	w := newWorld(t, 8)
	dom := w.browseThrough(func(m *monitor.Monitor) http.Handler {
		hasty := w.Log.Fork(w.Log.Size())
		hasty.Witnesses = hasty.Witnesses[:5]
		hasty.Update(func(*manifest.Manifest) {})
		w.show(hasty, hasty)
		m.Sync(t.Context())
		return m.Handler()
	})
	wantCounts(t, dom, map[string]int{`<i class="signed">`: 7, `<p class="figure">3</p>`: 1})
}

func TestASoundRolloutAfterADipIsNotRed(t *testing.T) {
	w := newWorld(t, 100)
	w.once()
	w.fallBack(0, 30)
	w.publish(w.NewRelease("second"))
	w.wave(0, 10, 0, 1)
	w.set(10, 35, manifest.Draining, 0)
	wantCounts(t, w.page(), map[string]int{"Something is wrong": 0, "that is over": 1})
}

func TestThePageSaysThatNoRelayAnswers(t *testing.T) {
	w := newWorld(t, 8)
	w.once()
	w.serve(0, http.NotFoundHandler())
	w.serve(1, http.NotFoundHandler())
	w.wait(time.Minute)
	wantCounts(t, w.page(), map[string]int{"cannot get the log from any": 1, ">Unknown<": 1, "<small>of 7</small>": 0})
}
