package model

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

const askPath = "/v1/ask"

// recorded is an answer as the phone would get it.
type recorded struct {
	node.Answer
	bytes.Buffer
	slow time.Duration // how long each write takes
}

func (r *recorded) WriteHeader(int, http.Header) {}
func (r *recorded) Finish(p []byte) error        { _, err := r.Write(p); return err }
func (r *recorded) Write(p []byte) (int, error) {
	time.Sleep(r.slow)
	return r.Buffer.Write(p)
}

func put(t *testing.T, e *Engine, path, body string) (*recorded, error) {
	r := new(recorded)
	return r, e.Answer(t.Context(), &node.Question{Method: "POST", Path: path, Body: []byte(body)}, r)
}

func chatOf(text, fields string) string {
	return `{"messages":[{"role":"user","content":"` + text + `"}],` + fields + `}`
}

func token(delta string) string { return `data: {"choices":[{"delta":` + delta + `}]}` + "\n\n" }
func word(text string) string   { return token(`{"content":"` + text + `"}`) }
func ended(reason string) string {
	return `data: {"choices":[{"finish_reason":"` + reason + `"}]}` + "\n\n"
}

const done = "data: [DONE]\n\n"

// A standIn is a model server on a simulated clock. It answers test questions unless it is sick.
type standIn struct {
	*Engine
	http   http.Server
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once

	answer  func(w http.ResponseWriter, r *http.Request, body string)
	owner   string
	context int // in tokens
	sick    atomic.Bool
	died    chan error
}

func (s *standIn) Accept() (net.Conn, error) {
	select {
	case c := <-s.conns:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}
func (s *standIn) Close() error   { s.once.Do(func() { close(s.closed) }); return nil }
func (s *standIn) Addr() net.Addr { return &net.UnixAddr{} }

// A socket has a pipe for each direction, so that one can be closed alone.
type socket struct {
	net.Conn
	out net.Conn
}

func (s socket) Write(p []byte) (int, error) { return s.out.Write(p) }
func (s socket) CloseWrite() error           { return s.out.Close() }
func (s socket) Close() error                { return errors.Join(s.out.Close(), s.Conn.Close()) }

func (s *standIn) dial(context.Context, string, string) (net.Conn, error) {
	nearIn, farOut := net.Pipe()
	farIn, nearOut := net.Pipe()
	select {
	case s.conns <- socket{farIn, farOut}:
		return socket{nearIn, nearOut}, nil
	case <-s.closed:
		return nil, &net.OpError{Op: "dial", Err: net.ErrClosed}
	}
}

// usedKey holds whether a connection has had a request.
type usedKey struct{}

func (s *standIn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	switch {
	case r.Context().Value(usedKey{}).(*atomic.Bool).Swap(true):
		panic(http.ErrAbortHandler) // llama.cpp hangs up after a streamed answer, without having said that it would
	case r.URL.Path == "/v1/models":
		fmt.Fprintf(w, `{"data":[{"id":"clinic","owned_by":%q,"meta":{"n_vocab":1,"n_ctx":%d}},{"id":"adapter"}]}`, s.owner, s.context)
	case bytes.Contains(body, []byte(testQuestion)) && !s.sick.Load():
		io.WriteString(w, word("13")+ended("length")+done)
	default:
		s.answer(w, r, string(body))
	}
}

func newStandIn(t *testing.T) *standIn {
	s := &standIn{conns: make(chan net.Conn), closed: make(chan struct{}), died: make(chan error, 1)}
	s.http.Handler = s
	s.http.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, usedKey{}, new(atomic.Bool))
	}
	go s.http.Serve(s)
	t.Cleanup(func() {
		s.http.Close()
		time.Sleep(time.Minute)
	})
	return s
}

func simulate(t *testing.T, test func(*testing.T, *standIn)) {
	synctest.Test(t, func(t *testing.T) {
		s := newStandIn(t)
		var err error
		if s.Engine, err = connect(t.Context(), &launch.Model{Args: []string{"--n-predict", "64"}}, 0, s.dial); err != nil {
			t.Fatal(err)
		}
		go func() { s.died <- s.Watch(t.Context()) }()
		test(t, s)
	})
}

func (s *standIn) says(events string) {
	s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) { io.WriteString(w, events) }
}

func send(w http.ResponseWriter, events string) {
	io.WriteString(w, events)
	w.(http.Flusher).Flush()
}

func TestAnAnswerThatIsCutShortOrEmptyIsNeverWhole(t *testing.T) {
	thought := token(`{"reasoning_content":"hm"}`)
	for name, c := range map[string]struct {
		events    string
		ask, chat error
		reason    string
	}{
		"whole":                  {word("Take two.") + ended("stop") + done, nil, nil, "stop"},
		"only a finish reason":   {word("Take two.") + ended("stop"), nil, nil, "stop"},
		"no finish reason":       {word("Take two.") + done, problem.EngineFailed, problem.EngineFailed, ""},
		"cut at the limit":       {word("You may take both, unless") + ended("length") + done, problem.Truncated, nil, "length"},
		"cut while it reasons":   {thought + ended("length") + done, problem.Truncated, nil, "length"},
		"filtered":               {word("You may") + ended("content_filter") + done, problem.Truncated, nil, "content_filter"},
		"no end":                 {word("You may take both, unless"), problem.EngineFailed, problem.EngineFailed, ""},
		"aborted":                {word("You may") + ended("abort") + done, problem.EngineFailed, problem.EngineFailed, ""},
		"an error in the stream": {word("You may") + `data: {"error":{"message":"secret"}}` + "\n\n" + done, problem.EngineFailed, problem.EngineFailed, ""},
		"only reasoning":         {thought + ended("stop") + done, problem.EmptyAnswer, problem.EmptyAnswer, ""},
		"only white space":       {word(`\n`) + ended("stop") + done, problem.EmptyAnswer, problem.EmptyAnswer, ""},
		"only the end":           {done, problem.ModelFailed, problem.ModelFailed, ""}, // it fails twice, and the test question between is answered
		"nothing":                {ended("stop") + done, problem.EmptyAnswer, problem.EmptyAnswer, ""},
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.says(c.events)
			if a, err := put(t, s.Engine, askPath, "q"); !errors.Is(err, c.ask) || err == nil && a.String() != "Take two." {
				t.Errorf("%s: Ask gave %q, %v", name, a, err)
			}
			for _, fields := range []string{`"stream":true`, `"stream":false`} {
				a, err := put(t, s.Engine, chat.Path, chatOf("q", fields))
				finished := strings.Contains(a.String(), `"finish_reason":"`+c.reason) || strings.Contains(a.String(), chat.Done)
				if !errors.Is(err, c.chat) || finished != (err == nil) || strings.Contains(fmt.Sprint(a, err), "secret") {
					t.Errorf("%s: a chat with %s gave %q, %v", name, fields, a, err)
				}
			}
		})
	}
}

func TestTheServerGetsABoundedStreamedUncachedRequest(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		var got string
		s.answer = func(w http.ResponseWriter, _ *http.Request, body string) {
			got = body
			io.WriteString(w, word("a")+ended("stop")+done)
		}
		salts := map[string]bool{}
		for fields, want := range map[string]string{
			`"model":"blindlot","max_tokens":3000,"min_tokens":3000`: `{"max_tokens":64,"messages":[{"content":"q","role":"user"}],"min_tokens":64,"model":"clinic"`,
			`"model":"adapter","max_completion_tokens":5,"user":"a"`: `{"max_tokens":5,"messages":[{"content":"q","role":"user"}],"model":"adapter"`,
			`"max_tokens":-1`: `{"max_tokens":64,"messages":[{"content":"q","role":"user"}],"model":"clinic"`,
		} {
			_, err := put(t, s.Engine, chat.Path, chatOf("q", fields))
			salt, ok := strings.CutPrefix(got, want+`,"stream":true,"stream_options":{"include_usage":true},"cache_prompt":false,"cache_salt":`)
			if err != nil || !ok || salts[salt] {
				t.Errorf("%s became %s, %v", fields, got, err)
			}
			salts[salt] = true
		}
		got = ""
		for _, body := range []string{
			chatOf("q", `"n":4`), chatOf("q", `"cache_prompt":true`), chatOf("q", `"verbose":true`),
			`{"messages":[{"role":"user","content":[{"type":"image_url","image_url":"data:image/svg;base64,PHN2Zz4="}]}]}`,
		} {
			if _, err := put(t, s.Engine, chat.Path, body); !errors.Is(err, problem.Rejected) || got != "" {
				t.Errorf("%s gave %v, and the server got %q", body, err, got)
			}
		}
	})
}

func TestAWholeChatIsGatheredFromTheStream(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.says(`data: {"id":"c","model":"clinic","created":7,"choices":[{"delta":{"reasoning_content":"h"}}]}` + "\n\n" + token(`{"reasoning_content":"m"}`) +
			token(`{"tool_calls":[{"index":0,"id":"a","function":{"name":"f","arguments":"{"}},{"index":1,"id":"b","function":{"name":"g"}}]}`) +
			token(`{"tool_calls":[{"index":0,"function":{"arguments":"}"}}]}`) + ended("tool_calls") +
			`data: {"choices":[],"usage":{"prompt_tokens":1,"completion_tokens":2,"total_tokens":3}}` + "\n\n" + done)
		const want = `{"id":"c","object":"chat.completion","created":7,"model":"clinic","choices":[{"index":0,"message":{"role":"assistant","content":"",` +
			`"reasoning_content":"hm","tool_calls":[{"id":"a","type":"function","function":{"name":"f","arguments":"{}"}},` +
			`{"id":"b","type":"function","function":{"name":"g","arguments":""}}]},"finish_reason":"tool_calls"}],` +
			`"usage":{"prompt_tokens":1,"completion_tokens":2,"total_tokens":3,"prompt_tokens_details":{"cached_tokens":0}}}`
		if a, err := put(t, s.Engine, chat.Path, chatOf("q", `"n":1`)); err != nil || a.String() != want {
			t.Errorf("got %s, %v", a, err)
		}
	})
}

func TestOnlyAnAnswerThatMakesNoProgressFails(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		for _, before := range []string{"", word("You may")} {
			s.answer = func(w http.ResponseWriter, r *http.Request, _ string) {
				for send(w, before); r.Context().Err() == nil; time.Sleep(time.Second) {
					send(w, ": alive\n\n"+token(`{"content":""}`))
				}
			}
			start := time.Now()
			if _, err := put(t, s.Engine, askPath, "q"); !errors.Is(err, problem.EngineFailed) || time.Since(start) != 2*time.Minute {
				t.Errorf("after %q and %v: %v", before, time.Since(start), err)
			}
		}
		s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
			for _, event := range []string{`data: {"prompt_progress":{"processed":1}}` + "\n\n", token(`{"reasoning":"hm"}`), word("a"), word("b"), ended("stop") + done} {
				time.Sleep(119 * time.Second)
				send(w, event)
			}
		}
		if a, err := put(t, s.Engine, chat.Path, chatOf("q", `"stream":false`)); err != nil || !strings.Contains(a.String(), `"ab"`) {
			t.Errorf("a slow model gave %s, %v", a, err)
		}
		slow := &recorded{slow: 10 * time.Minute}
		if err := s.Answer(t.Context(), &node.Question{Method: "POST", Path: askPath, Body: []byte("q")}, slow); err != nil || slow.String() != "ab" {
			t.Errorf("a slow phone got %s, %v", slow, err)
		}
		if len(s.died) > 0 {
			t.Errorf("the node gave up a server that answers its tests: %v", <-s.died)
		}
	})
}

func TestAQuestionThatFailsOnAHealthyServerGoesNoFurther(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		var once sync.Once
		s.answer = func(w http.ResponseWriter, _ *http.Request, body string) {
			fails := !strings.Contains(body, "unlucky")
			once.Do(func() { fails = true })
			if fails {
				http.Error(w, "secret", http.StatusInternalServerError)
				return
			}
			io.WriteString(w, word("a")+ended("stop")+done)
		}
		if _, err := put(t, s.Engine, askPath, "unlucky"); err != nil {
			t.Errorf("a passing failure gave %v", err)
		}
		for i := range 99 {
			if _, err := put(t, s.Engine, askPath, "q"); !errors.Is(err, problem.ModelFailed) || strings.Contains(err.Error(), "secret") {
				t.Fatal(err)
			}
			if i < batch-2 && s.Health() != (launch.EngineHealth{}) {
				t.Fatalf("the counts show what became of %d questions", i+2)
			}
		}
		time.Sleep(time.Hour)
		if want := (launch.EngineHealth{Counts: launch.Counts{Whole: 1, Finished: 1, Failed: 95}}); s.Health() != want || len(s.died) > 0 {
			t.Errorf("got %+v, and %d deaths", s.Health(), len(s.died))
		}
	})
}

func TestAServerThatAnswersNothingIsFoundOut(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter, *http.Request, string){
		"silent":   func(_ http.ResponseWriter, r *http.Request, _ string) { <-r.Context().Done() },
		"only 500": func(w http.ResponseWriter, _ *http.Request, _ string) { w.WriteHeader(http.StatusInternalServerError) },
		"no token": func(w http.ResponseWriter, _ *http.Request, _ string) { io.WriteString(w, done) },
	} {
		for _, asked := range []bool{false, true} {
			simulate(t, func(t *testing.T, s *standIn) {
				s.answer = answer
				s.sick.Store(true)
				start := time.Now()
				if asked {
					if _, err := put(t, s.Engine, askPath, "q"); err == nil || errors.Is(err, problem.Rejected) {
						t.Errorf("%s: a question got %v", name, err)
					}
				}
				if err := <-s.died; time.Since(start) > 4*time.Minute || s.Health().FailedTests == 0 {
					t.Errorf("%s: after %v: %v", name, time.Since(start), err)
				}
				if _, err := connect(t.Context(), &launch.Model{}, 0, s.dial); err == nil {
					t.Errorf("%s: a node starts in front of it", name)
				}
			})
		}
	}
}

func TestANodeDoesNotStartOnAServerThatCachesPrompts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, cached := newStandIn(t), 0
		s.sick.Store(true)
		s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
			fmt.Fprintf(w, word("a")+ended("length")+`data: {"usage":{"prompt_tokens_details":{"cached_tokens":%d}}}`+"\n\n"+done, cached)
			cached = 16
		}
		if _, err := connect(t.Context(), &launch.Model{}, 0, s.dial); !errors.Is(err, errCached) {
			t.Error(err)
		}
	})
}

// crashBesideOthers has one question crash the server, and returns how two earlier ones ended.
func crashBesideOthers(t *testing.T, s *standIn) (overtaken, begun error) {
	s.answer = func(w http.ResponseWriter, r *http.Request, body string) {
		if strings.Contains(body, "poison") {
			s.http.Close()
		} else if strings.Contains(body, "begun") {
			send(w, word("a"))
		}
		<-r.Context().Done()
	}
	var others sync.WaitGroup
	others.Go(func() { _, overtaken = put(t, s.Engine, askPath, "overtaken") })
	synctest.Wait()
	others.Go(func() { _, begun = put(t, s.Engine, askPath, "begun") })
	synctest.Wait()
	if _, err := put(t, s.Engine, askPath, "poison"); !errors.Is(err, problem.ModelFailed) {
		t.Errorf("the cause got %v", err)
	}
	others.Wait()
	return overtaken, begun
}

func TestOnlyQuestionsThatCameAfterACrashGoOn(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		if overtaken, begun := crashBesideOthers(t, s); !errors.Is(overtaken, problem.ModelFailed) || !errors.Is(begun, problem.ModelFailed) {
			t.Errorf("an overtaken question got %v, and one that had begun %v", overtaken, begun)
		}
		if _, err := put(t, s.Engine, askPath, "late"); !errors.Is(err, problem.EngineFailed) {
			t.Errorf("a later question got %v", err)
		}
	})
}

func TestKnownIssueACrashEndsQuestionsThatHadBegunOrBeenOvertaken(t *testing.T) {
	var overtaken, begun error
	simulate(t, func(t *testing.T, s *standIn) { overtaken, begun = crashBesideOthers(t, s) })
	goOn := errors.Is(overtaken, problem.EngineFailed) && errors.Is(begun, problem.EngineFailed)
	known.Issue(t, !goOn, "an overtaken question got %v, and one that had begun %v", overtaken, begun)
}
