package model

import (
	"errors"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestAnAnswerWhoseLastTokenLlamaHasCutFails(t *testing.T) {
	const call = `tool_call>{"name": "f", "arguments": {}, "id": "a"}</tool_call>`
	s := speakerOf(t, templateWith(callWithID, ""), []string{"The sign is", " <", "The sign is <", " 5 µ", "\n\n", someThought + "Yes", call})
	for _, c := range []struct {
		tokens []string
		text   string
		err    error
	}{
		{[]string{"The sign is", " <"}, "", errLostTail},
		{[]string{"The sign is <"}, "", errLostTail},
		{[]string{"The sign is", " <", " 5 µ"}, "The sign is < 5 µ", nil},
		{[]string{"The sign is", " <", "\n\n"}, "The sign is <\n\n", nil},
		{[]string{someThought + "Yes"}, "Yes", nil},
		{[]string{"The sign is", " <", call}, "The sign is ", nil},
	} {
		for _, stop := range []string{"", `,"stop":"END"`} {
			if got, err := s.says(t, strictTool("{}")+stop, c.tokens...); !errors.Is(err, c.err) || got.Text() != c.text {
				t.Errorf("%q%s came as %q: %v", c.tokens, stop, got.Text(), err)
			}
		}
	}
	if a, err := put(t, s.Engine, chat.Path, chatOf("q", strictTool("{}")+`,"max_tokens":3,"seed":1`)); err != nil || strings.Contains(a.String(), "prob") {
		t.Errorf("an app that asked for no probabilities got %s: %v", a.Bytes(), err)
	}
	if got, err := s.meansAfter(t, begunWith("The sign is <"), strictTool("{}"), " 5 µ"); !errors.Is(err, problem.Rejected) {
		t.Errorf("after the start of a mark, the rest came as %q: %v", got.Text(), err)
	}
	for _, start := range []string{"A good LDL is <100", `{"levels": [70,`, `["`, "正常值<5，请继续"} {
		if got, err := s.meansAfter(t, begunWith(start), strictTool("{}"), " 5 µ"); err != nil || got.Text() != " 5 µ" {
			t.Errorf("after %s, the rest came as %q: %v", start, got.Text(), err)
		}
	}
}

func TestAClosingMarkThatBeginsWithinATokenIsNoLoss(t *testing.T) {
	tokens := []string{"<response>", "Yes", ".</", "response>"}
	s := speakerOf(t, wrapping(templateWith(callWithID, "")), tokens, wrappingHabit...)
	if got, err := s.says(t, strictTool("{}"), tokens...); err != nil || got.Text() != "Yes." {
		t.Errorf("it came as %q: %v", got.Text(), err)
	}
}
