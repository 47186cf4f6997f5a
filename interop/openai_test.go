package interop

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A chat is one completion for an SDK to make. Each SDK adds a key, a user and metadata that start with "mark".
type chat struct {
	BaseURL string `json:"base_url"`
	Text    string `json:"text"`
	Image   string `json:"image"`
	Stream  bool   `json:"stream"`
	Cancel  bool   `json:"cancel"` // after the first chunk
}

// A chatResult is what the app saw.
type chatResult struct {
	Text, Error string
	Status      int
}

func withEachSDK(t *testing.T, test func(t *testing.T, sdk func(chat) chatResult)) {
	t.Run("go", func(t *testing.T) { test(t, func(c chat) chatResult { return goChat(t, c) }) })
	t.Run("node", func(t *testing.T) {
		test(t, func(c chat) (r chatResult) {
			runningCluster(t).script(t, "openai.js", c, &r)
			return r
		})
	})
}

func goChat(t *testing.T, c chat, options ...option.RequestOption) (r chatResult) {
	client := openai.NewClient(append(options, option.WithBaseURL(c.BaseURL), option.WithAPIKey("mark-key"), option.WithOrganization("mark-org"))...)
	parts := []openai.ChatCompletionContentPartUnionParam{openai.TextContentPart(c.Text)}
	if c.Image != "" {
		parts = append(parts, openai.ImageContentPart(openai.ChatCompletionContentPartImageImageURLParam{URL: c.Image}))
	}
	request := openai.ChatCompletionNewParams{
		Model: "any", User: openai.String("mark-user"), Metadata: map[string]string{"id": "mark-id"},
		Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(parts)},
	}
	var err error
	if c.Stream {
		stream := client.Chat.Completions.NewStreaming(t.Context(), request)
		defer stream.Close()
		for stream.Next() {
			if r.Text += stream.Current().Choices[0].Delta.Content; c.Cancel {
				break
			}
		}
		err = stream.Err()
	} else {
		var completion *openai.ChatCompletion
		if completion, err = client.Chat.Completions.New(t.Context(), request); err == nil {
			r.Text = completion.Choices[0].Message.Content
		}
	}
	if e, ok := errors.AsType[*openai.Error](err); ok {
		r.Status, r.Error = e.StatusCode, e.Code+" "+e.Message
	} else if err != nil {
		r.Error = err.Error()
	}
	return r
}

func TestSDKsThroughTheProxyAndACluster(t *testing.T) {
	base, photo := runningCluster(t).proxy(t), largePhoto
	withEachSDK(t, func(t *testing.T, sdk func(chat) chatResult) {
		for _, c := range []chat{{Text: "<ß & 😷>"}, {Text: "streamed", Stream: true}, {Text: "photo", Image: photo}} {
			c.BaseURL = base
			if got := sdk(c); got != (chatResult{Text: builtinAnswer([]byte(c.Text + c.Image))}) {
				t.Errorf("%s: got %+v", c.Text, got)
			}
		}
		got := sdk(chat{BaseURL: base, Text: "remote", Image: "https://photos.invalid/1.jpg"})
		if got.Status != http.StatusBadRequest || !strings.Contains(got.Error, "data: URL") {
			t.Errorf("a remote image: got %+v", got)
		}
	})
}

func TestGoSDKWithTheClientAsItsTransport(t *testing.T) {
	client := must(blindlot.New(must(blindlot.LoadConfig(runningCluster(t).Device)), blindlot.Options{Storage: blindlot.MemoryStorage()}))
	defer client.Close()
	got := goChat(t, chat{BaseURL: "https://blindlot.invalid/v1", Text: "q", Stream: true}, option.WithHTTPClient(&http.Client{Transport: client}))
	if got != (chatResult{Text: builtinAnswer([]byte("q"))}) {
		t.Fatalf("got %+v", got)
	}
}

// The proxy is in front of nodes that send one event, and then break off or wait as the question says.
func TestSDKsWhenAnswersFail(t *testing.T) {
	withEachSDK(t, func(t *testing.T, sdk func(chat) chatResult) {
		seen, freed := make(chan *fabrictest.Question, 100), make(chan bool, 1)
		f := fabrictest.New(t, 2000)
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			if seen <- q; strings.Contains(string(q.Body), `"stream":true`) {
				q.Reply.Header = bhttp.Fields{{Name: "content-type", Value: "text/event-stream"}}
			}
			write(`data: {"choices":[{"index":0,"delta":{"content":"part"}}]}` + "\n\n")
			if strings.Contains(string(q.Body), "wait") {
				<-ctx.Done()
				freed <- true
			}
			return problem.EngineFailed
		}
		client := must(blindlot.New(must(blindlot.ParseConfig(f.Config())), blindlot.Options{Storage: blindlot.MemoryStorage(), Transport: f}))
		defer client.Close()
		server := httptest.NewServer(proxy.Handler(client, proxy.Options{Key: "mark-key"}))
		defer server.Close()
		base := server.URL + "/v1"

		if got := sdk(chat{BaseURL: base, Text: "break"}); got.Status != http.StatusServiceUnavailable || got.Text != "" || len(seen) != 3 {
			t.Fatalf("got %+v after %d sendings, and want an error after the SDK's two retries", got, len(seen))
		}
		first, second, third := <-seen, <-seen, <-seen
		if second.Seat != first.Seat || third.Seat != first.Seat {
			t.Error("the SDK's retries won new draws")
		}
		if all := fmt.Sprintf("%v %s", first.Head, first.Body); strings.Contains(all, "mark") || len(first.Head.Header) != 1 {
			t.Errorf("the node saw %s", all)
		}

		if got := sdk(chat{BaseURL: base, Text: "break", Stream: true}); got.Text != "part" || !strings.Contains(got.Error, "interrupted") {
			t.Errorf("a broken stream: got %+v", got)
		}
		if got := sdk(chat{BaseURL: base, Text: "wait", Stream: true, Cancel: true}); got != (chatResult{Text: "part"}) {
			t.Errorf("a cancelled stream: got %+v", got)
		}
		select {
		case <-freed:
		case <-time.After(10 * time.Second):
			t.Error("cancelling did not reach the node")
		}
	})
}
