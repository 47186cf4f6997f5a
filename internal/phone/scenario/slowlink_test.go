package scenario

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// The phone's requests share its uplink, so each needless copy slows the one that was about to arrive.
func TestAnUploadOnAVerySlowLinkIsNotSentTwice(t *testing.T) {
	for _, tc := range []struct{ size, rate int64 }{{40_000, 2500}, {40_000, 5000}, {300_000, 6000}} {
		t.Run(fmt.Sprint(tc.size, " bytes at ", tc.rate), func(t *testing.T) {
			simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				preparedOverLink(p, f)
				const packet = 1000
				var uploads atomic.Int64 // that share the link
				overLink(f, func(req *http.Request) (*http.Response, error) {
					body := cmp.Or[io.ReadCloser](req.Body, http.NoBody)
					req.Body = io.NopCloser(readerFunc(func(p []byte) (int, error) {
						uploads.Add(1)
						defer uploads.Add(-1)
						n, err := body.Read(p[:min(len(p), packet)])
						return n, cmp.Or(sleep.For(req.Context(), time.Duration(int64(n)*uploads.Load())*time.Second/time.Duration(tc.rate)), err)
					}))
					return nil, nil
				})
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				began, alone := time.Now(), time.Duration(tc.size)*time.Second/time.Duration(tc.rate)
				_, err := p.Ask(ctx, []byte(photo[:tc.size]))
				if took := time.Since(began); err != nil || took > alone*13/10 {
					t.Errorf("it took %v and %d messages, where one upload takes %v: %v", took, len(p.messages)-1, alone, err)
				}
			})
		})
	}
}

// The node sees nothing of a part that a relay holds until it is whole.
func TestASlowUploadPassesARelayThatBuffersIt(t *testing.T) {
	for _, size := range []int{300_000, 900_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { uploadThroughABuffer(t, size) })
	}
}

func uploadThroughABuffer(t *testing.T, size int) {
	const rate = 6000
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		overLink(f, func(req *http.Request) (*http.Response, error) {
			for left := req.ContentLength; left > 0 && req.Context().Err() == nil; left -= rate * int64(timing.RelayHeartbeat) / int64(time.Second) {
				time.Sleep(timing.RelayHeartbeat)
				fabrictest.Heartbeat(req)
			}
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		began := time.Now()
		_, err := p.Ask(ctx, []byte(photo[:size]))
		if took := time.Since(began); err != nil || took > time.Duration(size/rate)*time.Second*13/10 {
			t.Errorf("it took %v: %v", took, err)
		}
	})
}
