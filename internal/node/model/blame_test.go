package model

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// failsIf makes a stand-in answer every request, tests too, unless fail has dealt with it.
func (s *standIn) failsIf(fail func(w http.ResponseWriter, r *chat.Request, body string) bool) {
	s.answer = func(w http.ResponseWriter, _ *http.Request, body string) {
		var r chat.Request
		chat.Decode([]byte(body), &r)
		if !fail(w, &r, body) {
			io.WriteString(w, strings.Repeat(word("a"), *r.MaxTokens)+ended("stop")+done)
		}
	}
	s.sick.Store(true)
}

func statusIf(w http.ResponseWriter, status int, fails bool) bool {
	if fails {
		w.WriteHeader(status)
	}
	return fails
}

// askSteadily sends sound questions for a minute or until the node gives up, and reports which. No question may be rejected.
func (s *standIn) askSteadily(t *testing.T, body string) (died bool) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for start := time.Now(); time.Since(start) < time.Minute && len(s.died) == 0; time.Sleep(100 * time.Millisecond) {
		asking.Go(func() {
			if _, err := put(t, s.Engine, chat.Path, body); err != nil && !errors.Is(err, problem.EngineFailed) {
				t.Errorf("a sound question got %v", err)
			}
		})
	}
	return len(s.died) > 0
}

func TestASickServerBlamesNoQuestion(t *testing.T) {
	for name, c := range map[string]struct {
		question string
		fail     func(http.ResponseWriter, *chat.Request, string) bool
		dies     bool
	}{
		"500 to more than one token": {"q", func(w http.ResponseWriter, r *chat.Request, _ string) bool { return statusIf(w, 500, *r.MaxTokens > 1) }, true},
		"400 to everything":          {"q", func(w http.ResponseWriter, _ *chat.Request, _ string) bool { return statusIf(w, 400, true) }, true},
		"an error after one token": {"q", func(w http.ResponseWriter, r *chat.Request, _ string) bool {
			if *r.MaxTokens > 1 {
				send(w, word("a"))
				time.Sleep(time.Second)
				io.WriteString(w, `data: {"error":{}}`+"\n\n")
			}
			return *r.MaxTokens > 1
		}, true},
		"500 to a prompt that it could read": {strings.Repeat("q", 3000), func(w http.ResponseWriter, _ *chat.Request, body string) bool {
			return statusIf(w, 500, len(body) > 2000)
		}, true},
		// A user could choose these sizes, so they evict nobody.
		"500 to a long answer": {"q", func(w http.ResponseWriter, r *chat.Request, _ string) bool {
			return statusIf(w, 500, *r.MaxTokens > 60)
		}, false},
		"500 to its longest prompt yet": {strings.Repeat("q", 30_000), func(w http.ResponseWriter, _ *chat.Request, body string) bool {
			return statusIf(w, 500, len(body) > 20_000)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, s *standIn) {
				s.failsIf(c.fail)
				if died := s.askSteadily(t, chatOf(c.question, `"n":1`)); died != c.dies {
					t.Errorf("the node gave its server up: %t", died)
				}
			})
		})
	}
}

func TestAServerThatNoLongerReadsLongPromptsIsGivenUpAndDoesNotStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStandIn(t)
		var limit atomic.Int64
		limit.Store(1 << 20)
		s.context = 32_768
		s.failsIf(func(w http.ResponseWriter, _ *chat.Request, body string) bool {
			return statusIf(w, 500, int64(len(body)) > limit.Load() || !strings.Contains(body, "messages"))
		})
		var err error
		if s.Engine, err = connect(t.Context(), &launch.Model{}, 0, s.dial); err != nil {
			t.Fatal(err)
		}
		go func() { s.died <- s.Watch(t.Context()) }()
		limit.Store(50_000) // No user has asked for as much yet.
		if !s.askSteadily(t, chatOf(strings.Repeat("rash ", 20_000), `"n":1`)) {
			t.Error("the node kept its server")
		}
		if _, err := connect(t.Context(), &launch.Model{}, 0, s.dial); !errors.Is(err, faultError) || !strings.Contains(err.Error(), "--ctx-size") {
			t.Errorf("the next node got %v", err)
		}
	})
}

func TestANodeStartsOnceItsServerHasReadAFullContext(t *testing.T) {
	for _, bytesPerToken := range []int{1, 3, len(padding)} {
		synctest.Test(t, func(t *testing.T) {
			s, longest := newStandIn(t), 0
			s.context = 4096
			s.failsIf(func(w http.ResponseWriter, r *chat.Request, body string) bool {
				if !strings.Contains(body, "messages") {
					return statusIf(w, 500, true)
				}
				tokens := len(wordsOf(r.Messages[0]))/bytesPerToken + 30
				if tokens >= s.context {
					http.Error(w, "exceed_context_size_error", http.StatusBadRequest)
					return true
				}
				longest = max(longest, tokens)
				return false
			})
			if _, err := connect(t.Context(), &launch.Model{}, 0, s.dial); err != nil || longest < s.context*63/64-1 {
				t.Errorf("at %d bytes a token the server read %d tokens: %v", bytesPerToken, longest, err)
			}
		})
	}
}

func TestAModelThatSaysNothingToPaddingStarts(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.failsIf(func(w http.ResponseWriter, _ *chat.Request, body string) bool {
			if strings.Contains(body, padding+padding) {
				io.WriteString(w, ended("stop")+done)
				return true
			}
			return statusIf(w, 500, !strings.Contains(body, "messages"))
		})
		if _, err := connect(t.Context(), &launch.Model{}, 0, s.dial); err != nil {
			t.Error(err)
		}
	})
}

// failsByHalves makes a stand-in fail its first requests, and then half of all at random.
func (s *standIn) failsByHalves(seed uint64, status, first int) {
	var mu sync.Mutex
	random, requests := rand.New(rand.NewPCG(seed, 43)), 0
	s.failsIf(func(w http.ResponseWriter, _ *chat.Request, _ string) bool {
		mu.Lock()
		defer mu.Unlock()
		requests++
		return statusIf(w, status, requests <= first || random.IntN(2) == 0)
	})
}

func TestAServerThatHasLatelyFailedATestBlamesNoQuestion(t *testing.T) {
	for seed := range uint64(20) {
		simulate(t, func(t *testing.T, s *standIn) {
			s.failsByHalves(seed, 500, 2)
			s.askSteadily(t, chatOf("q", `"n":1`))
		})
	}
}

func TestQuestionsThatFillTheServerEvictNoSeat(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		// While it writes one greedy answer, the server fails all else.
		var full atomic.Bool
		s.failsIf(func(w http.ResponseWriter, _ *chat.Request, body string) bool {
			if !strings.Contains(body, "greedy") || !full.CompareAndSwap(false, true) {
				return statusIf(w, 500, full.Load())
			}
			defer full.Store(false)
			for range 200 {
				send(w, word("a"))
				time.Sleep(50 * time.Millisecond)
			}
			return false
		})
		if s.askSteadily(t, chatOf("greedy", `"n":1`)) {
			t.Error(<-s.died)
		}
		time.Sleep(time.Minute)
		if _, err := put(t, s.Engine, askPath, "q"); err != nil {
			t.Error(err)
		}
	})
}

func TestAServerThatNoLongerReadsPhotosIsGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.failsIf(func(w http.ResponseWriter, _ *chat.Request, body string) bool {
			return statusIf(w, 500, strings.Contains(body, chat.ImagePart))
		})
		if !s.askSteadily(t, withPhoto([]byte(aPhoto()), `"n":1`)) {
			t.Error("the node kept its server")
		}
	})
}

func TestAServerThatStillChatsButNoLongerEmbedsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStandIn(t)
		var broken atomic.Bool
		s.sick.Store(true)
		s.answer = func(w http.ResponseWriter, r *http.Request, _ string) {
			if r.URL.Path == chat.Path {
				io.WriteString(w, word("a")+ended("stop"))
			} else if !statusIf(w, 500, broken.Load()) {
				io.WriteString(w, `{"data":[{"embedding":[1]}]}`)
			}
		}
		e, err := connect(t.Context(), &launch.Model{}, 0, s.dial)
		if err != nil {
			t.Fatal(err)
		}
		broken.Store(true)
		if _, err := put(t, e, chat.EmbeddingsPath, `{"input":"a"}`); !errors.Is(err, problem.EngineFailed) {
			t.Errorf("a sound text got %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := e.Watch(ctx); !errors.Is(err, faultError) {
			t.Errorf("the node kept its server: %v", err)
		}
	})
}

func TestAServerThatHasLatelyRefusedATestBlamesNoQuestionThatItRefuses(t *testing.T) {
	for seed := range uint64(20) {
		simulate(t, func(t *testing.T, s *standIn) {
			s.failsByHalves(seed, 400, 2)
			s.askSteadily(t, chatOf("q", `"n":1`))
		})
	}
}

func TestTheFirstFailuresOfAFlakyServerAreNotBlamedOnAQuestion(t *testing.T) {
	for seed := range uint64(100) {
		simulate(t, func(t *testing.T, s *standIn) {
			s.failsByHalves(seed, 500, 0)
			if _, err := put(t, s.Engine, askPath, "q"); errors.Is(err, problem.Rejected) {
				t.Errorf("seed %d: a sound question got %v", seed, err)
			}
		})
	}
}

func TestOnlyItsReleaseOrItsOwnWordMakesAServerOneThatOnlyEmbeds(t *testing.T) {
	const sick, encoder = "out of memory", "the current context does not logits computation"
	for name, c := range map[string]struct {
		release launch.Model
		toChats string
		embeds  bool
		refusal string
	}{
		"a server that fails every chat":  {launch.Model{}, sick, true, `set "model.only_embeds"`},
		"a release that only embeds":      {launch.Model{OnlyEmbeds: true}, sick, true, ""},
		"vLLM's option for one":           {launch.Model{Args: []string{"--runner", "pooling"}}, sick, true, ""},
		"llama.cpp with an encoder":       {launch.Model{}, encoder, true, ""},
		"such a release on a sick server": {launch.Model{OnlyEmbeds: true}, sick, false, "fails a text to embed"},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStandIn(t)
			s.sick.Store(true)
			s.answer = func(w http.ResponseWriter, r *http.Request, _ string) {
				if r.URL.Path == chat.Path {
					http.Error(w, c.toChats, http.StatusInternalServerError)
				} else if !statusIf(w, 500, !c.embeds) {
					io.WriteString(w, `{"data":[{"embedding":[1]}]}`)
				}
			}
			e, err := connect(t.Context(), &c.release, 0, s.dial)
			if err != nil || c.refusal != "" {
				if err == nil || c.refusal == "" || !strings.Contains(err.Error(), c.refusal) {
					t.Errorf("%s: the node's start gave %v", name, err)
				}
				return
			}
			go func() { s.died <- e.Watch(t.Context()) }()
			time.Sleep(5 * time.Minute)
			if _, err := put(t, e, askPath, "q"); !errors.Is(err, problem.Rejected) || len(s.died) > 0 {
				t.Errorf("%s: a chat gave %v, and %d nodes ended", name, err, len(s.died))
			}
			if _, err := put(t, e, chat.EmbeddingsPath, `{"input":"a"}`); err != nil {
				t.Errorf("%s: a text gave %v", name, err)
			}
		})
	}
}

func TestALongPromptMovesOnFromAServerThatFailsThatManyTokens(t *testing.T) {
	digits := strings.Repeat("7", 12_000)
	call := `{"role":"assistant","tool_calls":[{"id":"a","type":"function","function":{"name":"f","arguments":"[` + digits + `]"}}]}`
	for name, body := range map[string]string{
		"digits":          chatOf(digits, `"n":1`),
		"Chinese":         chatOf(strings.Repeat("疹", 12_000), `"n":1`),
		"a tool":          chatOf("q", `"tools":[{"type":"function","function":{"name":"f","description":"`+digits+`"}}]`),
		"an earlier call": `{"messages":[` + hello + `,` + call + `,{"role":"tool","tool_call_id":"a","content":"a"}]}`,
	} {
		synctest.Test(t, func(t *testing.T) {
			s, limit := newStandIn(t), new(atomic.Int64)
			s.context = 16_384
			limit.Store(1 << 20)
			s.failsIf(func(w http.ResponseWriter, _ *chat.Request, body string) bool {
				tokens := strings.Count(body, padding) + strings.Count(body, "7") + strings.Count(body, "疹")
				return statusIf(w, 500, int64(tokens) > limit.Load() || !strings.Contains(body, "messages"))
			})
			e, err := connect(t.Context(), &launch.Model{}, 0, s.dial)
			if err != nil {
				t.Fatal(err)
			}
			limit.Store(10_000)
			if _, err := put(t, e, chat.Path, body); !errors.Is(err, problem.EngineFailed) {
				t.Errorf("%s gave %v", name, err)
			}
		})
	}
}
