package hostile

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/workload"
	serverrespond "larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/refusal"
)

type handled http.HandlerFunc

func (h handled) RoundTrip(req *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h(w, req)
	return w.Result(), nil
}

type failing struct{ err error }

func (f failing) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, &net.OpError{Op: "dial", Err: f.err}
}

func TestHalfOfTheTargetsGetPastAnOverloadedRelay(t *testing.T) {
	fleet := viewtest.NewFleet(3, time.Now())
	overloaded := handled(func(w http.ResponseWriter, _ *http.Request) { serverrespond.Overloaded(w, refusal.MaxWait) })
	echo := handled(func(w http.ResponseWriter, r *http.Request) { io.Copy(w, r.Body) })
	k := &attack{Adversary: &Adversary{Options: Options{Start: time.Now(), Kept: &http.Client{Transport: echo}}}}
	k.looking.Store(true)
	k.latest.Store(&sighting{fleet.Log, fleet.Log.Checkpoint(time.Now())})
	if !k.ushers(7) || k.ushers(9) || !k.ushers(11) || !k.ushers(7) {
		t.Error("want every other target, whatever their numbers")
	}
	send := func(relay http.RoundTripper, method, path string) (int, []byte) {
		resp, err := usher{k, relay}.RoundTrip(httptest.NewRequest(method, path, strings.NewReader("sealed")))
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		return resp.StatusCode, body
	}

	for _, relay := range []http.RoundTripper{overloaded, failing{syscall.ECONNRESET}, failing{refusal.Handshake(refusal.MaxWait)}} {
		_, data := send(relay, http.MethodGet, view.Memory{}.Path(fleet.Root))
		if _, err := view.Verify(fleet.Root, view.Memory{}, data, time.Now()); err != nil {
			t.Errorf("the view: %v", err)
		}
		if _, body := send(relay, http.MethodPost, exchange.OHTTPPath); string(body) != "sealed" {
			t.Errorf("the gateway got %q", body)
		}
	}
	for _, err := range []error{syscall.ECONNREFUSED, context.Canceled} {
		if turnedAway(failing{err}.RoundTrip(nil)) {
			t.Errorf("%v was taken for overload", err)
		}
	}
	k.Event = workload.Event{AtS: 3600}
	if status, _ := send(overloaded, http.MethodPost, exchange.OHTTPPath); status != http.StatusServiceUnavailable {
		t.Errorf("before the attack, a refusal became %d", status)
	}
}
