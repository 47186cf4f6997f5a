package interop

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/openai/openai-go/v3/responses"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// useSDK runs one of the uses in js/defaults.js.
func useSDK(t *testing.T, base, use, text string) (r chatResult) {
	runningCluster(t).script(t, "defaults.js", map[string]string{"base_url": base, "use": use, "text": text}, &r)
	return r
}

func TestJavaScriptSDKsWithTheirDefaultSettings(t *testing.T) {
	addr, device := mtlstest.FreeAddr(t), runningCluster(t).Device
	startServer(t, exec.Command(binary(t), "proxy", "--config", device, "--state", t.TempDir(), "--listen", addr), addr)
	const text = "Is <this> safe? 😷"
	answer, digest := builtinAnswer([]byte(text)), sha256.Sum256([]byte(text))
	vector := fmt.Sprint(float64(digest[0])/256, " ", float64(digest[1])/256)
	for use, want := range map[string]string{
		"responses": answer, "responses, streamed": answer, "vercel": answer, "vercel, streamed": answer, "langchain": answer,
		"embeddings": vector, "vercel, embeddings": vector, "langchain, embeddings": vector, "model": "blindlot",
	} {
		if got := useSDK(t, "http://"+addr+"/v1", use, text); got != (chatResult{Text: want}) {
			t.Errorf("%s: got %+v, want %s", use, got, want)
		}
	}
	var receipt blindlot.Receipt
	got := useSDK(t, "http://"+addr, "receipt", text)
	if err := errors.Join(json.Unmarshal([]byte(got.Text), &receipt), receipt.Verify(must(blindlot.LoadConfig(device)))); err != nil {
		t.Errorf("the receipt: %v, from %.200v", err, got)
	}
}

func goSDK(client *blindlot.Client) openai.Client {
	return openai.NewClient(option.WithAPIKey("mark-key"), option.WithHTTPClient(&http.Client{Transport: client}))
}

func respondTo(text string) responses.ResponseNewParams {
	return responses.ResponseNewParams{Model: "any", Input: responses.ResponseNewParamsInputUnion{OfString: openai.String(text)}}
}

func TestGoSDKsResponsesAndEmbeddings(t *testing.T) {
	cfg := must(blindlot.LoadConfig(runningCluster(t).Device))
	client := must(blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage()}))
	defer client.Close()
	sdk, want := goSDK(client), builtinAnswer([]byte("q"))

	var raw *http.Response
	if got := must(sdk.Responses.New(t.Context(), respondTo("q"), option.WithResponseInto(&raw))); got.OutputText() != want || got.Usage.OutputTokens != 16 {
		t.Errorf("got %s", got.RawJSON())
	}
	if details, ok := blindlot.DetailsOf(raw); !ok || details.Receipt.Verify(cfg) != nil {
		t.Errorf("the details are %+v", details)
	}
	stream, text, last := sdk.Responses.NewStreaming(t.Context(), respondTo("q")), "", ""
	for stream.Next() {
		text, last = text+stream.Current().Delta, stream.Current().Type
	}
	if stream.Err() != nil || text != want || last != "response.completed" {
		t.Errorf("streamed %q up to %s, %v", text, last, stream.Err())
	}
	input := openai.EmbeddingNewParamsInputUnion{OfArrayOfStrings: []string{"a", "b"}}
	if got := must(sdk.Embeddings.New(t.Context(), openai.EmbeddingNewParams{Model: "any", Input: input})); len(got.Data) != 2 || len(got.Data[1].Embedding) != 32 {
		t.Errorf("got %s", got.RawJSON())
	}
}

// scripted returns a client in front of 2,000 nodes whose model calls a tool or fails as the chat says, and the chats that they got.
func scripted(t *testing.T) (*blindlot.Client, chan *fabrictest.Question) {
	seen := make(chan *fabrictest.Question, 100)
	f := fabrictest.New(t, 2000)
	f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
		seen <- q
		body := string(q.Body)
		said, reason := `{"content":"Take it."}`, "stop"
		switch {
		case strings.Contains(body, "poison"):
			q.Reply = bhttp.Response{Status: http.StatusBadRequest, Header: bhttp.Fields{{Name: "content-type", Value: problem.ContentType}}}
			return write(string(outgoing.Body(problem.New(problem.Rejected, "no"))))
		case strings.Contains(body, "json_schema"):
			said = `{"content":"{\"reasoning\":\"r\",\"advice\":\"Rest.\"}"}`
		case strings.HasSuffix(body[:strings.Index(body, `],"model"`)], `"role":"user"}`) && strings.Contains(body, `"tools"`):
			said, reason = `{"content":"Let me see. ","tool_calls":[{"index":0,"id":"mark-call","function":{"name":"dose","arguments":"{\"drug\":\"x\"}"}}]}`, "tool_calls"
		}
		if !strings.Contains(body, `"stream":true`) {
			return write(`{"choices":[{"message":` + said + `,"finish_reason":"` + reason + `"}],"usage":{}}`)
		}
		q.Reply.Header = bhttp.Fields{{Name: "content-type", Value: "text/event-stream"}}
		write(`data: {"choices":[{"delta":` + said + `,"finish_reason":"` + reason + `"}],"usage":{}}` + "\n\ndata: [DONE]\n\n")
		if strings.Contains(body, "break") {
			return problem.EngineFailed
		}
		return nil
	}
	client := must(blindlot.New(must(blindlot.ParseConfig(f.Config())), blindlot.Options{Storage: blindlot.MemoryStorage(), Transport: f}))
	t.Cleanup(func() { client.Close() })
	return client, seen
}

func TestSDKsWithToolsSchemasAndFailures(t *testing.T) {
	client, seen := scripted(t)
	server := httptest.NewServer(proxy.Handler(client, proxy.Options{Key: "mark-key"}))
	defer server.Close()

	if got := useSDK(t, server.URL, "vercel, tools and a second turn", "dose?"); got != (chatResult{Text: "Let me see. Take it."}) || len(seen) != 4 {
		t.Fatalf("got %+v after %d questions", got, len(seen))
	}
	first := <-seen
	for range 3 {
		q := <-seen
		if q.Seat != first.Seat || strings.Contains(string(q.Body), "mark") || !strings.Contains(string(q.Body), `"5 mg of x","role":"tool","tool_call_id":"call00001"`) {
			t.Errorf("a chat that began on seat %d went on at %d with %s", first.Seat, q.Seat, q.Body)
		}
	}
	got := useSDK(t, server.URL, "vercel, an object", "advice?")
	if body := string((<-seen).Body); got.Text != "Rest." || strings.Index(body, `"reasoning"`) > strings.Index(body, `"advice":`) {
		t.Errorf("got %+v for %s", got, body)
	}

	sdk := goSDK(client)
	_, err := sdk.Responses.New(t.Context(), respondTo("poison"))
	if refusal, ok := errors.AsType[*openai.Error](err); !ok || refusal.Code != "rejected" || len(seen) != 1 {
		t.Errorf("a rejected question went to %d nodes, and gave %v", len(seen), err)
	}
	for _, use := range []string{"responses, streamed", "vercel, streamed"} {
		if got := useSDK(t, server.URL, use, "break"); got.Error == "" {
			t.Errorf("%s: a broken answer gave %+v", use, got)
		}
	}
}
