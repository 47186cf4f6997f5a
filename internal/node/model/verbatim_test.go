package model

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/chat/gather"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A hearing is all that an app makes of an answer.
type hearing struct {
	thought, text, arguments, reason string
	tokens                           []scoredToken
	usage                            chat.Usage
}

type scoredToken struct {
	ID      int
	Logprob float64
}

// hear reads a whole answer, or a stream.
func hear(t *testing.T, answer []byte) (h hearing) {
	var all gather.Answer
	for i, event := range bytes.Split(bytes.TrimSuffix(answer, []byte("\n\n"+done)), []byte("\n\n")) {
		data, streamed := bytes.CutPrefix(event, []byte("data: "))
		c, err := chat.ParseCompletion(data)
		if err != nil || streamed && i == 0 && len(logprobsIn(c)) > 0 {
			t.Fatalf("event %d is %s, %v", i, event, err)
		}
		if h.reason += finishReason(c); c.Usage != nil {
			h.usage = *c.Usage
		}
		for _, choice := range c.Choices {
			all.Add(choice)
		}
	}
	whole := all.Choice()
	h.thought, h.text, h.arguments = whole.Message.Thought(), whole.Message.Text(), argumentsOf(*whole.Message)
	if whole.Logprobs != nil {
		json.Unmarshal(chat.Encode(whole.Logprobs.Content, 0), &h.tokens)
	}
	return h
}

func TestAnAnswerIsWhatLlamasModelWrote(t *testing.T) {
	const call = "<tool_call>\n" + `{"name": "f", "arguments": {"mg":`
	tools := strictTool(`{"type":"object","properties":{"mg":{"type":"number"}},"additionalProperties":false}`)
	type speech struct {
		tokens                           []string
		fields                           string
		thought, text, arguments, reason string
		// scored is how many tokens have a share in the answer, and used how many the model has written by its end.
		scored, used int
	}
	for template, speeches := range map[string][]speech{
		templateWith(jsonCall, ""): {
			{[]string{"Take vitamin ", "E"}, `"stop":["END"],"max_tokens":2`, "", "Take vitamin E", "", "length", 2, 2},
			{[]string{"Take vitamin ", "E"}, `"stop":["END"]`, "", "Take vitamin E", "", "stop", 2, 3},
			{[]string{"Eat ", "N", "O", "W!"}, `"stop":["NOT"]`, "", "Eat NOW!", "", "stop", 4, 5},
			{[]string{"Eat ", "N", "O", "W!"}, `"stop":["OW","NOW"]`, "", "Eat ", "", "stop", 1, 4},
			{[]string{"Eat ", "N", "O", "W!"}, `"stop":"!","max_tokens":4`, "", "Eat NOW", "", "stop", 4, 4},
			{[]string{"<th"}, `"n":1`, "", "<th", "", "stop", 1, 2},
			{[]string{"<th"}, `"structured_outputs":{"choice":["<th","x"]}`, "", "<th", "", "stop", 1, 2},
			{[]string{"Eat ", "\t\t"}, `"top_logprobs":0`, "", "Eat \t\t", "", "stop", 2, 3},
			{[]string{"The sign is ", "<to"}, tools, "", "The sign is <to", "", "stop", 2, 3},
			{[]string{call, "50", "}}\n</tool_call>"}, tools + `,"stop":"500"`, "", "", `{"mg":50}`, "tool_calls", 3, 4},
			{[]string{"<think>", "\nHm.", "\n</", "think>\n", "\n  Yes"}, `"n":1`, "Hm.", "  Yes", "", "stop", 5, 6},
			{[]string{"<think>", "\nHm.", "\n</think>\n\n", "Yes", "\nNo"}, `"stop":["\n","Hm"]`, "Hm.", "Yes", "", "stop", 4, 5},
			{[]string{"<think>", "\nHm.", "\n</"}, `"max_tokens":3`, "Hm.\n</", "", "", "length", 3, 3},
			{[]string{"Eat ", "<think>", "\nHm.", "</think>"}, `"n":1`, "", "Eat <think>\nHm.</think>", "", "stop", 4, 5},
		},
		templateWith(jsonCall, `{{ '<think>\n' }}{{ '\n</think>\n\n' if enable_thinking is false }}`): {
			{[]string{"Hm.", "\n</think>", "\n\n", "Yes"}, `"chat_template_kwargs":{"enable_thinking":true}`, "Hm.", "Yes", "", "stop", 4, 5},
			{[]string{"Hm.", "Yes"}, `"chat_template_kwargs":{"enable_thinking":false}`, "", "Hm.Yes", "", "stop", 2, 3},
		},
	} {
		var texts []string
		for _, c := range speeches {
			texts = append(texts, c.tokens...)
		}
		s := speakerOf(t, template, slices.DeleteFunc(texts, func(text string) bool { return len(text) == 1 }))
		for _, c := range speeches {
			// Each token is wanted less than the one before, and not at all once it has been said.
			const end, firstLetter, firstText = 2, 260 - '!', 260 + '~' - ' '
			bias := map[int]int{end: 60}
			for i, token := range c.tokens {
				id := firstText + slices.Index(s.texts, token)
				if len(token) == 1 {
					id = firstLetter + int(token[0])
				}
				bias[id] = 100 - 8*i
			}
			sampling := fmt.Sprintf(`"temperature":0,"repeat_penalty":10,"logprobs":true,"logit_bias":%s,`, chat.Encode(bias, 0))
			// Only with no stop, no tool and no stream does the server itself give each token's probability.
			var direct jsontext.Value
			if err := s.server.fetch(t.Context(), chat.Path, []byte(chatOf("q", sampling+`"cache_prompt":false,`+c.fields+`,"stop":[],"top_logprobs":1,"tool_choice":"none"`)), &direct); err != nil {
				t.Fatal(err)
			}
			want := hear(t, direct)
			want.thought, want.text, want.arguments, want.reason, want.tokens = c.thought, c.text, c.arguments, c.reason, want.tokens[:c.scored]
			want.usage.CompletionTokens, want.usage.TotalTokens = c.used, want.usage.PromptTokens+c.used
			for _, stream := range []string{"", `"stream":true,"stream_options":{"include_usage":true},`} {
				if a, err := put(t, s.Engine, chat.Path, chatOf("q", stream+sampling+c.fields)); err != nil {
					t.Errorf("%q with %s%s: %v", c.tokens, stream, c.fields, err)
				} else if got := hear(t, a.Bytes()); fmt.Sprintf("%#v", got) != fmt.Sprintf("%#v", want) {
					t.Errorf("%q with %s%s:\n got %#v\nwant %#v", c.tokens, stream, c.fields, got, want)
				}
			}
		}
	}
}

func TestAnAnswerKeepsItsFirstIndentation(t *testing.T) {
	const text = "    return x"
	template := templateWith(jsonCall, `{{ '<think>\n\n</think>\n\n' if enable_thinking is false }}`)
	for _, format := range []string{"deepseek", "none"} {
		s := speakerOf(t, template, []string{text}, "--reasoning-format", format)
		for _, fields := range []string{`"n":1`, `"reasoning_effort":"none"`, strictTool("{}")} {
			for _, messages := range []string{hello, begunWith("def f(x):")} {
				if got, err := s.meansAfter(t, messages, fields, text); err != nil || got.Text() != text {
					t.Errorf("after %s, with %s and the format %s: got %q, %v", messages, fields, format, got.Text(), err)
				}
			}
		}
	}
}

func TestWhiteSpaceThatEndsAMarkIsNoPartOfTheAnswer(t *testing.T) {
	const text = "\n\n  Yes"
	if got, err := speakerOf(t, templateWith(jsonCall, `{{ '<think></think>' if enable_thinking is false }}`), []string{text}).means(t, `"reasoning_effort":"none"`, text); got.Text() != "  Yes" {
		t.Errorf("got %q, %v", got.Text(), err)
	}
}

func TestARenderedChatIsAnsweredAsTheChatIs(t *testing.T) {
	_, projector := tinymodel.Write(t)
	template := templateWith(jsonCall, `{{ '<think>\n' }}{{ '\n</think>\n\n' if enable_thinking is false }}`)
	s := speakerOf(t, template, []string{"<think>", "</think>"}, "--mmproj", projector, "--reasoning-budget", "3")
	const fields = `"temperature":0,"max_tokens":8,"logprobs":true,"logit_bias":{"324":100}` // The bias is for "a".
	v := s.dialect.llama.verbatim
	for _, body := range []string{chatOf("q", fields), withPhoto([]byte(aPhoto()), fields), chatOf("q", fields+`,"reasoning_effort":"none"`)} {
		var heard [2]hearing
		for i, way := range []*verbatim{nil, v} {
			s.dialect.llama.verbatim = way
			a, err := put(t, s.Engine, chat.Path, body)
			if err != nil || v == nil {
				t.Fatal("the node does not know the marks, or: ", err)
			}
			heard[i] = hear(t, a.Bytes())
			heard[i].tokens = heard[i].tokens[:1] // The chat endpoint leaves out the marks'.
		}
		if want, got := fmt.Sprintf("%+v", heard[0]), fmt.Sprintf("%+v", heard[1]); got != want || heard[0].text == "" {
			t.Errorf("%.200s:\n got %s\nwant %s", body, got, want)
		}
	}
	if _, err := put(t, s.Engine, askPath, strings.Repeat("word ", 5000)); !errors.Is(err, problem.Rejected) {
		t.Errorf("more than the context gave %v", err)
	}
}

// vLLM holds text back while the request has a stop string, and sends each token's probability at once.
func TestTokensThatBringNoTextKeepTheirProbabilities(t *testing.T) {
	scored := func(id int, text, reason string) string {
		return fmt.Sprintf(`data: {"choices":[{"delta":{"content":%q},"logprobs":{"content":[{"id":%d,"logprob":-0.5}]},"finish_reason":%s}]}`+"\n\n", text, id, reason)
	}
	simulate(t, func(t *testing.T, s *standIn) {
		s.says(scored(1, "", "null") + scored(2, "No", "null") + scored(3, "", "null") + scored(4, ".", "null") + scored(5, "", `"stop"`) + done)
		for _, stream := range []string{"false", "true"} {
			a, err := put(t, s.Engine, chat.Path, chatOf("q", `"logprobs":true,"stop":"\nUser:","stream":`+stream))
			if err != nil {
				t.Fatal(err)
			}
			if got := hear(t, a.Bytes()); got.text != "No." || fmt.Sprint(got.tokens) != "[{1 -0.5} {2 -0.5} {3 -0.5} {4 -0.5} {5 -0.5}]" {
				t.Errorf("with a stream %s: got %+v", stream, got)
			}
		}
	})
}

func TestStopsAndReasoningDoNotDependOnWhereTokensEnd(t *testing.T) {
	marks := &thoughtMarks{before: "assistant\n<think>\n", opener: "<think>", after: "\n</think>\n\n"}
	pieces := []string{"<think>", "</think>", "\n", " ", "<", "</", "é", "E", "N", "D"}
	read := func(stop string, tokens []string) string {
		stops, thoughts := stopper{stops: []string{stop}}, marks.reader("assistant\n")
		var all gather.Answer
		for i, stopped := 0, false; i < len(tokens) && !stopped; i++ {
			event := &chat.Completion{Choices: []chat.Choice{{Delta: &chat.Output{Content: &tokens[i]}}}}
			if i == len(tokens)-1 {
				event.Choices[0].FinishReason = new("length")
			}
			thoughts.rewrite(event)
			stopped = stops.rewrite(event)
			all.Add(event.Choices[0])
		}
		return all.Choice().Message.Thought() + "|" + all.Choice().Message.Text()
	}
	for seed := range uint64(20_000) {
		dice := rand.New(rand.NewPCG(seed, 14))
		some := func(most int) (text string) {
			for range 1 + dice.IntN(most) {
				text += pieces[dice.IntN(len(pieces))]
			}
			return text
		}
		text, stop := strings.Repeat("<think>", dice.IntN(2))+some(12), some(3)
		thought, answer, _ := strings.Cut(read("\x00", []string{text}), "|")
		if !strings.HasPrefix(strings.TrimSpace(text), "<think>") {
			thought, answer = "", text
		}
		kept, _, _ := strings.Cut(answer, stop)
		want := thought + "|" + kept
		if got := read(stop, strings.Split(text, "")); got != want {
			t.Fatalf("seed %d: %q up to %q gave %q, want %q", seed, text, stop, got, want)
		}
	}
}

// llama.cpp aborts if a grammar forbids the mark with which it ends reasoning that is over the budget.
func TestANodeStartsUnderASmallBudgetForReasoning(t *testing.T) {
	for _, budget := range []string{"0", "3"} {
		s := speakerOf(t, templateWith(jsonCall, `{{ '<think>\n' }}`), []string{"<think>", "</think>", "{}"}, "--reasoning-budget", budget)
		if s.dialect.llama.verbatim == nil || s.dialect.llama.thoughts == nil || s.dialect.llama.calls == nil {
			t.Errorf("with a budget of %s, the node has learned %+v", budget, s.dialect.llama)
		}
	}
}

func TestAMarkThatIsAControlTokenPartsReasoningFromTheAnswer(t *testing.T) {
	s := speakerOf(t, strings.ReplaceAll(templateWith(jsonCall, `{{ '<think>\n' }}`), "</think>", "<unk>"), nil)
	// The biases are for "Z", the mark, "Y" and the end.
	a, err := put(t, s.Engine, chat.Path, chatOf("q", `"temperature":0,"repeat_penalty":10,"logit_bias":{"317":100,"0":90,"316":80,"2":60}`))
	if err != nil || s.dialect.llama.verbatim == nil {
		t.Fatal("the node does not know the marks, or: ", err)
	}
	if got := hear(t, a.Bytes()); got.thought != "Z" || got.text != "Y" {
		t.Errorf("got %+v", got)
	}
}

// The server counts reasoning by its marks' own tokens, and a grammar by their letters.
func TestAMarkInOtherTokensEndsNoLlamaThatHasABudget(t *testing.T) {
	texts := map[string]string{jsonMode: ".</think>\n\n{", strictTool("{}") + `,"tool_choice":"required"`: ".</think>\n\n<tool_call>{"}
	s := speakerOf(t, templateWith(jsonCall, `{{ '<think>\n' }}`), slices.AppendSeq([]string{"<think>", "</think>"}, maps.Values(texts)), "--reasoning-budget", "3")
	for fields, text := range texts {
		if _, err := s.means(t, fields, text); errors.Is(err, problem.ModelFailed) || errors.Is(err, problem.EngineFailed) {
			t.Fatalf("with %s: %v", fields, err)
		}
	}
}
