package model

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

const someThought = "<think>\nHm.\n</think>\n\n"

// wrapping makes a template put marks around each answer, and wrappingHabit makes the model do so.
func wrapping(template string) string {
	return strings.Replace(template, "m.content or ''", "'<response>' + m.content + '</response>' if m.role == 'assistant' and m.content else (m.content or '')", 1)
}

var wrappingHabit = []string{"--grammar", `root ::= "<response>" [a-z]{60} "</response>"`}

func TestATemplateThatWrapsItsAnswersTakesASchema(t *testing.T) {
	const value, rest = `{"mg": 5}`, "5}"
	for _, format := range []string{"deepseek", "none"} {
		s := speakerOf(t, wrapping(templateWith(jsonCall, "")), []string{value, someThought + value, rest}, append(wrappingHabit, "--reasoning-format", format)...)
		for _, c := range []struct{ messages, fields, text, thought string }{
			{hello, jsonMode, value, ""},
			{hello, `"json_schema":{"required":["mg"]}`, someThought + value, "Hm."},
			{hello, `"structured_outputs":{"choice":["5}"]}`, rest, ""},
			{begunWith(`{"mg": `), jsonMode, rest, ""},
		} {
			got, err := s.meansAfter(t, c.messages, c.fields, c.text)
			if err != nil || got.Text() != strings.TrimPrefix(c.text, someThought) || got.Thought() != c.thought {
				t.Errorf("with %s and the format %s, %q came as %q after %q: %v", c.fields, format, c.text, got.Text(), got.Thought(), err)
			}
		}
		a, err := put(t, s.Engine, chat.Path, chatOf("q", `"max_tokens":30`))
		if err != nil || strings.Contains(hear(t, a.Bytes()).text, "<") {
			t.Errorf("with the format %s, free words came as %s: %v", format, a.Bytes(), err)
		}
	}
}

func TestTheNodePartsReasoningThatItsServerWouldLeaveInTheText(t *testing.T) {
	const value, call = `{"mg":5}`, `{"name": "f", "parameters": {"mg":5}}`
	s := speakerOf(t, templateWith(bareCall, ""), []string{someThought + value, someThought + call}, "--reasoning-format", "none")
	for fields, answer := range map[string]string{jsonMode: value, strictTool(`{"type":"object"}`) + `,"tool_choice":"required"`: call} {
		if got, err := s.means(t, fields, someThought+answer); err != nil || got.Text()+argumentsOf(got) != value || got.Thought() != "Hm." {
			t.Errorf("with %s: got %q and %s after %q: %v", fields, got.Text(), argumentsOf(got), got.Thought(), err)
		}
	}
	if got, err := s.means(t, `"n":1`, someThought+value); err != nil || got.Text() != value || got.Thought() != "Hm." {
		t.Errorf("with no grammar: got %q after %q: %v", got.Text(), got.Thought(), err)
	}
}

func TestAModelReasonsUnderASchemaThoughSeveralMarksEndItsReasoning(t *testing.T) {
	const value, thought = `{"mg":5}`, "<|channel|>analysis<|message|>Hm.<|end|><|start|>assistant<|channel|>final<|message|>"
	// These are gpt-oss's marks.
	const template = `{%- for m in messages %}
{%- if m.thinking %}{{ '<|start|>assistant<|channel|>analysis<|message|>' + m.thinking + '<|end|>' }}{% endif %}
{{- '<|start|>' + m.role + ('<|channel|>final' if m.role == 'assistant' else '') + '<|message|>' + (m.content or '') + '<|end|>' }}
{%- endfor %}{% if add_generation_prompt %}{{ '<|start|>assistant' }}{% endif %}`
	s := speakerOf(t, template, []string{thought + value}, "--grammar", `root ::= "<|channel|>final<|message|>" [a-z]{60}`)
	if got, err := s.means(t, jsonMode, thought+value); err != nil || got.Thought() != "Hm." || got.Text() != value {
		t.Errorf("got %q after %q: %v", got.Text(), got.Thought(), err)
	}
}
