package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// vacate stops the node by plan. It stays for a while only if one of its answers has lately ended.
func (w *bed) vacate() {
	n := w.Node(0)
	n.Stop()
	w.Eventually("the node had vacated its seat", func() bool { return n.Health().Vacated })
	synctest.Wait()
}

// startNext starts the seat's next node beside the one that has vacated it.
func (w *bed) startNext() {
	w.Node(0).Start()
	w.awaitSeats()
}

// unread returns a phone whose answer has finished without it. If begun is set, it has had a chunk.
func (w *bed) unread(question string, begun bool) *phone {
	w.engine = thinks(time.Second)
	p := w.phone(question)
	c := p.ask()
	if begun {
		time.Sleep(500 * time.Millisecond)
		p.read(c)
	}
	c.hangUp()
	time.Sleep(2 * time.Second)
	return p
}

func (w *bed) expectResumed(p *phone, want string) {
	w.t.Helper()
	p.read(p.ask())
	if string(p.text) != want || !p.whole {
		w.t.Fatalf("got %q, want all of %q", p.text, want)
	}
}

func TestAnswersAreResumedFromANodeThatHasVacatedItsSeat(t *testing.T) {
	for name, begun := range map[string]bool{"with the envelope": false, "after a chunk": true} {
		t.Run(name, func(t *testing.T) {
			simulateUntapped(t, func(w *bed) {
				early, late := w.unread("early", begun), w.unread("late", begun)
				w.vacate()
				w.expectResumed(early, "early")
				w.startNext()
				next := w.unread("next", begun)
				w.expectResumed(late, "late")
				w.expectResumed(next, "next")
				w.expectInferences(3)
			})
		})
	}
}

func TestAVacatedNodeKeepsASleepersAnswerAndNotItsSeat(t *testing.T) {
	for _, linger := range []time.Duration{30 * time.Second, timing.MaxLinger} {
		t.Run(linger.String(), func(t *testing.T) {
			simulateUntapped(t, func(w *bed) {
				w.engine = thinks(time.Second)
				sleeper := w.phone("asleep")
				sleeper.request.Head.Header = bhttp.Fields{layout.Linger(linger)}
				sleeper.pay(world.Mint())
				asked := time.Now()
				sleeper.ask().hangUp()
				w.unread("a later answer does not shorten the stay", false)

				former, stopped := w.Node(0), time.Now()
				exited := former.Stop()
				w.Eventually("the node had vacated its seat", func() bool { return former.Health().Vacated })
				if took := time.Since(stopped); took > time.Second {
					w.t.Errorf("the seat's next node had to wait for %v", took)
				}
				w.startNext()
				time.Sleep(time.Until(asked.Add(linger)))
				w.expectResumed(sleeper, "asleep")
				w.expectInferences(2)
				if <-exited; time.Since(asked) > linger+2*time.Second {
					w.t.Errorf("the node stayed for %v", time.Since(asked))
				}
			})
		})
	}
}

func TestAVacatedSeatSpendsNoToken(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.unread("so that the node stays", false)
		p := w.phone("q")
		w.vacate()
		p.refused(p.ask(), problem.SeatUnavailable)
		p.refused(p.ask(), problem.SeatUnavailable)
		w.startNext()
		p.refused(p.ask(), problem.StaleKey)
		if w.Ledger.Spent() != 1 {
			t.Errorf("%d tokens were spent, of which the first question took one", w.Ledger.Spent())
		}
	})
}

func TestAQuestionThatArrivesAfterItsNodeHasVacatedDoesNotRun(t *testing.T) {
	simulate(t, "", func(w *bed) {
		w.unread("so that the node stays", false)
		p := w.phone("q")
		c, slow := p.askSlowly()
		w.vacate()
		slow.deliver()
		p.refused(c, problem.SeatUnavailable)
		w.expectInferences(1)
	})
}

func TestAnAnswerIsLostOnlyIfBothOfASeatsNodesSaySo(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		lost := w.unread("lost", true)
		w.restartNode()
		kept := w.unread("kept", true)
		w.vacate()
		lost.refused(lost.ask(), problem.SeatUnavailable)

		stalled := time.Now()
		w.stallLink(1900 * time.Millisecond)
		w.startNext()
		// The former node's link is silent by now, and the gateway has yet to put a new one in its place.
		time.Sleep(time.Until(stalled.Add(725 * time.Millisecond)))
		kept.refused(kept.ask(), problem.SeatUnavailable)
		time.Sleep(time.Until(stalled.Add(2 * time.Second)))
		w.expectResumed(kept, "kept")
		lost.refused(lost.ask(), problem.NotHeld)
	})
}

func TestAResumeThatMeetsTheFormerNodesEndIsRefused(t *testing.T) {
	for name, next := range map[string]bool{"alone": false, "beside the next": true} {
		t.Run(name, func(t *testing.T) {
			simulateUntapped(t, func(w *bed) {
				const distance = 10 * time.Millisecond
				p := w.unread("q", true)
				w.vacate()
				asked := distance / 2
				if next {
					w.startNext()
					asked += 2 * distance
				}
				w.setDistance(0, distance)
				w.hasty = true
				c := p.ask()
				time.Sleep(asked)
				w.Net.Reset(w.gateway.Name, w.Node(0).Front())
				p.refused(c, problem.SeatUnavailable)
			})
		})
	}
}

// The platform ends the model server of a node that has vacated, and gives its socket to the next release's.
func TestANodeKeepsItsSeatWhileItsEngineHasAQuestion(t *testing.T) {
	simulateUntapped(t, func(w *bed) {
		w.engine = thinks(time.Minute)
		w.phone("q").ask()
		w.Node(0).Stop()
		time.Sleep(50 * time.Second)
		if health := w.Node(0).Health(); health.Vacated || health.Open != 1 {
			t.Errorf("%+v", health)
		}
	})
}

func TestAPartReachesTheNodeThatHasHandedOverItsSeat(t *testing.T) {
	for name, nextIsUp := range map[string]bool{"before the next node is up": false, "beside the next node": true} {
		t.Run(name, func(t *testing.T) {
			simulateUntapped(t, func(w *bed) {
				p, part := w.withPhoto()
				c := p.ask()
				time.Sleep(100 * time.Millisecond)
				former := w.Node(0)
				former.HandOver()
				w.Eventually("the node had left its seat", func() bool { return former.Health().Left })
				time.Sleep(2 * time.Second)
				p.read(c)
				if nextIsUp {
					w.startNext()
					other, itsPart := w.withPhoto()
					w.post(itsPart, nil)
					other.expectEcho(other.ask())
				}
				spent := w.Ledger.Spent()
				p.refused(p.ask(), problem.PartMissing)
				if err := w.post(part, nil).refusal(); err != nil {
					t.Fatalf("the part got %v", err)
				}
				p.expectEcho(p.ask())
				if w.Ledger.Spent() != spent {
					t.Error("the question took a second token")
				}
			})
		})
	}
}

func TestAnAnswerIsResumedThoughItsSeatHasChangedNodesTwice(t *testing.T) {
	for name, begun := range map[string]bool{"with the envelope": false, "after a chunk": true} {
		t.Run(name, func(t *testing.T) {
			simulateUntapped(t, func(w *bed) {
				early, late := w.unread("early", begun), w.unread("late", begun)
				w.vacate()
				w.startNext()
				second := w.unread("second", begun)
				w.vacate()
				w.expectResumed(early, "early")
				w.startNext()
				w.expectResumed(late, "late")
				w.expectResumed(second, "second")
				w.expectInferences(3)
			})
		})
	}
}
