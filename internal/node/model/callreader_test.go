package model

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/chat/gather"
)

var (
	jsonForm   = &callForm{mark: "<c>", open: `<c>{"name": "`, named: `", "arguments": `, close: "}</c>", between: `}</c><c>{"name": "`}
	bareForm   = (&callForm{open: `{"name": "`, named: `", "parameters": `, close: "}", between: `}{"name": "`}).amongWords()
	taggedForm = &callForm{
		mark: "<c>", open: "<c><f=", named: ">\n", close: "</f></c>", between: "</f></c><c><f=",
		tags: &schema.Tags{BeforeName: "<p=", AfterName: ">\n", AfterValue: "\n</p>", End: "</f>", Words: map[string]string{"None": "null"}},
	}
)

// gatherCalls returns what an answer comes to that arrives in pieces of so many characters, and its finish reason.
func gatherCalls(form *callForm, parameters, text, reason string, size int) (*chat.Output, string, error) {
	g := schema.NewGrammar()
	reader := form.reader(map[chat.Name]schema.Parameters{"f": g.Parameters(chat.Schema(parameters)), "ff": g.Parameters(nil)})
	var gathered gather.Answer
	var event chat.Completion
	for rest := []rune(text); finishReason(&event) == ""; rest = rest[min(size, len(rest)):] {
		event = chat.Completion{Choices: []chat.Choice{{Delta: &chat.Output{Content: new(string(rest[:min(size, len(rest))]))}}}}
		if len(rest) == 0 {
			event.Choices[0].FinishReason = &reason
		}
		if err := reader.rewrite(&event); err != nil {
			return nil, "", err
		}
		gathered.Add(event.Choices[0])
	}
	return gathered.Choice().Message, finishReason(&event), nil
}

// readCalls is gatherCalls in one line.
func readCalls(form *callForm, parameters, text, reason string, size int) (string, error) {
	said, reason, err := gatherCalls(form, parameters, text, reason, size)
	if err != nil {
		return "", err
	}
	parts := []string{said.Text(), reason}
	for _, call := range said.ToolCalls {
		parts = append(parts, call.Function.Name+call.Function.Arguments)
	}
	return strings.Join(parts, "|"), nil
}

func TestCallsAreReadAlikeInPiecesOfAnySize(t *testing.T) {
	const call = `<c>{"name": "f", "arguments": {"a": "}\"</c>"}}</c>`
	for _, c := range []struct{ text, reason, want string }{
		{"The sign is <", "stop", "The sign is <|stop"},
		{"a <c b \n", "length", "a <c b \n|length"},
		{"Sure.\n" + call + "\n" + `<c> {"name":"ff","arguments":{}} </c>`, "stop", `Sure.|tool_calls|f{"a": "}\"</c>"}|ff{}`},
		{"Not <c> now, <c></c> or <c>", "stop", "Not <c> now, <c></c> or <c>|stop"},
		{"With <c>\n" + call, "stop", `With <c>|tool_calls|f{"a": "}\"</c>"}`},
		{call[:35], "length", `|length|f{"a":`},
		{call[:35], "stop", ""},
		{call + "<c>", "stop", ""},
	} {
		for size := 1; size <= len(c.text); size++ {
			if got, err := readCalls(jsonForm, "", c.text, c.reason, size); got != c.want || errors.Is(err, errBrokenCall) != (c.want == "") {
				t.Fatalf("%q, %d at a time, came as %q: %v", c.text, size, got, err)
			}
		}
	}
}

func TestABareCallAfterWordsMustEndTheAnswer(t *testing.T) {
	const call, read = `{"name": "f", "parameters": {"a": 1}}`, `|f{"a": 1}`
	for text, want := range map[string]string{
		"\n" + call:                               "|tool_calls" + read,
		"Sure. " + call + "\n" + call + "\n":      "Sure.|tool_calls" + read + read,
		"Like " + call + ", so: " + call:          "Like " + call + ", so:|tool_calls" + read,
		"Like " + call + call + ".":               "",
		"Like " + call + `{"name": "g"}`:          "",
		"Like " + call[:32]:                       "",
		`Like {"name": "f", "parameters": {...}}`: "",
		`Like {"name": "f", "parameters": 1}`:     "",
		`{"name": "Ann", "parameters": {}}`:       "",
	} {
		for size := 1; size <= len(text); size++ {
			if got, err := readCalls(bareForm, "", text, "stop", size); got != cmp.Or(want, text+"|stop") {
				t.Fatalf("%q, %d at a time, came as %q: %v", text, size, got, err)
			}
		}
	}
}

func TestAValueBetweenTagsIsWhatTheModelWrote(t *testing.T) {
	const text, optional = `{"type":"string"}`, `{"anyOf":[{"type":"string"},{"type":"null"}]}`
	for _, c := range [][3]string{
		{text, "    return x", `"    return x"`},
		{text, "\né \"<\n</\n", `"\né \"<\n</\n"`},
		{text, "", `""`},
		{text, "null", `"null"`},
		{optional, "null", `null`},
		{optional, "None", `null`},
		{optional, "5", `"5"`},
		{optional, `"a"`, `"\"a\""`},
		{optional, " null", `" null"`},
		{`{"enum":["None","Mild",null]}`, "None", `"None"`},
		{`{"type":["string","integer","array"]}`, "2.5", `"2.5"`},
		{`{"type":["string","integer","array"]}`, "[1]", `[1]`},
		{`{"type":"number"}`, " 12345678901234567890", `12345678901234567890`},
	} {
		call := "<c><f=f>\n<p=v>\n" + c[1] + "\n</p>\n</f></c>"
		for size := 1; size <= len(call); size++ {
			if got, err := readCalls(taggedForm, `{"properties":{"v":`+c[0]+`}}`, call, "stop", size); got != `|tool_calls|f{"v":`+c[2]+`}` {
				t.Fatalf("%q under %s, %d at a time, came as %s: %v", c[1], c[0], size, got, err)
			}
		}
	}
}

func TestArgumentsBetweenTagsKeepTheirNamesAndTheirMembersTypes(t *testing.T) {
	const parameters = `{"oneOf":[{"properties":{"t":{"const":"a"},"age>65":{"type":"string"}}},{"properties":{"t":{"const":"b"},"age>65":{"type":"number"}}}]}`
	for tag, want := range map[string]string{"a": `"5"`, "b": `5`} {
		call := "<c><f=f>\n<p=t>\n" + tag + "\n</p>\n<p=age>65>\n5\n</p>\n</f></c>"
		for size := 1; size <= len(call); size++ {
			if got, err := readCalls(taggedForm, parameters, call, "stop", size); got != `|tool_calls|f{"t":"`+tag+`","age>65":`+want+`}` {
				t.Fatalf("%d at a time, it came as %s: %v", size, got, err)
			}
		}
	}
}

func FuzzCallReader(f *testing.F) {
	f.Add("a <c><f=f>\n<p=v>\n1\n</p><p=w>\n x</p></f></c><c><f=ff></f></c>")
	f.Add(`a <c>{"name": "f", "arguments": {"a":[1]}}</c>`)
	f.Add(`a {"name": "f", "parameters": {"a":[1]}}{"name": "ff", "parameters": {}} b`)
	f.Fuzz(func(t *testing.T, text string) {
		for _, form := range []*callForm{jsonForm, bareForm, taggedForm, taggedForm.amongWords(), scripts["keys"].form()} {
			const parameters = `{"properties":{"v":{},"w":{"type":"string"}}}`
			whole, _ := readCalls(form, parameters, text, "stop", len(text))
			if inPieces, _ := readCalls(form, parameters, text, "stop", 1); inPieces != whole {
				t.Fatalf("%q is read as %q, and in pieces as %q", text, whole, inPieces)
			}
		}
	})
}
