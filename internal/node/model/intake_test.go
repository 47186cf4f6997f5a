package model

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/phototest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

func withPhoto(file []byte, fields string) string {
	return `{"messages":[{"role":"user","content":[{"type":"image_url","image_url":"data:;base64,` + base64.StdEncoding.EncodeToString(file) + `"}]}],` + fields + `}`
}

// claiming returns a chat with a photo that claims so many pixels a side.
func claiming(side uint16) string {
	return withPhoto([]byte(phototest.Claiming(side)), `"n":1`)
}

func TestACrashIsBlamedOnNobodyAndHoldsBackOnlyItsLikelyCauses(t *testing.T) {
	text, photo, heavy, schema := chatOf("q", `"n":1`), claiming(3000), claiming(14000), withSchema(`{"type":"object"}`)
	for name, c := range map[string]struct {
		waiting []string // oldest first
		killed  bool
		held    []int
	}{
		"photos and schemas that only waited": {[]string{photo, schema, photo, text}, false, []int{0, 1, 2, 3}},
		"a heavy photo":                       {[]string{photo, heavy, text}, false, []int{0, 1, 2}},
		"a heavy photo takes all the memory":  {[]string{text, heavy, photo}, true, []int{1}},
		"someone kills the server":            {[]string{text, schema, photo}, true, nil},
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.answer = func(_ http.ResponseWriter, r *http.Request, _ string) { <-r.Context().Done() }
			var asking sync.WaitGroup
			ask := func(i int, body string) {
				asking.Go(func() {
					want := problem.EngineFailed
					if slices.Contains(c.held, i) {
						want = problem.ModelFailed
					}
					if _, err := put(t, s.Engine, chat.Path, body); !errors.Is(err, want) {
						t.Errorf("%s: question %d got %v", name, i, err)
					}
				})
				time.Sleep(time.Millisecond)
			}
			for i, body := range c.waiting {
				ask(i, body)
			}
			s.http.Close()
			time.Sleep(time.Millisecond)
			if c.killed {
				s.ServerKilled(false)
			}
			ask(len(c.waiting), heavy) // it comes too late to be the cause
			asking.Wait()
		})
	}
}

func TestEveryQuestionThatMayHaveEndedTheServerGoesToNoSecondNode(t *testing.T) {
	text, photo, heavy := chatOf("q", `"n":1`), claiming(3000), claiming(9000)
	for name, c := range map[string]struct {
		waiting   []string // a second apart
		forMemory bool
		want      []error
	}{
		"a slow crash":               {[]string{photo, text}, false, []error{errCrashed, errCrashed}},
		"two heavy photos":           {[]string{heavy, claiming(10000), text}, true, []error{errCrashed, errCrashed, errFailed}},
		"the same in a crash":        {[]string{heavy, claiming(10000), text}, false, []error{errCrashed, errCrashed, errCrashed}},
		"a usual photo fills memory": {[]string{photo, text}, true, []error{errCrashed, errFailed}},
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.answer = func(_ http.ResponseWriter, r *http.Request, _ string) { <-r.Context().Done() }
			var asking sync.WaitGroup
			for i, body := range c.waiting {
				asking.Go(func() {
					if _, err := put(t, s.Engine, chat.Path, body); fmt.Sprint(err) != c.want[i].Error() {
						t.Errorf("%s: question %d got %v", name, i, err)
					}
				})
				time.Sleep(time.Second)
			}
			s.http.Close()
			if c.forMemory {
				s.ServerKilled(true)
			}
			asking.Wait()
		})
	}
}

func TestASlowCrashRejectsNothingAndItsCauseGoesNoFurther(t *testing.T) {
	const reading = 2 * time.Second
	for _, arrival := range []time.Duration{time.Second, reading - 125*time.Millisecond} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.answer = func(_ http.ResponseWriter, r *http.Request, body string) {
				if strings.Contains(body, "poison") {
					time.Sleep(reading)
					s.http.Close()
				}
				<-r.Context().Done()
			}
			var asking sync.WaitGroup
			for question, at := range map[string]time.Duration{"poison": 0, "innocent": arrival} {
				asking.Go(func() {
					time.Sleep(at)
					if _, err := put(t, s.Engine, askPath, question); !errors.Is(err, problem.ModelFailed) {
						t.Errorf("with an arrival after %v, the %s question got %v", arrival, question, err)
					}
				})
			}
			asking.Wait()
		})
	}
}

func TestAQuestionWhoseAnswerHadBegunGoesToNoSecondNodeAfterACrash(t *testing.T) {
	for killed, want := range map[bool]error{false: problem.ModelFailed, true: problem.EngineFailed} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
				send(w, word("a"))
				time.Sleep(time.Second)
				if s.http.Close(); killed {
					s.ServerKilled(false)
				}
			}
			if _, err := put(t, s.Engine, chat.Path, chatOf("q", `"n":1`)); !errors.Is(err, want) {
				t.Errorf("killed %t: %v", killed, err)
			}
		})
	}
}

// Released phones read this error as "rejected", and may show only these words beside their own advice to change the question.
func TestACrashSaysThatTheQuestionMayBeSound(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.answer = func(http.ResponseWriter, *http.Request, string) { s.http.Close() }
		_, err := put(t, s.Engine, askPath, "q")
		sent := problem.Parse(http.StatusUnprocessableEntity, outgoing.Body(err))
		if !strings.HasSuffix(sent.Detail, "may well be sound, and can be asked again") {
			t.Error(sent)
		}
	})
}

func TestKnownIssueACrashEndsQuestionsBesideAHeavyPhoto(t *testing.T) {
	text := chatOf("q", `"n":1`)
	for name, c := range map[string]struct {
		waiting, innocent []string
		apart             time.Duration
	}{
		"a heavy photo":    {[]string{claiming(3000), claiming(14000), text}, []string{claiming(3000), text}, time.Millisecond},
		"two heavy photos": {[]string{claiming(9000), claiming(10000), text}, []string{text}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			var ended atomic.Int32
			simulate(t, func(t *testing.T, s *standIn) {
				s.answer = func(_ http.ResponseWriter, r *http.Request, _ string) { <-r.Context().Done() }
				var asking sync.WaitGroup
				for _, body := range c.waiting {
					asking.Go(func() {
						if _, err := put(t, s.Engine, chat.Path, body); slices.Contains(c.innocent, body) && !errors.Is(err, problem.EngineFailed) {
							ended.Add(1)
						}
					})
					time.Sleep(c.apart)
				}
				s.http.Close()
				asking.Wait()
			})
			known.Issue(t, ended.Load() > 0, "%d of the lighter questions could not go to another node", ended.Load())
		})
	}
}

// This is expected to fail: the node cannot tell a server that crashes by itself from one that a waiting question has ended.
// It skips while the fault shows, and fails once it is gone, so that it is then made an ordinary test.
func TestKnownIssueACrashEndsQuestionsThatOnlyWaited(t *testing.T) {
	var innocent error
	simulate(t, func(t *testing.T, s *standIn) {
		s.answer = func(_ http.ResponseWriter, r *http.Request, _ string) { <-r.Context().Done() }
		time.AfterFunc(time.Second, func() { s.http.Close() })
		_, innocent = put(t, s.Engine, askPath, "innocent")
	})
	if errors.Is(innocent, problem.ModelFailed) {
		t.Skip("expected to fail, and did: an innocent question got", innocent)
	}
	t.Error("the known issue is gone: the question got", innocent)
}

func TestTheDeathOfVLLMsEngineIsACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, s := new(vLLMStandIn), newStandIn(t)
		var dead atomic.Bool
		s.sick.Store(true)
		s.owner, s.answer = "vllm", func(w http.ResponseWriter, r *http.Request, body string) {
			switch {
			case r.URL.Path == "/health" && dead.Load():
				w.WriteHeader(http.StatusServiceUnavailable)
			case strings.Contains(body, "poison") || dead.Load():
				dead.Store(true)
				w.WriteHeader(http.StatusInternalServerError)
			default:
				v.serve(w, r, body)
			}
		}
		config := vLLMWith(t, oddTokenizer)
		config.Args, v.afterThought = append(config.Args, "--reasoning-parser=any"), severalMarks
		e, err := connect(t.Context(), config, 0, s.dial)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := put(t, e, askPath, "poison"); !errors.Is(err, errCrashed) {
			t.Errorf("the question that it died under got %v", err)
		}
		time.Sleep(time.Second)
		if _, err := put(t, e, askPath, "innocent"); !errors.Is(err, problem.EngineFailed) {
			t.Errorf("a later question got %v", err)
		}
	})
}
