package model

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/go-json-experiment/json"

	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// overflows reports whether an error has each phrase that a framework looks for. LangChain for Python wants the second in a stream.
func overflows(err error) bool {
	for _, phrase := range []string{"context_length_exceeded", "exceeds the context window", "maximum context length"} {
		if !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), phrase) {
			return false
		}
	}
	return true
}

func TestLlamaAnswersWhatTheAgentsSDKSends(t *testing.T) {
	model, _ := tinymodel.Write(t)
	e := llama(t, "--model", model)
	const cold = `"temperature":0,"max_tokens":8`
	want, _ := said(t, e, chatOf("q", cold))
	// Phones of the last release pass "verbosity" on. This template has no place for an effort.
	for _, hints := range []string{`"verbosity":"low","reasoning_effort":"none"`, `"verbosity":"low","reasoning_effort":"low"`, `"tools":[],"tool_choice":"auto"`} {
		if got, err := said(t, e, chatOf("q", cold+","+hints)); err != nil || got != want {
			t.Errorf("%s gave %q, %v; want %q", hints, got, err, want)
		}
	}
}

func TestLlamaFollowsASchemaThatHasNotes(t *testing.T) {
	e := llamaWithTools(t)
	const dose = `{"type":"object","properties":{"d":{"enum":[5],"unit":"mg","ui":{"widget":"slider"}}},"required":["d"],"additionalProperties":false,"version":2}`
	for want, field := range map[string]string{
		`{"d": 5}|stop`:        leaning(`§{"}:`) + `,"response_format":{"type":"json_schema","json_schema":{"name":"a","strict":true,"schema":` + dose + `}}`,
		`tool_calls f{"d": 5}`: leaning(`§~{"}:,`) + `,"tool_choice":"required","parallel_tool_calls":false,"tools":[{"type":"function","function":{"name":"f","description":"","strict":true,"parameters":` + dose + `}}]`,
	} {
		if got, err := said(t, e, chatOf("q", field)); !strings.Contains(got, want) {
			t.Errorf("got %q, %v; want %s", got, err, want)
		}
	}
}

func TestLlamasRefusalsNameTheirCause(t *testing.T) {
	model, _ := tinymodel.Write(t)
	e, long := llama(t, "--model", model), strings.Repeat("secret ", 3000)
	for _, fields := range []string{`"stream":false`, `"stream":true`} {
		if _, err := put(t, e, chat.Path, chatOf(long, fields)); !overflows(err) {
			t.Errorf("a long chat with %s gave %v", fields, err)
		}
	}
	if _, err := put(t, e, askPath, aPhoto()); !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), "reads no photos") {
		t.Errorf("a photo gave %v", err)
	}
	embedder := llama(t, "--model", model, "--embeddings", "--pooling", "mean")
	if _, err := put(t, embedder, chat.EmbeddingsPath, `{"input":"`+long+`"}`); !overflows(err) {
		t.Errorf("a long text to embed gave %v", err)
	}
}

func TestARefusalNamesItsCauseAndQuotesNothing(t *testing.T) {
	for said, want := range map[string]string{
		`{"error":{"message":"This model's maximum context length is 8192 tokens. secret","param":"input_tokens"}}`: "context_length_exceeded",
		`{"message":"The decoder prompt (length 9) is longer than the maximum model length of 8. secret"}`:          "context_length_exceeded",
		`{"error":{"message":"secret is out of range","param":"top_k"}}`:                                            `"top_k"`,
		`{"message":"[{'type': 'x', 'loc': ('body', 'seed'), 'input': 'secret: maximum context length'}]"}`:         `"seed"`,
		`{"error":{"message":"1 validation error: {'loc': 'body.seed', 'input': 'secret'}"}}`:                       `"seed"`,
		`{"message":"At most 1 image(s) may be provided in one prompt. secret"}`:                                    `"image_url"`,
		`{"message":"\"auto\" tool choice requires --enable-auto-tool-choice and --tool-call-parser to be set"}`:    `"tools"`,
		`{"error":{"message":"cannot parse: secret, in this context","param":"secret"}}`:                            "status 400",
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) { http.Error(w, said, http.StatusBadRequest) }
			_, err := put(t, s.Engine, askPath, "q")
			if !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
				t.Errorf("%s gave %v, want %s", said, err, want)
			}
		})
	}
	simulate(t, func(t *testing.T, s *standIn) {
		s.says(`data: {"error":{"message":"The decoder prompt (length 9) is longer than the maximum model length of 8.","code":400}}` + "\n\n" + done)
		if _, err := put(t, s.Engine, askPath, "q"); !overflows(err) {
			t.Errorf("a refusal in a stream gave %v", err)
		}
	})
}

// A strictServer refuses what vLLM 0.20 does. It has a token for each letter, and its answers use all the tokens that they may.
type strictServer struct{}

const strictContext = 8192

func (strictServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		fmt.Fprintf(w, `{"data":[{"id":"m","max_model_len":%d}]}`, strictContext)
		return
	}
	var asked chat.Request
	json.UnmarshalRead(r.Body, &asked)
	if len(asked.Messages) == 0 {
		http.NotFound(w, r)
		return
	}
	prompt := len(asked.Messages[0].Content.Text)
	answer := strictContext - prompt
	if asked.MaxTokens != nil {
		answer = *asked.MaxTokens
	}
	usage := fmt.Sprintf(`data: {"choices":[],"usage":{"prompt_tokens":%d,"completion_tokens":%d}}`+"\n\n", prompt, answer)
	switch {
	case answer < 1 || prompt+answer > strictContext:
		http.Error(w, `{"error":{"message":"This model's maximum context length is 8192 tokens."}}`, http.StatusBadRequest)
	case asked.ReasoningEffort == "xhigh":
		http.Error(w, `{"error":{"message":"[{'type': 'literal_error', 'loc': ('body', 'reasoning_effort'), 'input': 'xhigh'}]"}}`, http.StatusBadRequest)
	case asked.ReasoningEffort == "none":
		http.Error(w, `{"error":{"message":"Harmony does not support reasoning_effort='none'"}}`, http.StatusBadRequest)
	case asked.ToolChoice != nil && len(asked.Tools) == 0:
		http.Error(w, "When using `tool_choice`, `tools` must be set.", http.StatusBadRequest)
	case len(asked.Tools) > 0:
		io.WriteString(w, token(`{"tool_calls":[{"index":0,"id":"a","function":{"name":"f","arguments":"{}"}}]}`)+ended("tool_calls")+usage+done)
	default:
		io.WriteString(w, word("Yes")+ended("length")+usage+done)
	}
}

func TestVLLMAnswersWhateverFitsInItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &standIn{conns: make(chan net.Conn), closed: make(chan struct{})}
		s.http.Handler = strictServer{}
		go s.http.Serve(s)
		defer s.http.Close()
		e, err := connect(t.Context(), &launch.Model{}, 0, s.dial)
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range []struct {
			prompt       int
			fields, want string
		}{
			{100, `"n":1`, `"completion_tokens":4096`}, // the node's limit still holds
			{4096, `"n":1`, `"completion_tokens":4096`},
			{4097, `"n":1`, `"completion_tokens":4095`},
			{8191, `"n":1`, `"completion_tokens":1,`},
			{5000, `"max_tokens":9`, `"completion_tokens":9,`},
			{8000, `"max_tokens":500`, `"completion_tokens":192`},
			{5000, twoTools, `"finish_reason":"length"`}, // a call that the context's end has cut
			{5000, `"reasoning_effort":"xhigh"`, `"completion_tokens":3192`},
			{100, `"reasoning_effort":"none"`, `"completion_tokens":4096`},
			{100, `"tool_choice":"auto"`, `"completion_tokens":4096`},
		} {
			if a, err := put(t, e, chat.Path, chatOf(strings.Repeat("x", c.prompt), c.fields)); !strings.Contains(a.String(), c.want) {
				t.Errorf("%d tokens and %s gave %s, %v; want %s", c.prompt, c.fields, a.String(), err, c.want)
			}
		}
		if _, err := put(t, e, chat.Path, chatOf(strings.Repeat("x", strictContext), `"n":1`)); !overflows(err) {
			t.Errorf("a prompt that leaves no room gave %v", err)
		}
	})
}
