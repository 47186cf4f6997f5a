package model

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A vLLMStandIn renders chats as Qwen 3's template does, with a token for each byte. Package e2e runs the real server.
type vLLMStandIn struct {
	// callForm is how its template writes a call's name and arguments.
	callForm string
	// dropsCalls is the way of a parser that takes calls out of the text. alwaysReasons is that of a parser which knows no switch for reasoning.
	dropsCalls, alwaysReasons bool
	// offByDefault says that the model reasons only under an effort.
	offByDefault bool
	// afterThought, if set, is what the template writes in place of </think>.
	afterThought string
	// events are its answer to the question "q", and asked is that question's latest request.
	events string
	asked  map[string]json.RawMessage
	paths  []string // of all requests
}

const qwensCall = "<tool_call>\n" + `{"name": "%s", "arguments": %s}` + "\n</tool_call>"

func (v *vLLMStandIn) connect(t *testing.T, args ...string) (*Engine, error) {
	s, config := newStandIn(t), vLLMWith(t, oddTokenizer)
	s.owner, s.answer, config.Args = "vllm", v.serve, append(config.Args, args...)
	s.sick.Store(true)
	return connect(t.Context(), config, 0, s.dial)
}

func (v *vLLMStandIn) render(r *chat.Request, end promptEnding) (prompt string) {
	for _, tool := range r.Tools {
		prompt += "<|tool|>" + string(tool.Function.Name)
	}
	for _, m := range r.Messages {
		if prompt += "<|" + m.Role + "|>"; m.ReasoningContent != "" {
			prompt += "<think>\n" + m.ReasoningContent + cmp.Or(v.afterThought, "\n</think>\n\n")
		}
		prompt += wordsOf(m)
		for _, call := range m.ToolCalls {
			prompt += fmt.Sprintf(cmp.Or(v.callForm, qwensCall), call.Function.Name, call.Function.Arguments)
		}
		prompt += "<|end|>"
	}
	switch {
	case end.Continues:
		return strings.TrimSuffix(prompt, "<|end|>")
	case end.Begins == nil && v.offByDefault && r.ReasoningEffort == "":
		return prompt + "<|assistant|><think>\n\n</think>\n\n"
	case end.Begins == nil:
		return prompt + "<|assistant|>"
	default:
		return prompt
	}
}

var literalGrammar = regexp.MustCompile(`root ::= ("[^"]*")\n#`)

func (v *vLLMStandIn) serve(w http.ResponseWriter, r *http.Request, body string) {
	var in struct {
		chat.Request
		promptEnding
		Prompt  string `json:"prompt"`
		Outputs struct {
			Grammar string `json:"grammar"`
			Tag     string `json:"structural_tag"`
		} `json:"structured_outputs"`
	}
	chat.Decode([]byte(body), &in)
	v.paths = append(v.paths, r.URL.Path)
	if len(in.Messages) > 0 {
		in.Prompt = v.render(&in.Request, in.promptEnding)
	}
	var tag struct{ Format struct{ Grammar string } }
	json.Unmarshal([]byte(in.Outputs.Tag), &tag)
	sample := literalGrammar.FindStringSubmatch(in.Outputs.Grammar + tag.Format.Grammar)
	switch {
	case servesPrompts(w, r.URL.Path, body, v.render):
	case r.URL.Path != chat.Path:
		http.NotFound(w, r)
	case wordsOf(in.Messages[0]) == "q":
		v.asked = nil
		json.Unmarshal([]byte(body), &v.asked)
		io.WriteString(w, v.events)
	case sample == nil || v.dropsCalls && len(in.Tools) > 0:
		io.WriteString(w, counted(len(in.Prompt), 0))
	case v.alwaysReasons && in.Continues:
		io.WriteString(w, token(`{"reasoning":"Hm"}`)+ended("stop")+done)
	default:
		text, _ := strconv.Unquote(sample[1])
		io.WriteString(w, token(`{"content":`+quoted(text)+`}`)+ended("stop")+done)
	}
}

// severalMarks end reasoning in a way that the node leaves to vLLM's parser.
const severalMarks = "<|end|><|assistant|><|final|>\n\n"

// withVLLM runs a test on a simulated clock, with a release that has vLLM part the reasoning.
func withVLLM(t *testing.T, v *vLLMStandIn, test func(*testing.T, *Engine)) {
	v.afterThought = severalMarks
	synctest.Test(t, func(t *testing.T) {
		e, err := v.connect(t, "--reasoning-parser=any")
		if err != nil {
			t.Fatal(err)
		}
		test(t, e)
	})
}

const toolOfDose = `"tools":[{"type":"function","function":{"name":"order","strict":true,"parameters":{"properties":{"dose":{"type":"number","minimum":0}}}}}]`

func TestVLLMCompilesOnlyTheNodesGrammarAndKnowsItAgainOnlyInItsOwnChat(t *testing.T) {
	for _, field := range []string{
		`"json_schema":{"properties":{"a":{}},"patternProperties":{"^x":{}}}`, `"response_format":{"type":"json_object"}`,
		`"structured_outputs":{"choice":["a\"b","né"]}`, `"structured_outputs":{"regex":"a|b"}`, `"grammar":"root ::= \"a\""`,
		`"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":{"$comment":"mine","enum":["b","a"]}}}`, `"structured_outputs":{"json":{"const":5e-05}}`,
		toolOfDose, toolOfDose + `,"tool_choice":"required"`, toolOfDose + `,"parallel_tool_calls":false`,
	} {
		v := &vLLMStandIn{events: word("a") + ended("stop")}
		withVLLM(t, v, func(t *testing.T, e *Engine) {
			e.salted = true // as with the cache on
			var texts []string
			for _, number := range []int{1, 1, 2, 0, 0} { // Chat 0 is no chat.
				_ = e.Answer(t.Context(), &node.Question{Method: "POST", Path: chat.Path, Body: []byte(chatOf("q", field)), Chat: secretOf(number)}, new(recorded))
				texts = append(texts, string(v.asked["structured_outputs"]))
			}
			if texts[0] != texts[1] || len(slices.Compact(slices.Sorted(slices.Values(texts)))) != 4 || !strings.Contains(texts[0], "root ::= ") {
				t.Errorf("%s became %.200q", field, texts)
			}
			if v.asked["response_format"] != nil || v.asked["grammar"] != nil || v.asked["tools"] != nil && string(v.asked["tool_choice"]) != `"none"` {
				t.Errorf("for %s, vLLM would make a grammar of its own: %s", field, v.asked)
			}
		})
	}
}

func TestTheNodeReadsVLLMsCallsAndAppliesItsStops(t *testing.T) {
	thought := token(`{"reasoning":"Well.\n"}`) + word(`\n\n`)
	call := word(`<tool_call>\n{\"name\": \"order\", \"arguments\": {\"dose\": 0.0000005}}\n</tool_call>`)
	for _, c := range []struct{ fields, events, text, arguments string }{
		{toolOfDose + `,"tool_choice":"required"`, thought + call + word(`\n`) + call, "", `{"dose":0.0000005}{"dose":0.0000005}`},
		{`"stop":["\n","a:","b:","c:","."]`, thought + word("Take two") + word(". Or"), "Take two", ""},
		{`"structured_outputs":{"regex":"\\n+a"}`, thought + word("a"), "\n\na", ""},
	} {
		v := &vLLMStandIn{events: c.events + ended("stop")}
		withVLLM(t, v, func(t *testing.T, e *Engine) {
			a, err := put(t, e, chat.Path, chatOf("q", c.fields))
			if err != nil {
				t.Fatalf("%s gave %v", c.fields, err)
			}
			whole, _ := chat.ParseCompletion(a.Bytes())
			if got := output(whole); got.Text() != c.text || withoutSpace(argumentsOf(got)) != c.arguments || got.Thought() != "Well.\n" || v.asked["stop"] != nil {
				t.Errorf("%s gave %s", c.fields, a)
			}
		})
	}
}

func TestWithNoParserForItTheNodePartsVLLMsReasoning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &vLLMStandIn{events: word(`<think>\nWell.\n</think>\n\n`) + word("{}") + ended("stop")}
		e, err := v.connect(t)
		if err != nil {
			t.Fatal(err)
		}
		a, err := put(t, e, chat.Path, chatOf("q", jsonMode))
		if err != nil || !strings.Contains(a.String(), `"content":"{}","reasoning_content":"Well."`) || !strings.Contains(string(v.asked["structured_outputs"]), "think") {
			t.Errorf("got %s, %v, under %s", a, err, v.asked["structured_outputs"])
		}
		if a, err = put(t, e, chat.Path, chatOf("q", `"stop":"."`)); err != nil || !strings.Contains(a.String(), `"content":"{}"`) {
			t.Errorf("a stop that the reasoning holds gave %s, %v", a, err)
		}
	})
}

func beginning(start, fields string) string {
	return `{"messages":[{"role":"user","content":"q"},{"role":"assistant",` + start + `}],` + fields + `}`
}

func TestVLLMGoesOnFromTheStartOfAnAnswer(t *testing.T) {
	v := &vLLMStandIn{events: word(`5}`) + ended("stop")}
	withVLLM(t, v, func(t *testing.T, e *Engine) {
		a, err := put(t, e, chat.Path, beginning(`"content":"{\"dose\":"`, jsonMode))
		if err != nil || !strings.Contains(a.String(), `"5}"`) || string(v.asked["continue_final_message"]) != "true" || string(v.asked["add_generation_prompt"]) != "false" {
			t.Errorf("got %s, %v, for %s", a, err, v.asked)
		}
	})
}

func TestWhatVLLMCannotDoRightIsRejected(t *testing.T) {
	for name, c := range map[string]struct {
		server        vLLMStandIn
		request, want string
	}{
		"tools and a schema":      {request: chatOf("q", toolOfDose+","+jsonMode), want: `cannot call "tools" in an answer that has a schema`},
		"calls of another form":   {vLLMStandIn{callForm: "<call>%s(%q)"}, chatOf("q", toolOfDose), "cannot read calls"},
		"calls that are dropped":  {vLLMStandIn{dropsCalls: true}, chatOf("q", toolOfDose), "cannot read calls"},
		"a start of reasoning":    {request: beginning(`"content":"","reasoning":"Hm"`, `"n":1`), want: "only if that has words"},
		"a start that is unheard": {vLLMStandIn{alwaysReasons: true}, beginning(`"content":"1, 2,"`, `"n":1`), "cannot go on"},
		"a refusal in the stream": {vLLMStandIn{events: `data: {"error":{"message":"secret","param":"top_p","code":400}}` + "\n\n"}, chatOf("q", `"n":1`), `"top_p"`},
	} {
		withVLLM(t, &c.server, func(t *testing.T, e *Engine) {
			if _, err := put(t, e, chat.Path, c.request); !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%s gave %v", name, err)
			}
		})
	}
}

func TestANodeDoesNotStartOnAVLLMWhoseParserWouldDropCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := new(vLLMStandIn).connect(t, "--tool-call-parser", "qwen3_coder"); !errors.Is(err, errToolParser) {
			t.Error(err)
		}
	})
}
