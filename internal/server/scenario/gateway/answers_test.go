package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/world"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/token"
)

func thinks(d time.Duration) func(context.Context, *node.Question, node.Answer) error {
	return func(ctx context.Context, q *node.Question, a node.Answer) error {
		select {
		case <-time.After(d):
			return a.Finish(q.Body)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func TestEverySizeComesBackWholeInBothVersions(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.engine = echo
		for _, size := range []int{0, 1000, 16 << 10, 64 << 10, 300_000, envelope.MaxQuestion} {
			body := make([]byte, size)
			rand.Read(body)
			p := w.phone(string(body))
			p.expectEcho(p.ask())
			if got, err := w.askInVersion1(p.request, world.Mint()); err != nil || !bytes.Equal(got, body) {
				t.Errorf("%d bytes in version 1: got %d, %v", size, len(got), err)
			}
		}
	})
}

// askInVersion1 asks as a phone of the first release does, and returns the whole answer.
func (w *bed) askInVersion1(r seal.Request, paid token.Token) ([]byte, error) {
	now := time.Now()
	sealer := must(v1phone.Seal(must(w.Verified(now).Admit(0, w.Node(0).Bundle(), now)), paid.Digest(), now))
	c := w.post(exchange.AskRequest(paid).Append(nil, must(sealer.Append(nil, r.Head.Append(nil, r.Body), true))), nil)
	if err := c.refusal(); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return stream.Chain{sealer.Response(), bhttp.NewResponseDecoder()}.Append(nil, c.content, true)
}

func TestAReaderHearsFromTheNodeAtEveryHeartbeat(t *testing.T) {
	simulate(t, `{"pace": "2s", "slots": 1}`, func(w *bed) {
		w.engine = func(ctx context.Context, q *node.Question, a node.Answer) error {
			time.Sleep(3 * time.Second)
			a.Write([]byte("so "))
			return thinks(5*time.Second)(ctx, q, a)
		}
		calls := []*call{w.phone("working").ask(), w.phone("queued").ask()}
		time.Sleep(20 * time.Second)
		for _, c := range calls {
			before := c.sentAt
			for _, at := range c.arrivals() {
				if at.Sub(before) > timing.NodeHeartbeat {
					t.Fatalf("a silence of %v", at.Sub(before))
				}
				before = at
			}
			if !c.over() || c.wasCut() {
				t.Error("an answer did not end well")
			}
		}
	})
}

func TestAResumeIsAnsweredAtOnceWhileTheEngineThinks(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.engine = thinks(5 * time.Second)
		p := w.phone("q")
		c := p.ask()
		time.Sleep(time.Second)
		p.read(c)
		if c = p.ask(); c.message.Paying || p.read(c) != 1 {
			t.Error("the resume carried the envelope, or got no heartbeat")
		}
	})
}

func TestASlotIsFreedEightSecondsAfterItsReaderHasGone(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.phone("q").ask().hangUp()
		time.Sleep(timing.ReaderWait - time.Millisecond)
		before := w.busySlots()
		time.Sleep(timing.NodeHeartbeat)
		if after := w.busySlots(); before != 1 || after != 0 {
			t.Errorf("%d slots were busy just before, and %d after", before, after)
		}
	})
}

func TestAFinishedAnswerIsKeptForAMinute(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.engine = thinks(time.Second)
		p := w.phone("q")
		p.ask().hangUp()
		time.Sleep(timing.Retention)
		first, second := p.send(p.Resume()), p.send(p.Resume())
		p.read(second)
		if string(p.text) != "q" || !p.whole || first.opened()[0].Nonce != second.opened()[0].Nonce {
			t.Fatalf("got %q", p.text)
		}
		p.Restart()
		time.Sleep(2 * time.Second)
		p.refused(p.send(p.Resume()), problem.NotHeld)
	})
}

func TestAnAnswerIsResumedWithoutTheLedger(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p, other := w.phone("q"), w.phone("q")
		p.ask().hangUp()
		w.Ledger.Crash()
		synctest.Wait()
		c := other.ask()
		other.refused(c, problem.LedgerUnavailable)
		if !exchange.IsUnspent(&c.decoder.Response) {
			t.Error("a token that was not tried was lost")
		}
		p.finish(p.ask(), "1")
	})
}

func TestAlteredAndCrossedResumesAreRefused(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone("q")
		c := p.ask()
		p.read(c)
		request := p.Resume().Bytes()
		for i := len(request) - 1 - envelope.ResumeSize; i < len(request)-1; i++ {
			forged := slices.Clone(request)
			forged[i] ^= 1
			if w.post(forged, nil).refusal() == nil {
				t.Errorf("a resume with byte %d altered was obeyed", i)
			}
		}

		// One question's resume cannot start another's envelope.
		mine, theirs := w.phone("q").Ask(false).Bytes(), w.phone("q").Ask(false).Bytes()
		at := bytes.Index(mine, []byte{byte(envelope.V2), byte(envelope.KindRead), 0, 0, 0, 0, 0})
		copy(theirs[at:at+envelope.ResumeSize], mine[at:])
		if err := w.post(theirs, nil).refusal(); !errors.Is(err, problem.Malformed) {
			t.Errorf("a crossed resume got %v", err)
		}
		p.finish(c, "1")
		w.expectInferences(1)
	})
}

func TestAnEnginesLateFailureIsSealedAfterItsOutputAndCanBeResumed(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.engine = func(_ context.Context, _ *node.Question, a node.Answer) error {
			a.Write([]byte("one "))
			a.Write([]byte("two"))
			return problem.New(problem.Truncated, "the limit")
		}
		p := w.phone("q")
		p.ask().hangUp()
		p.read(p.ask())
		if string(p.text) != "one two" || p.whole || !errors.Is(p.failure, problem.Truncated) {
			t.Errorf("got %q, %v", p.text, p.failure)
		}
	})
}

func TestOnlyAPatientQuestionJoinsALongQueue(t *testing.T) {
	simulate(t, `{"slots": 32}`, func(w *bed) {
		w.engine = thinks(time.Second)
		w.phone("so that the node knows how long a question takes").ask()
		time.Sleep(2 * time.Second)
		w.hasty = true
		admitted := func(patient bool) (n int) {
			for ; ; n++ {
				p, before := w.phone("q"), w.Ledger.Spent()
				c := p.send(p.Ask(patient))
				if w.Ledger.Spent() == before {
					p.refused(c, problem.Busy)
					return n
				}
			}
		}
		// Two in the queue wait 62 ms, which is the least that the node allows.
		if movable, patient := admitted(false), admitted(true); movable != 32+2 || patient != 32-2 {
			t.Errorf("%d questions that could move were admitted, and then %d patient ones", movable, patient)
		}
		time.Sleep(3 * time.Second)
		w.expectInferences(1 + 64)
	})
}

func TestABusyNodeStillResumesWhatItHolds(t *testing.T) {
	simulate(t, `{"slots": 1, "queue": 1}`, func(w *bed) {
		p, late := w.phone("q"), w.phone("q")
		p.ask().hangUp()
		w.phone("q").ask()
		late.refused(late.ask(), problem.Busy)
		late.refused(late.ask(), problem.Busy)
		p.finish(p.ask(), "1")
	})
}

// withPhoto returns a phone whose question has a part.
func (w *bed) withPhoto() (*phone, []byte) {
	photo := make([]byte, 300_000)
	rand.Read(photo)
	w.engine = echo
	p := w.phone("before " + string(photo) + " after")
	p.request.Part = must(seal.NewPart(0, photo))
	p.pay(world.Mint())
	return p, p.request.Part.Bytes()
}

func (p *phone) expectEcho(c *call) {
	p.bed.t.Helper()
	err := c.refusal()
	p.read(c)
	if !p.whole || !bytes.Equal(p.text, p.request.Body) {
		p.bed.t.Fatalf("got %d bytes, %v", len(p.text), err)
	}
}

func TestAPartMayComeBeforeOrAfterItsKey(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p, part := w.withPhoto()
		if err := w.post(part, nil).refusal(); err != nil || w.Ledger.Spent() != 0 {
			t.Fatal(err)
		}
		time.Sleep(25 * time.Second)
		p.expectEcho(p.ask())

		p, part = w.withPhoto()
		c := p.ask()
		time.Sleep(900 * time.Millisecond)
		w.expectInferences(1)
		w.post(part, nil)
		p.expectEcho(c)
	})
}

func TestAMissingPartCostsNoToken(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p, part := w.withPhoto()
		c := p.ask()
		time.Sleep(2 * time.Second)
		p.read(c)
		for range 12 {
			p.refused(p.ask(), problem.PartMissing)
			time.Sleep(time.Second)
		}
		altered := slices.Clone(part)
		altered[len(part)/2] ^= 1
		if err := w.post(altered, nil).refusal(); !errors.Is(err, problem.Malformed) {
			t.Fatalf("an altered part got %v", err)
		}
		w.post(part, nil)
		p.expectEcho(p.ask())
		if w.Ledger.Spent() != 1 {
			t.Errorf("%d tokens were spent", w.Ledger.Spent())
		}
	})
}

// On a slow uplink a part leaves no room for the resume that would make its phone the reader again.
func TestAQuestionNeedsNoReaderWhileItsPartArrives(t *testing.T) {
	for name, ends := range map[string]bool{"it ends": true, "it is cut": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "", func(w *bed) {
				p, part := w.withPhoto()
				first := p.ask()
				time.Sleep(2 * time.Second)
				p.read(first)
				upload, rest := w.postHalf(w.seal(part), nil)
				for ; len(rest) > 20_000; rest = rest[20_000:] {
					time.Sleep(3 * time.Second)
					upload.send(rest[:20_000], false)
				}
				if !ends {
					const partWait = 30 * time.Second
					upload.hangUp()
					time.Sleep(partWait - time.Second)
					p.refused(p.send(p.Resume()), problem.PartMissing)
					time.Sleep(partWait + time.Second)
					p.refused(p.send(p.Resume()), problem.NotHeld)
					return
				}
				upload.send(rest, true)
				time.Sleep(time.Second)
				p.expectEcho(p.send(p.Resume()))
			})
		})
	}
}

func TestAQuestionSentWholeInPlaceOfItsPartRunsOnce(t *testing.T) {
	for name, partComesFirst := range map[string]bool{"the part comes just before": true, "the part comes just after": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "", func(w *bed) {
				p, part := w.withPhoto()
				c := p.ask()
				time.Sleep(2 * time.Second)
				p.read(c)
				p.Restart()
				p.request.Part = nil
				p.pay(world.Mint())
				if partComesFirst {
					w.post(part, nil)
				}
				c = p.ask()
				w.post(part, nil)
				p.expectEcho(c)
				w.expectInferences(1)
			})
		})
	}
}

func TestUnpaidPartsMakeRoomForNewOnes(t *testing.T) {
	simulate(t, `{"upload_mib": 64}`, func(w *bed) {
		first, part := w.withPhoto()
		w.post(part, nil)
		for range 20 {
			w.post(must(seal.NewPart(0, make([]byte, 1<<20))).Bytes(), nil)
		}
		last, part := w.withPhoto()
		w.post(part, nil)
		last.expectEcho(last.ask())
		first.ask()
		time.Sleep(2 * time.Second)
		first.refused(first.ask(), problem.PartMissing)
	})
}

// A relay sees when each chunk comes. That must be the same for a near node and a far one,
// and must not be shared by the answers of one node.
func TestChunkTimesShowNeitherTheNodeNorItsDistance(t *testing.T) {
	simulate(t, `{"slots": 500}`, func(w *bed) {
		const every = 150 * time.Millisecond
		epoch, phases := time.Now().Truncate(time.Hour), map[time.Duration]int{}
		w.hasty = true
		for _, distance := range []time.Duration{130 * time.Microsecond, 1700 * time.Microsecond, 7 * time.Millisecond} {
			w.setDistance(0, distance)
			var calls []*call
			for range 100 {
				calls = append(calls, w.phone("q").ask())
			}
			time.Sleep(time.Second)
			w.cutLinks()
			time.Sleep(time.Second)
			for _, c := range calls {
				for _, at := range c.arrivals()[1:] {
					if at.Sub(epoch)%paceStride != gatewayLag || at.Sub(c.arrivals()[1])%every != 0 {
						t.Fatalf("at a distance of %v, chunks came at %v", distance, c.arrivals())
					}
				}
				phases[c.arrivals()[1].Sub(epoch)%every]++
			}
		}
		for phase, n := range phases {
			if len(phases) != int(every/paceStride) || n > 105 {
				t.Fatalf("%d of 300 answers that began together have the phase %v, of %d phases", n, phase, len(phases))
			}
		}
	})
}

func TestEachReaderGetsANewPhase(t *testing.T) {
	simulate(t, "", func(w *bed) {
		epoch, phases, p := time.Now(), map[time.Duration]bool{}, w.phone("q")
		for range 40 {
			c := p.ask()
			time.Sleep(600 * time.Millisecond)
			p.read(c)
			phases[c.arrivals()[2].Sub(epoch)%(150*time.Millisecond)] = true
		}
		if len(phases) < 4 {
			t.Errorf("40 readers had %d phases", len(phases))
		}
	})
}

func TestRefusalsHaveOneSizeAndDoNotTimeTheNode(t *testing.T) {
	simulate(t, "", func(w *bed) {
		sizes := map[int]bool{}
		for _, distance := range []time.Duration{0, 300 * time.Microsecond, 4 * time.Millisecond} {
			for _, silent := range []bool{false, true} {
				w.setSilent(0, silent)
				w.setDistance(0, distance)
				p := w.phone("q")
				forged := world.Mint()
				forged.Nonce[0] ^= 1
				p.pay(forged)
				for _, c := range []*call{p.ask(), p.ask(), p.send(p.Resume())} {
					err := c.refusal()
					sizes[c.size] = true
					if took := c.arrivals()[0].Sub(c.sentAt); err == nil || took != firstRefusalTime {
						t.Errorf("at a distance of %v, %v came after %v", distance, err, took)
					}
				}
			}
		}
		if len(sizes) != 1 {
			t.Errorf("refusals have the sizes %v", sizes)
		}
	})
}

// fillWindow has as many copies of a request as may wait for the node do so, until empty is called.
func (w *bed) fillWindow(request []byte) (empty func()) {
	w.delayNext(maxUnanswered)
	var waiting []*call
	for range maxUnanswered {
		s := w.seal(request)
		c := w.open(s, nil)
		c.send(s.bytes, true)
		waiting = append(waiting, c)
	}
	synctest.Wait()
	return func() {
		for _, c := range waiting {
			if c.over() {
				w.t.Fatalf("a request within the limit got %v", c.refusal())
			}
			c.reset()
		}
		synctest.Wait()
	}
}

func TestRequestsWithoutATokenAreLimitedForEachSeat(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone("q")
		empty := w.fillWindow(w.phone("q").Resume().Bytes())
		c := p.send(p.Resume())
		paid := w.phone("q")
		answer := paid.ask()
		empty()
		p.refused(c, problem.Overloaded)
		p.refused(p.send(p.Resume()), problem.NotHeld)

		_, part := w.withPhoto()
		empty = w.fillWindow(must(seal.NewPart(0, []byte("junk"))).Bytes())
		if err := w.post(part, nil).refusal(); !errors.Is(err, problem.Overloaded) {
			t.Errorf("a part over the limit got %v", err)
		}
		empty()
		if err := w.post(part, nil).refusal(); err != nil {
			t.Errorf("a later part got %v", err)
		}

		empty = w.fillWindow(w.phone("q").Cancel().Bytes())
		p.refused(p.send(p.Cancel()), problem.Overloaded)
		empty()
		p.refused(p.send(p.Cancel()), problem.NotHeld)
		paid.finish(answer, "1")
	})
}

// A relay can send a phone's request again for as long as the gateway's key lasts, and the manifest tells it which
// seats are down at each moment. So the time that a reply takes must not show whether the request's seat is one of them.
func TestARepeatedRequestDoesNotShowThatItsSeatIsDown(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.setDistance(0, 2*time.Millisecond)
		took := map[bool]time.Duration{}
		for _, silent := range []bool{false, true} {
			w.setSilent(0, silent)
			c := w.post(exchange.BundleRequest(0), nil)
			_ = c.refusal()
			took[silent] = c.arrivals()[0].Sub(c.sentAt)
		}
		if took[false] != took[true] {
			t.Errorf("a request for a bundle takes %v while its seat is up, and %v while it is down", took[false], took[true])
		}
	})
}
