package scenario

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

// A relay that is stopping finishes its answers, and takes no new request.
func TestACancelThatOneRelayRefusesGoesThroughAnother(t *testing.T) {
	simulateFleet(t, 2, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		freed := make(chan struct{})
		f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
			defer close(freed)
			return errors.Join(write("a"), sleep.For(ctx, time.Hour))
		}
		var refuseOne atomic.Bool
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if strings.HasPrefix(req.URL.Host, "relay") && refuseOne.Swap(false) {
				return nil, errors.New("connection refused")
			}
			return nil, nil
		}
		stream, err := p.Stream(t.Context(), []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		refuseOne.Store(true)
		closed := time.Now()
		stream.Close()
		if <-freed; time.Since(closed) > time.Second {
			t.Fatalf("the node was free after %v", time.Since(closed))
		}
	})
}

// A program may end as soon as Close returns.
func TestClosingAClientWaitsForItsSecondCancel(t *testing.T) {
	// The second cancel leaves when the first has failed, or after 500 ms.
	for _, trip := range []time.Duration{60 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(trip.String(), func(t *testing.T) {
			simulateFleet(t, 2, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var freed, stopping, refused atomic.Bool
				f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
					defer freed.Store(true)
					return errors.Join(write("a"), sleep.For(ctx, time.Hour))
				}
				f.Intercept = func(req *http.Request) (*http.Response, error) {
					if !stopping.Load() || !strings.HasPrefix(req.URL.Host, "relay") {
						return nil, nil
					}
					first := !refused.Swap(true)
					if time.Sleep(trip); first {
						return refuseConnection(req)
					}
					return nil, nil
				}
				stream, err := p.Stream(t.Context(), []byte("q"))
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(5 * time.Minute) // Close would wait for a refill too.
				stopping.Store(true)
				stream.Close()
				p.Close()
				if p.settle(); !refused.Load() || !freed.Load() {
					t.Errorf("the first cancel was refused: %v, and the node was free: %v", refused.Load(), freed.Load())
				}
			})
		})
	}
}

// An app in Kotlin or Swift cannot wait for a call that it has cancelled.
func TestClosingAClientWaitsForAQuestionThatHasJustBeenCancelled(t *testing.T) {
	for name, ask := range map[string]func(context.Context, *phone){
		"Ask":    func(ctx context.Context, p *phone) { p.Ask(ctx, []byte("q")) },
		"Stream": func(ctx context.Context, p *phone) { p.Stream(ctx, []byte("q")) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateFleet(t, 2, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				var running atomic.Int32
				f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
					running.Add(1)
					defer running.Add(-1)
					return errors.Join(write("a"), sleep.For(ctx, time.Hour))
				}
				overLink(f, nil)
				ctx, cancel := context.WithCancel(t.Context())
				go ask(ctx, p)
				time.Sleep(5 * time.Minute) // Close would wait for a refill too.
				before := running.Load()
				cancel()
				p.Close()
				if p.settle(); before != 1 || running.Load() != 0 {
					t.Errorf("%d questions were running, and after Close %d", before, running.Load())
				}
			})
		})
	}
}
