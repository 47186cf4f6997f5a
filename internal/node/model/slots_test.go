package model

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A slottedServer keeps prompts in slots and files as llama.cpp does. A byte is a token, and takes a millisecond to read.
type slottedServer struct {
	*standIn
	locks [3]chan struct{}

	mu    sync.Mutex
	slots [3]kept
	files map[string]kept
	// requests names each that has had its turn in a slot.
	requests []string
	// random is set for a server that is slow to take requests in, refuses some, and carries out others long after their stall.
	random *rand.Rand
	// ignoresSlot makes it run every chat in its first slot.
	ignoresSlot bool
	// met is called when a request is allowed to go on from another sender's prompt.
	met func(asker, other string)
}

// kept is a prompt, and who sent it: the name in brackets at its end, or "" for the node.
type kept struct{ prompt, sender string }

func newSlottedServer(t *testing.T) *slottedServer {
	s := &slottedServer{standIn: newStandIn(t), files: map[string]kept{}}
	s.owner, s.answer = "llamacpp", s.serve
	s.sick.Store(true) // so that tests take slots too
	s.met = func(asker, other string) { t.Errorf("%q went on from the prompt of %q", asker, other) }
	for i := range s.locks {
		s.locks[i] = make(chan struct{}, 1)
	}
	return s
}

func (s *slottedServer) start(t *testing.T, cache launch.Cache) *slottedServer {
	var err error
	if s.Engine, err = connect(t.Context(), &launch.Model{Cache: cache}, 0, s.dial); err != nil {
		t.Fatal(err)
	}
	s.spare.slots = 0 // Its answers have one token, and must fill every slot all the same.
	return s
}

func (s *slottedServer) with(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *slottedServer) serve(w http.ResponseWriter, r *http.Request, body string) {
	var request struct {
		Messages         []struct{ Content json.RawMessage }
		Prompt, Filename string
		Reuse            bool `json:"cache_prompt"`
		Slot             int  `json:"id_slot"`
	}
	json.Unmarshal([]byte(body), &request)
	fmt.Sscanf(r.URL.Path, "/slots/%d", &request.Slot)
	switch r.URL.Path {
	case "/props", "/tokenize", "/detokenize", "/apply-template":
		json.NewEncoder(w).Encode(map[string]any{"total_slots": len(s.slots), "prompt": body})
		return
	case chat.EmbeddingsPath:
		w.WriteHeader(http.StatusNotImplemented)
		return
	}
	var delay time.Duration
	refuses := false
	s.with(func() {
		if s.random != nil {
			delay, refuses = time.Duration(s.random.IntN(500))*time.Millisecond, s.random.IntN(12) == 0
			if s.random.IntN(150) == 0 {
				delay = 3 * time.Minute
			}
		}
	})
	time.Sleep(delay)
	if s.ignoresSlot {
		request.Slot = 0
	}
	s.locks[request.Slot] <- struct{}{}
	release := sync.OnceFunc(func() { <-s.locks[request.Slot] })
	defer release()
	if refuses {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	action := r.URL.Query().Get("action")
	s.with(func() {
		s.requests = append(s.requests, cmp.Or(action, map[string]string{chat.Path: "chat", "/completion": "clear"}[r.URL.Path]))
	})
	if action != "" {
		s.with(func() { s.act(w, action, &s.slots[request.Slot], request.Filename) })
		return
	}
	asked := kept{prompt: request.Prompt}
	for _, m := range request.Messages {
		asked.prompt += strings.Trim(string(m.Content), `"`)
	}
	if at := strings.LastIndex(asked.prompt, "("); at >= 0 {
		asked.sender = asked.prompt[at:]
	}
	reused := s.read(request.Slot, asked, request.Reuse)
	release()
	if r.URL.Path != chat.Path {
		io.WriteString(w, "{}")
		return
	}
	io.WriteString(w, counted(len(asked.prompt), reused))
}

func counted(tokens, reused int) string {
	return word("a") + ended("stop") + fmt.Sprintf(`data: {"usage":{"prompt_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}}}`, tokens, reused) + "\n\n" + done
}

func commonPrefix(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func (s *slottedServer) read(slot int, asked kept, reuse bool) (reused int) {
	s.with(func() {
		if held := s.slots[slot]; reuse {
			reused = commonPrefix(held.prompt, asked.prompt)
			if held.sender != "" && held.sender != asked.sender {
				s.met(asked.sender, held.sender)
			}
		}
		s.slots[slot] = asked
	})
	time.Sleep(time.Duration(len(asked.prompt)-reused) * time.Millisecond)
	return reused
}

func (s *slottedServer) act(w http.ResponseWriter, action string, slot *kept, name string) {
	switch file, exists := s.files[name]; {
	case action == "save":
		s.files[name] = *slot
	case action == "erase":
		*slot = kept{}
	case exists:
		*slot = file
	default:
		w.WriteHeader(http.StatusBadRequest)
	}
	fmt.Fprintf(w, `{"n_written":%d}`, 1+len(slot.prompt)<<10)
}

// savedTokens counts the tokens in users' files, each of which takes a KiB.
func (s *slottedServer) savedTokens() (tokens int) {
	s.with(func() {
		for _, file := range s.files {
			if file.sender != "" {
				tokens += len(file.prompt)
			}
		}
	})
	return tokens
}

func signed(number int) string { return fmt.Sprintf("%s(%d)", record("rash"), number) }

func TestNoChatMeetsAnothersSlotWhateverFailsOrIsCancelled(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			s := newSlottedServer(t).start(t, launch.Cache{MiB: 2, PublicPrefix: "rash"})
			go s.Watch(t.Context())
			s.with(func() { s.random = rand.New(rand.NewPCG(seed, 0)) })
			var phones sync.WaitGroup
			hits := 0
			for phone := range 9 {
				phones.Go(func() {
					random, number := rand.New(rand.NewPCG(seed, uint64(1+phone))), 1+phone%8 // two ask in one chat
					for range 15 {
						time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
						ctx, cancel := context.WithTimeout(t.Context(), time.Duration(50<<random.IntN(13))*time.Millisecond)
						if got, _ := askTurn(ctx, s.Engine, number, signed(number)); got.reused >= 600 {
							s.with(func() { hits++ })
						}
						cancel()
					}
				})
			}
			phones.Wait()
			s.with(func() { s.random = nil })
			time.Sleep(3 * time.Minute)
			if t.Logf("with seed %d, %d turns reused their chat", seed, hits); hits == 0 {
				t.Fail()
			}
		})
	}
}

func TestChatsThatTakeTurnsInFewerSlotsWaitOnlyForTheirRestore(t *testing.T) {
	for mib, mostBefore := range map[uint32]int{64: 1, 2: 3} {
		synctest.Test(t, func(t *testing.T) {
			s := newSlottedServer(t).start(t, launch.Cache{MiB: mib}) // 2 MiB hold three chats, so the slots must keep theirs.
			for round := range 4 {
				for number := 1; number <= 5; number++ {
					s.with(func() { s.requests = nil })
					got := mustTurn(t, s.Engine, number, signed(number))
					time.Sleep(time.Second)
					s.with(func() {
						before := s.requests[:slices.Index(s.requests, "chat")]
						if round > 0 && got.reused != 603 || round > 1 && len(before) > mostBefore {
							t.Errorf("with %d MiB, round %d of chat %d got %+v after %v", mib, round, number, got, before)
						}
					})
				}
			}
			// A chat that asks again at once, as a loop of tools does, finds the file that is being saved, and then keeps its slot.
			for step := range 3 {
				s.with(func() { s.requests = nil })
				if got := mustTurn(t, s.Engine, 1, signed(1)); got.reused != 603 {
					t.Errorf("step %d got %+v", step, got)
				}
				time.Sleep(time.Duration(step) * time.Second)
			}
			if synctest.Wait(); fmt.Sprint(s.requests) != "[chat]" {
				t.Errorf("the last step took %v", s.requests)
			}
		})
	}
}

func TestARightGuessAtAnotherChatTakesAsLongAsAWrongOne(t *testing.T) {
	probe := func(guess string) (seen []any) {
		synctest.Test(t, func(t *testing.T) {
			s := newSlottedServer(t).start(t, launch.Cache{})
			for number := 1; number <= 5; number++ {
				mustTurn(t, s.Engine, number, record("rash"))
			}
			for _, number := range []int{6, 0, 7, 8, 9} {
				for _, text := range []string{"r", record(guess)} {
					began := time.Now()
					seen = append(seen, mustTurn(t, s.Engine, number, text), time.Since(began))
				}
			}
		})
		return seen
	}
	if right, wrong := fmt.Sprint(probe("rash")), fmt.Sprint(probe("rest")); right != wrong {
		t.Errorf("right guesses saw %s, and wrong ones %s", right, wrong)
	}
}

func TestAChatOutlastsTheNodesTestsButNotItsIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlottedServer(t).start(t, launch.Cache{})
		go s.Watch(t.Context())
		for _, step := range []struct {
			pause  time.Duration
			reused int
		}{{0, 0}, {9 * time.Minute, 603}, {9 * time.Minute, 603}, {11*time.Minute + 5*time.Second, 0}} {
			time.Sleep(step.pause)
			if saved := s.savedTokens(); (saved > 0) != (step.reused > 0) {
				t.Errorf("after %v the files hold %d tokens", step.pause, saved)
			}
			for number := 1; number <= 5; number++ {
				if got := mustTurn(t, s.Engine, number, signed(number)); got.reused != step.reused {
					t.Errorf("after %v, chat %d got %+v", step.pause, number, got)
				}
			}
		}
	})
}

func TestARestartOfTheNodeOrItsServerCostsOnlyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlottedServer(t)
		for _, restart := range []func(){
			func() { s.start(t, launch.Cache{}) },
			func() { s.start(t, launch.Cache{}) },
			func() { s.with(func() { s.slots, s.files = [3]kept{}, map[string]kept{} }) },
		} {
			restart()
			for _, reused := range []int{0, 603} {
				for number := 1; number <= 5; number++ {
					if got := mustTurn(t, s.Engine, number, signed(number)); got.reused != reused || got.read != 603-reused {
						t.Errorf("chat %d got %+v", number, got)
					}
				}
			}
		}
	})
}

func TestALlamaThatIgnoresTheChoiceOfSlotIsServedWithNoCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlottedServer(t)
		s.ignoresSlot = true
		s.start(t, launch.Cache{})
		for _, number := range []int{1, 2, 1, 1} {
			if got := mustTurn(t, s.Engine, number, signed(number)); got.reused != 0 {
				t.Errorf("chat %d got %+v", number, got)
			}
		}
	})
}

func TestATestOnAFullServerCostsNoChatItsCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlottedServer(t).start(t, launch.Cache{})
		var phones sync.WaitGroup
		for i := range s.locks {
			phones.Go(func() { askTurn(t.Context(), s.Engine, 1+i, signed(1+i)) })
		}
		synctest.Wait()
		if err := s.tester.test(t.Context(), textMedium); err != nil {
			t.Error(err)
		}
		phones.Wait()
		for i := range s.locks {
			if got := mustTurn(t, s.Engine, 1+i, signed(1+i)); got.reused != 603 {
				t.Errorf("chat %d got %+v", 1+i, got)
			}
		}
	})
}

func TestSlowPhonesInEverySlotFailNoTest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlottedServer(t).start(t, launch.Cache{})
		go s.Watch(t.Context())
		var phones sync.WaitGroup
		for range s.locks {
			phones.Go(func() {
				s.Answer(t.Context(), &node.Question{Method: "POST", Path: askPath, Body: []byte("q")}, &recorded{slow: 10 * time.Minute})
			})
		}
		if time.Sleep(9 * time.Minute); s.tester.holdsBack() || s.Health().Doubted {
			t.Error("the node doubts its server")
		}
		phones.Wait()
		if failed := s.Health().FailedTests; failed > 0 {
			t.Errorf("%d tests failed", failed)
		}
	})
}
