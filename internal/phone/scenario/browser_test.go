package scenario

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/outer"
)

// A browser shows a page no interim response.
type browser struct{ http.RoundTripper }

func (browser) HearsNoHeartbeats() {}

func (b browser) RoundTrip(req *http.Request) (*http.Response, error) {
	req.Header.Del(outer.HeartbeatField)
	req.Header.Del("Expect")
	return b.RoundTripper.RoundTrip(req)
}

func TestABrowserUploadsAgainOnlyIfItsUploadIsLost(t *testing.T) {
	const size, rate = 300_000, 100_000
	for lost, limit := range []time.Duration{4 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(lost, " lost"), func(t *testing.T) {
			simulateDefault(t, 2, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var uploads atomic.Int32
				p.opts.Transport = browser{transportFunc(func(req *http.Request) (*http.Response, error) {
					if req.ContentLength >= size && int(uploads.Add(1)) <= lost {
						return hang(req)
					}
					return f.RoundTrip(req)
				})}
				p.restart()
				overLink(f, func(req *http.Request) (*http.Response, error) {
					return nil, sleep.For(req.Context(), time.Duration(req.ContentLength)*time.Second/rate)
				})
				within(t, limit, func() { p.answer(photo[:size]) })
				if got := int(uploads.Load()); got != lost+1 {
					t.Errorf("it made %d uploads", got)
				}
			})
		})
	}
}
