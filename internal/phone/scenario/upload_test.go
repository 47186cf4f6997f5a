package scenario

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"image"
	"image/png"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// noisyPNG returns a square picture that does not compress, in base64.
func noisyPNG(side int) string {
	picture := image.NewNRGBA(image.Rect(0, 0, side, side))
	rand.Read(picture.Pix)
	var encoded bytes.Buffer
	png.Encode(&encoded, picture)
	return base64.StdEncoding.EncodeToString(encoded.Bytes())
}

// overUplink makes each request take one trip, and the time to send its body at so many bytes a second.
func overUplink(f *fabrictest.Fabric, rate int64) {
	overLink(f, func(req *http.Request) (*http.Response, error) {
		for left := time.Duration(req.ContentLength * int64(time.Second) / rate); left > 0; left -= timing.RelayHeartbeat {
			if err := sleep.For(req.Context(), min(left, timing.RelayHeartbeat)); err != nil {
				return nil, err
			}
			fabrictest.Heartbeat(req)
		}
		return nil, nil
	})
}

func countParts(f *fabrictest.Fabric) *atomic.Int32 {
	parts := new(atomic.Int32)
	f.Gateway = func(r fabrictest.Request) error {
		if r.Part {
			parts.Add(1)
		}
		return nil
	}
	return parts
}

func TestALargeBodyGoesUpBesideTheBundle(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		time.Sleep(time.Minute)
		overUplink(f, 1_000_000)
		parts := countParts(f)
		// The upload of 300 ms hides the bundle's trip.
		within(t, 325*time.Millisecond+linkTrip, func() { p.answer(photo[:300_000]) })
		if parts.Load() != 1 {
			t.Errorf("%d parts were sent", parts.Load())
		}
	})
}

func TestAQuestionAskedDuringItsUploadDoesNotStartAgain(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		overUplink(f, 100_000)
		parts := countParts(f)
		p.PrepareAsk([]byte(photo))
		time.Sleep(8 * time.Second)
		within(t, 3*time.Second, func() { p.answer(photo) })
		if parts.Load() != 1 || f.Spent() != 2 {
			t.Errorf("%d parts were sent, and two answers spent %d tokens", parts.Load(), f.Spent())
		}
	})
}

func TestWhateverBecomesOfAPartTheQuestionIsAnswered(t *testing.T) {
	for name, tc := range map[string]struct {
		trouble  func(f *fabrictest.Fabric)
		question string
	}{
		"the node has restarted": {func(f *fabrictest.Fabric) { f.Restart() }, photo},
		"the question changed":   {func(*fabrictest.Fabric) {}, strings.ToUpper(photo)},
		"parts are refused from now on": {func(f *fabrictest.Fabric) {
			f.Restart()
			f.Gateway = func(r fabrictest.Request) error {
				if r.Part {
					return problem.Busy
				}
				return nil
			}
		}, photo},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.PrepareAsk([]byte(photo))
				time.Sleep(time.Second)
				tc.trouble(f)
				if p.answer(tc.question); p.count(call.Prepared) != 1 || f.Started() != 1 {
					t.Errorf("it ran %d times, with these draws: %v", f.Started(), p.draws)
				}
				p.wantRedraws(0)
			})
		})
	}
}

func TestAPartsKeyLeavesOnlyForAVerifiedSeat(t *testing.T) {
	for name, tc := range map[string]struct {
		spoil func(*fabrictest.Fabric)
		want  blindlot.Code
	}{
		"a bad bundle": {func(f *fabrictest.Fabric) { forge(f, func(q *attest.Quote) { q.Measurement[0] ^= 1 }) }, blindlot.UntrustedNode},
		"a bad view":   {func(f *fabrictest.Fabric) { f.SetSeats(manifest.Out, 0, 1, 2, 3, 4, 5, 6, 7, 8) }, blindlot.FleetTooSmall},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				time.Sleep(10 * time.Second)
				overLink(f, nil)
				parts := countParts(f)
				tc.spoil(f)
				_, err := p.Ask(context.Background(), []byte(photo))
				if blindlot.CodeOf(err) != tc.want || parts.Load() == 0 || len(p.seals) != 1 {
					t.Errorf("got %v, after %d parts and %d seals", err, parts.Load(), len(p.seals)-1)
				}
			})
		})
	}
}

func TestRelaySeesOnlyAPartsBucket(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		sizes := map[int64]bool{}
		for extra := range 20 {
			p.answer(photo[:500_000+100*extra])
		}
		for _, req := range p.requests {
			if isMessage(req) {
				sizes[req.ContentLength] = true
			}
		}
		if len(sizes) > 3 {
			t.Errorf("20 photos and their messages had %d sizes", len(sizes))
		}
	})
}
