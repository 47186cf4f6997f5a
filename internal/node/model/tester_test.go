package model

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

var knownAnswer = launch.Test{Questions: []launch.TestQuestion{{Ask: "A fruit?", Expect: "apple"}, {Ask: "The capital of France?", Expect: `(?i)\bparis\b`}}}

// costlyQuestion takes a decoder 3 s more for each token, as a hard schema might.
const costlyQuestion = "costly"

// slowingQuestion becomes as costly only after its third token.
const slowingQuestion = "slowing"

// A decoder is a stand-in with eight slots, which writes every other answer at one speed. Users' answers have 40 tokens.
type decoder struct {
	*standIn
	tokenTime atomic.Int64
	garbage   atomic.Bool
	// begun counts the costly questions that have had a slot.
	begun atomic.Int64
}

func newDecoder(t *testing.T, tokenTime time.Duration) *decoder {
	d, slots := &decoder{standIn: newStandIn(t)}, make(chan struct{}, 8)
	d.tokenTime.Store(int64(tokenTime))
	d.sick.Store(true) // so that it gets the test too
	d.answer = func(w http.ResponseWriter, r *http.Request, body string) {
		if !strings.Contains(body, `"messages"`) {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-r.Context().Done():
			return
		}
		tokens, text := 40, "word "
		var extra time.Duration
		switch {
		case strings.Contains(body, costlyQuestion):
			extra = 3 * time.Second
			d.begun.Add(1)
		case strings.Contains(body, testQuestion):
			tokens = testTokens
		case strings.Contains(body, "?"):
			tokens, text = 3, "An apple in Paris. "
		}
		for i := range tokens {
			if i == 2 && strings.Contains(body, slowingQuestion) {
				extra = 3 * time.Second
			}
			if d.garbage.Load() {
				text = "zzz"
			}
			send(w, word(text))
			if sleep.For(r.Context(), time.Duration(d.tokenTime.Load())+extra) != nil {
				return
			}
		}
		send(w, ended("stop")+done)
	}
	return d
}

// serve starts a node, and asks it a question at each gap until the test ends. Its users never give up.
func (d *decoder) serve(t *testing.T, test launch.Test, gap time.Duration) {
	var err error
	if d.Engine, err = connect(t.Context(), &launch.Model{Test: test}, 8, d.dial); err != nil {
		t.Fatal(err)
	}
	var users sync.WaitGroup
	t.Cleanup(users.Wait)
	users.Go(func() { d.died <- d.Watch(t.Context()) })
	users.Go(func() {
		for sleep.For(t.Context(), gap) == nil {
			users.Go(func() {
				_ = d.Answer(t.Context(), &node.Question{Method: "POST", Path: askPath, Body: []byte("q")}, new(recorded))
			})
		}
	})
}

// leavesWithin reports whether the seat leaves the draw in that time.
func (d *decoder) leavesWithin(limit time.Duration) bool {
	for range limit / time.Second {
		if time.Sleep(time.Second); d.Health().Doubted || len(d.died) > 0 {
			return true
		}
	}
	return false
}

func TestANodeDoesNotStartOnAReleaseThatCrawlsOrWritesGarbage(t *testing.T) {
	for _, c := range []struct {
		tokenTime time.Duration
		test      launch.Test
		garbage   bool
		want      error
	}{
		{3 * time.Second, launch.Test{}, false, faultSlow},
		{3 * time.Second, launch.Test{MinTokensPerSecond: 0.25}, false, nil},
		{900 * time.Millisecond, launch.Test{}, false, nil},
		{80 * time.Millisecond, launch.Test{MinTokensPerSecond: 20}, false, faultSlow},
		{40 * time.Millisecond, launch.Test{MinTokensPerSecond: 20}, false, nil},
		{20 * time.Millisecond, knownAnswer, true, errWrong},
		{20 * time.Millisecond, knownAnswer, false, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDecoder(t, c.tokenTime)
			d.garbage.Store(c.garbage)
			if _, err := connect(t.Context(), &launch.Model{Test: c.test}, 0, d.dial); !errors.Is(err, c.want) {
				t.Errorf("%+v: got %v", c, err)
			}
		})
	}
}

func TestASickNodeLeavesTheDrawWithinAMinute(t *testing.T) {
	for name, sicken := range map[string]func(*decoder){
		"crawls":         func(d *decoder) { d.tokenTime.Store(int64(3 * time.Second)) },
		"hangs":          func(d *decoder) { d.tokenTime.Store(int64(time.Hour)) },
		"writes garbage": func(d *decoder) { d.garbage.Store(true) },
	} {
		test := launch.Test{}
		if name == "writes garbage" {
			test = knownAnswer
		}
		for _, gap := range []time.Duration{1500 * time.Millisecond, 7 * time.Second, time.Hour} {
			for soundFor := 30 * time.Second; soundFor < 60*time.Second; soundFor += 13 * time.Second {
				synctest.Test(t, func(t *testing.T) {
					d := newDecoder(t, 250*time.Millisecond)
					d.serve(t, test, gap)
					if d.leavesWithin(soundFor) {
						t.Fatalf("a sound node with a question each %v left", gap)
					}
					if sicken(d); !d.leavesWithin(58 * time.Second) {
						t.Errorf("a node that %s after %v, with a question each %v, is still ready", name, soundFor, gap)
					}
				})
			}
		}
	}
}

// Each question that a seat turns away while it is in the draw costs its phone one of four redraws.
func TestANodeThatTurnsQuestionsAwayLeavesTheDrawInTenSeconds(t *testing.T) {
	for _, tokenTime := range []time.Duration{3 * time.Second, time.Hour} {
		for soundFor := 30 * time.Second; soundFor < 35*time.Second; soundFor += time.Second {
			synctest.Test(t, func(t *testing.T) {
				d := newDecoder(t, 250*time.Millisecond)
				d.serve(t, launch.Test{}, 7*time.Second)
				time.Sleep(soundFor)
				d.tokenTime.Store(int64(tokenTime))
				for sick := time.Now(); !d.tester.holdsBack(); time.Sleep(100 * time.Millisecond) {
					if time.Since(sick) > time.Minute {
						t.Fatal("it never held questions back")
					}
				}
				if !d.leavesWithin(10 * time.Second) {
					t.Errorf("at %v a token after %v, it stayed", tokenTime, soundFor)
				}
			})
		}
	}
}

// Photos can stop the whole server: one in the middle of a test, which then fails, and another for nearly all of first_token.
func TestAPauseWithinFirstTokenTakesNoSeatOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDecoder(t, 20*time.Millisecond)
		answer, pauses := d.answer, make(chan time.Duration, 2)
		d.answer = func(w http.ResponseWriter, r *http.Request, body string) {
			select {
			case pause := <-pauses:
				send(w, word("word "))
				time.Sleep(pause)
			default:
			}
			answer(w, r, body)
		}
		d.serve(t, launch.Test{FirstToken: config.Duration(time.Minute)}, time.Hour)
		pauses <- 7 * time.Second
		pauses <- 45 * time.Second
		if d.leavesWithin(3*time.Minute) || d.Health().FailedTests != 2 {
			t.Errorf("the seat left, or the pauses failed no tests: %+v", d.Health())
		}
	})
}

func TestANodeThatWasSlowForAWhileComesBackWithItsAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDecoder(t, 20*time.Millisecond)
		d.serve(t, launch.Test{}, time.Hour)
		d.tokenTime.Store(int64(3 * time.Second))
		answered := make(chan error)
		go func() { _, err := put(t, d.Engine, askPath, "q"); answered <- err }()
		if !d.leavesWithin(time.Minute) {
			t.Error("it stayed")
		}
		d.tokenTime.Store(int64(20 * time.Millisecond))
		if err := <-answered; err != nil || d.leavesWithin(time.Minute) {
			t.Errorf("the open answer got %v, or the node did not come back", err)
		}
	})
}

func TestAQueueOfSoundAnswersHoldsNobodyBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDecoder(t, 800*time.Millisecond)
		d.serve(t, knownAnswer, 2*time.Second) // twice what its slots can answer, so a test waits for minutes
		if d.leavesWithin(4*time.Minute) || d.tester.holdsBack() || d.Health().FailedTests > 0 {
			t.Errorf("the node doubts its server: %+v", d.Health())
		}
	})
}

// askMany puts a question n times at once. wait returns how many of them were answered, and fails the test on any error that keeps a phone from another seat.
func (d *decoder) askMany(t *testing.T, n int, question string) (wait func() (answered int)) {
	ends := make(chan error, n)
	for range n {
		go func() { _, err := put(t, d.Engine, askPath, question); ends <- err }()
	}
	return func() (answered int) {
		for range n {
			if err := <-ends; err == nil {
				answered++
			} else if !errors.Is(err, problem.EngineFailed) && !errors.Is(err, problem.Busy) {
				t.Error(err)
			}
		}
		return answered
	}
}

func TestSlowQuestionsInEverySlotTakeNoSoundSeatOut(t *testing.T) {
	for _, test := range []launch.Test{{}, knownAnswer, {MinTokensPerSecond: 20}} {
		for _, questions := range []int{8, 9, 30} {
			synctest.Test(t, func(t *testing.T) {
				d := newDecoder(t, 20*time.Millisecond)
				d.serve(t, test, time.Hour)
				wait := d.askMany(t, questions, costlyQuestion)
				if d.leavesWithin(3*time.Minute) || d.Health().FailedTests > 0 {
					t.Errorf("%d questions under %+v count against the seat: %+v", questions, test, d.Health())
				}
				if answered := wait(); answered != int(d.begun.Load()) || answered < 7 {
					t.Errorf("%d of %d were answered, and %d begun", answered, questions, d.begun.Load())
				}
			})
		}
	}
}

func TestQuestionsThatSlowDownTakeNoSoundSeatOut(t *testing.T) {
	for _, test := range []launch.Test{{}, knownAnswer, {MinTokensPerSecond: 20}} {
		synctest.Test(t, func(t *testing.T) {
			d := newDecoder(t, 20*time.Millisecond)
			d.serve(t, test, time.Hour)
			var phones sync.WaitGroup
			defer phones.Wait()
			for range 8 {
				phones.Go(func() {
					if a, err := put(t, d.Engine, askPath, slowingQuestion); err != nil || a.String() != strings.Repeat("word ", 40) {
						t.Errorf("an answer is %q: %v", a, err)
					}
				})
			}
			if d.leavesWithin(5*time.Minute) || d.Health().FailedTests > 0 {
				t.Errorf("under %+v they count against the seat: %+v", test, d.Health())
			}
		})
	}
}

func TestAFullServerThatSlowsDownOrHangsLeavesTheDraw(t *testing.T) {
	for tokenTime, want := range map[time.Duration]int{3 * time.Second: 8, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			d := newDecoder(t, 20*time.Millisecond)
			d.serve(t, launch.Test{}, time.Hour)
			wait := d.askMany(t, 8, "q")
			time.Sleep(110 * time.Millisecond)
			if d.tokenTime.Store(int64(tokenTime)); !d.leavesWithin(58 * time.Second) {
				t.Errorf("at %v a token it stayed", tokenTime)
			}
			if answered := wait(); answered != want {
				t.Errorf("at %v a token, %d were answered", tokenTime, answered)
			}
		})
	}
}

func TestTheLastSlotIsLentOnlyUntilAnotherAnswerEnds(t *testing.T) {
	s := spareSlot{slots: 2, tokenTime: time.Hour}
	first, _ := s.enter(t.Context(), time.Hour, nil)
	s.noteTokens(first, 1)
	s.noteTokens(first, 1)
	second, _ := s.enter(t.Context(), time.Hour, nil)
	phone := new(recorded)
	out := withheldReply{reply: &textReply{out: phone}, ownsSlot: func() bool { return s.owns(second) }}
	out.add(chat.Choice{Delta: &chat.Output{Content: new("a")}}, nil)
	if out.offer(nil); phone.Len() > 0 || s.recall(first) {
		t.Fatalf("the borrower's phone has %q, or the other slot was recalled", phone)
	}
	s.leave(first)
	out.add(chat.Choice{Delta: &chat.Output{Content: new("b")}}, nil)
	if out.offer(nil); phone.String() != "ab" || s.recall(second) {
		t.Errorf("the borrower's phone has %q, or its slot was still recalled", phone)
	}
}

func TestSlowQuestionsThatKeepComingTakeNoSoundSeatOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDecoder(t, 20*time.Millisecond)
		d.serve(t, knownAnswer, time.Hour)
		for range 300 {
			defer d.askMany(t, 1, costlyQuestion)()
			if d.leavesWithin(time.Second) {
				t.Fatal("the seat left")
			}
		}
	})
}

func TestAFullServerThatIsPausedLosesNoAnswer(t *testing.T) {
	for pause := 10 * time.Second; pause <= 50*time.Second; pause += 4 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			d := newDecoder(t, 500*time.Millisecond)
			d.serve(t, launch.Test{}, time.Hour)
			wait := d.askMany(t, 8, "q")
			for _, tokenTime := range []time.Duration{pause, 500 * time.Millisecond} {
				time.Sleep(3 * time.Second)
				d.tokenTime.Store(int64(tokenTime))
			}
			if answered := wait(); answered != 8 {
				t.Errorf("after a pause of %v, %d of 8 were answered", pause, answered)
			}
		})
	}
}

func TestAServerThatIsSlowToBeginEachTestLosesNoAnswer(t *testing.T) {
	for _, questions := range []int{3, 8} {
		for _, firstToken := range []time.Duration{18 * time.Second, 40 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				d := newDecoder(t, 500*time.Millisecond)
				var slowed atomic.Bool
				answer := d.answer
				d.answer = func(w http.ResponseWriter, r *http.Request, body string) {
					if !slowed.Load() || sleep.For(r.Context(), firstToken) == nil {
						answer(w, r, body)
					}
				}
				d.serve(t, launch.Test{}, time.Hour)
				wait := d.askMany(t, questions, "q")
				time.Sleep(1200 * time.Millisecond)
				slowed.Store(true)
				d.tokenTime.Store(int64(6 * time.Second))
				if answered := wait(); answered < questions {
					t.Errorf("with a first token after %v, %d of %d were answered", firstToken, answered, questions)
				}
			})
		}
	}
}

func TestASickServerThatABurstFillsLeavesTheDrawAndBreaksNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDecoder(t, 20*time.Millisecond)
		d.serve(t, launch.Test{}, time.Hour)
		d.tokenTime.Store(int64(3 * time.Second))
		wait := d.askMany(t, 8, costlyQuestion)
		if !d.leavesWithin(58 * time.Second) {
			t.Error("it stayed")
		}
		if answered := wait(); answered != 7 || d.begun.Load() != 7 {
			t.Errorf("%d were begun, and %d answered", d.begun.Load(), answered)
		}
	})
}

func TestAnswersThatKeepTheRateGetEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenTime = 20 * time.Millisecond
		d := newDecoder(t, tokenTime)
		d.serve(t, launch.Test{}, time.Hour)
		began := time.Now()
		if answered := d.askMany(t, 8, "q")(); answered != 8 || time.Since(began) > 41*tokenTime {
			t.Errorf("%d were answered in %v", answered, time.Since(began))
		}
	})
}

func TestAWithheldAnswerIsNotPassedOnOnceItHasFailed(t *testing.T) {
	for ending, want := range map[string]error{
		`data: {"error":{"code":500}}` + "\n\n": problem.EngineFailed,
		"":                                      problem.EngineFailed,
		ended("stop") + done:                    problem.Rejected,
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.spare.slots, s.spare.tokenTime = 2, time.Hour
			other, _ := s.spare.enter(t.Context(), time.Hour, nil)
			s.spare.noteTokens(other, 1)
			s.spare.noteTokens(other, 1)
			s.says(word("Take ") + word("two") + ending)
			fields := `"stream":true`
			if errors.Is(want, problem.Rejected) {
				fields += "," + jsonMode
			}
			if a, err := put(t, s.Engine, chat.Path, chatOf("q", fields)); !errors.Is(err, want) || a.Len() > 0 {
				t.Errorf("before %q, the phone got %q: %v", ending, a, err)
			}
		})
	}
}
