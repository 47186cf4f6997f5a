package gateway

import (
	"context"
	"errors"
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
