package model

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// llama starts llama.cpp's server, and returns an engine in front of it.
func llama(t *testing.T, args ...string) *Engine {
	e, _ := llamaWith(t, launch.Cache{}, args...)
	return e
}

// llamaWith also returns the server's working folder.
func llamaWith(t *testing.T, cache launch.Cache, args ...string) (_ *Engine, home string) {
	e, home, err := startLlama(t, cache, args...)
	if err != nil {
		t.Fatal(err)
	}
	go e.Watch(t.Context())
	return e, home
}

func startLlama(t *testing.T, cache launch.Cache, args ...string) (_ *Engine, home string, _ error) {
	socket := filepath.Join(t.TempDir(), "s.sock")
	// A first "--grammar" stands in for the model's training, so it is no part of the release.
	var habit []string
	if len(args) > 0 && args[0] == "--grammar" {
		habit, args = args[:2], args[2:]
	}
	if !slices.Contains(args, "--ctx-size") {
		args = append(args, "--ctx-size", "8192")
	}
	args = append(args, "--host", "{socket}", "--cache-ram", "0", "--slot-prompt-similarity", "0", "--parallel", "2", "--threads", "1", "--n-predict", "64")
	config := &launch.Model{Args: args, Files: []launch.File{{Path: "/"}}, Cache: cache}
	ctx, cancel := context.WithCancel(t.Context())
	server := exec.CommandContext(ctx, tinymodel.Server(t), slices.Concat(habit, config.Servers()[0].Args)...)
	server.Args[slices.Index(server.Args, "{socket}")], server.Dir = socket, t.TempDir()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		server.Wait()
		cancel()
	}()
	t.Cleanup(func() { server.Process.Kill() })
	// With "--reasoning-format none", which only a development fleet takes, the server acts as one that does not know a template's marks.
	e, err := Connect(ctx, launch.Boot{ModelSocket: socket, NoCheckpoints: !config.Servers()[0].KeepsCheckpoints(), Development: config.Option("--reasoning-format") == "none"}, config, 0)
	return e, server.Dir, err
}

// asVLLM puts an engine before the same server, and has it take that for vLLM.
func asVLLM(t *testing.T, known *Engine) *Engine {
	prompt := func(r *chat.Request, _ promptEnding) string {
		prompt, _ := render(t.Context(), &known.server, r.Encode()) // which is empty if the template refuses the chat
		return prompt
	}
	llama := &httputil.ReverseProxy{Transport: known.server.transport, Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: "localhost"}) }}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		var asked chat.Request
		switch {
		case r.URL.Path == "/v1/models":
			io.WriteString(w, `{"data":[{"id":"clinic","owned_by":"vllm"}]}`)
		case r.URL.Path == "/tokenize" && chat.Decode(body, &asked) == nil && prompt(&asked, promptEnding{}) == "":
			w.WriteHeader(http.StatusBadRequest)
		case !servesPrompts(w, r.URL.Path, string(body), prompt):
			llama.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	e, err := connect(t.Context(), vLLMWith(t, `{"added_tokens":[{"content":"</s>","special":true}]}`), 0, func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", front.Listener.Addr().String())
	})
	if err != nil || e.dialect.vLLM == nil {
		t.Fatal("the engine knows the server, or: ", err)
	}
	go e.Watch(t.Context())
	return e
}

func aPhoto() string {
	var photo bytes.Buffer
	jpeg.Encode(&photo, image.NewGray(image.Rect(0, 0, 64, 48)), nil)
	return photo.String()
}

func withSchema(schema string) string {
	return chatOf("q", `"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":`+schema+`}}`)
}

func TestLlamaAnswersWithinTheMeasuredLimit(t *testing.T) {
	model, projector := tinymodel.Write(t)
	e := llama(t, "--model", model, "--mmproj", projector)
	for _, question := range []string{"BMI is 31. Is that obese?", aPhoto()} {
		if a, err := put(t, e, askPath, question); !errors.Is(err, problem.Truncated) || a.Len() == 0 {
			t.Errorf("a model that never stops gave %q, %v", a, err)
		}
	}
	a, err := put(t, e, chat.Path, chatOf("q", `"model":"blindlot","max_tokens":3000`))
	whole, _ := chat.ParseCompletion(a.Bytes())
	if err != nil || whole.Usage.CompletionTokens != 64 || finishReason(whole) != "length" || len(output(whole).Text()) < 32 {
		t.Errorf("a chat that asks for 3,000 tokens gave %s, %v", a, err)
	}

	// The biases are against ".", "e" and "E", so that the model spells each number plainly.
	const ordered = `{"type":"object","required":["symptoms","reasoning","advice"],"properties":{"symptoms":{"const":1},"reasoning":{"const":2},"advice":{"const":3}}}`
	a, err = put(t, e, chat.Path, strings.Replace(withSchema(ordered), "{", `{"stream":true,"temperature":0,"logit_bias":{"49":-100,"72":-100,"104":-100,"273":-100,"296":-20,"328":-20},`, 1))
	text := chat.NewTranscript(chat.StreamType)
	text.Write(a.Bytes())
	if got := strings.Join(strings.Fields(text.Text()), ""); err != nil || !strings.Contains(got, `{"symptoms":1,"reasoning":2,"advice":3}`) {
		t.Errorf("a schema gave %q, %v", got, err)
	}
}

func TestNoQuestionEndsLlama(t *testing.T) {
	model, _ := tinymodel.Write(t)
	e := llama(t, "--model", model)
	grammar := func(text string) string {
		quoted, _ := json.Marshal(text)
		return chatOf("q", `"grammar":`+string(quoted))
	}
	for name, q := range map[string][2]string{
		"a photo for a model of text": {askPath, aPhoto()},
		"more than the context":       {askPath, strings.Repeat("word ", 5000)},
		"embeddings":                  {chat.EmbeddingsPath, `{"input":"a"}`},
		"a typo in a pattern":         {chat.Path, withSchema(`{"type":"string","pattern":"^*.txt$"}`)},
		"a look-ahead":                {chat.Path, withSchema(`{"type":"string","pattern":"^(?!a).*$"}`)},
		"a circular reference":        {chat.Path, withSchema(`{"$ref":"#/$defs/a","$defs":{"a":{"allOf":[{"$ref":"#/$defs/a"}]}}}`)},
		"a deep grammar":              {chat.Path, grammar("root ::= " + strings.Repeat("(", 8000) + `"a"` + strings.Repeat(")", 8000))},
		"a long name":                 {chat.Path, withSchema(`{"properties":{"` + strings.Repeat("_", 200_000) + `":{"const":1}}}`)},
		"four answers":                {chat.Path, chatOf("q", `"n":4`)},
	} {
		if _, err := put(t, e, q[0], q[1]); !errors.Is(err, problem.Rejected) {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := put(t, e, chat.Path, grammar(`root ::= ("yes" | "no") [.!]{1,2}`)); err != nil {
			t.Fatalf("after %s: %v", name, err)
		}
	}
}

func TestAByteThatIsNotUTF8SendsNoQuestionToAnotherSeat(t *testing.T) {
	for _, template := range []string{toolTemplate, templateWith(jsonCall, "")} {
		// The biases are for "Z", the byte 0xFF, "Y" and the end.
		body := chatOf("q", `"temperature":0,"repeat_penalty":10,"logit_bias":{"317":100,"258":90,"316":80,"2":60}`)
		if a, err := put(t, speakerOf(t, template, nil).Engine, chat.Path, body); !errors.Is(err, problem.ModelFailed) {
			t.Errorf("got %q, %v", a, err)
		}
	}
}

func TestLlamaPicksFromALongList(t *testing.T) {
	model, _ := tinymodel.Write(t)
	e := llama(t, "--model", model)
	var codes []any
	for i := range 5000 {
		codes = append(codes, fmt.Sprintf(`é"\-%d`, i))
	}
	list, _ := json.Marshal(codes)
	lists := strings.Repeat(`{"type":"array","items":{"$ref":"#/$defs/code"},"minItems":1,"maxItems":1},`, 40)
	schema := `{"$defs":{"code":{"type":"string","enum":` + string(list) + `}},"anyOf":[` + strings.TrimSuffix(lists, ",") + `]}`
	// White space is ruled out, so that the answer ends within the limit.
	a, err := put(t, e, chat.Path, strings.Replace(withSchema(schema), "{", `{"temperature":0,"logit_bias":{"12":-100,"13":-100,"16":-100,"35":-100,"259":-100},`, 1))
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := chat.ParseCompletion(a.Bytes())
	if text := output(whole).Text(); !regexp.MustCompile(`^\[\s*"(é|\\u00[eE]9)\\("|u0022)\\(\\|u005[cC])-(0|[1-9]\d{0,2}|[1-4]\d{3})"\s*\]\s*$`).MatchString(text) {
		t.Errorf("got %q", text)
	}

	var words []string
	for i := range 900 {
		words = append(words, fmt.Sprintf(`"%dx"`, i*7%900))
	}
	grammar, _ := json.Marshal(`root ::= word ("," word){99}` + "\nword ::= " + strings.Join(words, "|"))
	if a, err = put(t, e, chat.Path, chatOf("q", `"grammar":`+string(grammar))); err != nil {
		t.Fatal(err)
	}
	whole, _ = chat.ParseCompletion(a.Bytes())
	if text := output(whole).Text(); !regexp.MustCompile(`^(\d+x,)+\d*x?$`).MatchString(text) {
		t.Errorf("the server dropped a grammar that repeats a long list: %q", text)
	}
}

func TestLlamaEmbeds(t *testing.T) {
	model, _ := tinymodel.Write(t)
	e := llama(t, "--model", model, "--embeddings", "--pooling", "mean")
	a, err := put(t, e, chat.EmbeddingsPath, `{"model":"blindlot","input":["a","b"]}`)
	var answer struct {
		Data []struct{ Embedding []float64 }
	}
	if err != nil || json.Unmarshal(a.Bytes(), &answer) != nil || len(answer.Data) != 2 || fmt.Sprint(answer.Data[0]) == fmt.Sprint(answer.Data[1]) {
		t.Errorf("got %.200s, %v", a, err)
	}
}
