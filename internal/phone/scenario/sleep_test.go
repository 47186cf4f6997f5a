package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

// Two seconds into its answer the phone loses its connections, and can make none until it wakes.
func TestAnAppThatSleeps(t *testing.T) {
	const s = time.Second
	for name, tc := range map[string]struct {
		linger, asleep, writing time.Duration
		stopped                 time.Duration // when the node gives up, after the phone has gone; zero if the answer must come whole
	}{
		"and wakes in mid-answer":           {120 * s, 115 * s, 150 * s, 0},
		"and wakes long after its end":      {120 * s, 115 * s, 5 * s, 0},
		"for as short a time as it said":    {30 * s, 26 * s, 40 * s, 0},
		"for longer than it said, loses it": {30 * s, 40 * s, 50 * s, 30 * s},
		"without a word, loses it":          {0, 12 * s, 50 * s, 8 * s},
	} {
		t.Run(name, func(t *testing.T) {
			simulateFleet(t, 2, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.Linger = tc.linger
				p.restart()
				var pieces []string // so large that the engine has to wait for its reader
				for i := range int(tc.writing / s) {
					pieces = append(pieces, strings.Repeat(fmt.Sprint(i, " "), 1500))
				}
				gone := time.Now().Add(2 * s)
				var stopped atomic.Int64
				f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
					for _, piece := range pieces {
						if err := errors.Join(write(piece), sleep.For(ctx, s)); err != nil {
							stopped.Store(int64(time.Since(gone)))
							return err
						}
					}
					return nil
				}
				line(func(_ *http.Request, born time.Time) error {
					if time.Now().After(gone) && born.Before(gone.Add(tc.asleep)) {
						return errors.New("reset")
					}
					return nil
				}).attach(f)

				stream, err := p.Stream(t.Context(), []byte("q"))
				if err != nil {
					t.Fatal(err)
				}
				got, _, err := read(stream)
				if whole := got == strings.Join(pieces, "") && err == nil; whole != (tc.stopped == 0) || !whole && !errors.Is(err, blindlot.Interrupted) {
					t.Errorf("got %d bytes, and %v", len(got), err)
				}
				if at := time.Duration(stopped.Load()); at < tc.stopped || at > tc.stopped+2*s {
					t.Errorf("the node gave up after %v", at)
				}
				if f.Started() != 1 || f.Spent() != 1 {
					t.Errorf("it ran %d times, for %d tokens", f.Started(), f.Spent())
				}
				p.wantRedraws(0)
			})
		})
	}
}

func TestAnAppThatMaySleepStillCancelsAtOnce(t *testing.T) {
	simulateFleet(t, 2, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		for _, f.Linger = range []time.Duration{-time.Second, 121 * time.Second} {
			if _, err := blindlot.ParseConfig(f.Config()); !errors.Is(err, blindlot.InvalidConfig) {
				t.Errorf("a linger of %v gave %v", f.Linger, err)
			}
		}
		f.Linger = 2 * time.Minute
		p.restart()
		freed := make(chan struct{})
		f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
			defer close(freed)
			return errors.Join(write("a"), sleep.For(ctx, time.Hour))
		}
		stream, err := p.Stream(t.Context(), []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		within(t, time.Second, func() {
			stream.Close()
			<-freed
		})
	})
}

func TestAnAppLearnsThatAFullNodeRefusedItsLinger(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.ConfigureNodes(`{"answer_mib": 1}`)
		f.Linger = 2 * time.Minute
		p.restart()
		for _, refused := range []bool{false, true} { // The first answer is kept for its phone, and leaves no whole MiB.
			if answer, err := p.Ask(t.Context(), []byte("q")); err != nil || answer.LingerRefused != refused {
				t.Fatalf("got %+v, %v; want a refusal: %v", answer, err, refused)
			}
		}
	})
}
