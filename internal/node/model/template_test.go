package model

import (
	"context"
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
	t.Run("llama.cpp", func(t *testing.T) { readsEveryTextAsText(t, e) })
	t.Run("vLLM", func(t *testing.T) { readsEveryTextAsText(t, asVLLM(t, e)) })
}

func TestOnlyPlainChatsThatTheTemplateShowsWholeNeedNoOutline(t *testing.T) {
	model, _ := tinymodel.Write(t)
	lastSix := filepath.Join(t.TempDir(), "chat.jinja")
	os.WriteFile(lastSix, []byte(`{%- for m in messages[-6:] %}[{{ m.role }}]{{ m.content }}{% endfor %}`), 0o600)
	e := llama(t, "--model", model, "--chat-template-file", lastSix)
	unasked, cancel := context.WithCancel(t.Context())
	cancel()
	for words, want := range map[string][2]error{
		"sa ub":                {nil, nil},
		"ua ab uc ad ue":       {nil, nil},
		"sa ub ac ud ae uf":    {nil, nil},
		"sa ub uc":             {nil, context.Canceled},
		"ua ab uc ad ue af ug": {problem.Rejected, context.Canceled},
	} {
		// The second try shows whether the server is asked, and that a user's outline was not remembered.
		for i, ctx := range []context.Context{t.Context(), unasked} {
			if err := e.dialect.template.fit(ctx, &chat.Request{Model: e.name(""), Messages: chatOfWords(words)}); !errors.Is(err, want[i]) {
				t.Errorf("try %d of %q gave %v, want %v", i, words, err, want[i])
			}
		}
	}
}

func TestLlamaIsOfferedNoToolsUnlessTheNodeReadsTheirCalls(t *testing.T) {
	tools := `"max_tokens":1,"tools":[{"type":"function","function":{"name":"f"}}]`
	for _, template := range []string{
		templateWith("", ""),
		templateWith(`{{ raise_exception("no calls") }}`, ""),
		// The server knows LFM2's and LFM2.5's templates by these words, and has parsers of its own for them.
		"List of tools: <|tool_list_start|>[<|tool_list_end|>" + templateWith("", ""),
		"List of tools: [" + templateWith("", ""),
		// The server alone reads this form, which serves for one turn.
		templateWith(callWithID, `{{ raise_exception("no results") if messages[-1].role == "tool" }}`),
	} {
		e := speakerOf(t, template, nil).Engine
		if _, err := put(t, e, chat.Path, chatOf("q", tools)); !errors.Is(err, problem.Rejected) {
			t.Errorf("got %v under %s", err, template)
		}
		if _, err := put(t, e, chat.Path, chatOf("q", tools+`,"tool_choice":"none"`)); err != nil {
			t.Errorf("with no call allowed, got %v under %s", err, template)
		}
	}
}

func readsEveryTextAsText(t *testing.T, e *Engine) {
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

// chatOfWords reads a chat in short: each word is a message, of a role's first letter, what it says, and after a colon its calls' IDs or its own.
func chatOfWords(words string) (messages []chat.Message) {
	roles := map[byte]string{'s': chat.System, 'u': chat.User, 'a': chat.Assistant, 't': chat.ToolRole}
	for word := range strings.FieldsSeq(words) {
		text, ids, _ := strings.Cut(word[1:], ":")
		m := chat.Message{Role: roles[word[0]], Content: &chat.Content{Text: strings.ReplaceAll(text, "_", "\n")}}
		if m.Role == chat.ToolRole {
			m.ToolCallID, ids = ids, ""
		}
		for _, id := range ids {
			m.ToolCalls = append(m.ToolCalls, chat.ToolCall{ID: string(id), Type: "function", Function: chat.FunctionCall{Name: "f", Arguments: "{}"}})
		}
		messages = append(messages, m)
	}
	return messages
}

func wordsOfChat(messages []chat.Message) string {
	var words []string
	for _, m := range messages {
		word := m.Role[:1]
		if m.Content != nil {
			word += strings.ReplaceAll(m.Content.Text, "\n", "_")
		}
		word += ":" + m.ToolCallID
		for _, call := range m.ToolCalls {
			word += call.ID
		}
		words = append(words, strings.TrimSuffix(word, ":"))
	}
	return strings.Join(words, " ")
}

func TestAResultsPlaceSaysWhichCallItAnswers(t *testing.T) {
	for given, want := range map[string]string{
		"u a:xyz t3:z t1:x t2:y":           "u a:xyz t1:x t2:y t3:z",
		"u a:xy t2:y":                      "u a:yx t2:y",
		"u a:xy t1:x t2:y t3:x":            "u a:xy t1_3:x t2:y",
		"u a:x a:y t2:y t1:x":              "u a:xy t1:x t2:y",
		"u aW:x a:y t1:x":                  "u aW a:xy t1:x",
		"u a:xy t2:y aW u t1:x":            "u a:y t2:y aW u a:x t1:x",
		"u a:x t1:x a:y t3:x t2:y":         "u a:x t1:x a:xy t3:x t2:y",
		"u a:xy t1:x t2:y a:yx t4:x t3:y":  "u a:xy t1:x t2:y a:yx t3:y t4:x",
		"u a:x u a:xx t1:x t2:x":           "u a:x u a:xx t1:x t2:x",
		"u a:xyz t3:z t1 t2":               "u a:xyz t1 t2 t3:z",
		"t0:w u a:x t0:v t1:x aW u a aW u": "t0:w u a:x t1:x t0:v aW u a aW u",
	} {
		r := &chat.Request{Messages: chatOfWords(given)}
		if _, err := (dialect{}).translate(r, 1); err != nil || wordsOfChat(r.Messages) != want {
			t.Errorf("%s became %s, not %s: %v", given, wordsOfChat(r.Messages), want, err)
		}
	}
}

func TestEachResultFollowsItsOwnCall(t *testing.T) {
	r := &chat.Request{Messages: chatOfWords("a:abc t:c t:a t:b")}
	pairResults(r, nil)
	if got := wordsOfChat(oneCallAtATime(&outline{messages: r.Messages})); got != "a:a t:a a:b t:b a:c t:c" {
		t.Errorf("got %s", got)
	}
}

// Roles must alternate, apart from calls and results. It shows no words beside a call, and a system message only before a last message that is a user's.
const alternatingTemplate = `{%- set sys = messages[0].role == "system" %}{%- set ns = namespace(user=true) %}
{%- for m in (messages[1:] if sys else messages) %}
{%- if m.tool_calls %}{%- for call in m.tool_calls %}[call]{{ call.function | tojson }}{%- endfor %}
{%- elif m.role == "tool" %}[result]{{ m.content }}
{%- elif (m.role == "user") != ns.user %}{{ raise_exception("roles must alternate") }}
{%- else %}{%- set ns.user = not ns.user %}[{{ m.role }}]{{ messages[0].content if sys and loop.last and m.role == "user" }}{{ m.content }}{%- endif %}
{%- endfor %}`

// It shows the words beside a call as thoughts, and so only until an answer follows.
const forgetfulTemplate = `{%- set ns = namespace(answer=-1) %}
{%- for m in messages %}{%- if m.role == "assistant" and not m.tool_calls %}{%- set ns.answer = loop.index %}{%- endif %}{%- endfor %}
{%- for m in messages %}[{{ m.role }}]{{ m.content if not m.tool_calls or loop.index > ns.answer }}
{%- for call in m.tool_calls or [] %}[call]{{ call.function | tojson }}{%- endfor %}
{%- endfor %}{% if add_generation_prompt %}[assistant]{% endif %}`

func TestARoundOfToolsIsChangedOnlyAsFarAsItsTemplateNeeds(t *testing.T) {
	model, _ := tinymodel.Write(t)
	for text, chats := range map[string]map[string]string{
		alternatingTemplate: {
			"sS uQ a:xy t1:x t2:y":                     "uS_Q a:xy t1:x t2:y",
			"sS sT uQ aW:x t1:x":                       "uS_T_Q aW a:x t1:x",
			"sS uQ aW:x t1:x aA uR":                    "sS uQ a:x t1:x aW_A uR",
			"uQ a__:x t1:x aA uR":                      "uQ a__:x t1:x aA uR",
			"uQ aW:x t1:x aV:y t2:y":                   "uQ aW_V a:x t1:x a:y t2:y",
			"sS uQ aW:x t1:x aA uR aV:y t2:y aU:z t:z": "uS_Q a:x t1:x aW_A uR aV_U a:y t2:y a:z t:z",
		},
		forgetfulTemplate: {"sS sT uQ aW:x t1:x aA uR aV:yz t2:y t3:z": "sS sT uQ aW a:x t1:x aA uR aV:yz t2:y t3:z"},
	} {
		template := filepath.Join(t.TempDir(), "chat.jinja")
		os.WriteFile(template, []byte(text), 0o600)
		e := llama(t, "--model", model, "--chat-template-file", template)
		for kind, e := range map[string]*Engine{"llama.cpp": e, "vLLM": asVLLM(t, e)} {
			for given, want := range chats {
				r := &chat.Request{Messages: chatOfWords(given)}
				if err := e.dialect.template.fit(t.Context(), r); err != nil || wordsOfChat(r.Messages) != want {
					t.Errorf("for %s, %s became %s, not %s: %v", kind, given, wordsOfChat(r.Messages), want, err)
				}
			}
		}
	}
}

func TestAMarkThatLlamaAlwaysReadsAsATokenStaysText(t *testing.T) {
	marks := []string{"<|start|>", "<｜User｜>", "<start_of_turn>", "<think>", "<table>"}
	model, _ := tinymodel.Write(t, marks...)
	template := filepath.Join(t.TempDir(), "chat.jinja")
	os.WriteFile(template, []byte(`{% for m in messages %}<start_of_turn>{{ m.content }}{% endfor %}{# <think> #}`), 0o600)
	e := llama(t, "--model", model, "--chat-template-file", template)
	for i, mark := range marks {
		if escaped := e.dialect.escaper.text(mark) != mark; escaped != (i < 3) {
			t.Errorf("%s is escaped: %t", mark, escaped)
		}
	}
	r := &chat.Request{Messages: chatOfWords("u<|start|>")}
	if _, err := (dialect{vLLM: new(vLLMDialect)}).translate(r, 1); err != nil || !strings.Contains(r.Messages[0].Content.Text, joiner) {
		t.Errorf("vLLM gets %+q: %v", r.Messages[0].Content.Text, err)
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
