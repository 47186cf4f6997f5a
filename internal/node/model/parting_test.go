package model

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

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
	const parser = "--reasoning-parser=any"
	for name, c := range map[string]struct {
		server vLLMStandIn
		args   []string
		want   error
	}{
		"one mark, and a parser":       {vLLMStandIn{}, []string{parser}, errAlters},
		"several marks, and no parser": {vLLMStandIn{afterThought: severalMarks}, nil, errNoParser},
		"several marks, and a parser":  {vLLMStandIn{afterThought: severalMarks}, []string{parser}, nil},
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

// vLLM's qwen3 would drop the second mark, since one event holds both.
func TestAQuotedMarkStaysInAMergedEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, err := (&vLLMStandIn{events: word(`<think>\nHm\n</think>\n\nWrite </think> or <think>.`) + ended("stop")}).connect(t)
		if err != nil {
			t.Fatal(err)
		}
		a, err := put(t, e, chat.Path, chatOf("q", `"n":1`))
		if err != nil || !strings.Contains(a.String(), `"content":"Write </think> or <think>.","reasoning_content":"Hm"`) {
			t.Errorf("got %s, %v", a, err)
		}
	})
}
