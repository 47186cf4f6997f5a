package model

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

const twoTools = `"tools":[{"type":"function","function":{"name":"f"}},{"type":"function","function":{"name":"g"}}]`

func piece(fields, name, arguments string) string {
	return token(fmt.Sprintf(`{"tool_calls":[{%s"function":{"name":%q,"arguments":%q}}]}`, fields, name, arguments))
}

func used(tokens int) string {
	return fmt.Sprintf(`data: {"choices":[],"usage":{"completion_tokens":%d}}`+"\n\n", tokens)
}

// asAnSDK returns an answer's finish reason and its calls, which it joins by their indexes alone.
func asAnSDK(answer string) string {
	var reason string
	var calls []string
	for line := range strings.Lines(answer) {
		event, err := chat.ParseCompletion([]byte(strings.TrimPrefix(line, "data: ")))
		if err != nil {
			continue
		}
		reason += finishReason(event)
		out := output(event)
		if out.FunctionCall != nil {
			out.ToolCalls = append(out.ToolCalls, chat.OutputCall{Function: *out.FunctionCall})
		}
		for at, call := range out.ToolCalls {
			if call.Index != nil {
				at = *call.Index
			}
			if at == len(calls) {
				calls = append(calls, "")
			}
			calls[at] += call.Function.Name + call.Function.Arguments
		}
	}
	return strings.Join(slices.Insert(calls, 0, reason), " ")
}

func TestCallsAreWholeAndApartOrTheAnswerIsNotFinished(t *testing.T) {
	const first, a, b = `"index":0,`, `"id":"a",`, `"id":"b",`
	called := ended("tool_calls")
	for name, c := range map[string]struct {
		fields, events, want string
		err                  error
	}{
		"cut at the limit":           {twoTools, piece(first+a, "f", `{"mg":10`) + called + used(64), `length f{"mg":10`, nil},
		"a second call never came":   {twoTools, piece(first+a, "f", `{}`) + called + used(64), `length f{}`, nil},
		"cut, with no count":         {twoTools, piece(first+a, "f", `{"mg":10`) + called, "", problem.Truncated},
		"cut by a stop":              {twoTools, piece(first+a, "f", `{"mg":10`) + ended("stop") + used(9), "", problem.Truncated},
		"one index":                  {twoTools, piece(first+a, "f", `{}`) + piece(first+b, "f", `{`) + piece(first, "", `}`) + called, `tool_calls f{} f{}`, nil},
		"no index":                   {twoTools, piece(a, "f", `{`) + piece(b, "g", `{}`) + piece(a, "", `}`) + called, `tool_calls f{} g{}`, nil},
		"no index and no ID":         {twoTools, piece("", "f", `{}`) + piece("", "f", `{}`) + piece("", "g", `{}`) + called, `tool_calls f{} f{} g{}`, nil},
		"one ID":                     {twoTools, piece(first+a, "f", `{}`) + piece(`"index":7,`+a, "f", `{}`) + called, `tool_calls f{} f{}`, nil},
		"the name in each piece":     {twoTools, piece(first+a, "f", `{"a":`) + piece(first+a, "f", `{}}`) + piece(first+a, "f", "") + called, `tool_calls f{"a":{}}`, nil},
		"a required call is missing": {twoTools + `,"tool_choice":"required"`, word("No.") + ended("stop"), "", problem.Rejected},
		"the older fields":           {`"functions":[{"name":"f"}]`, piece(first+a, "f", `{`) + piece(first, "", `}`) + called, `function_call f{}`, nil},
		"two calls in those":         {`"functions":[{"name":"f"}]`, piece(a, "f", `{}`) + piece(b, "f", `{"a`) + ended("length") + used(64), `function_call f{}`, nil},
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.says(c.events + done)
			for _, stream := range []string{`,"stream":true`, ""} {
				answer, err := put(t, s.Engine, chat.Path, chatOf("q", c.fields+stream))
				got := asAnSDK(answer.String())
				if !errors.Is(err, c.err) || err == nil && got != c.want || err != nil && strings.Contains(answer.String(), chat.Done) {
					t.Errorf("%s%s: got %q, %v", name, stream, got, err)
				}
			}
		})
	}
}

func TestAnAnswerThatIsNotStreamedNeedsAReasonToo(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
			w.Header().Set("Content-Type", chat.JSONType)
			io.WriteString(w, `{"choices":[{"message":{"content":"You may take both, unless"}}]}`)
		}
		if _, err := put(t, s.Engine, askPath, "q"); !errors.Is(err, problem.EngineFailed) {
			t.Error(err)
		}
	})
}

func TestANULAnywhereInThePromptIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.says(word("a") + ended("stop"))
		for _, body := range []string{
			chatOf("aNULb", `"n":1`),
			`{"messages":[{"role":"user","content":[{"type":"text","text":"NUL"}]}]}`,
			`{"messages":[{"role":"assistant","content":"a","reasoning_content":"NUL"}]}`,
			`{"messages":[{"role":"assistant","tool_calls":[{"function":{"name":"f","arguments":"{\"a\":\"\NUL\"}"}}]}]}`,
			chatOf("q", `"tools":[{"type":"function","function":{"name":"f","description":"NUL"}}]`),
			chatOf("q", `"tools":[{"type":"function","function":{"name":"f","parameters":{"description":"NUL"}}}]`),
		} {
			if _, err := put(t, s.Engine, chat.Path, strings.ReplaceAll(body, "NUL", `\u0000`)); !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), "NUL") {
				t.Errorf("%s gave %v", body, err)
			}
			if _, err := put(t, s.Engine, chat.Path, strings.ReplaceAll(body, "NUL", `\u0001`)); err != nil {
				t.Errorf("with no NUL, %s gave %v", body, err)
			}
		}
		if _, err := put(t, s.Engine, chat.Path, chatOf(`What is \\u0000?`, `"stop":"\\u0000"`)); err != nil {
			t.Errorf("text about a NUL gave %v", err)
		}
	})
}

func TestAConstrainedAnswerThatAHealthyServerFailsGoesNoFurther(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.says(word("{") + `data: {"error":{"message":"cannot parse"}}` + "\n\n")
		if _, err := put(t, s.Engine, chat.Path, withSchema(`{"type":"object"}`)); !errors.Is(err, problem.ModelFailed) {
			t.Error(err)
		}
		s.sick.Store(true)
		if _, err := put(t, s.Engine, chat.Path, withSchema(`{"type":"object"}`)); !errors.Is(err, problem.EngineFailed) {
			t.Errorf("a sick server gave %v", err)
		}
	})
}

func TestNoFinishedAnswerBreaksItsSchemaWithAnyServer(t *testing.T) {
	const (
		drug        = `{"type":"object","required":["drug"],"dependentRequired":{"drug":["dose"]}}`
		whole, half = `{"drug":"warfarin","dose":5}`, `{"drug":"warfarin"}`
		strict      = `"tools":[{"type":"function","function":{"name":"f","strict":true,"parameters":` + drug + `}},{"type":"function","function":{"name":"g","parameters":` + drug + `}}]`
	)
	format := func(schema string) string {
		return `"response_format":{"type":"json_schema","json_schema":{"name":"a","strict":true,"schema":` + schema + `}}`
	}
	text := func(content string) string { // in two events
		return token(fmt.Sprintf(`{"content":%q}`, content[:1])) + token(fmt.Sprintf(`{"content":%q}`, content[1:]))
	}
	stop, called := ended("stop"), ended("tool_calls")
	for name, c := range map[string]struct{ fields, events, refusal string }{
		"an answer that fits":     {format(drug), text(whole) + stop, ""},
		"dependentRequired":       {format(drug), text(half) + stop, `"dependentRequired"`},
		"dependentSchemas":        {format(`{"dependentSchemas":{"drug":{"required":["dose"]}}}`), text(half) + stop, `"dependentSchemas"`},
		"minContains":             {format(`{"contains":{"const":1},"minContains":2}`), text(`[1,2]`) + stop, `"contains"`},
		"oneOf":                   {format(`{"oneOf":[{"enum":[5,9]},{"enum":[9]}]}`), text(`9`) + stop, `"oneOf"`},
		"format":                  {format(`{"format":"date"}`), text(`"2027-02-30"`) + stop, `"format"`},
		"an unchecked keyword":    {format(`{"unevaluatedProperties":false}`), text(half) + stop, `"unevaluatedProperties"`},
		"plain words":             {format(drug), text("Take it.") + stop, "not one JSON value"},
		"JSON mode":               {`"response_format":{"type":"json_object"}`, text(`[1]`) + stop, `"type"`},
		"llama.cpp's field":       {`"json_schema":` + drug, text(half) + stop, `"dependentRequired"`},
		"vLLM's field":            {`"structured_outputs":{"json":` + drug + `}`, text(half) + stop, `"dependentRequired"`},
		"choices":                 {`"structured_outputs":{"choice":["yes","no"]}`, token(`{"reasoning":"hm"}`) + text("maybe") + stop, "choices"},
		"a reason of its own":     {format(drug), text(half) + ended("eos_token"), `"dependentRequired"`},
		"a second choice":         {format(drug), text(whole) + `data: {"choices":[{"index":1,"delta":{"content":"{}"}}]}` + "\n\n" + stop, "not one JSON value"},
		"a cut answer says so":    {format(drug), text(`{"dr`) + ended("length"), ""},
		"a refusal":               {format(drug), token(`{"refusal":"No."}`) + stop, ""},
		"a refusal beside text":   {format(drug), token(`{"refusal":"No."}`) + text(half) + stop, `"dependentRequired"`},
		"a call in place of text": {format(drug) + "," + strict, piece("", "f", whole) + called, ""},
		"a strict call":           {strict, piece("", "f", half) + called, `"dependentRequired"`},
		"a second strict call":    {strict, piece("", "f", whole) + piece("", "f", half) + called, `"dependentRequired"`},
		"a call that is not":      {strict, piece("", "g", half) + called, ""},
		"a call by another name":  {strict, piece("", "F", half) + called, "does not offer"},
		"another than the chosen": {twoTools + `,"tool_choice":{"type":"function","function":{"name":"f"}}`, piece("", "g", `{}`) + called, "does not offer"},
		"the older fields":        {`"functions":[{"name":"f","strict":true,"parameters":` + drug + `}]`, token(`{"function_call":{"name":"f","arguments":"{}"}}`) + stop, `"required"`},
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.says(c.events + done)
			for _, stream := range []string{`,"stream":true`, ""} {
				answer, err := put(t, s.Engine, chat.Path, chatOf("q", c.fields+stream))
				finished := strings.Contains(answer.String(), `"finish_reason":"`)
				if c.refusal == "" && (err != nil || !finished) ||
					c.refusal != "" && (finished || !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), c.refusal)) {
					t.Errorf("%s%s: got %.80q, %v", name, stream, answer, err)
				}
			}
		})
	}
}

// The server is told that the model may write any property, and any member of the union. The check knows better.
func TestLlamasAnswerIsCheckedAgainstTheSchemaThatTheAppSent(t *testing.T) {
	e := llamaWithTools(t)
	for _, c := range []struct{ letters, schema, keyword string }{
		{"§}r", `{"type":"object","properties":{"drug":{"const":1},"dose":{"const":5}},"required":["drug"],"dependentRequired":{"drug":["dose"]}}`, `"dependentRequired"`},
		{"§9", `{"type":"integer","oneOf":[{"enum":[5,9]},{"enum":[9]}]}`, `"oneOf"`},
		{`§":}1`, `{"type":"object","patternProperties":{"^x":{}},"additionalProperties":false}`, `"additionalProperties"`},
	} {
		got, err := said(t, e, chatOf("q", leaning(c.letters)+`,"json_schema":`+c.schema))
		if !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), c.keyword) {
			t.Errorf("%s gave %q, %v", c.schema, got, err)
		}
	}
}

func TestAStopExcusesNoAnswerFromItsPattern(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		for text, want := range map[string]error{"12": problem.Rejected, "12.5 mg": nil} {
			s.says(word(text) + ended("stop") + done)
			if _, err := put(t, s.Engine, chat.Path, chatOf("q", `"stop":"END","structured_outputs":{"regex":"\\d+\\.\\d mg"}`)); !errors.Is(err, want) {
				t.Errorf("%s gave %v", text, err)
			}
		}
	})
}

func TestANullableRangeIsAnsweredWithinIt(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		for _, bounds := range []string{`"exclusiveMinimum":0,"exclusiveMaximum":1`, `"exclusiveMinimum":0,"maximum":0.5`, `"minimum":0.25,"exclusiveMaximum":0.75`} {
			for risk, want := range map[string]error{"0.5": nil, "null": nil, "0": problem.Rejected, "1": problem.Rejected} {
				s.says(word(`{\"risk\":`+risk+`}`) + ended("stop") + done)
				schema := `{"type":"object","required":["risk"],"additionalProperties":false,"properties":{"risk":{"type":["number","null"],` + bounds + `}}}`
				if _, err := put(t, s.Engine, chat.Path, withSchema(schema)); !errors.Is(err, want) {
					t.Errorf("%s within %s gave %v", risk, bounds, err)
				}
			}
		}
	})
}

func TestLlamaFollowsAPatternWithoutAnchors(t *testing.T) {
	e := llamaWithTools(t)
	for pattern, want := range map[string]string{`^rx-.*`: `"rx-"`, `7`: `"7"`, `7$`: `"7"`, `^7\\$`: `"7$"`, ``: `""`} {
		got, err := said(t, e, chatOf("q", leaning(`§"7`)+`,"json_schema":{"type":"string","pattern":"`+pattern+`"}`))
		if err != nil || !strings.HasPrefix(got, want) || !strings.Contains(got, "|stop") {
			t.Errorf("%s gave %q, %v", pattern, got, err)
		}
	}
}

// Some of vLLM's parsers give a call with no arguments as an empty text.
func TestAStrictToolWithNoArgumentsIsCalledWithAnEmptyObject(t *testing.T) {
	const none, one = `,"parameters":{"type":"object","properties":{},"additionalProperties":false}`, `,"parameters":{"required":["mg"]}`
	strict := func(parameters string) string {
		return `"tools":[{"type":"function","function":{"name":"f","strict":true` + parameters + `}},{"type":"function","function":{"name":"g"}}]`
	}
	empty, called := piece(`"id":"a",`, "f", ""), ended("tool_calls")
	for name, c := range map[string]struct{ fields, events, want string }{
		"no properties":        {strict(none), empty + called, "tool_calls f{}"},
		"no parameters":        {strict(""), empty + called, "tool_calls f{}"},
		"before another call":  {strict(none), empty + piece(`"id":"b",`, "g", `{"a":1}`) + called, `tool_calls f{} g{"a":1}`},
		"the older fields":     {`"functions":[{"name":"f","strict":true}]`, empty + called, "function_call f{}"},
		"cut at the limit":     {strict(none), empty + called + used(64), "length f"},
		"one is required":      {strict(one), empty + called, ""},
		"an invented argument": {strict(""), piece("", "f", `{"time":12}`) + called, ""},
		"an invented tool":     {strict(""), piece("", "h", `{}`) + called, ""},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, s *standIn) {
				s.says(c.events + done)
				for _, stream := range []string{`,"stream":true`, ""} {
					answer, err := put(t, s.Engine, chat.Path, chatOf("q", c.fields+stream))
					if got := asAnSDK(answer.String()); c.want == "" && !errors.Is(err, problem.Rejected) || c.want != "" && (err != nil || got != c.want) {
						t.Errorf("with %q: got %q, %v", stream, got, err)
					}
				}
			})
		})
	}
}
