package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// sized answers "large" with 700 KB, and anything else with itself.
func sized(_ context.Context, q *node.Question, a node.Answer) error {
	if string(q.Body) == "large" {
		return a.Finish(make([]byte, 700_000))
	}
	return a.Finish(q.Body)
}

func TestANodeThatOneUserHasFilledRefusesBeforeTheSpendAndDropsNoAnswer(t *testing.T) {
	simulate(t, `{"slots": 2, "answer_mib": 1}`, func(w *bed) {
		w.engine = sized
		paused := w.phone("paused")
		paused.ask() // Its reply never arrives.
		var refusal error
		for asked := 0; refusal == nil; asked++ {
			if refusal = w.phone("large").ask().refusal(); asked > 150 {
				w.t.Fatal("the node takes more than its memory holds")
			}
		}
		spent := w.Ledger.Spent()
		if next := w.phone("q").ask().refusal(); !errors.Is(refusal, problem.Busy) || !errors.Is(next, problem.Busy) || w.Ledger.Spent() != spent {
			w.t.Errorf("got %v and then %v, for %d more tokens", refusal, next, w.Ledger.Spent()-spent)
		}
		w.expectResumed(paused, "paused")
		time.Sleep(20 * time.Second)
		if err := w.phone("q").ask().refusal(); err != nil {
			w.t.Errorf("once those answers had had their time, a question got %v", err)
		}
	})
}

func TestALingerThatFindsNoRoomIsRefusedAloudAndAnswered(t *testing.T) {
	simulate(t, `{"answer_mib": 1}`, func(w *bed) {
		w.engine = sized
		ask := func(body string) (*phone, *call) {
			p := w.phone(body)
			p.request.Head.Header = bhttp.Fields{layout.Linger(timing.MaxLinger)}
			p.pay(world.Mint())
			return p, p.ask()
		}
		sleeper, c := ask("large")
		c.refusal()
		late, c := ask("late")
		late.read(c)
		if told := late.decoder.Response.Header.Get(layout.LingerField); string(late.text) != "late" || told != layout.Linger(timing.ReaderWait).Value {
			w.t.Errorf("the second sleeper got %q, and was told %q", late.text, told)
		}
		time.Sleep(timing.MaxLinger - 5*time.Second)
		c = sleeper.send(sleeper.Resume())
		c.refusal()
		if sleeper.read(c); !sleeper.whole || sleeper.decoder.Response.Header.Get(layout.LingerField) != "" {
			w.t.Errorf("the first got %d bytes, and %v", len(sleeper.text), sleeper.decoder.Response.Header)
		}
	})
}

func TestQuestionsWhosePartsNeverComeDoNotCloseTheSeat(t *testing.T) {
	simulate(t, `{"upload_mib": 64}`, func(w *bed) {
		w.engine = echo
		for _, size := range []int{7 << 20, 1 << 20, 200 << 10} {
			for range min(40, 64<<20/size) {
				p := w.phone(strings.Repeat("q", size) + "a photo")
				p.request.Part = must(seal.NewPart(0, []byte("a photo")))
				p.pay(world.Mint())
				p.ask()
			}
		}
		time.Sleep(time.Second)
		for _, size := range []int{200 << 10, 5 << 20} {
			if err := w.phone(strings.Repeat("q", size)).ask().refusal(); err != nil {
				w.t.Errorf("a question of %d bytes got %v", size, err)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestPartsThatFillALinkAreRefusedAndShutOutNoText(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.engine, w.hasty = echo, true
		text, part := w.phone("q"), must(seal.NewPart(0, make([]byte, 900<<10))).Bytes()
		w.changeWay(0, func(p *simnet.Path) { p.Cut = true })
		var parts []*call
		for range 50 {
			parts = append(parts, w.post(part, nil))
		}
		asked := text.ask()
		time.Sleep(10 * time.Millisecond)
		w.changeWay(0, func(p *simnet.Path) { p.Cut = false })
		if first, last := parts[0].refusal(), parts[len(parts)-1].refusal(); first != nil || !errors.Is(last, problem.Busy) {
			w.t.Errorf("the first part got %v, and the last %v", first, last)
		}
		err := asked.refusal()
		if text.read(asked); string(text.text) != "q" {
			w.t.Errorf("the text got %q, %v", text.text, err)
		}
	})
}

func TestAnswersThatWereDeliveredLeaveALargeOneResumable(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.engine = func(_ context.Context, q *node.Question, a node.Answer) error {
			return a.Finish(make([]byte, map[string]int{"chat": 250_000, "vectors": 2_800_000}[string(q.Body)]))
		}
		for range 160 {
			w.phone("chat").ask()
		}
		paused := w.phone("vectors")
		paused.ask().refusal() // It has all been sent, and none of it has arrived.
		time.Sleep(timing.LongestPause)
		c := paused.send(paused.Resume())
		err := c.refusal()
		if paused.read(c); !paused.whole || len(paused.text) != 2_800_000 {
			w.t.Errorf("the resume brought %d bytes, and %v", len(paused.text), err)
		}
	})
}

// fetch has a phone on a poor link resume a large answer every 7 s, and take so many chunks each time, until the answer is whole or is refused.
func (w *bed) fetch(size, chunks int) (p *phone, took time.Duration) {
	w.engine = func(_ context.Context, _ *node.Question, a node.Answer) error { return a.Finish(make([]byte, size)) }
	p, began := w.phone("q"), time.Now()
	for m := p.Ask(false); !p.whole && time.Since(began) < 20*time.Minute; m = p.Resume() {
		s := w.seal(m.Bytes())
		c := w.open(s, m)
		c.slow = true
		if c.send(s.bytes, true); c.refusal() != nil {
			break
		}
		c.hangUp()
		c.chunks = c.chunks[:min(chunks, len(c.chunks))]
		p.read(c)
		time.Sleep(time.Until(c.sentAt.Add(7 * time.Second)))
	}
	return p, time.Since(began)
}

func TestAPhoneThatResumesAndNeverReadsGivesUpItsSlot(t *testing.T) {
	simulate(t, "", func(w *bed) {
		if _, took := w.fetch(5<<20, 0); took < 10*time.Minute || took > 11*time.Minute || w.busySlots() > 0 {
			w.t.Errorf("after %v, %d slots are taken", took, w.busySlots())
		}
	})
}

func TestAnAnswerThatKeepsCrossingAPoorLinkIsNotStopped(t *testing.T) {
	const size = 14 << 20
	simulate(t, "", func(w *bed) {
		if p, took := w.fetch(size, 8); !p.whole || len(p.text) != size || took < 12*time.Minute {
			w.t.Errorf("after %v the phone has %d bytes", took, len(p.text))
		}
	})
}

func TestANodeThatOverrunsItsWindowLosesThatStreamAndNoOther(t *testing.T) {
	simulate(t, "", func(w *bed) {
		honest := w.phone("q")
		streaming := honest.ask()
		for size, wantCut := range map[int]bool{3 * window: false, 6 * window: true} {
			w.delayNext(1)
			s := w.seal(w.phone("q").Ask(false).Bytes())
			c := w.open(s, nil)
			c.slow = true
			c.send(s.bytes, true)
			time.Sleep(firstRefusalTime)
			w.lastPipe().Reply(make([]byte, size))
			time.Sleep(time.Second)
			if c.hangUp(); c.wasCut() != wantCut {
				w.t.Errorf("of %d bytes, %d came, and the stream was cut: %v", size, len(c.content), c.wasCut())
			}
		}
		honest.finish(streaming, "1")
	})
}

func TestQuestionsWhosePartsNeverComeGiveWayToAPhoto(t *testing.T) {
	simulate(t, `{"upload_mib": 64}`, func(w *bed) {
		w.engine, w.hasty = echo, true
		var idle []*phone
		for _, size := range append(slices.Repeat([]int{200 << 10}, 170), 1, 1, 1, 1) {
			p := w.phone(strings.Repeat("q", size) + "a photo")
			p.request.Part = must(seal.NewPart(0, []byte("a photo")))
			p.pay(world.Mint())
			p.ask()
			idle = append(idle, p)
		}
		time.Sleep(time.Second)
		early, _ := w.withPhoto()
		early.refused(early.ask(), problem.Busy) // Each question that waits has half a minute to itself.
		for range 2 {
			time.Sleep(15 * time.Second)
			for _, p := range idle {
				p.send(p.Resume())
			}
		}
		late, part := w.withPhoto()
		c := late.ask()
		time.Sleep(500 * time.Millisecond)
		w.post(part, nil)
		if err := c.refusal(); err != nil {
			w.t.Errorf("a question that overtook its photo got %v", err)
		} else {
			late.expectEcho(c)
		}
		idle[5].refused(idle[5].send(idle[5].Resume()), problem.PartMissing) // No more gave way than had to.
		time.Sleep(time.Minute)
	})
}
