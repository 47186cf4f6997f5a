package chat

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/phototest"
)

func scrub(body string) (string, error) {
	r, err := Parse([]byte(body))
	if err != nil {
		return "", err
	}
	return string(r.Encode()), nil
}

// with returns a one-message chat with more fields.
func with(fields string) string { return `{"messages":[{"content":"q","role":"user"}],` + fields + `}` }

func withPart(part string) string {
	return `{"messages":[{"content":[` + part + `],"role":"user"}]}`
}

func withSchema(schema string) string {
	return with(`"response_format":{"json_schema":{"name":"a","schema":` + schema + `},"type":"json_schema"}`)
}

func TestOnlyWhatShapesTheAnswerIsKept(t *testing.T) {
	jpeg := phototest.JPEG("abc")
	url := func(photo string) string { return base64.StdEncoding.EncodeToString([]byte(photo)) }
	tagged := url(jpeg[:2] + "\xff\xe1\x00\x0bExif\x00\x00GPS" + jpeg[2:])
	for name, c := range map[string]struct{ in, want string }{
		"top-level fields": {
			"\ufeff" + `{"user": "ann", "seed": 12345678901234567890, "metadata": {"id": "7"}, "stop": null, "new": null, "n": 1.0, "top_k": 4e1, "top_p": 1.0,
			"messages": [{"role": "user", "content": "<b>\u00e9 https://a.example \ud83d"}], "model": "m"}`,
			`{"messages":[{"content":"<b>é https://a.example ` + "\ufffd" + `","role":"user"}],"model":"m","seed":12345678901234567890,"top_k":40,"top_p":1}`,
		},
		"a message's and a part's fields, and a photo's metadata": {
			`{"messages":[{"role":"user","name":"account-4711","metadata":{"device":"pixel"},"content":[{"type":"image_url","uuid":"photo-1",
			"text":"x","image_url":{"detail":"low","url":"data:image\/png;name=ann.jpg;base64,` + tagged[:8] + `\n` + tagged[8:] + `\n"}}]}]}`,
			withPart(`{"image_url":{"detail":"low","url":"data:image/jpeg;base64,` + url(jpeg) + `"},"type":"image_url"}`),
		},
		"an earlier answer's annotations": {
			`{"messages":[{"role":"assistant","content":"a","refusal":null,"annotations":[{"url_citation":{"url":"https://a.example"}}]}]}`,
			`{"messages":[{"content":"a","role":"assistant"}]}`,
		},
		"speakers stay apart": {
			`{"messages":[{"role":"user","name":"bo","content":"a"},{"role":"user","name":"al","content":"b"},{"role":"user","name":"bo","content":"c"}]}`,
			`{"messages":[{"content":"a","name":"user_1","role":"user"},{"content":"b","name":"user_2","role":"user"},{"content":"c","name":"user_1","role":"user"}]}`,
		},
		"a named speaker among unnamed ones": {
			`{"messages":[{"role":"user","content":"a"},{"role":"user","name":"doctor","content":"b"}]}`,
			`{"messages":[{"content":"a","name":"user_1","role":"user"},{"content":"b","name":"user_2","role":"user"}]}`,
		},
		"an earlier refusal": {
			`{"messages":[{"role":"assistant","content":null,"refusal":"No."}]}`, `{"messages":[{"content":"No.","role":"assistant"}]}`,
		},
		"calls keep their results": {
			`{"messages":[{"role":"assistant","content":null,"tool_calls":[{"id":"x","function":{"name":"f","arguments":"{}"}},{"id":"y","function":{"name":"g"}}]},
			{"role":"tool","tool_call_id":"y","content":"1"}]}`,
			`{"messages":[{"role":"assistant","tool_calls":[{"function":{"arguments":"{}","name":"f"},"id":"call00001","type":"function"},` +
				`{"function":{"arguments":"","name":"g"},"id":"call00002","type":"function"}]},{"content":"1","role":"tool","tool_call_id":"call00002"}]}`,
		},
		"the last of a repeated field": {
			withPart(`{"type":"text","text":"a","text":"b"}`), withPart(`{"text":"b","type":"text"}`),
		},
	} {
		if got, err := scrub(c.in); err != nil || got != c.want {
			t.Errorf("%s: got %s, %v\nwant %s", name, got, err, c.want)
		}
	}
}

// Structured output is generated in the schema's order, so sorting it would make a model answer before it reasons.
func TestASchemaKeepsItsOrder(t *testing.T) {
	const schema = `{"type":"object","properties":{"symptoms":{},"reasoning":{"type":"string"},"url":{"default":"https://a.example"},"advice":{}}}`
	for _, body := range []string{
		withSchema(schema),
		with(`"tool_choice":{"function":{"name":"f"},"type":"function"},"tools":[{"function":{"name":"f","parameters":` + schema + `},"type":"function"}]`),
		with(`"structured_outputs":{"json":` + schema + `}`),
		`{"functions":[{"name":"f","parameters":` + schema + `}],"json_schema":` + schema + `,"messages":[{"content":"q","role":"user"}]}`,
	} {
		if got, err := scrub(strings.ReplaceAll(body, ",", ", ")); err != nil || got != body {
			t.Errorf("got %s, %v\nwant %s", got, err, body)
		}
	}
}

func TestRefusalsNameTheFieldAndQuoteNothing(t *testing.T) {
	huge := base64.StdEncoding.EncodeToString([]byte(phototest.Claiming(65535)))
	for body, want := range map[string]string{
		withPart(`{"type":"image_url","image_url":{"url":"https://secret.example"}}`):            "messages[0].content[0].image_url.url: it links to a remote",
		withPart(`{"type":"image_url","image_url":"file:///secret"}`):                            "remote",
		withPart(`{"type":"input_audio","input_audio":{"data":"https://secret.example/a.wav"}}`): "remote",
		withPart(`{"type":"video_url","video_url":{"url":"https://secret.example"}}`):            "messages[0].content[0]: a part must be",
		withPart(`{"type":"input_video","input_video":{"data":"secret"}}`):                       "a part must be",
		withPart(`{"type":"image_url","image_url":"data:image/jpeg;base64,/9j/4QD/c2VjcmV0"}`):   "damaged",
		withPart(`{"type":"image_url","image_url":"data:image/jpeg;base64,` + huge + `"}`):       "megapixels",
		`{"messages":[{"role":"user","content":"q"},{"role":"secret"}]}`:                         "messages[1]",
		`{"messages":"secret"}`:          "list",
		`["secret"]`:                     "JSON object",
		`null`:                           "list",
		with(`"n":1`) + " secret":        "JSON object",
		with("\"model\":\"secret\xff\""): "UTF-8",
		with(`"User":"secret"`):          `"User"`,
		with(`"cache_prompt":true`):      `"cache_prompt"`,
		with(`"id_slot":0`):              `"id_slot"`,
		with(`"n_predict":3000`):         `"n_predict"`,
		with(`"n":4`):                    `"n" must be 1`,
		with(`"temperature":"secret"`):   "temperature: it has the wrong type",
		with(`"top_logprobs":100000`):    "between 0 and 20",
		with(`"chat_template_kwargs":{"chat_template":"secret"}`):                         "chat_template_kwargs",
		with(`"tools":[{"type":"web_search","secret":1}]`):                                "tools[0]",
		with(`"ignore_eos":true,"json_schema":{}`):                                        "ignore_eos",
		withPart(`{"type":"image_url","image_url":"data:image/png;base64,c2VjcmV0AA=="}`): "an image must be",
		with(`"grammar":"` + strings.Repeat("secret", 3000) + `"`):                        "grammar: the grammar is over 16 KiB",
		with(`"structured_outputs":{"regex":"` + strings.Repeat("secret", 400) + `"}`):    "structured_outputs.regex: the pattern is over 2 KiB",
		withSchema(`{"title":"` + strings.Repeat("secret", 50_000) + `"}`):                "256 KiB in all",
		with(`"max_tokens":1.5`):                                                       "max_tokens: it must be a whole",
		withSchema(`{"pattern":"^*","pattern":"a"}`):                                   "repeats a name",
		withSchema(strings.Repeat(`{"items":`, 100) + `{}` + strings.Repeat(`}`, 100)): "nested too deeply",
	} {
		_, err := scrub(body)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%.200s: got %v, want %q", body, err, want)
		}
	}
}

func TestParsingTakesASmallMultipleOfTheBytes(t *testing.T) {
	const size = 8 << 20
	fill := func(item string) string { return strings.Repeat(item+",", size/(len(item)+1)) + item }
	parts := `{"role":"user","content":[` + strings.Repeat(`{"type":"text","text":""},`, 999) + `{"type":"text","text":""}]}`
	for name, body := range map[string]string{
		"empty messages": `{"messages":[` + fill(`{}`) + `]}`,
		"small messages": `{"messages":[` + fill(`{"role":"user","content":""}`) + `]}`,
		"small parts":    `{"messages":[` + fill(parts) + `]}`,
		"a schema":       withSchema(`{"enum":[` + fill(`{}`) + `]}`),
		"dropped values": with(`"metadata":[` + fill(`{}`) + `]`),
		"null fields":    with(fill(`"a":null`)),
		"a photo":        withPart(`{"type":"image_url","image_url":"` + strings.ReplaceAll(phototest.URL(phototest.JPEG(strings.Repeat("\xfc\x00\x00", size/5))), "/", `\/`) + `"}`),
	} {
		data := []byte(body)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if r, err := Parse(data); err == nil {
			r.Encode()
		}
		runtime.ReadMemStats(&after)
		// This counts garbage too, so the memory in use at any moment is less.
		if took := after.TotalAlloc - before.TotalAlloc; took > 12*size {
			t.Errorf("%s: %d times its size", name, took/size)
		}
	}
}

func TestTurns(t *testing.T) {
	r, err := Parse([]byte(`{"messages":[{"role":"system","content":"s"},{"role":"user","content":"one"},
		{"role":"assistant","content":"a","tool_calls":[{"function":{"name":"f"}}]},{"role":"tool","content":"t"},
		{"role":"assistant","content":[{"type":"text","text":"b"}]},{"role":"user","content":"two"},
		{"role":"user","content":[{"type":"text","text":"th"},{"type":"text","text":"ree"}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	one, two, three := []byte("one"), []byte("two"), []byte("three")
	for messages, want := range map[int]History{
		2: {Users: [][]byte{one}, Setting: []byte("s")},
		3: {Users: [][]byte{one}, Setting: []byte("sa"), Said: "a", LastAnswer: "a", Answers: 1, BeforeAnswer: 2},
		5: {Users: [][]byte{one}, Setting: []byte("satb"), Said: "ab", LastAnswer: "ab", Answers: 2, BeforeAnswer: 4},
		6: {Users: [][]byte{one, two}, Setting: []byte("satb"), LastAnswer: "ab", Answers: 2, BeforeAnswer: 4},
		7: {Users: [][]byte{one, two, three}, Setting: []byte("satb"), Answers: 2, BeforeAnswer: 4},
	} {
		if got := (&Request{Messages: r.Messages[:messages]}).History(); !reflect.DeepEqual(got, want) {
			t.Errorf("%d messages gave %+v", messages, got)
		}
	}
}

func TestATranscriptHoldsTheTextThatHasArrived(t *testing.T) {
	first := ": hello\n\ndata: {\"choices\":[{\"delta\":{\"content\":\"Take \",\"reasoning_content\":\"hm\"}}]}\r\n"
	second := "\r\ndata:{\"choices\":[{\"delta\":{\"content\":\"two\"}}]}\n"
	stream := NewTranscript(StreamType + "; charset=utf-8")
	for i, b := range []byte(first + second + "\ndata: [DONE]\n\n") {
		stream.Write([]byte{b})
		want := ""
		if i+1 >= len(first+second) {
			want = "Take two"
		} else if i+1 >= len(first) {
			want = "Take "
		}
		if stream.Text() != want {
			t.Fatalf("after %d bytes: %q", i+1, stream.Text())
		}
	}
	whole := NewTranscript(JSONType)
	fmt.Fprint(whole, "{\"choices\":[{\"message\":\n{\"content\":\"Take two\"}}")
	partial := whole.Text()
	fmt.Fprint(whole, "]}")
	if partial != "" || whole.Text() != "Take two" {
		t.Errorf("got %q and then %q", partial, whole.Text())
	}
}

func TestEmbeddings(t *testing.T) {
	e, err := ParseEmbeddings([]byte(`{"model":"m","user":"ann","input":"a","encoding_format":"base64"}`))
	if err != nil || string(e.Encode()) != `{"encoding_format":"base64","input":["a"],"model":"m"}` {
		t.Errorf("got %+v, %v", e, err)
	}
	for body, want := range map[string]string{
		`{"input":[[1,2]]}`: "token numbers", `{"input":[]}`: "1 to 2048", `{"input":""}`: "empty", `{"input":"a","messages":[]}`: `"messages"`,
	} {
		if _, err := ParseEmbeddings([]byte(body)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", body, err, want)
		}
	}
}

// The node parses what the phone encoded, so that must pass and come out the same.
func FuzzParse(f *testing.F) {
	f.Add([]byte(withPart(`{"type":"image_url","image_url":{"url":"` + phototest.URL(phototest.JPEG("a")) + `"}},{"type":"input_audio","input_audio":{"data":"//MUAAAAAAAAAAAAAAAAAAAAAAAAAAAA","format":"wav"}}`)))
	f.Add([]byte(withSchema(`{"$ref":"#/a/0","a":[{"pattern":"^a+$","anyOf":[{}]}]}`)))
	f.Add([]byte(with(`"grammar":"root ::= (\"a\" | [b])+ x{2}\nx ::= \"c\"","logit_bias":{"1":2},"stop":"a","tool_choice":"auto","seed":-1`)))
	f.Add([]byte(`{"input":["a"],"choices":[{"delta":{"tool_calls":[{"index":0}]}}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		ParseCompletion(body)
		if e, err := ParseEmbeddings(body); err == nil {
			e.Encode()
		}
		r, err := Parse(body)
		if err != nil {
			return
		}
		r.History()
		once := r.Encode()
		if twice, err := scrub(string(once)); err != nil || !bytes.Equal(once, []byte(twice)) {
			t.Fatalf("%s became %s, %v", once, twice, err)
		}
	})
}

func TestAskSendsOtherBytesThanTextAndPhotosOnlyIfTheyAreAllowed(t *testing.T) {
	picture := phototest.JPEG("abc")[2:]
	tagged := "\xff\xd8\xff\xe1\x00\x0eExif\x00\x00SECRET" + picture
	const svg = `<svg xmlns="http://www.w3.org/2000/svg"><metadata>SECRET</metadata><circle r="1"/></svg>`
	for _, file := range []string{
		"\x89SCAN\x00\x01author=SECRET", "\x1f\x8b\x08\x00", "BZh91AY&SY\xff", "\xfd7zXZ\x00", "\r\n" + tagged, "scan.txt\x00\x00ustar",
		"%PDF-1.7\n%\xe2\xe3", "%PDF-1.4\n1 0 obj<</Author(a)>>\n%%EOF\n", "\r\n%PDF-1.4\n%%EOF\n", `{\rtf1\ansi{\info{\author a}}}`,
		"PK\x03\x04\x14\x00", "II+\x00\x08\x00\x00\x00", "\x00\x00\x00\x0cJXL \r\n\x87\n", strings.Repeat("\x00", 128) + "DICM\x02\x00",
		"RIFF\x00\x00\x00\x00WAVE", "ID3\x03\x00", "\xff\xfb\x90\x00",
		svg, svg + "\r\n", "\ufeff<?xml version=\"1.0\"?>\n<!-- Created by SECRET -->\n" + svg + "\n",
		`<!-- a > b --><!DOCTYPE svg PUBLIC "-//W3C//DTD SVG 1.1//EN" "svg11.dtd">` + svg,
		`<?xml version="1.0"?><!DOCTYPE svg [<!ENTITY a "b"> <!ENTITY c "d">]><?pi?>` + svg,
	} {
		if sent, err := ScrubAsk([]byte(file), true, false); err == nil {
			t.Errorf("%.20q was sent as %.20q", file, sent)
		}
		if sent, err := ScrubAsk([]byte(file), true, true); err != nil || string(sent) != file {
			t.Errorf("%.20q was allowed, and gave %.20q, %v", file, sent, err)
		}
	}
	for _, text := range []string{
		"", "%PDF-1.7 is at the top of my file. Why?", "RIFF is what?", "\ufeff38 °C\r\n", " \n",
		"What does this draw? " + svg, svg + "\nWhat does it draw?", svg + " or " + svg, "<task>Describe it</task>" + svg, "<svg> must end in </svg>",
		`<?xml version="1.0"?><pulse>61</pulse>`, "<svg> images do not open. Why not this one? " + svg,
		`<?xml version="1.0"?><!-- a --><pulse>61</pulse> What does this draw? <!-- b -->` + svg,
	} {
		if sent, err := ScrubAsk([]byte(text), true, false); err != nil || string(sent) != text {
			t.Errorf("%q gave %q, %v", text, sent, err)
		}
	}
	if sent, err := ScrubAsk([]byte(tagged), true, true); err != nil || string(sent) != "\xff\xd8"+picture {
		t.Errorf("with raw bytes allowed, a photo gave %q, %v", sent, err)
	}
}

func TestNoFilePassesAsText(t *testing.T) {
	for kind, file := range map[string]string{
		"HTML":       `<!DOCTYPE html><html><head><meta name="author" content="SECRET"></head><body>Pulse 61</body></html>`,
		"EPS":        "%!PS-Adobe-3.0 EPSF-3.0\n%%For: SECRET\nshowpage\n%%EOF\n",
		"RTF":        `{\rtf1{\info{\author SECRET}}Pulse 61}`,
		"nested SVG": `<svg xmlns="http://www.w3.org/2000/svg"><metadata>SECRET</metadata><svg></svg></svg>`,
	} {
		t.Run(kind, func(t *testing.T) {
			if sent, err := ScrubAsk([]byte(file), false, false); err == nil {
				t.Errorf("the phone sends %q", sent)
			}
			if sent, err := ScrubAsk([]byte(file), false, true); err != nil || string(sent) != file {
				t.Errorf("with raw bytes allowed, it gave %q, %v", sent, err)
			}
		})
	}
}

func TestAResultKeepsAnIDInTheResponsesAPIsField(t *testing.T) {
	r, err := Parse([]byte(`{"messages":[{"role":"assistant","tool_calls":[{"id":"w","function":{"name":"weight"}},{"id":"a","function":{"name":"age"}}]},` +
		`{"role":"tool","call_id":"a","content":"40"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	if got := string(r.Encode()); !strings.HasSuffix(got, `{"content":"40","role":"tool","tool_call_id":"call00002"}]}`) {
		t.Errorf("got %s", got)
	}
}
