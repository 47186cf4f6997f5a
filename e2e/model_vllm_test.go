package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node/model/ranges"
	"larchmere.example/blindlot/internal/testkit/oddrequests"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/chat/gather"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

var (
	vllmFolder  = flag.String("vllm", "", "the absolute path of the folder that make vllm installs")
	vllmParsers = flag.String("vllm-parsers", "--enable-auto-tool-choice --tool-call-parser hermes", "vLLM's options for parsers")
)

// TestRealVLLM has one server for all its parts, since that takes about a minute to start.
func TestRealVLLM(t *testing.T) {
	if *vllmFolder == "" {
		t.Skip("make e2e-vllm installs vLLM and runs this test")
	}
	// This test is not parallel, so no other sees the change.
	defer func(usual time.Duration) { patience = usual }(patience)
	patience = 20 * time.Minute
	folder := must(filepath.EvalSymlinks(*vllmFolder)) // as its programs name it
	env, weights := filepath.Join(folder, "env"), filepath.Join(folder, "model")
	// With 32 bits, the other requests in a batch do not change an answer by their rounding.
	model := launch.Model{
		Server: measured(t, env+"/bin/vllm"), Files: []launch.File{measured(t, env), measured(t, weights)},
		Args: append([]string{"serve", weights}, strings.Fields(`--uds {socket} --mm-processor-cache-gb 0 --enable-prompt-tokens-details --served-model-name clinic
			--dtype float32 --enforce-eager --max-model-len 1024 --max-num-batched-tokens 256 --max-num-seqs 16 `+*vllmParsers)...),
		Env: append(strings.Fields(`VLLM_XGRAMMAR_CACHE_MB=0 VLLM_NO_USAGE_STATS=1 HF_HUB_OFFLINE=1 VLLM_HOST_IP=127.0.0.1 GLOO_SOCKET_IFNAME=lo
			VLLM_CPU_KVCACHE_SPACE=1 VLLM_CPU_OMP_THREADS_BIND=nobind OMP_NUM_THREADS=2`), "PATH="+env+"/bin:/usr/bin:/bin"),
		// The test is of answers, and not of speed.
		Stall: config.Duration(patience), Test: launch.Test{MinTokensPerSecond: 0.01, FirstToken: config.Duration(patience)},
	}
	must(model.Check()) // so that the node holds the server to every check at its start
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, model))
	pid := descendant(f.up.Process.Pid, env+"/bin/python")
	args := strings.Fields(procFile(pid, "cmdline"))
	direct := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", args[slices.Index(args, "--uds")+1])
	}}
	direct.DialTLSContext = direct.DialContext // so that both sides take one URL
	defer direct.CloseIdleConnections()

	t.Run("answers", func(t *testing.T) {
		var cases []vllmCase
		ok(t, json.Unmarshal(must(os.ReadFile("testdata/vllm-cases.json")), &cases))
		for _, c := range cases {
			t.Run(c.Name, func(t *testing.T) {
				t.Parallel()
				c.check(t, f.client(), direct)
			})
		}
	})
	t.Run("each chat reuses its own prompt and no other", func(t *testing.T) { reusesOnlyItsOwn(t, f, direct) })
	t.Run("a question is one inference", func(t *testing.T) { takesOneInference(t, f, direct) })
	t.Run("a short prompt is read before long ones", func(t *testing.T) { readsShortPromptsFirst(t, f, direct) })
	t.Run("odd requests", func(t *testing.T) {
		playOddRequests(t, f, oddrequests.Server{Server: ranges.VLLM, Vocabulary: 49152}, pid)
	})
}

// A vllmCase is a chat for the model that scripts/vllm has tuned. Its lessons say what that model means to write.
type vllmCase struct {
	Name    string
	Request map[string]json.RawMessage
	// Want is the outcome that the app must get through the fabric, and Match a regular expression for it.
	Want, Match string
	// Direct is "same" if vLLM must give that outcome when it is asked directly, with any further fields.
	// It is "differs" if vLLM must not, which shows that the case meets the fault that the node mends.
	Direct     string
	DirectWith map[string]json.RawMessage `json:"direct_with"`
}

func (c vllmCase) check(t *testing.T, fabric, direct http.RoundTripper) {
	got := outcomeOf(t, fabric, c.Request)
	t.Logf("%q", got.text)
	if c.Want != "" && got.text != c.Want || !regexp.MustCompile(c.Match).MatchString(got.text) {
		t.Errorf("got %q, want %q", got.text, c.Want+c.Match)
	}
	if c.Direct == "" {
		return
	}
	theirs := outcomeOf(t, direct, c.Request, c.DirectWith)
	t.Logf("directly %q", theirs.text)
	// vLLM passes on the marks of reasoning as text, and the white space that the template writes around them and around calls.
	if strings.HasPrefix(theirs.text, "<think>") && !strings.Contains(theirs.text, "</think>") { // It ended while it reasoned.
		end := strings.LastIndex(theirs.text, " [")
		theirs.text = theirs.text[:end] + "</think>" + theirs.text[end:]
	}
	apart := strings.NewReplacer("<think>", " <think> ", "</think>", " </think> ")
	same := slices.Equal(strings.Fields(apart.Replace(got.text)), strings.Fields(apart.Replace(theirs.text)))
	if same != (c.Direct == "same") || same && (got.prompt != theirs.prompt || !slices.Equal(got.tokens, theirs.tokens)) {
		t.Errorf("got %+v through the fabric and %+v directly, want the outcome %q", got, theirs, c.Direct)
	}
}

type outcome struct {
	// text is an error, or else "<think>REASONING</think>WORDS TOOL(ARGUMENTS) [FINISH REASON]".
	text   string
	prompt int      // its tokens
	tokens []string // that have log probabilities
}

// outcomeOf streams a chat that has all the given fields. WORDS in it stands for a text that nearly fills the context.
func outcomeOf(t *testing.T, via http.RoundTripper, fields ...map[string]json.RawMessage) (got outcome) {
	var request map[string]json.RawMessage
	ok(t, json.Unmarshal([]byte(`{"model":"clinic","temperature":0,"max_tokens":80,"stream":true,"stream_options":{"include_usage":true}}`), &request))
	for _, more := range fields {
		maps.Copy(request, more)
	}
	body := bytes.ReplaceAll(must(json.Marshal(request)), []byte("WORDS"), bytes.Repeat([]byte("word "), 980))
	req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://any.invalid"+chat.Path, bytes.NewReader(body)))
	req.Header.Set("Content-Type", chat.JSONType)
	resp, err := via.RoundTrip(req)
	if err != nil {
		return outcome{text: outgoing.Problem(err).Error()}
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return outcome{text: fmt.Sprintf("%s: %s", resp.Status, must(io.ReadAll(resp.Body)))}
	}
	var whole gather.Answer
	var reason string
	lines := bufio.NewScanner(resp.Body)
	for lines.Scan() {
		data, isEvent := chat.EventData(lines.Bytes())
		if !isEvent || string(data) == chat.Done {
			continue
		}
		event := must(chat.ParseCompletion(data))
		if event.Failed() {
			return outcome{text: string(event.Error)}
		}
		if event.Usage != nil {
			got.prompt = event.Usage.PromptTokens
		}
		for _, choice := range event.Choices {
			whole.Add(choice)
			reason = *cmp.Or(choice.FinishReason, &reason)
			for _, entry := range cmp.Or(choice.Logprobs, new(chat.Logprobs)).Content {
				var logprob struct{ Token string }
				ok(t, json.Unmarshal(entry, &logprob))
				got.tokens = append(got.tokens, logprob.Token)
			}
		}
	}
	if err := lines.Err(); err != nil {
		return outcome{text: outgoing.Problem(err).Error()}
	}
	said := whole.Choice().Message
	if said.Thought() != "" {
		got.text = "<think>" + strings.TrimSpace(said.Thought()) + "</think>"
	}
	got.text += said.Text()
	if said.FunctionCall != nil {
		said.ToolCalls = append(said.ToolCalls, chat.OutputCall{Function: *said.FunctionCall})
	}
	for _, call := range said.ToolCalls {
		got.text += " " + call.Function.Name + "(" + call.Function.Arguments + ")"
	}
	got.text += " [" + reason + "]"
	return got
}

// reusesOnlyItsOwn plays three chats with the same words, and a fourth straight to the server.
func reusesOnlyItsOwn(t *testing.T, f *fleet, direct http.RoundTripper) {
	begin := func(via http.RoundTripper) *conversation {
		c := &conversation{client: &http.Client{Transport: via}, base: "https://any.invalid/v1", maxTokens: 32}
		c.add(chat.System, strings.Repeat("You are a helpful assistant. ", 60))
		return c
	}
	chats, reference := []*conversation{begin(f.client()), begin(f.client()), begin(f.client())}, begin(direct)
	var lastPrompt [3]int
	const block = 128 // vLLM reuses only whole ones
	for turn, question := range []string{"What is the capital of France?", "Count to 12."} {
		theirs := reference.ask(t, question)
		_, want, _ := strings.Cut(theirs.text, "</think>\n\n")
		reference.messages[len(reference.messages)-1].Content.Text = want
		for i, c := range chats {
			got := c.ask(t, question)
			ownOnly := lastPrompt[i]/block*block <= got.reused && got.reused <= lastPrompt[i]+turn*c.maxTokens
			// The tuned model needs no earlier turn for its answer, so only the prompt's length shows that it has had them all.
			if !ownOnly || got.text != want || want == "" || got.read+got.reused != theirs.read+theirs.reused {
				t.Errorf("turn %d of chat %d: %+v, want %+v", turn, i, got, theirs)
			}
			lastPrompt[i] = got.read + got.reused
		}
	}
}
