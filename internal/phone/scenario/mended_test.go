package scenario

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
)

// In a rollout, a bundle can be from before a restart that the view already shows.
func TestABadBundleIsForgottenOnceAGoodOneHasCome(t *testing.T) {
	for name, c := range map[string]struct {
		deadline time.Duration
		want     blindlot.Code
	}{
		"the call keeps its patience": {0, ""},
		"its error blames no node":    {300 * time.Millisecond, blindlot.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				var bundles atomic.Int32
				forge(f, func(q *attest.Quote) {
					if bundles.Add(1) == 1 {
						q.Measurement[0] ^= 1
					}
				})
				// After the good bundle, the link drops everything for a while.
				mended := time.Now().Add(5 * time.Second)
				f.Intercept = func(r *http.Request) (*http.Response, error) {
					if bundles.Load() > 1 && time.Now().Before(mended) {
						<-r.Context().Done()
					}
					return nil, r.Context().Err()
				}
				ctx := t.Context()
				if c.deadline > 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, c.deadline)
					defer cancel()
				}
				if _, err := p.Ask(ctx, []byte("q")); blindlot.CodeOf(err) != c.want || err != nil && !strings.Contains(err.Error(), "no relay replied") {
					t.Error(err)
				}
			})
		})
	}
}
