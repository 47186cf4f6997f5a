package hop_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// These tests follow questions through a relay, a gateway and a node.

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
	f := newFabric(t, `{"pace": "5ms"}`)
	for _, entry := range entries {
		p := f.phone(entry)
		to := p.recipient()
		for _, size := range sizes {
			for _, p.mode = range []ohttp.Mode{ohttp.Plain, ohttp.Chunked} {
				if p.mode == ohttp.Plain && size > 500_000 {
					continue
				}
				// The answer is hashed as it comes. To gather it would stall the servers, which share this heap.
				text, got, n := random(size), sha256.New(), int64(0)
				answer, err := p.start(t.Context(), p.seal(to, mint(), text), nil)
				if err == nil {
					n, err = io.Copy(got, answer)
				}
				if err != nil || [sha256.Size]byte(got.Sum(nil)) != sha256.Sum256(text) {
					t.Errorf("%s, %s, %d bytes: got %d, %v", entry, p.mode.RequestType(), size, n, err)
				}
			}
		}
	}
}

func TestConcurrentAnswersReachTheirOwnPhones(t *testing.T) {
	f := newFabric(t, `{"pace": "2ms"}`)
	f.answerWith(func(_ context.Context, q *node.Question, a node.Answer) error {
		rest := q.Body
		return a.Pull(func(dst []byte) ([]byte, bool) {
			dst, rest = append(dst, rest[:100]...), rest[100:]
			return dst, len(rest) == 0
		})
	})
	var group sync.WaitGroup
	for i := range 48 {
		p := f.phone(entries[i%len(entries)])
		to := p.recipient()
		group.Go(func() {
			for range 4 {
				text := random(2000)
				if got, err := p.ask(to, mint(), text); err != nil || !bytes.Equal(got, text) {
					t.Errorf("got %d bytes, %v", len(got), err)
				}
			}
		})
	}
	group.Wait()
}

func TestBadRequestsAreRefusedAlikeAndReachNoEngine(t *testing.T) {
	f := newFabric(t, "")
	for _, entry := range entries {
		p := f.phone(entry)
		to, used := p.recipient(), mint()
		p.echoes(to, used)
		calls := f.calls.Load()
		forged, retired := mint(), mint()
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
		_, err = p.send(exchange.AskRequest(mint()).Append(nil, must(inner.Append(nil, nil, true))))
		check(err, problem.Malformed, false)
		q := p.seal(to, mint(), random(100_000))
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
		if f.calls.Load() != calls {
			t.Errorf("%s: a bad request reached the engine", entry)
		}
		p.echoes(to, mint())
	}
	eventually(t, "the node held nothing", func() bool { return f.node.Health().Open == 0 })
}

// A sealed refusal would be under a key that the phone may not have.
func TestWhatDoesNotOpenIsRefusedInTheClear(t *testing.T) {
	f := newFabric(t, "")
	f.phone("http1").recipient()
	f.key = must(ohttp.DeriveKey([32]byte{9}, uint32(f.key.ID()))).Config()
	for _, entry := range entries {
		p := f.phone(entry)
		for _, p.mode = range []ohttp.Mode{ohttp.Plain, ohttp.Chunked} {
			_, err := p.send(exchange.BundleRequest(0))
			if r := refused(t, err, problem.Malformed, true); r.sealed > 0 {
				t.Errorf("%s: the refusal was sealed", entry)
			}
		}
	}
}

func TestAGatewayLooksForAKeyThatItLacks(t *testing.T) {
	f := newFabric(t, "")
	p := f.phone("http1")
	to, tok := p.recipient(), mint()
	f.key = must(ohttp.DeriveKey(f.seed, 2)).Config()
	_, err := p.ask(to, tok, nil)
	refused(t, err, problem.UnknownGatewayKey, true)
	f.fleet.Log.Update(func(m *manifest.Manifest) { m.Gateway.Epoch, m.Gateway.Config = 2, f.key.Bytes() })
	p.echoes(to, tok)
}

func TestADeadSeatAndAStaleKeyCostNoToken(t *testing.T) {
	f := newFabric(t, "")
	p := f.phone("stock")
	old, tok := p.recipient(), mint()
	f.stopNode()
	eventually(t, "the seat was reported dead", func() bool {
		_, err := p.send(exchange.BundleRequest(0))
		return errors.Is(err, problem.SeatUnavailable)
	})
	_, err := p.ask(old, tok, nil)
	refused(t, err, problem.SeatUnavailable, true)

	f.startNode("")
	current := p.recipient()
	_, err = p.ask(old, tok, nil)
	refused(t, err, problem.StaleKey, true)
	p.echoes(current, tok)
}

func TestThePreviousKeyStillOpens(t *testing.T) {
	f := newFabric(t, `{"key_rotation": "3s"}`)
	p := f.phone("stock")
	first := p.recipient()
	eventually(t, "the key rotated", func() bool { return p.recipient().KeyID() != first.KeyID() })
	p.echoes(first, mint())
	second := p.recipient()
	eventually(t, "the key rotated again", func() bool { return p.recipient().KeyID() != second.KeyID() })
	_, err := p.ask(first, mint(), nil)
	refused(t, err, problem.StaleKey, true)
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
	f := newFabric(t, `{"slots": 1, "pace": "2s"}`)
	var running atomic.Int64
	f.answerWith(endless(&running))
	for _, entry := range entries {
		p := f.phone(entry)
		ctx, cancel := context.WithCancel(t.Context())
		if _, err := p.start(ctx, p.seal(p.recipient(), mint(), nil), nil); err != nil {
			t.Fatal(err)
		}
		cancel()
		eventually(t, "the engine stopped", func() bool { return running.Load() == 0 && f.node.Health().Open == 0 })
	}
	if h := f.node.Health(); h.Failed != 0 {
		t.Errorf("phones that went count as %d failures", h.Failed)
	}
}

func TestAnUploadHoldsNoSlot(t *testing.T) {
	f := newFabric(t, `{"slots": 1}`)
	for _, entry := range entries {
		p := f.phone(entry)
		to, text := p.recipient(), random(200_000)
		q := p.seal(to, mint(), text)
		body, rest := io.Pipe()
		done := make(chan []byte)
		go func() {
			got, _ := readAll(p.start(t.Context(), q, io.MultiReader(bytes.NewReader(q.sealed[:150_000]), body)))
			done <- got
		}()
		eventually(t, "the upload reached the node", func() bool { return f.node.Health().Open == 1 })
		p.echoes(to, mint())
		rest.Write(q.sealed[150_000:])
		rest.Close()
		if !bytes.Equal(<-done, text) {
			t.Errorf("%s: the slow question was not answered", entry)
		}
		eventually(t, "the node held nothing", func() bool { return f.node.Health().Open == 0 })
	}
}

func TestAPhoneThatStopsReadingStopsOnlyItsEngine(t *testing.T) {
	f := newFabric(t, "")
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
		p := f.phone(entry)
		if _, err := p.start(t.Context(), p.seal(p.recipient(), mint(), nil), nil); err != nil {
			t.Fatal(err)
		}
	}
	p := f.phone("http1")
	p.echoes(p.recipient(), mint())
	eventually(t, "the stalled answers were dropped", func() bool { return stopped.Load() == int64(len(entries)) })
	if n := written.Load(); n > 128<<20 {
		t.Errorf("%d MiB were taken for phones that read nothing", n>>20)
	}
}

func TestAFullNodeIsRefusedBeforeTheSpend(t *testing.T) {
	f := newFabric(t, `{"slots": 1, "queue": 2}`)
	release := make(chan struct{})
	f.answerWith(func(_ context.Context, q *node.Question, a node.Answer) error {
		<-release
		return a.Finish(q.Body)
	})
	p := f.phone("stock")
	to := p.recipient()
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() { p.echoes(to, mint()) })
	}
	eventually(t, "three questions were held", func() bool { return f.node.Health().Open == 3 })
	eventually(t, "the gateway knew", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := p.start(ctx, p.seal(to, mint(), nil), nil)
		r, ok := errors.AsType[*refusal](err)
		return ok && r.unspent && errors.Is(err, problem.Busy)
	})
	close(release)
	group.Wait()
	eventually(t, "the node took questions again", func() bool {
		_, err := p.ask(to, mint(), nil)
		return err == nil
	})
}

func TestAnEngineThatFailsGivesAnErrorAndNeverAShortAnswer(t *testing.T) {
	f := newFabric(t, `{"pace": "5ms"}`)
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
		p := f.phone(entry)
		for _, text := range []string{"early", "panic", "late"} {
			_, err := p.ask(p.recipient(), mint(), []byte(text))
			if err == nil || bytes.Contains([]byte(err.Error()), []byte("secret")) || (text != "late" && !errors.Is(err, problem.Internal)) {
				t.Errorf("%s, %s: got %v", entry, text, err)
			}
		}
	}
	eventually(t, "the failures were counted", func() bool { return f.node.Health().Failed == 9 })
}

func TestStoppingServersFinishOpenAnswers(t *testing.T) {
	f := newFabric(t, `{"pace": "10ms"}`)
	release := make(chan struct{})
	f.answerWith(func(_ context.Context, _ *node.Question, a node.Answer) error {
		a.Write([]byte("first "))
		<-release
		return a.Finish([]byte("last"))
	})
	var answers []io.Reader
	for _, entry := range entries {
		p := f.phone(entry)
		answers = append(answers, must(p.start(t.Context(), p.seal(p.recipient(), mint(), nil), nil)))
	}
	var stopping sync.WaitGroup
	for _, stop := range []func(){f.stopRelay, f.stopGateway[0], f.stopGateway[1], f.stopNode} {
		stopping.Go(stop)
	}
	time.Sleep(500 * time.Millisecond)
	close(release)
	for i, answer := range answers {
		if got, err := io.ReadAll(answer); err != nil || string(got) != "first last" {
			t.Errorf("%s: got %q, %v", entries[i], got, err)
		}
	}
	stopping.Wait()
}

func TestTheRelayAvoidsGatewaysThatFail(t *testing.T) {
	f := newFabric(t, "")
	p := f.phone("http1")
	to := p.recipient()
	answered := func() bool {
		_, err := p.ask(to, mint(), nil)
		return err == nil
	}
	f.valves[0].paused.Store(true)
	time.Sleep(50 * time.Millisecond) // for what the gateway had already said
	p.echoes(to, mint())              // the relay sends it again, to the other
	f.valves[0].paused.Store(false)
	f.valves[1].kill()
	eventually(t, "the first gateway was used again", answered)
	for _, replica := range f.ledger.Shards[0] {
		replica.Stop()
	}
	eventually(t, "the relay itself refused", func() bool {
		_, err := p.ask(to, mint(), nil)
		r, ok := errors.AsType[*refusal](err)
		return ok && r.sealed == 0 && r.unspent && errors.Is(err, problem.Unavailable)
	})
}
