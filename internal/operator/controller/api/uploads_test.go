package api

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/session"
)

func TestOneFreePlaceIsPromisedToOnePlatform(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, uploads := filepath.Join(t.TempDir(), "binary"), &Uploads{Most: 2}
		if err := os.WriteFile(path, []byte("binary"), 0o600); err != nil {
			t.Fatal(err)
		}
		ask := func(protocol string) *httptest.ResponseRecorder {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
			r.TLS = &tls.ConnectionState{NegotiatedProtocol: protocol}
			SendBinary(w, r, path, uploads)
			return w
		}
		expect := func(when string, want int) {
			promised := 0
			for range 100 {
				promised += len(ask(session.Protocol).Header().Values(readyHeader))
			}
			if promised != want {
				t.Errorf("%s, %d of 100 were told to connect, want %d", when, promised, want)
			}
		}
		expect("at first", 2)
		if got := ask("h2").Body.String(); got != "binary" {
			t.Errorf("one that connects gets %q", got)
		}
		expect("after one download", 1)
		time.Sleep(promiseTime)
		expect("after nobody came", 2)
	})
}
