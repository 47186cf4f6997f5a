package scenario

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// Relays that are late, silent, overloaded or cut at any step make two deliveries of a question overlap in every order.
// None of that is a seat's fault, or may change an answer, or let a token serve two questions.
func TestUnsteadyRelaysCostOnlyTime(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		var (
			mu    sync.Mutex
			dice  = rand.New(rand.NewPCG(1, 2))
			posts int
		)
		roll := func(n int) int {
			mu.Lock()
			defer mu.Unlock()
			return dice.IntN(n)
		}
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if err := receive(req); err != nil {
				return nil, err
			}
			if !isMessage(req) {
				return nil, nil
			}
			mu.Lock()
			posts++
			mu.Unlock()
			delay := func() error { return sleep.For(req.Context(), time.Duration(roll(2)*roll(12))*linkTrip) }
			if err := delay(); err != nil {
				return nil, err
			}
			fate := roll(12)
			switch fate {
			case 0:
				io.CopyN(io.Discard, req.Body, 100_000)
				return hang(req)
			case 1:
				return nil, io.ErrClosedPipe
			case 2:
				fabrictest.Heartbeat(req)
				return overloaded(0), nil
			}
			resp, err := f.Serve(req)
			if err != nil {
				return nil, err
			}
			if err := delay(); err != nil {
				resp.Body.Close()
				return nil, err
			}
			if fabrictest.Heartbeat(req); fate == 3 {
				cut := io.MultiReader(io.LimitReader(resp.Body, int64(roll(300))), iotest.ErrReader(io.ErrClosedPipe))
				resp.Body = struct {
					io.Reader
					io.Closer
				}{cut, resp.Body}
			}
			return resp, nil
		})

		const questions = 120
		asked, answered := map[[32]byte]int{}, 0
		for i := range questions {
			time.Sleep(10 * time.Second) // so that a relay is no longer taken for overloaded
			question, first := fmt.Sprint(i, strings.Repeat("photo", []int{0, 0, 0, 30_000}[i%4])), len(p.seals)
			p.Prepare()
			time.Sleep(2 * time.Second)
			if a, err := p.ask(question); err == nil && string(a.Body) != question {
				t.Fatalf("question %d got another answer: %.20q", i, a.Body)
			} else if err == nil {
				answered++
			}
			for _, seal := range p.seals[first:] {
				if before, used := asked[seal.TokenDigest]; used && before != i {
					t.Fatalf("one token served questions %d and %d", before, i)
				}
				asked[seal.TokenDigest] = i
			}
		}
		if f.Started() != questions+1 {
			t.Errorf("%d questions ran %d times", questions+1, f.Started())
		}
		copies := posts - (len(p.seals) - 1)
		if answered < questions || copies < 10 {
			t.Errorf("%d of %d questions were answered, with %d copies sent", answered, questions, copies)
		}
		if p.count(client.Paid) > 0 || p.state().Draws.Budget != draw.MaxBudget {
			t.Errorf("%d redraws were paid for", p.count(client.Paid))
		}
	})
}

func TestAPhoneThatHasMetOverloadDoesNotLeaveANodeWaitingForItsPart(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		var mu sync.Mutex
		var last time.Time
		var longest time.Duration
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.ContentLength > 100_000 {
				return hang(req)
			} else if !isMessage(req) {
				return nil, nil
			}
			mu.Lock()
			defer mu.Unlock()
			if last.IsZero() {
				last = time.Now()
				return overloaded(0), nil
			}
			longest, last = max(longest, time.Since(last)), time.Now()
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		_, err := p.Ask(ctx, []byte(strings.Repeat("photo", 30_000)))
		mu.Lock()
		defer mu.Unlock()
		if longest = max(longest, time.Since(last)); longest >= timing.ReaderWait/2 {
			t.Errorf("it sent its node nothing for %v, and ended with %v", longest, err)
		}
	})
}
