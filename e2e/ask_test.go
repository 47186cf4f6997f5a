package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
)

func TestAsk(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 4)

	t.Run("text", func(t *testing.T) {
		p := newPhone(t, f.Device())
		for _, text := range []string{"Can I take ibuprofen with warfarin?", "", "-5 °C, 頭痛\r\n$(id) \"'", "--json"} {
			if got := succeed(t, p.args("--", text)...); got != digest([]byte(text)) {
				t.Errorf("%q got %q", text, got)
			}
		}
		r := p.ask()
		if r.Seat == nil || r.LiveSeats != 4 || r.Measurement != f.status().Current.String() ||
			r.Checkpoint.Size == 0 || r.Checkpoint.Root == "" || r.Draws != 1 || r.Attempts < 1 {
			t.Errorf("--json printed %+v", r)
		}
	})

	t.Run("files", func(t *testing.T) {
		p := newPhone(t, f.Device())
		for _, size := range []int{0, 1, 16 << 10, 300_000, 20_000_000, 32 << 20} {
			p.askFile(randomBytes(size))
		}
		wantFailure(t, run(p.args("--file", writeTemp(t, []byte("\x1f\x8b\x08\x00an archive")))...), 1, "rejected")
		wantFailure(t, run(p.args("--file", writeTemp(t, make([]byte, 32<<20+1)))...), 1, "too-large")
		p.ask()
	})

	t.Run("many at once on one state", func(t *testing.T) {
		p := newPhone(t, f.Device())
		var wg sync.WaitGroup
		for i := range 12 {
			wg.Go(func() {
				question := fmt.Sprint("question ", i)
				if r := run(p.args(question)...); r.stdout != digest([]byte(question)) {
					t.Errorf("%s: %+v", question, r)
				}
			})
		}
		wg.Wait()
	})

	t.Run("killed at random moments", func(t *testing.T) {
		spy := newSpy(t, f)
		p := spy.phone()
		start := time.Now()
		last := p.ask()
		usual := time.Since(start)
		for i := range 150 {
			ctx, cancel := context.WithTimeout(t.Context(), rand.N(usual))
			spy.run.Add(1)
			command(ctx, p.args(fmt.Sprint("question ", i))...).Run()
			cancel()
			if i%10 == 9 {
				spy.run.Add(1)
				next := p.ask()
				if next.Checkpoint.Size < last.Checkpoint.Size {
					t.Fatalf("the phone went back from %+v to %+v", last, next)
				}
				last = next
			}
		}
		// One call may send its token again, if it hears nothing.
		if reused := spy.reusedTokens(); reused != nil {
			t.Errorf("the tokens %x each left the phone in two calls", reused)
		}
		client := must(blindlot.New(must(blindlot.LoadConfig(p.config)), blindlot.Options{Storage: must(blindlot.DirStorage(p.state))}))
		defer client.Close()
		if s := must(client.Status()); s.Redraws > 4 || s.Evidence != nil {
			t.Errorf("the device's state is %+v", s)
		}
	})
}

func TestPublishRollOutAndRevoke(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 4)
	p := f.phone()
	first := p.ask().Measurement

	second := f.publish(`{"slots": 8}`)
	if again := f.publish(`{"slots": 8}`); len(second) != 64 || second == first || again != second {
		t.Fatalf("published %q, then %q, after %q", second, again, first)
	}
	f.awaitLive(4)
	if got := f.phone().ask().Measurement; got != first {
		t.Errorf("publishing alone moved a seat to %s", got)
	}

	succeed(t, "release", "rollout", "--dir", f.dir, second)
	succeed(t, "release", "revoke", "--dir", f.dir, first)
	f.awaitLive(4)
	for range 4 {
		if got := p.ask().Measurement; got != second {
			t.Errorf("sealed to %s after the rollout", got)
		}
	}
	wantFailure(t, run("release", "rollout", "--dir", f.dir, first), 1, "revoked")
	f.audit()

	// Revoking what runs stops all questions, until another release is rolled out.
	wantFailure(t, run("release", "revoke", "--dir", f.dir, "--keep-floor", second), 1, "under the floor")
	wantFailure(t, run("seat", "retire", "--dir", f.dir, "--keep-floor", "0-1"), 1, "under the floor")
	f.awaitLive(4)
	if r := run("release", "revoke", "--dir", f.dir, second); r.code != 0 || !strings.Contains(r.stderr, "0 of 4 live seats, under the floor") {
		t.Fatalf("a script's revocation under the floor: %+v", r)
	}
	f.awaitLive(0)
	spy := newSpy(t, f)
	spy.wantRefusal(spy.phone(), "below-floor")
	third := f.publish(`{"slots": 9}`)
	succeed(t, "release", "rollout", "--dir", f.dir, third)
	f.awaitLive(4)
	if got := p.ask().Measurement; got != third {
		t.Errorf("sealed to %s, want %s", got, third)
	}
}
