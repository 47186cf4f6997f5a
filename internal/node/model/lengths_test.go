package model

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

func afterCallWith(arguments, result string) string {
	return `{"messages":[{"role":"user","content":"q"},{"role":"assistant","tool_calls":[{"id":"a","function":{"name":"f","arguments":` + quoted(arguments) + `}}]},` +
		`{"role":"tool","tool_call_id":"a","content":` + quoted(result) + `}]}`
}

func TestAChatThatIsFarTooLongNeverReachesTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &vLLMStandIn{events: word("a") + ended("stop")}
		e, err := v.connect(t)
		if err != nil {
			t.Fatal(err)
		}
		e.contextTokens = 1000
		long := strings.Repeat("word ", 4000)
		earlier := func(answer string) string {
			return `{"messages":[{"role":"user","content":"q"},{"role":"assistant",` + answer + `},` + hello + `]}`
		}
		withTool := func(fields string) string {
			return chatOf("q", `"tools":[{"type":"function","function":{"name":"f",`+fields+`}}]`)
		}
		for body, fits := range map[string]bool{
			chatOf(long, `"n":1`): false, afterCallWith(quoted(long), "b"): false, afterCallWith("{}", long): false,
			earlier(`"content":"a","reasoning":"` + strings.Repeat(long, 7) + `"`): false,
			withTool(`"description":"` + long + `"`):                               false, withTool(`"parameters":{"title":"` + long + `"}`): false,
			withTool(`"parameters":{` + strings.Repeat(" ", len(long)) + `}`): true,
			// A template may leave these out.
			earlier(`"content":"a","reasoning":"` + long + `"`): true, earlier(`"content":"<think>` + long + `</think>a"`): true,
		} {
			v.paths = nil
			_, err := put(t, e, chat.Path, body)
			if rendered := strings.Contains(fmt.Sprint(v.paths), "tokenize"); (err == nil) != fits || !fits && (rendered || !errors.Is(err, errContextExceeded.cause)) {
				t.Errorf("%.150s gave %v, after %s", body, err, v.paths)
			}
		}
	})
}

func TestALongStartBesideToolsIsRejectedUnread(t *testing.T) {
	withVLLM(t, &vLLMStandIn{events: word("a") + ended("stop")}, func(t *testing.T, e *Engine) {
		for count, want := range map[int]error{100: nil, 10_000: problem.Rejected} {
			if _, err := put(t, e, chat.Path, beginning(`"content":"`+strings.Repeat("<tool_call> 1 ", count)+`"`, toolOfDose)); !errors.Is(err, want) {
				t.Errorf("%d marks gave %v", count, err)
			}
		}
	})
}

func TestNoLongWordOrDeadEndAbortsLlama(t *testing.T) {
	model, _, _ := tinymodel.WriteBytePairs(t)
	e := llama(t, "--model", model, "--ctx-size", "32768")
	gene, choice := strings.Repeat("ACGT", 15_000), func(text string) string { return chatOf("q", `"structured_outputs":{"choice":["`+text+`"]}`) }
	part := `{"type":"text","text":"` + strings.Repeat(" ", 6000) + `"},`
	for name, c := range map[string]struct{ body, want string }{
		"a gene":                 {chatOf(gene, `"n":1`), "in a row"},
		"spaces in parts":        {`{"messages":[{"role":"user","content":[` + strings.Repeat(part, 10) + `{"type":"text","text":"q"}]}]}`, "in a row"},
		"the longest word":       {chatOf(gene[:maxRun/2]+strings.ToLower(gene[:maxRun/2]), `"max_tokens":1`), ""},
		"symbols and line ends":  {chatOf(strings.Repeat("=", maxRun)+strings.Repeat(`\n`, maxRun-1)+"q", `"max_tokens":1`), "context window"},
		"a byte with no token":   {choice(`yes\u0004`), "cannot write"},
		"a class of such bytes":  {chatOf("q", `"structured_outputs":{"regex":"a[\\x04]+"}`), "cannot write"},
		"a class with one other": {chatOf("q", `"structured_outputs":{"regex":"a[\\x04\\x05]"}`), ""},
		"bytes with tokens":      {choice(`é薬😀\u0005`), ""},
		"a tiny temperature":     {chatOf("q", jsonMode+`,"temperature":1e-45,"top_p":1,"min_p":0,"max_tokens":8`), ""},
	} {
		_, err := put(t, e, chat.Path, c.body)
		if (err == nil) != (c.want == "") || err != nil && (!errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestRunsAreFoundWhereverTheyBecomeThePrompt(t *testing.T) {
	const long = maxRun + 1
	for body, found := range map[string]bool{
		afterCallWith(`{"a":"`+strings.Repeat(`\u0041`, long)+`"}`, "b"):                                                   true,
		afterCallWith("{}", `["`+strings.Repeat(`\n`, long)+`"]`):                                                          true,
		chatOf(strings.Repeat("薬・", long), `"n":1`):                                                                        true,
		chatOf("q", `"tools":[{"type":"function","function":{"name":"f","description":"`+strings.Repeat("a", long)+`"}}]`): true,
		chatOf(strings.Repeat(strings.Repeat("ACGT", 1000)+"\U0002EBF0", 3), `"n":1`):                                      true,
		chatOf(strings.Repeat(strings.Repeat("1", 4000)+"\U00040000", 3), `"n":1`):                                         true,
		chatOf(strings.Repeat("每日两次，", long), `"n":1`):                                                                     false,
		chatOf(strings.Repeat(strings.Repeat("ACGT", 15)+`\n`, 1000), `"n":1`):                                             false,
	} {
		r, err := chat.Parse([]byte(body))
		if err != nil {
			t.Fatal(err)
		}
		if err := refuseLongRuns(r, nil); (err != nil) != found {
			t.Errorf("%.200s gave %v", body, err)
		}
	}
}

func TestAnEarlierCallsArgumentsReachTheServerAsAnObject(t *testing.T) {
	v := &vLLMStandIn{events: word("a") + ended("stop")}
	withVLLM(t, v, func(t *testing.T, e *Engine) {
		for given, want := range map[string]string{
			`{"mg":5}`: `{"mg":5}`, `"{\"mg\":5}"`: `{"arguments":"{\"mg\":5}"}`, `[5]`: `{"arguments":[5]}`, `null`: `{}`,
			`{"mg":5,"mg":7}`: `{"arguments":"{\"mg\":5,\"mg\":7}"}`, `{"mg":1`: `{"unfinished_arguments":"{\"mg\":1"}`,
		} {
			if _, err := put(t, e, chat.Path, afterCallWith(given, "b")); err != nil || !strings.Contains(string(v.asked["messages"]), `"arguments":`+quoted(want)) {
				t.Errorf("%s became %s, %v", given, v.asked["messages"], err)
			}
		}
	})
}
