package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/token"
)

func TestQuestionsOfEverySize(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		for _, size := range []int{0, 1, 16 << 10, 128<<10 - 1, 128 << 10, 3<<20 + 1, blindlot.MaxQuestion} {
			a := p.answer(strings.Repeat("q", size))
			if a.Draws != 1 || a.Attempts != 1 || a.LiveSeats != 20 || a.Checkpoint.Size != f.Log.Size() ||
				a.Measurement != f.Release.Measurement().String() {
				t.Errorf("%d bytes: %+v", size, a.Details)
			}
		}
		p.fail(strings.Repeat("q", blindlot.MaxQuestion+1), blindlot.TooLarge)
	})
}

func TestRelaySeesOnlyTheBucket(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		sizes := map[int]bool{}
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if isMessage(req) {
				sizes[int(req.ContentLength)] = true
			}
			return nil, nil
		}
		buckets := map[int]bool{}
		for size := 40_000; size < 60_000; size += 1_001 {
			p.prepare()
			p.answer(strings.Repeat("q", size))
			buckets[envelope.RequestSize(size+64+envelope.PreambleSize)] = true
		}
		if len(sizes) != len(buckets) {
			t.Errorf("questions in %d buckets had %d sizes", len(buckets), len(sizes))
		}
	})
}

func TestRoundTripsOfEachKindOfDevice(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		const trip = 60 * time.Millisecond
		f.Intercept = func(*http.Request) (*http.Response, error) { time.Sleep(trip); return nil, nil }
		within(t, 3*trip, func() { p.answer("first contact: tokens come alongside the bundle") })
		within(t, 2*trip, func() { p.answer("the manifest is recent") })
		time.Sleep(5*time.Second + 1)
		f.SetSeats(manifest.Live, 0) // logs a new manifest
		within(t, 2*trip, func() {
			if a := p.answer("warm"); a.Checkpoint.Size != f.Log.Size() || p.count(call.Ahead) != 1 {
				t.Error("did not draw ahead, or sealed under the manifest that it drew from")
			}
		})
		p.restart()
		time.Sleep(29 * time.Minute)
		within(t, 2*trip, func() { p.answer("warm, after a restart") })
		time.Sleep(61 * time.Minute)
		within(t, 3*trip, func() { p.answer("stale") })
		if p.count(call.Ahead) != 2 {
			t.Error("drew from a manifest over an hour old")
		}
		p.wantRedraws(0)
		time.Sleep(time.Minute)
		within(t, 0, p.Prepare)
		time.Sleep(19 * time.Second)
		within(t, trip, func() { p.answer("prepared") })
		if p.count(call.Prepared) != 1 {
			t.Error("the prepared draw was not used")
		}
	})
}

func TestNothingSentMarksTheDevice(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var got *fabrictest.Question
		f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			got = q
			q.Reply.Header = bhttp.Fields{{Name: "set-cookie", Value: "mark"}, {Name: "content-type", Value: "application/json"}}
			return write("{}")
		}
		req, _ := http.NewRequest(http.MethodPost, "https://any.example/base/chat/completions?key=mark",
			strings.NewReader(`{"user":"mark","messages":[{"role":"user","content":"hi"}]}`))
		req.Header.Set("Authorization", "mark")
		resp, err := p.RoundTrip(req)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(resp.Body)
		if err != nil || string(body) != "{}" || len(resp.Header) != 1 {
			t.Fatalf("got %q, %v, %v", body, resp.Header, err)
		}
		if seen := fmt.Sprintf("%v %s", got.Head, got.Body); strings.Contains(seen, "mark") {
			t.Errorf("the node saw %s", seen)
		}
		for _, req := range p.requests {
			if req.UserAgent() != transport.UserAgent || (req.Header.Get("Authorization") != "") != (req.URL.Path == token.RequestPath) {
				t.Errorf("%s had headers %v", req.URL, req.Header)
			}
		}
	})
}

// breakOnce cuts the first answer short after one chunk.
func breakOnce(f *fabrictest.Fabric) {
	var broken bool
	f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
		if broken {
			return fabrictest.Echo(ctx, q, write)
		}
		broken = true
		write("part")
		time.Sleep(time.Second)
		return errors.New("cut")
	}
}

func TestBrokenAnswer(t *testing.T) {
	t.Run("is an error once the app has part of it", func(t *testing.T) {
		simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			breakOnce(f)
			s, err := p.Stream(t.Context(), []byte("q"))
			if err != nil {
				t.Fatal(err)
			}
			got, err := io.ReadAll(s)
			if string(got) != "part" || blindlot.CodeOf(err) != blindlot.Interrupted || len(p.seals) != 1 {
				t.Fatalf("got %q, %v after %d attempts", got, err, len(p.seals))
			}
			if _, again := s.Read(make([]byte, 1)); !errors.Is(again, blindlot.Interrupted) {
				t.Fatalf("the next read gave %v", again)
			}
			p.restart()
			if a := p.answer("q"); a.Seat != s.Seat || p.count(call.Remembered) != 1 {
				t.Fatalf("the retry went to seat %d, not %d", a.Seat, s.Seat)
			}
		})
	})
	t.Run("is never spliced by Ask", func(t *testing.T) {
		simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			breakOnce(f)
			// The second attempt meets the restarted node's new key, which costs no token.
			if a := p.answer("q"); a.Attempts != 3 || f.Spent() != 2 || p.seals[0].TokenDigest == p.seals[1].TokenDigest {
				t.Fatalf("%+v", a.Details)
			}
			p.wantRedraws(0)
		})
	})
}

func TestCancellingFreesTheNode(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		freed := make(chan bool, 20)
		f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
			write("part")
			<-ctx.Done()
			freed <- true
			return ctx.Err()
		}
		for i := range cap(freed) {
			ctx, cancel := context.WithCancel(t.Context())
			s, err := p.Stream(ctx, fmt.Append(nil, i))
			if err != nil {
				t.Fatal(err)
			}
			if i%2 == 0 {
				time.AfterFunc(time.Second, cancel)
			} else {
				time.AfterFunc(time.Second, func() { s.Close() })
			}
			if _, err := io.ReadAll(s); blindlot.CodeOf(err) != blindlot.Canceled {
				t.Fatalf("got %v", err)
			}
			<-freed
			cancel()
		}
		if status, _ := p.Status(); status.SteeringSuspected {
			t.Error("the user's own cancelling raised the alarm")
		}
	})
}

func TestManyQuestionsAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		other := newPhone(t, f, p.opts.Storage)
		var wg sync.WaitGroup
		for i := range 60 {
			wg.Go(func() {
				time.Sleep(time.Duration(i/10) * 3 * time.Second)
				c := []*phone{p, other}[i%2]
				c.Prepare()
				if i%7 == 0 {
					f.SetSeats(manifest.Live, 0) // logs a new manifest
				}
				if a, err := c.ask(fmt.Sprint(i)); err != nil || string(a.Body) != fmt.Sprint(i) || a.Attempts != 1 {
					t.Errorf("question %d: %+v, %v", i, a, err)
				}
			})
		}
		wg.Wait()
		if f.Spent() != 60 {
			t.Errorf("spent %d tokens", f.Spent())
		}
	})
}

func TestWalletIsRefilledAheadOfNeed(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		for i := range 30 {
			p.restart() // as for a command that asks once and exits
			p.paths()
			p.answer(fmt.Sprint(i))
			synctest.Wait()
			if i > 0 && slices.Contains(p.paths(), token.RequestPath) {
				t.Fatalf("question %d went to the issuer", i)
			}
			within(t, wallet.MaxPause, func() { p.Close() })
		}
		p.fail("closed", blindlot.Canceled)
	})
}

func TestRefillOffPeakKeepsQuestionsFromTheIssuer(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		batches := 0
		for day := range 8 {
			if err := p.Refill(t.Context()); err != nil {
				t.Fatal(err)
			}
			if slices.Contains(p.paths(), token.RequestPath) {
				batches++
			}
			for i := range 3 {
				p.answer(fmt.Sprint(day, i))
			}
			if time.Sleep(time.Hour); slices.Contains(p.paths(), token.RequestPath) {
				t.Fatalf("on day %d a question led to the issuer", day)
			}
		}
		if batches > 5 {
			t.Errorf("24 questions took %d batches", batches)
		}
	})
}
