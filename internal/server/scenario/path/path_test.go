package path

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func refused(t *testing.T, err error, code problem.Code, unspent bool) *refusal {
	t.Helper()
	r, ok := errors.AsType[*refusal](err)
	if !ok || !errors.Is(err, code) || r.unspent != unspent {
		t.Fatalf("got %v, want %v (unspent: %v)", err, code, unspent)
	}
	return r
}

func TestQuestionsOfEverySizeComeBackWhole(t *testing.T) {
	echoSizes(t, 0, 1000, 16<<10, 60_000, 64<<10, 300_000, 3<<20)
}

func echoSizes(t *testing.T, sizes ...int) {
	simulate(t, `{"pace": "5ms"}`, func(t *testing.T, f *fabric) {
		for _, entry := range entries {
			p := f.phone(t, entry)
			to := p.recipient()
			for _, size := range sizes {
				for _, p.mode = range []ohttp.Mode{ohttp.Plain, ohttp.Chunked} {
					if p.mode == ohttp.Plain && size > 500_000 {
						continue
					}
					// The answer is hashed as it comes. To gather it would stall the servers, which share this heap.
					text, got, n := random(size), sha256.New(), int64(0)
					answer, err := p.start(t.Context(), p.seal(to, world.Mint(), text), nil)
					if err == nil {
						n, err = io.Copy(got, answer)
					}
					if err != nil || [sha256.Size]byte(got.Sum(nil)) != sha256.Sum256(text) {
						t.Errorf("%s, %s, %d bytes: got %d, %v", entry, p.mode.RequestType(), size, n, err)
					}
				}
			}
		}
	})
}

func TestConcurrentAnswersReachTheirOwnPhones(t *testing.T) {
	simulate(t, `{"pace": "2ms"}`, func(t *testing.T, f *fabric) {
		f.answerWith(func(_ context.Context, q *node.Question, a node.Answer) error {
			rest := q.Body
			return a.Pull(func(dst []byte) ([]byte, bool) {
				dst, rest = append(dst, rest[:100]...), rest[100:]
				return dst, len(rest) == 0
			})
		})
		var group sync.WaitGroup
		for i := range 48 {
			p := f.phone(t, entries[i%len(entries)])
			to := p.recipient()
			group.Go(func() {
				for range 4 {
					text := random(2000)
					if got, err := p.ask(to, world.Mint(), text); err != nil || !bytes.Equal(got, text) {
						t.Errorf("got %d bytes, %v", len(got), err)
					}
				}
			})
		}
		group.Wait()
	})
}

func TestBadRequestsAreRefusedAlikeAndReachNoEngine(t *testing.T) {
	simulate(t, "", func(t *testing.T, f *fabric) {
		for _, entry := range entries {
			p := f.phone(t, entry)
			to, used := p.recipient(), world.Mint()
			p.echoes(to, used)
			calls := f.Started()
			forged, retired := world.Mint(), world.Mint()
			forged.Nonce[0] ^= 1
			retired.KeyID[0] ^= 1

			var sizes []int
			check := func(err error, code problem.Code, unspent bool) {
				t.Helper()
				sizes = append(sizes, refused(t, err, code, unspent).sealed)
			}
			_, err := p.ask(to, used, nil)
			check(err, problem.TokenSpent, false)
			_, err = p.ask(to, used, random(5<<20)) // refused while it still uploads
			check(err, problem.TokenSpent, false)
			_, err = p.ask(to, forged, nil)
			check(err, problem.TokenInvalid, true)
			_, err = p.ask(to, retired, nil)
			check(err, problem.TokenExpired, true)
			_, err = p.send(exchange.BundleRequest(7))
			check(err, problem.SeatUnavailable, true)
			_, err = p.send((&bhttp.Request{Method: "GET", Path: "/"}).Append(nil, nil))
			check(err, problem.NotFound, true)
			_, err = p.send([]byte("not binary HTTP"))
			check(err, problem.Malformed, true)

			_, err = p.send((&bhttp.Request{Method: "POST", Path: exchange.BundlePath, Header: bhttp.Fields{{Name: "expect", Value: "100-continue"}}}).Append(nil, make([]byte, 4)))
			check(err, problem.Malformed, true)

			// An envelope is bound to its token.
			inner := must(v1phone.Seal(to, used.Digest(), time.Now()))
			_, err = p.send(exchange.AskRequest(world.Mint()).Append(nil, must(inner.Append(nil, nil, true))))
			check(err, problem.Malformed, false)
			q := p.seal(to, world.Mint(), random(100_000))
			q.sealed[90_000] ^= 1
			_, err = p.start(t.Context(), q, nil)
			if !errors.Is(err, problem.Malformed) {
				t.Errorf("a flipped bit: got %v", err)
			}

			for _, size := range sizes {
				if size != sizes[0] || size < exchange.ReplySize {
					t.Errorf("%s: refusals have sizes %v", entry, sizes)
				}
			}
			if f.Started() != calls {
				t.Errorf("%s: a bad request reached the engine", entry)
			}
			p.echoes(to, world.Mint())
		}
		f.Eventually("the node held nothing", func() bool { return f.node.Health().Open == 0 })
	})
}

// A sealed refusal would be under a key that the phone may not have.
func TestWhatDoesNotOpenIsRefusedInTheClear(t *testing.T) {
	simulate(t, "", func(t *testing.T, f *fabric) {
		f.phone(t, "http1").recipient()
		f.key = must(ohttp.DeriveKey([32]byte{9}, uint32(f.key.ID()))).Config()
		for _, entry := range entries {
			p := f.phone(t, entry)
			for _, p.mode = range []ohttp.Mode{ohttp.Plain, ohttp.Chunked} {
				_, err := p.send(exchange.BundleRequest(0))
				if r := refused(t, err, problem.Malformed, true); r.sealed > 0 {
					t.Errorf("%s: the refusal was sealed", entry)
				}
			}
		}
	})
}

func TestAGatewayLooksForAKeyThatItLacks(t *testing.T) {
	simulate(t, "", func(t *testing.T, f *fabric) {
		p := f.phone(t, "http1")
		to, tok := p.recipient(), world.Mint()
		f.key = must(ohttp.DeriveKey(f.GatewaySeed, 2)).Config()
		_, err := p.ask(to, tok, nil)
		refused(t, err, problem.UnknownGatewayKey, true)
		f.Log.Update(func(m *manifest.Manifest) { m.Gateway.Epoch, m.Gateway.Config = 2, f.key.Bytes() })
		p.echoes(to, tok)
	})
}

func TestADeadSeatAndAStaleKeyCostNoToken(t *testing.T) {
	world.Simulate(t, world.Config{Gateways: 2, Seats: 2}, func(t *testing.T, w *world.World) {
		f := fabricOf(w)
		p := f.phone(t, "stock")
		old, tok := p.recipient(), world.Mint()
		<-f.node.Stop()
		f.Eventually("the seat was reported dead", func() bool {
			_, err := p.send(exchange.BundleRequest(0))
			return errors.Is(err, problem.SeatUnavailable)
		})
		_, err := p.ask(old, tok, nil)
		refused(t, err, problem.SeatUnavailable, true)

		<-w.Node(1).Stop()
		f.Eventually("the seat's pool was reported down", func() bool {
			_, err := p.send(exchange.BundleRequest(0))
			return errors.Is(err, problem.Unavailable) && strings.Contains(err.Error(), "pool is down")
		})
		_, err = p.ask(old, tok, nil)
		refused(t, err, problem.SeatUnavailable, true)

		f.node.Start()
		current := p.recipient()
		_, err = p.ask(old, tok, nil)
		refused(t, err, problem.StaleKey, true)
		p.echoes(current, tok)
	})
}

func TestThePreviousKeyStillOpens(t *testing.T) {
	simulate(t, `{"key_rotation": "3s"}`, func(t *testing.T, f *fabric) {
		p := f.phone(t, "stock")
		first := p.recipient()
		f.Eventually("the key rotated", func() bool { return p.recipient().KeyID() != first.KeyID() })
		p.echoes(first, world.Mint())
		second := p.recipient()
		f.Eventually("the key rotated again", func() bool { return p.recipient().KeyID() != second.KeyID() })
		_, err := p.ask(first, world.Mint(), nil)
		refused(t, err, problem.StaleKey, true)
	})
}

// endless streams until the phone goes.
func endless(running *atomic.Int64) engineFunc {
	return func(_ context.Context, _ *node.Question, a node.Answer) error {
		running.Add(1)
		defer running.Add(-1)
		return a.Pull(func(dst []byte) ([]byte, bool) { return append(dst, '.'), false })
	}
}

func TestAPhoneThatGoesFreesItsSlot(t *testing.T) {
	simulate(t, `{"slots": 1, "pace": "2s"}`, func(t *testing.T, f *fabric) {
		var running atomic.Int64
		f.answerWith(endless(&running))
		for _, entry := range entries {
			p := f.phone(t, entry)
			ctx, cancel := context.WithCancel(t.Context())
			if _, err := p.start(ctx, p.seal(p.recipient(), world.Mint(), nil), nil); err != nil {
				t.Fatal(err)
			}
			cancel()
			f.Eventually("the engine stopped", func() bool { return running.Load() == 0 && f.node.Health().Open == 0 })
		}
		if h := f.node.Health(); h.Failed != 0 {
			t.Errorf("phones that went count as %d failures", h.Failed)
		}
	})
}

func TestAnUploadHoldsNoSlot(t *testing.T) {
	simulate(t, `{"slots": 1}`, func(t *testing.T, f *fabric) {
		for _, entry := range entries {
			p := f.phone(t, entry)
			to, text := p.recipient(), random(200_000)
			q := p.seal(to, world.Mint(), text)
			body, rest := io.Pipe()
			done := make(chan []byte)
			go func() {
				got, _ := readAll(p.start(t.Context(), q, io.MultiReader(bytes.NewReader(q.sealed[:150_000]), body)))
				done <- got
			}()
			f.Eventually("the upload reached the node", func() bool { return f.node.Health().Open == 1 })
			p.echoes(to, world.Mint())
			rest.Write(q.sealed[150_000:])
			rest.Close()
			if !bytes.Equal(<-done, text) {
				t.Errorf("%s: the slow question was not answered", entry)
			}
			f.Eventually("the node held nothing", func() bool { return f.node.Health().Open == 0 })
		}
	})
}

func TestAPhoneThatStopsReadingStopsOnlyItsEngine(t *testing.T) {
	simulate(t, "", func(t *testing.T, f *fabric) {
		var written, stopped atomic.Int64
		f.answerWith(func(_ context.Context, q *node.Question, a node.Answer) error {
			if len(q.Body) > 0 {
				return a.Finish(q.Body)
			}
			defer stopped.Add(1)
			for block := make([]byte, 64<<10); ; written.Add(int64(len(block))) {
				if _, err := a.Write(block); err != nil {
					return err
				}
			}
		})
		for _, entry := range entries {
			p := f.phone(t, entry)
			if _, err := p.start(t.Context(), p.seal(p.recipient(), world.Mint(), nil), nil); err != nil {
				t.Fatal(err)
			}
		}
		p := f.phone(t, "http1")
		p.echoes(p.recipient(), world.Mint())
		f.Eventually("the stalled answers were dropped", func() bool { return stopped.Load() == int64(len(entries)) })
		if n := written.Load(); n > 128<<20 {
			t.Errorf("%d MiB were taken for phones that read nothing", n>>20)
		}
	})
}

func TestAFullNodeIsRefusedBeforeTheSpend(t *testing.T) {
	simulate(t, `{"slots": 1, "queue": 2}`, func(t *testing.T, f *fabric) {
		release := make(chan struct{})
		f.answerWith(func(_ context.Context, q *node.Question, a node.Answer) error {
			<-release
			return a.Finish(q.Body)
		})
		p := f.phone(t, "stock")
		to := p.recipient()
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() { p.echoes(to, world.Mint()) })
		}
		f.Eventually("three questions were held", func() bool { return f.node.Health().Open == 3 })
		f.Eventually("the gateway knew", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := p.start(ctx, p.seal(to, world.Mint(), nil), nil)
			r, ok := errors.AsType[*refusal](err)
			return ok && r.unspent && errors.Is(err, problem.Busy)
		})
		close(release)
		group.Wait()
		f.Eventually("the node took questions again", func() bool {
			_, err := p.ask(to, world.Mint(), nil)
			return err == nil
		})
	})
}

func TestAnEngineThatFailsGivesAnErrorAndNeverAShortAnswer(t *testing.T) {
	simulate(t, `{"pace": "5ms"}`, func(t *testing.T, f *fabric) {
		f.answerWith(func(_ context.Context, q *node.Question, a node.Answer) error {
			switch string(q.Body) {
			case "panic":
				panic("secret")
			case "late":
				a.Write([]byte("half"))
				time.Sleep(20 * time.Millisecond)
			}
			return errors.New("secret")
		})
		for _, entry := range entries {
			p := f.phone(t, entry)
			for _, text := range []string{"early", "panic", "late"} {
				_, err := p.ask(p.recipient(), world.Mint(), []byte(text))
				if err == nil || bytes.Contains([]byte(err.Error()), []byte("secret")) || (text != "late" && !errors.Is(err, problem.Internal)) {
					t.Errorf("%s, %s: got %v", entry, text, err)
				}
			}
		}
		f.Eventually("the failures were counted", func() bool { return f.node.Health().Failed == 9 })
	})
}

func TestStoppingServersFinishOpenAnswers(t *testing.T) {
	simulate(t, `{"pace": "10ms"}`, func(t *testing.T, f *fabric) {
		release := make(chan struct{})
		f.answerWith(func(_ context.Context, _ *node.Question, a node.Answer) error {
			a.Write([]byte("first "))
			<-release
			return a.Finish([]byte("last"))
		})
		var answers []io.Reader
		for _, entry := range entries {
			p := f.phone(t, entry)
			answers = append(answers, must(p.start(t.Context(), p.seal(p.recipient(), world.Mint(), nil), nil)))
		}
		stopped := []<-chan struct{}{f.relay.Stop(), f.Gateways[0].Stop(), f.Gateways[1].Stop(), f.node.Stop()}
		time.Sleep(500 * time.Millisecond)
		close(release)
		for i, answer := range answers {
			if got, err := io.ReadAll(answer); err != nil || string(got) != "first last" {
				t.Errorf("%s: got %q, %v", entries[i], got, err)
			}
		}
		for _, ended := range stopped {
			<-ended
		}
	})
}

func TestTheRelayAvoidsGatewaysThatFail(t *testing.T) {
	simulate(t, "", func(t *testing.T, f *fabric) {
		p := f.phone(t, "http1")
		to := p.recipient()
		answered := func() bool {
			_, err := p.ask(to, world.Mint(), nil)
			return err == nil
		}
		f.setWay(0, cut)
		p.echoes(to, world.Mint()) // the relay sends it again, to the other
		f.setWay(0, simnet.Path{})
		f.Gateways[1].Crash()
		f.Eventually("the first gateway was used again", answered)
		f.Ledger.Crash()
		f.Eventually("the relay itself refused", func() bool {
			_, err := p.ask(to, world.Mint(), nil)
			r, ok := errors.AsType[*refusal](err)
			return ok && r.sealed == 0 && r.unspent && errors.Is(err, problem.Unavailable)
		})
	})
}
