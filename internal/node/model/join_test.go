package model

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/chat/gather"
)

// The servers' events for one token. The number is how many they have written.
const (
	vLLMEvent       = `data: {"id":"chatcmpl-1","object":"chat.completion.chunk","created":1,"model":"m","choices":[{"index":0,"delta":{"content":%s},"logprobs":null,"finish_reason":null,"token_ids":null}],"usage":{"completion_tokens":%d}}` + "\n\n"
	llamaEvent      = `data: {"choices":[{"finish_reason":null,"index":0,"delta":{"reasoning_content":%s}}],"created":%d,"id":"chatcmpl-1","model":"m","object":"chat.completion.chunk"}` + "\n\n"
	completionEvent = `data: {"index":0,"content":%s,"tokens":[%d],"stop":false,"id_slot":-1}` + "\r\n\r\n"
)

func eventsOf(form string, tokens ...string) (stream string) {
	for i, text := range tokens {
		stream += fmt.Sprintf(form, quoted(text), 8+i)
	}
	return stream
}

// parseStream returns what a stream says, in how many tokens, and in how many parsed events.
func parseStream(stream string, joiner *eventJoiner) (said chat.Choice, tokens, events int, err error) {
	r := answerReader{call: &call{parse: chat.ParseCompletion}, joiner: joiner}
	if joiner != nil {
		r.parse = new(textFrame).parse
	}
	if strings.HasPrefix(stream, `data: {"index"`) {
		r.parse = verbatimEvents{}.parse
	}
	_, err = r.parseLines([]byte(stream), true)
	var whole gather.Answer
	for _, event := range r.parsed {
		tokens += event.Tokens
		whole.Add(chat.Choice{Delta: new(output(event))})
	}
	return whole.Choice(), tokens, len(r.parsed), err
}

func FuzzJoinedEventsSayWhatTheSingleOnesDo(f *testing.F) {
	f.Add(" the", " dose", "1.5")
	f.Add(`\`, `"}`, "\n\n")
	f.Add(`"delta":{"content":"x"}`, `\"`, "é😀")
	f.Add("a", "", "b")
	f.Fuzz(func(t *testing.T, a, b, c string) {
		both := token(`{"reasoning":` + quoted(a) + `,"content":` + quoted(b) + `}`)
		for _, form := range []string{vLLMEvent, llamaEvent, completionEvent} {
			run := eventsOf(form, a, b, c, a+b+c+a)
			for _, stream := range []string{run, run + both + both + run, run + eventsOf(llamaEvent, c, b) + ended("stop") + done + run} {
				want, wantTokens, _, wantErr := parseStream(stream, nil)
				got, tokens, events, err := parseStream(stream, newJoiner(new(chat.Request)))
				if !reflect.DeepEqual(got, want) || tokens != wantTokens || (err == nil) != (wantErr == nil) {
					t.Errorf("%q gives %+v in %d tokens and %v, want %+v in %d and %v", stream, got.Message, tokens, err, want.Message, wantTokens, wantErr)
				}
				if stream == run && a != "" && b != "" && c != "" && events != 1 {
					t.Errorf("%q is parsed as %d events", stream, events)
				}
			}
		}
	})
}

func FuzzAFrameParsesAsTheParserDoes(f *testing.F) {
	for _, text := range []string{``, ` the`, `\n\u00e9\ud83d\ude00`, `\ud83d`, "\xff", "\x01", `\`, `a","role":"b`, `a"}}],"error":{"a":{"b":"`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, form := range []string{
			`{"id":"i","choices":[{"delta":{"content":"%s"},"finish_reason":null}]}`, `{"id":"i","choices":[{"delta":{"reasoning":"%s"}}]}`,
			`{"choices":[{"delta":{"reasoning_content":"%s"}}]}`, `{"choices":[{"delta":{"content":"%s"},"finish_reason":"stop"}]}`,
			`{"choices":[{"delta":{"content":"%s"},"logprobs":{"content":[1]}}]}`,
		} {
			var frame textFrame
			for _, text := range []string{"a", text, "b"} {
				data := fmt.Appendf(nil, form, text)
				want, _ := chat.ParseCompletion(data)
				if got, _ := frame.parse(data); !reflect.DeepEqual(got, want) {
					t.Errorf("%s gives %+v, want %+v", data, got, want)
				}
			}
			if isPlain := !strings.Contains(form, "stop") && !strings.Contains(form, "logprobs"); isPlain != (frame.place != nil) {
				t.Errorf("%s has the frame %+v", form, frame)
			}
		}
	})
}

func TestOneReadOfTheServerMakesOneEvent(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		call := func(index int, rest string) string {
			return token(fmt.Sprintf(`{"tool_calls":[{"index":%d,%s}]}`, index, rest))
		}
		s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
			send(w, token(`{"reasoning":"a"}`)+token(`{"reasoning":"b"}`)+word("c")+word("d")+call(0, `"id":"x","function":{"name":"f","arguments":"{"}`)+
				call(0, `"function":{"arguments":"}"}`)+call(1, `"id":"y","function":{"name":"g","arguments":"{}"}`)+": alive\n\n"+word(""))
			send(w, ended("tool_calls")+done)
		}
		got, err := put(t, s.Engine, chat.Path, chatOf("q", `"stream":true`))
		const want = `"delta":{"role":"assistant","content":"cd","reasoning":"ab","tool_calls":[{"index":0,"id":"x","type":"function","function":{"name":"f","arguments":"{}"}},` +
			`{"index":1,"id":"y","type":"function","function":{"name":"g","arguments":"{}"}}]}`
		if err != nil || !strings.Contains(got.String(), want) || strings.Count(got.String(), "data: ") != 3 {
			t.Errorf("got %s and %v", got, err)
		}
	})
}

func TestAJoinedEventCountsNoTokenAfterAStop(t *testing.T) {
	for _, stop := range []string{"END", "\n", "é"} {
		r := answerReader{call: &call{parse: chat.ParseCompletion}, joiner: newJoiner(&chat.Request{Stop: chat.Strings{stop}})}
		if _, err := r.parseLines([]byte(eventsOf(vLLMEvent, "a", "b", stop+"c", "d", "e")), true); err != nil {
			t.Fatal(err)
		}
		if first := r.parsed[0]; first.Tokens != 3 || first.Usage.CompletionTokens != 10 {
			t.Errorf("before %q an event has %d tokens, and counts up to %d", stop, first.Tokens, first.Usage.CompletionTokens)
		}
	}
	if newJoiner(&chat.Request{Logprobs: true}) != nil {
		t.Error("equal tokens would lose their log probabilities")
	}
}

func TestTheEventsOfARealLlamaCppAreJoined(t *testing.T) {
	weights, _ := tinymodel.Write(t)
	e := llama(t, "--grammar", `root ::= [a-z]{900}`, "--model", weights)
	for path, request := range map[string]string{
		chat.Path:     chatOf("q", `"stream":true,"max_tokens":40`),
		"/completion": `{"prompt":"q","stream":true,"n_predict":40,"timings_per_token":true}`,
	} {
		c, err := e.server.call(t.Context(), path, []byte(request))
		if err != nil {
			t.Fatal(err)
		}
		stream, err := c.readAll()
		c.end()
		want, _, single, _ := parseStream(string(stream), nil)
		got, _, events, _ := parseStream(string(stream), newJoiner(new(chat.Request)))
		if err != nil || !reflect.DeepEqual(got, want) || single < 40 || events > 3 {
			t.Errorf("%s: %d events became %d (%v): %.2000s", path, single, events, err, stream)
		}
	}
}
