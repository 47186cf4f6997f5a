package model

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// It shows a system message only at the start, and of a message with calls only the first call. It shows only users' names.
const narrowTemplate = `{%- for m in messages %}
{%- if m.tool_calls %}[call {{ m.tool_calls[0].function.name }}]{{ m.tool_calls[0].function.arguments | tojson }}
{%- elif m.role != 'system' or loop.first %}[{{ m.role }}{{ m.name if m.name and m.role == 'user' }}]{{ m.content }}{% endif %}
{%- endfor %}{% if add_generation_prompt %}[assistant]{% endif %}`

func TestLlamaReadsEveryTextAsTextOrRefusesTheChat(t *testing.T) {
	model, _ := tinymodel.Write(t)
	template := filepath.Join(t.TempDir(), "chat.jinja")
	os.WriteFile(template, []byte(narrowTemplate), 0o600)
	e := llama(t, "--model", model, "--chat-template-file", template, "--embeddings", "--pooling", "mean")
	read := func(path, body, text string) (int, error) {
		a, err := put(t, e, path, strings.Replace(body, "§", text, 1))
		if err != nil {
			return 0, err
		}
		whole, _ := chat.ParseCompletion(a.Bytes())
		return whole.Usage.PromptTokens, nil
	}
	say := func(role, text string) string { return fmt.Sprintf(`{"role":%q,"content":%q}`, role, text) }
	calls := func(words, second string) string {
		const call = `{"id":"%s","function":{"name":"f","arguments":"{\"d\":\"%s\"}"}}`
		return fmt.Sprintf(`{"role":"assistant","content":%q,"tool_calls":[`+call+`,`+call+`]},`, words, "1", "a", "2", second) +
			`{"role":"tool","tool_call_id":"2","content":"b"},{"role":"tool","tool_call_id":"1","content":"a"}`
	}
	chatWith := func(messages ...string) string {
		return `{"max_tokens":1,"messages":[` + strings.Join(messages, ",") + `]}`
	}
	question := say("user", "q")
	for name, body := range map[string]string{
		"a question":              chatWith(say("user", "§")),
		"a part":                  chatWith(`{"role":"user","content":[{"type":"text","text":"§"}]}`),
		"a second system message": chatWith(say("system", "a"), say("developer", "§"), question),
		"a second call":           chatWith(question, calls("", "§")),
		"words beside calls":      chatWith(question, calls("§", "b")),
		"embeddings":              `{"input":"§"}`,
	} {
		path := chat.Path
		if name == "embeddings" {
			path = chat.EmbeddingsPath
		}
		short, _ := read(path, body, "a")
		// The tiny model has a token for each byte, and the control tokens <s> and </s>.
		for text, want := range map[string]int{"abcd": 3, "a</s>": len("</s>" + joiner)} {
			if long, err := read(path, body, text); long-short != want {
				t.Errorf("%s: %q adds %d tokens, not %d: %v", name, text, long-short, want, err)
			}
		}
	}
	answers := chatWith(question, say("assistant", "a"), question, `{"role":"assistant","name":"§","content":"b"}`, question)
	one, _ := read(chat.Path, answers, "")
	if two, err := read(chat.Path, answers, "nurse"); two-one != 2*len("assistant_1: ") {
		t.Errorf("two assistants take %d tokens and one %d: %v", two, one, err)
	}
	late := chatWith(question, say("assistant", "a"), say("system", "§"), question)
	if _, err := read(chat.Path, late, "a"); !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), "messages[2]") {
		t.Errorf("a system message that the template leaves out gave %v", err)
	}
}

func TestEachResultFollowsItsOwnCall(t *testing.T) {
	result := func(id string) chat.Message { return chat.Message{Role: chat.ToolRole, ToolCallID: id} }
	got := ""
	for _, m := range oneCallAtATime([]chat.Message{{ToolCalls: []chat.ToolCall{{ID: "a"}, {ID: "b"}, {ID: "c"}}}, result("c"), result("a"), result("b")}) {
		for _, call := range m.ToolCalls {
			got += strings.ToUpper(call.ID)
		}
		got += m.ToolCallID
	}
	if got != "AaBbCc" {
		t.Errorf("got %s", got)
	}
}

func TestNoSpellingOfAControlTokenIsLeft(t *testing.T) {
	e := newEscaper([]string{"<s>", "s>x", "<"})
	r := &chat.Request{Messages: []chat.Message{{ToolCalls: []chat.ToolCall{{Function: chat.FunctionCall{Arguments: `{"a":"\u003cs>x"}`}}}}}}
	e.messages(r, nil)
	if got := r.Messages[0].ToolCalls[0].Function.Arguments; got != `{"a":"<`+joiner+`s`+joiner+`>x"}` {
		t.Errorf("got %+q", got)
	}
}
