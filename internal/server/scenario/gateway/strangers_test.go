package gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/world"

	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestAResumeDoesNotTimeTheNode(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone("q")
		p.read(p.ask())
		for _, distance := range []time.Duration{0, 300 * time.Microsecond, 4 * time.Millisecond} {
			w.setDistance(0, distance)
			for _, kind := range []string{"bare", "with a spent token", "with a new token"} {
				m := p.Resume()
				if kind == "with a new token" {
					p.pay(world.Mint())
				}
				if kind != "bare" {
					m = p.Ask(false)
				}
				c := p.send(m)
				time.Sleep(time.Second)
				if took := c.arrivals()[0].Sub(c.sentAt); took != firstRefusalTime || len(c.opened()) == 0 {
					t.Errorf("at a distance of %v, a resume %s brought %d chunks, the first after %v", distance, kind, len(c.opened()), took)
				}
			}
		}
	})
}

func TestTheEndOfAReplacedReaderDoesNotTimeTheNode(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.setDistance(0, time.Millisecond)
		p, took := w.phone("q"), map[time.Duration]bool{}
		kept := p.ask()
		for range 20 {
			time.Sleep(time.Second)
			next := p.ask()
			for !kept.wasCut() {
				time.Sleep(time.Millisecond)
			}
			took[time.Since(next.sentAt).Truncate(10*time.Millisecond)] = true
			kept = next
		}
		if len(took) < 5 {
			t.Errorf("the old streams ended after %v", took)
		}
	})
}

func TestAFloodOfResumesShutsOutNoResumeOrPart(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone("q")
		p.read(p.ask())
		forged := w.phone("q").Resume().Bytes()
		w.hasty = true
		for range maxUnanswered + 1 {
			w.post(forged, nil)
		}
		_, part := w.withPhoto()
		stored, resumed := w.post(part, nil), p.send(p.Resume())
		if err := stored.refusal(); errors.Is(err, problem.Overloaded) {
			t.Errorf("a part got %v", err)
		}
		p.finish(resumed, "1")
	})
}

func TestFloodsOfPartsAndCancelsShutOutNoOther(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone("q")
		p.read(p.ask())
		junk := must(seal.NewPart(0, []byte("junk"))).Bytes()
		forged := w.phone("q").Cancel().Bytes()
		w.hasty = true
		for range maxUnanswered + 1 {
			w.post(forged, nil)
			w.post(junk, nil)
		}
		_, part := w.withPhoto()
		stored := w.post(part, nil)
		p.send(p.Cancel())
		if running := w.busySlots(); running != 0 {
			t.Error("the cancel did not reach the node")
		}
		if err := stored.refusal(); err != nil {
			t.Errorf("a part got %v", err)
		}
	})
}

// copier returns a function that sends one and the same encapsulated request, and gives the time that its reply took.
func (w *bed) copier(request []byte) func() time.Duration {
	s := w.seal(request)
	return func() time.Duration {
		c := w.open(s, nil)
		c.send(s.bytes, true)
		time.Sleep(time.Second)
		c.hangUp()
		return c.arrivals()[0].Sub(c.sentAt)
	}
}

func TestCopiesOfARequestDoNotShowWhenItsNodeFallsSilent(t *testing.T) {
	simulate(t, "", func(w *bed) {
		p := w.phone("q")
		part := must(seal.NewPart(0, []byte("photo"))).Bytes()
		requests := [][]byte{p.Ask(false).Bytes(), p.Resume().Bytes(), p.Cancel().Bytes(), part, w.phone("q").Resume().Bytes()}
		stale := w.phone("q")
		stale.Ask(false)
		requests = append(requests, stale.Ask(false).Bytes())
		for i, request := range requests {
			w.setDistance(0, 0)
			time.Sleep(time.Second) // for the gateway to hear from its node again
			if i == len(requests)-1 {
				w.restartNode()
			}
			send := w.copier(request)
			send()
			usual := send()
			w.setDistance(0, 150*time.Millisecond)
			if took := send(); took != usual {
				t.Errorf("a copy of request %d took %v, and %v once its node was slow", i, usual, took)
			}
		}
	})
}

func (w *bed) sealedPart() sealed {
	return w.seal(must(seal.NewPart(0, make([]byte, 100<<10))).Bytes())
}

func TestHalfOfAPartShowsNothingOfItsNode(t *testing.T) {
	for name, fault := range map[string]struct{ before, after func(*bed) }{
		"up":            {},
		"silent before": {before: func(w *bed) { w.setSilent(0, true) }},
		"dead after":    {after: (*bed).cutLinks},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "", func(w *bed) {
				part := w.sealedPart()
				if fault.before != nil {
					fault.before(w)
				}
				for n := range 2 * maxCopies {
					c, rest := w.postHalf(part, nil)
					if n == 0 && fault.after != nil {
						fault.after(w)
					}
					time.Sleep(time.Minute)
					ended := time.Now()
					c.send(rest, true)
					time.Sleep(time.Second)
					if got := c.arrivals(); len(got) != 1 || got[0].Sub(ended) != firstRefusalTime {
						t.Errorf("copy %d ended at %v, and replies came at %v", n, ended, got)
					}
				}
			})
		})
	}
}

func TestOnlyAFewCopiesOfAnUnfinishedPartReachTheNode(t *testing.T) {
	simulate(t, "", func(w *bed) {
		part := w.sealedPart()
		for range 2 * maxCopies {
			c, _ := w.postHalf(part, nil)
			c.hangUp()
		}
		if len(w.pipes) != maxCopies {
			t.Errorf("%d copies reached the node, want %d", len(w.pipes), maxCopies)
		}
	})
}

// It is expected to fail: see journal/bugs/relay-times-the-seat.md.
func TestKnownIssueARelaySeesWhichAnswersEndWithANode(t *testing.T) {
	shown := false
	t.Cleanup(func() {
		if !shown {
			t.Error("the known issue did not show")
		}
	})
	simulate(t, "", func(w *bed) {
		first, second := w.phone("q").ask(), w.phone("q").ask()
		time.Sleep(time.Second)
		w.cutLinks()
		time.Sleep(cutSpread)
		synctest.Wait()
		shown = first.wasCut() && second.wasCut()
	})
	t.Skip("expected to fail: two answers ended within 0.4 s of their node's death, whose seat the next manifest names")
}
