package model

import (
	"encoding/json"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// compiled returns the fields of the newest request from which vLLM makes a grammar.
func (v *saltedServer) compiled(t *testing.T) string {
	var got map[string]json.RawMessage
	if err := json.Unmarshal([]byte(v.last), &got); err != nil {
		t.Fatal(err)
	}
	return string(slices.Concat(got["response_format"], got["structured_outputs"], got["tools"]))
}

// compiledFor returns what vLLM is given to compile for two turns of one chat, one of another, and two questions of no chat.
func compiledFor(t *testing.T, field string) (texts []string) {
	synctest.Test(t, func(t *testing.T) {
		v := &saltedServer{block: 16}
		e, err := v.connect(t, launch.Cache{})
		if err != nil {
			t.Fatal(err)
		}
		for _, number := range []int{1, 1, 2, 0, 0} {
			// The stand-in's answer meets no constraint.
			_ = e.Answer(t.Context(), &node.Question{Method: "POST", Path: chat.Path, Body: []byte(chatOf("q", field)), Chat: secretOf(number)}, new(recorded))
			texts = append(texts, v.compiled(t))
		}
	})
	return texts
}

func TestVLLMKnowsAConstraintAgainOnlyInItsOwnChat(t *testing.T) {
	format := func(schema string) string {
		return `{"json_schema":{"name":"answer","schema":` + schema + `},"type":"json_schema"}`
	}
	for field, want := range map[string]string{
		`"json_schema":{}`: format(`{"$comment":"SALT"}`),
		`"response_format":` + format(`{"type":"string","\u0024comment":"mine","enum":["b","a"]}`): format(`{"type":"string","enum":["b","a"],"$comment":"SALT"}`),
		`"structured_outputs":{"json":{"const":5e-05}}`:                                            format(`{"const":5e-05,"$comment":"SALT"}`),
		`"structured_outputs":{"choice":["a\"b","né"]}`:                                            `{"grammar":"root ::= \"a\\\"b\" | \"né\"\n# SALT\n"}`,
		`"structured_outputs":{"regex":"a|b"}`:                                                     `{"regex":"a|b(?:SALT){0}"}`,
		`"grammar":"root ::= \"a\""`:                                                               `{"grammar":"root ::= \"a\"\n# SALT\n"}`,
	} {
		texts := compiledFor(t, field)
		if got := regexp.MustCompile(`[0-9a-f]{32}`).ReplaceAllString(texts[0], "SALT"); got != want {
			t.Errorf("%s became %s, want %s", field, got, want)
		}
		if texts[0] != texts[1] || len(slices.Compact(slices.Sorted(slices.Values(texts)))) != 4 {
			t.Errorf("%s became %q", field, texts)
		}
	}
}

// journal/bugs/vllm-keeps-the-last-schema.md says why this is left.
func TestKnownIssueVLLMKnowsAnotherChatsTools(t *testing.T) {
	var sent []string
	synctest.Test(t, func(t *testing.T) {
		v := &saltedServer{block: 16}
		e, err := v.connect(t, launch.Cache{})
		if err != nil {
			t.Fatal(err)
		}
		// The stand-in has no template for tools, so they go straight to it.
		r, _ := ChatOf([]byte("q"))
		r.Tools = []chat.Tool{{Type: "function", Function: chat.Function{Name: "order", Parameters: chat.Schema(`{"type":"object"}`)}}}
		for _, owner := range []salt{{1}, {2}} {
			_ = e.complete(t.Context(), owner, *r, func(*chat.Completion) error { return nil })
			sent = append(sent, v.compiled(t))
		}
	})
	known.Issue(t, sent[0] != "" && sent[0] == sent[1], "two chats gave it %s", sent[0])
}
