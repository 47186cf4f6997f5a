package model

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestReasoningThatAnEffortTurnsOnIsPartedFromTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, err := (&vLLMStandIn{offByDefault: true, events: word(`<think>\nWell.\n</think>\n\n`) + word("Two.") + ended("stop")}).connect(t)
		if err != nil {
			t.Fatal(err)
		}
		a, err := put(t, e, chat.Path, chatOf("q", `"reasoning_effort":"high"`))
		if err != nil || !strings.Contains(a.String(), `"content":"Two.","reasoning_content":"Well."`) {
			t.Errorf("got %s, %v", a, err)
		}
	})
}

func TestANodeStartsOnVLLMOnlyIfReasoningIsPartedAndTheAnswerKept(t *testing.T) {
	const parser, channels = "--reasoning-parser=any", "<|end|><|assistant|><|final|>"
	for name, c := range map[string]struct {
		server vLLMStandIn
		args   []string
		want   error
	}{
		"a parser that drops a quoted mark": {vLLMStandIn{dropsMarks: true}, []string{parser}, errAlters},
		"several marks, and no parser":      {vLLMStandIn{afterThought: channels}, nil, errNoParser},
		"several marks, and a parser":       {vLLMStandIn{afterThought: channels}, []string{parser}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			if _, err := c.server.connect(t, c.args...); !errors.Is(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	for prompt, opens := range map[string]bool{"<｜Assistant｜><think>\n": true, "[THINK]": true, "<think>\n\n</think>\n\n": false, "<|im_start|>assistant\n": false} {
		if opensReasoning.MatchString(prompt) != opens {
			t.Errorf("%q opens reasoning: %t", prompt, !opens)
		}
	}
}

func TestANodeDoesNotStartOnLlamaIfReasoningWouldPassForTheAnswer(t *testing.T) {
	// As with Muse Glimmer, reasoning is a message to the model itself.
	const template = `{%- for m in messages %}
{%- if m.reasoning_content %}{{ '<|start|>assistant to=self<|message|>' + m.reasoning_content + '<|eom|>' }}{% endif %}
{{- '<|start|>' + m.role + (' to=user' if m.role == 'assistant' else '') + '<|message|>' + (m.content or '') + '<|eot|>' }}
{%- endfor %}{% if add_generation_prompt %}{{ '<|start|>assistant' }}{% endif %}`
	model, _ := tinymodel.Write(t)
	file := filepath.Join(t.TempDir(), "chat.jinja")
	os.WriteFile(file, []byte(template), 0o600)
	if _, _, err := startLlama(t, launch.Cache{}, "--model", model, "--chat-template-file", file); !errors.Is(err, errUnparted) {
		t.Error(err)
	}
}

// A parser such as qwen3 passes the node's sample, and does this when one event holds both the end of the reasoning and a quoted mark.
func TestKnownIssueAParserDropsAQuotedMarkFromAMergedEvent(t *testing.T) {
	tokens := []writtenToken{{"Hm", "Hm", ""}, {"</think>", "", ""}, {"Write ", "", "Write "}, {"</think>", "", ""}, {".", "", "."}}
	known.Simulate(t, func(t *testing.T) {
		e, err := (&vLLMStandIn{events: mergedEvents(tokens, func() int { return len(tokens) })}).connect(t, "--reasoning-parser=qwen3")
		if err != nil {
			t.Fatal(err)
		}
		a, err := put(t, e, chat.Path, chatOf("q", `"n":1`))
		known.Issue(t, err == nil && strings.Contains(a.String(), `"content":"Write ."`), "got %.200s, %v", a, err)
	})
}
