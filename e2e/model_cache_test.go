package e2e

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/smollm"
	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// llamaFolder returns the folder that holds llama.cpp's bin/ and lib/, or skips the test.
func llamaFolder(t testing.TB) string {
	installed := filepath.Dir(filepath.Dir(tinymodel.Server(t)))
	if _, err := os.Stat(filepath.Join(installed, "conda-meta")); err != nil {
		t.Skip("llama-server is not in a conda environment of its own, as the manual has it")
	}
	return installed
}

// trainedModel returns the path of SmolLM2, or skips the test.
func trainedModel(t testing.TB) string {
	path := must(filepath.Abs(filepath.Join("..", smollm.Path)))
	if _, err := os.Stat(path); err != nil {
		t.Skip("the trained model has not been fetched: run make model")
	}
	return path
}

// llamaModel returns a configuration of llama.cpp that passes its check. The tests share their cores, so it asks for no speed.
func llamaModel(t testing.TB, weights, args string) launch.Model {
	installed := llamaFolder(t)
	return launch.Model{
		Server: measured(t, tinymodel.Server(t)), Files: []launch.File{measured(t, installed), measured(t, weights)},
		Args:      append(strings.Fields(args+" --host {socket} --cache-ram 0 --slot-prompt-similarity 0 --model"), weights),
		MaxTokens: 16, Test: launch.Test{MinTokensPerSecond: 0.01},
	}
}

// startProxy runs "blindlot proxy" until the test ends, and returns its base URL.
func startProxy(t testing.TB, config string) (base string) {
	return startProxyOf(t, filepath.Join(bin, "blindlot"), config)
}

func startProxyOf(t testing.TB, program, config string) (base string) {
	output := filepath.Join(t.TempDir(), "proxy.txt")
	spawn(t, exec.CommandContext(t.Context(), program, "proxy", "--config", config, "--state", t.TempDir(), "--listen", "127.0.0.1:0"), output)
	eventually(t, func() error {
		base = regexp.MustCompile(`http://\S+/v1`).FindString(string(must(os.ReadFile(output))))
		return unless(base != "", "the proxy is not ready")
	})
	return base
}

// A conversation sends its whole history with each turn, as an SDK does.
type conversation struct {
	client    *http.Client
	base      string
	maxTokens int
	messages  []chat.Message
}

// A streamedTurn is the answer to one turn.
type streamedTurn struct {
	text         string
	firstToken   time.Duration
	read, reused int // tokens of the prompt
}

func (c *conversation) add(role, text string) {
	c.messages = append(c.messages, chat.Message{Role: role, Content: &chat.Content{Text: text}})
}

func (c *conversation) ask(t testing.TB, question string) (got streamedTurn) {
	t.Helper()
	c.add(chat.User, question)
	r := chat.Request{Messages: c.messages, MaxTokens: &c.maxTokens, Temperature: new(0.0), Stream: true, StreamOptions: chat.StreamOptions{IncludeUsage: true}}
	req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, c.base+"/chat/completions", bytes.NewReader(r.Encode())))
	req.Header.Set("Content-Type", chat.JSONType)
	began := time.Now()
	resp, err := c.client.Do(req)
	ok(t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s", resp.Status, must(io.ReadAll(resp.Body)))
	}
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		data, _ := chat.EventData(lines.Bytes())
		event, err := chat.ParseCompletion(data)
		if err != nil {
			continue
		}
		if len(event.Choices) > 0 {
			got.text += event.Choices[0].Output().Text()
		}
		if got.text != "" && got.firstToken == 0 {
			got.firstToken = time.Since(began)
		}
		if u := event.Usage; u != nil {
			got.read, got.reused = u.PromptTokens-u.PromptDetails.CachedTokens, u.PromptDetails.CachedTokens
		}
	}
	if got.read == 0 {
		t.Fatalf("the answer broke off after %q", got.text)
	}
	c.add(chat.Assistant, got.text)
	return got
}

func TestATrainedModelRemembersAnEarlierTurnThatItDoesNotReadAgain(t *testing.T) {
	model := llamaModel(t, trainedModel(t), "--parallel 2 --ctx-size 1024 --threads 1")
	takeTurn(t)
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, model))
	c := conversation{client: &http.Client{Transport: f.client()}, base: "https://any.invalid/v1", maxTokens: 12}
	first := c.ask(t, "What is the capital of France?")
	second := c.ask(t, "Which language do people speak in that country?")
	if !strings.Contains(first.text, "Paris") || !strings.Contains(second.text, "Fr") || first.reused != 0 || second.reused < first.read {
		t.Errorf("got %+v, and then %+v", first, second)
	}
}

func TestChatsShareNoCacheAndARestartedNodeHoldsNone(t *testing.T) {
	weights, _ := tinymodel.Write(t)
	model := llamaModel(t, weights, "--parallel 1 --ctx-size 2048 --threads 1")
	takeTurn(t)
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, model))
	var chats [3]conversation
	for i := range chats {
		chats[i] = conversation{client: &http.Client{Transport: f.client()}, base: "https://any.invalid/v1", maxTokens: 4}
		chats[i].add(chat.System, strings.Repeat("rash", 100))
	}
	for turn, cached := range []bool{false, true, false, true} {
		if turn == 2 {
			f.crashNode(f.processes(mtls.Node)[0].Name)
			eventually(t, func() error { _, err := f.wire().bundle(0); return err })
			f.awaitLive(1)
		}
		for i := range chats {
			if got := chats[i].ask(t, "And now?"); cached && got.reused < 400 || !cached && got.reused != 0 {
				t.Errorf("turn %d of chat %d: %+v", turn, i, got)
			}
		}
	}
}
