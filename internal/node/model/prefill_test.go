package model

import (
	"errors"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestAnAnswerGoesOnFromItsGivenStart(t *testing.T) {
	const dose, rest, restOfCall = `{"type":"object","required":["dose"],"properties":{"dose":{"type":"number","maximum":9}}}`, "5}", "5}}\n</tool_call>"
	reasons := speakerOf(t, templateWith(jsonCall, ""), []string{rest, restOfCall, `{"dose":5}`})
	for _, s := range []speaker{reasons, speakerOf(t, toolTemplate, reasons.texts)} {
		for start, want := range map[string]string{`{"dose":`: rest, "{  \n\"dose\":": rest, "```json\n" + `{"dose": `: rest, "Here it is:": `{"dose":5}`,
			"```\n" + `{"dose":`: rest, `<think>Hm.</think>{"dose":`: rest, `See [1] or [a]: {"dose":`: rest} {
			for _, field := range []string{jsonMode, `"json_schema":` + dose} {
				if got, err := s.meansAfter(t, begunWith(start), field, want); err != nil || got.Text() != want {
					t.Errorf("under %s, %q went on with %q: %v", field, start, got.Text(), err)
				}
			}
		}
		for _, start := range []string{`{"dose":1`, `{"dose":"`} {
			if got, err := s.meansAfter(t, begunWith(start), `"json_schema":`+dose, rest); !errors.Is(err, problem.Rejected) {
				t.Errorf("%q went on with %q: %v", start, got.Text(), err)
			}
		}
	}
	for _, start := range []string{"No <tool_call> is needed. Take ", "I write <tool_call>"} {
		if got, err := reasons.meansAfter(t, begunWith(start), strictTool(dose), rest); err != nil || got.Text() != rest {
			t.Errorf("%q went on with %q: %v", start, got.Text(), err)
		}
	}
	got, err := reasons.meansAfter(t, begunWith("Sure.\n<tool_call>\n"+`{"name": "f", "arguments": {"dose":`), strictTool(dose), restOfCall)
	if err != nil || argumentsOf(got) != `{"dose":5}` {
		t.Errorf("a call that had begun came as %+v: %v", got, err)
	}
}

func TestABlankLastMessageMixesNoReasoningWithTheAnswer(t *testing.T) {
	const answer, reasoned = "Take 5 mg.", "Hm.\n</think>\n\nTake 5 mg."
	s := speakerOf(t, templateWith(jsonCall, `{{ '<think>\n' }}`), []string{answer, reasoned})
	for fields, text := range map[string]string{
		`"content":""`:                                                  reasoned,
		`"content":[{"type":"text","text":""}]`:                         reasoned,
		`"content":""},{"role":"assistant","content":""`:                reasoned,
		`"reasoning_content":"a","content":""`:                          reasoned,
		`"reasoning_content":"a","content":"\n"`:                        answer,
		`"reasoning_content":"a","content":[{"type":"text","text":""}]`: answer,
	} {
		if got, err := s.meansAfter(t, hello+`,{"role":"assistant",`+fields+`}`, `"n":1`, text); err != nil || got.Text() != answer {
			t.Errorf("after %s: got %q, %v", fields, got.Text(), err)
		}
	}
}

func TestAnEarlierAnswerIsNeverTakenForTheStartOfTheNext(t *testing.T) {
	s := speakerOf(t, templateWith(jsonCall, ""), []string{"50}"})
	for _, last := range []string{`""`, `""},{"role":"assistant","content":""`, `" "`} {
		if got, err := s.meansAfter(t, begunWith(`{"mg": 2`)+`,{"role":"assistant","content":`+last+`}`, jsonMode, "50}"); !errors.Is(err, problem.Rejected) {
			t.Errorf("before %s, it went on with %q: %v", last, got.Text(), err)
		}
	}
}

func TestAStartInSeveralPartsReachesTheModelAsItIsChecked(t *testing.T) {
	s := speakerOf(t, templateWith(jsonCall, ""), nil)
	var counts []int
	for _, content := range []string{`"Take 12"`, `[{"type":"text","text":"Take 1"},{"type":"text","text":"2"}]`} {
		a, err := put(t, s.Engine, chat.Path, `{"max_tokens":1,"messages":[`+hello+`,{"role":"assistant","content":`+content+`}]}`)
		if err != nil {
			t.Fatal(err)
		}
		counts = append(counts, hear(t, a.Bytes()).usage.PromptTokens)
	}
	if counts[0] != counts[1] {
		t.Errorf("the prompts have %v tokens", counts)
	}
}

func TestARequiredBareCallFollowsGivenWords(t *testing.T) {
	const start, rest = `{"name": "f", "parameters": {"a":`, "5}}"
	s := speakerOf(t, templateWith(bareCall, ""), []string{start + rest, rest})
	for given, text := range map[string]string{"Sure. ": start + rest, "Sure. " + start: rest, start: rest} {
		if got, err := s.meansAfter(t, begunWith(given), strictTool(`{"type":"object"}`)+`,"tool_choice":"required"`, text); err != nil || argumentsOf(got) != `{"a":5}` || got.Text() != "" {
			t.Errorf("%q went on with %q and %s: %v", given, got.Text(), argumentsOf(got), err)
		}
	}
}

func TestABegunCallKeepsItsMarksAndNoOtherControlToken(t *testing.T) {
	const start, rest = "No <tool_call> yet.\n<tool_call>\n" + `{"name": "f", "arguments": {"a":"</s>","b":`, "5}}\n</tool_call>"
	s := speakerOf(t, templateWith(jsonCall, ""), []string{"<tool_call>", rest})
	fields := strictTool(`{"type":"object"}`) + `,"tool_choice":"required"`
	if got, err := s.meansAfter(t, begunWith(start), fields, rest); err != nil || argumentsOf(got) != `{"a":"</s>","b":5}` {
		t.Errorf("the call came as %s: %v", argumentsOf(got), err)
	}
	r, _ := chat.Parse([]byte(`{"messages":[` + begunWith(start) + `],` + fields + `}`))
	want := strings.NewReplacer("No <", "No <"+joiner, "</s>", "<"+joiner+"/s>").Replace(start)
	if _, err := s.dialect.translate(r, 1); err != nil || wordsOf(r.Messages[len(r.Messages)-1]) != want {
		t.Errorf("the server gets %s: %v", r.Encode(), err)
	}
}

func TestAChatGoesOnAfterACallThatWasCut(t *testing.T) {
	if _, err := put(t, llamaWithTools(t), chat.Path, `{"max_tokens":1,"messages":[`+calledWith(`{"note": "taken `, "not run")+`]}`); err != nil {
		t.Error(err)
	}
}
