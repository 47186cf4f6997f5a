package scrub

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func TestChatKeepsOnlyWhatShapesTheAnswer(t *testing.T) {
	got, err := Chat([]byte(`{"user": "ann", "seed": 12345678901234567890, "metadata": {"id": "7"}, "stop": null,
		"messages": [{"role": "user", "content": [{"type": "text", "text": "<b>\u00e9 https://a.example"},
		{"type": "image_url", "image_url": {"url": "data:image/png;base64,AA==", "detail": "low"}}]}], "model": "m"}`))
	want := `{"messages":[{"content":[{"text":"<b>é https://a.example","type":"text"},` +
		`{"image_url":{"detail":"low","url":"data:image/png;base64,AA=="},"type":"image_url"}],"role":"user"}],` +
		`"model":"m","seed":12345678901234567890}`
	if err != nil || string(got) != want {
		t.Fatalf("got %s, %v", got, err)
	}
}

func TestChatRefuses(t *testing.T) {
	for body, want := range map[string]string{
		`{"messages":[{"content":[{"image_url":{"url":"https://secret.example"}}]}]}`: "remote",
		`{"messages":[{},{"content":[{"video_url":"file:///secret"}]}]}`:              "messages[1]",
		`{"messages":[{}],"User":"secret"}`:                                           `"User"`,
		`{"messages":[{}]} secret`:                                                    "more after",
		`{"messages":"secret"}`:                                                       "list",
		`["secret"]`:                                                                  "JSON object",
		`null`:                                                                        "list",
		"{\"messages\":[{\"content\":\"secret\xff\"}]}":                               "UTF-8",
	} {
		_, err := Chat([]byte(body))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: got %v, want %q", body, err, want)
		}
	}
}

// Setting media aside must give what the JSON package alone gives, errors included.
func FuzzSettingMediaAsideChangesNothing(f *testing.F) {
	photo := func(c string, n int) string { return `"data:image/png;base64,` + strings.Repeat(c, n) + `"` }
	for _, fields := range []string{
		`"z":` + photo("A", 41) + `,"a":` + photo("B", 70) + `,"m":` + photo("C", 10),
		`"a":` + photo("A", 41) + `,  "b":` + photo("B", 70) + `,"c":"\u2028  ","d":` + photo("C", 50),
		`"z":` + photo("A", 40) + `,"z":` + photo(`B\/`, 40),
		`"a":` + photo(`AB\/\n\r\t\\\"`, 9) + `,"b":` + photo(`A\u003d\b\ud83d\ude00`, 3) + `,"c":` + photo("Aé\x7f", 20),
		`"a":` + photo(strings.Repeat("A", 50)+"\x1f", 2),
		`"a":` + photo(strings.Repeat("A", 50)+"\xff", 2),
		`"a":` + photo(strings.Repeat("A", 50)+`\x`, 2),
		`"content":[{"a key that is long and ends in url" :"https://example.invalid/a/long/path"}]`,
		`"content":[{"url":"\u0064ata:,0123456789012345"},{"url":"data:,0123456789012345"}]`,
		`"a":` + photo("A", 40) + `}],"user":` + photo("U", 60) + `,"tools":[{"b":` + photo("B", 40),
	} {
		f.Add([]byte(`{"messages":[{`+fields+`}]}`), uint8(1))
		f.Add([]byte(`{"model":"first", "messages":[{`+fields+`}]}`), uint8(40))
	}
	f.Fuzz(func(t *testing.T, body []byte, least uint8) {
		want, wantErr := canonical(body)
		got, err := chat(append(make([]byte, 0, len(body)+int(least)), body...), int(least%64))
		if !bytes.Equal(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) {
			t.Fatalf("got %q, %v; want %q, %v", got, err, want, wantErr)
		}
	})
}

func FuzzChat(f *testing.F) {
	f.Add([]byte(`{"messages":[{"content":[{"image_url":{"url":"data:,"}}]}],"user":"a","n":1.0}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		once, err := Chat(bytes.Clone(body))
		if err != nil {
			return
		}
		if twice, err := Chat(bytes.Clone(once)); err != nil || !bytes.Equal(once, twice) {
			t.Fatalf("%s became %s, %v", once, twice, err)
		}
	})
}
