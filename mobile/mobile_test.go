package mobile

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

type accountFunc func() (string, error)

func (f accountFunc) Token() (string, error) { return f() }

type listenerFunc func([]byte)

func (f listenerFunc) OnPiece(piece []byte) { f(piece) }

func start(t *testing.T, f *fabrictest.Fabric, account Account) *Client {
	t.Cleanup(f.Listen().Close)
	storage, err := DirStorage(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	c, err := NewClient(f.Config(), storage, account)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAskAndChat(t *testing.T) {
	f := fabrictest.New(t, 4)
	c := start(t, f, accountFunc(func() (string, error) { return fabrictest.Account, nil }))
	if evidence, err := c.Evidence(); errors.Join(err, c.Refill()) != nil || evidence != nil {
		t.Fatalf("a new phone has evidence %q, %v, or cannot refill", evidence, err)
	}
	c.NetworkChanged()
	c.Prepare()
	answer, err := c.NewCall(0).Ask([]byte("hello"))
	if err != nil || string(answer.Body) != "hello" {
		t.Fatalf("got %+v, %v", answer, err)
	}
	var receipt blindlot.Receipt
	cfg, _ := blindlot.ParseConfig(f.Config())
	if err := errors.Join(json.Unmarshal(answer.Receipt, &receipt), receipt.Verify(cfg)); err != nil {
		t.Error(err)
	}
	const millennium = 1000 * 365 * 24 * 3_600_000
	if _, err := c.NewCall(millennium).Ask([]byte("at leisure")); err != nil {
		t.Error("with more time than a Duration holds:", err)
	}
	answer, err = c.NewCall(60_000).Chat([]byte(`{"user":"ann","messages":[{"role":"user","content":"hi"}]}`), nil)
	if err != nil || string(answer.Body) != `{"messages":[{"content":"hi","role":"user"}]}` {
		t.Fatalf("got %+v, %v", answer, err)
	}
}

func TestAnAppLearnsThatAFullNodeRefusedItsLinger(t *testing.T) {
	f := fabrictest.New(t, 1)
	f.ConfigureNodes(`{"answer_mib": 1}`)
	f.Linger = 2 * time.Minute
	c := start(t, f, accountFunc(func() (string, error) { return fabrictest.Account, nil }))
	for _, refused := range []bool{false, true} { // The first answer is kept for its phone, and leaves no whole MiB.
		if answer, err := c.NewCall(0).Ask([]byte("q")); err != nil || answer.LingerRefused != refused {
			t.Fatalf("got %+v, %v; want a refusal: %v", answer, err, refused)
		}
	}
}

func TestANamedChatKeepsItsSeatWhateverItsWords(t *testing.T) {
	c := start(t, fabrictest.New(t, 2000), nil)
	seats := map[int64]bool{}
	for n := range 4 {
		request := fmt.Appendf(nil, `{"messages":[{"role":"user","content":"turn %d, with no history"}]}`, n)
		c.PrepareNamedChat("one", request)
		call := c.NewCall(0)
		call.NameChat("one")
		answer, err := call.Chat(request, nil)
		if err != nil {
			t.Fatal(err)
		}
		seats[answer.Seat] = true
	}
	if len(seats) != 1 {
		t.Errorf("one chat met the seats %v", seats)
	}
}

func TestPiecesHoldWholeCharactersAndCancelEndsThem(t *testing.T) {
	f := fabrictest.New(t, 4)
	next := make(chan bool, 2)
	f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
		write("a" + "😷"[:3])
		<-next
		write("😷"[3:])
		<-ctx.Done()
		return ctx.Err()
	}
	call := start(t, f, nil).NewCall(0)
	var pieces []string
	_, err := call.Stream([]byte("q"), listenerFunc(func(piece []byte) {
		if pieces = append(pieces, string(piece)); len(pieces) == 2 {
			call.Cancel()
		}
		next <- true
	}))
	if err == nil || ErrorCode(err.Error()) != "canceled" || !slices.Equal(pieces, []string{"a", "😷"}) {
		t.Fatalf("got %q, %v", pieces, err)
	}
}

// A slowDeadline passes when it is told to, and reaches those who watch it last first, with a pause after each.
type slowDeadline struct {
	context.Context
	done chan struct{}

	mu       sync.Mutex
	watchers []func()
}

func (d *slowDeadline) Done() <-chan struct{} { return d.done }

func (d *slowDeadline) Err() error {
	select {
	case <-d.done:
		return context.DeadlineExceeded
	default:
		return nil
	}
}

func (d *slowDeadline) AfterFunc(f func()) (stop func() bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.watchers = append(d.watchers, f)
	return func() bool { return false }
}

func (d *slowDeadline) pass() {
	close(d.done)
	d.mu.Lock()
	watchers := slices.Clone(d.watchers)
	d.mu.Unlock()
	for _, tell := range slices.Backward(watchers) {
		tell()
		time.Sleep(50 * time.Millisecond)
	}
}

// Kotlin takes "canceled" for a closed client, which ends the app.
func TestATimeoutInMidAnswerIsNoCancellation(t *testing.T) {
	f := fabrictest.New(t, 4)
	f.Engine = func(ctx context.Context, _ *fabrictest.Question, write fabrictest.Writer) error {
		write("a")
		<-ctx.Done()
		return ctx.Err()
	}
	call, deadline := start(t, f, nil).NewCall(0), &slowDeadline{Context: context.Background(), done: make(chan struct{})}
	call.ctx = deadline
	reply, err := call.Open([]byte("q"))
	if err != nil {
		t.Fatal(err)
	}
	deadline.pass()
	for err == nil {
		_, err = reply.Next()
	}
	if ErrorCode(err.Error()) != "interrupted" {
		t.Error(err)
	}
}

func TestAChatsTextIsWholeOnlyIfTheModelFinished(t *testing.T) {
	const start = ": comment\n\n" + `data: {"choices":[{"delta":{"role":"assistant","reasoning_content":"hm"}}]}` + "\n\n" +
		`data: {"choices":[{"delta":{"content":"a\n😷"},"finish_reason":null}]}` + "\r\n\r\n"
	const finish = `data: {"choices":[{"delta":{},"finish_reason":%q}]}` + "\n\n" + `data: {"choices":[]}` + "\n\ndata: [DONE]\n\n"
	for end, want := range map[string]blindlot.Code{
		fmt.Sprintf(finish, "stop"):           "",
		"data: [DONE]\n\n":                    blindlot.Interrupted,
		fmt.Sprintf(finish, "length"):         blindlot.Truncated,
		fmt.Sprintf(finish, "content_filter"): blindlot.Truncated,
		"":                                    blindlot.Interrupted,
		"data: {\n\ndata: [DONE]\n\n":         blindlot.Interrupted,
		`data: {"error":{}}`:                  blindlot.Interrupted,
	} {
		events := &chatText{lines: bufio.NewScanner(strings.NewReader(start + end))}
		reply := &Reply{cancel: func() {}, next: events.next}
		if text, err := reply.Next(); text != "a\n😷" || err != nil {
			t.Errorf("%q: first got %q, %v", end, text, err)
		}
		for range 2 {
			if text, err := reply.Next(); text != "" || blindlot.CodeOf(err) != want || (err == nil) != (want == "") {
				t.Errorf("%q: got %q, %v, want %q", end, text, err, want)
			}
		}
	}
}

func TestOnlyAWholeAnswerHasToolCalls(t *testing.T) {
	const piece = `data: {"choices":[{"delta":{"tool_calls":[{"index":0,"id":"c1","function":{"name":"dose","arguments":%q}}]}}]}` + "\n\n"
	const finish = `data: {"choices":[{"delta":{},"finish_reason":%q}]}` + "\n\n"
	start, rest := fmt.Sprintf(piece, `{"mg":`), fmt.Sprintf(piece, "200}")
	for end, want := range map[string]blindlot.Code{
		rest + fmt.Sprintf(finish, "tool_calls"): "",
		rest + fmt.Sprintf(finish, "length"):     blindlot.Truncated,
		fmt.Sprintf(finish, "tool_calls"):        blindlot.Truncated,
		rest:                                     blindlot.Interrupted,
	} {
		events := &chatText{lines: bufio.NewScanner(strings.NewReader(start + end))}
		reply := &Reply{cancel: func() {}, next: events.next, chat: events}
		_, err := reply.Next()
		call := reply.ToolCall(0)
		if blindlot.CodeOf(err) != want || (call != nil) != (want == "") || reply.ToolCall(1) != nil {
			t.Errorf("%q: got %v, %v", end, call, err)
		} else if call != nil && *call != (ToolCall{"c1", "dose", `{"mg":200}`}) {
			t.Errorf("got %v", call)
		}
	}
}

func TestAConversationsRequestHoldsItsToolsModelAndLimit(t *testing.T) {
	c := NewConversation()
	c.ChooseModel("small")
	c.LimitTokens(7)
	if err := c.OfferTool("bad", "", "{"); blindlot.CodeOf(err) != blindlot.Rejected {
		t.Errorf("got %v", err)
	}
	if err := c.OfferTool("dose", "Finds a dose", `{"z": 1, "a": 2}`); err != nil {
		t.Fatal(err)
	}
	c.AttachToolCall("c1", "dose", "{}")
	c.AddToolResult("c1", "200 mg")
	const want = `{"messages":[{"role":"assistant","content":"","tool_calls":[{"id":"c1","type":"function","function":{"name":"dose","arguments":"{}"}}]},` +
		`{"role":"tool","content":"200 mg","tool_call_id":"c1"}],"model":"small","max_tokens":7,` +
		`"tools":[{"type":"function","function":{"description":"Finds a dose","name":"dose","parameters":{"z":1,"a":2}}}],"stream":true}`
	if got := string(c.Request()); got != want {
		t.Errorf("got %s", got)
	}
}

func TestKotlinHasEveryErrorCode(t *testing.T) {
	goSource, err := os.ReadFile("../internal/phone/call/errors.go")
	kotlin, err2 := os.ReadFile("../kotlin/src/main/kotlin/Errors.kt")
	codes := regexp.MustCompile(`Code = ("[a-z-]+")`).FindAllSubmatch(goSource, -1)
	if err := errors.Join(err, err2); err != nil || len(codes) < 20 {
		t.Fatal(len(codes), err)
	}
	for _, code := range codes {
		if !bytes.Contains(kotlin, code[1]) {
			t.Errorf("Errors.kt lacks %s", code[1])
		}
	}
}

func TestErrorCodes(t *testing.T) {
	c := start(t, fabrictest.New(t, 4), accountFunc(func() (string, error) { return "", nil }))
	_, signedOut := c.NewCall(0).Ask(nil)
	_, badChat := c.NewCall(0).Chat([]byte("{"), nil)
	_, noStorage := NewClient(fabrictest.New(t, 4).Config(), nil, nil)
	_, badConfig := NewClient([]byte("{}"), nil, nil)
	for err, want := range map[error]string{signedOut: "unauthorized", badChat: "rejected", noStorage: "invalid-config", badConfig: "invalid-config"} {
		if err == nil || ErrorCode(err.Error()) != want || Advice(want) == "" || IsRefusal(want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func goCommand(t *testing.T, env []string, args ...string) {
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Env = append(os.Environ(), env...)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("go %s: %v\n%s", strings.Join(args, " "), err, out)
	}
}

func TestCompilesForPhones(t *testing.T) {
	for _, system := range []string{"android", "ios"} {
		t.Run(system, func(t *testing.T) {
			t.Parallel()
			goCommand(t, []string{"GOOS=" + system, "GOARCH=arm64", "CGO_ENABLED=0"}, "build", ".")
		})
	}
}

// gobind passes over what it cannot bind, with only a comment in its output.
func TestGobindBindsEverything(t *testing.T) {
	const (
		module  = "larchmere.example/blindlot"
		xMobile = "golang.org/x/mobile v0.0.0-20261011034528-197770444867"
	)
	t.Parallel()
	out := t.TempDir()
	// gobind runs in a module of its own, which keeps its many dependencies out of ours.
	root, _ := filepath.Abs("..")
	goMod := fmt.Sprintf("module bind\ngo 1.26.0\nrequire (\n%s v0.0.0\n%s\n)\nreplace %[1]s => %[3]q\n", module, xMobile, root)
	os.WriteFile(filepath.Join(out, "go.mod"), []byte(goMod), 0o600)
	goCommand(t, []string{"GOFLAGS=-mod=mod"}, "-C", out, "run", "golang.org/x/mobile/cmd/gobind", "-lang=java,objc", "-outdir="+out, module+"/mobile")
	for file, want := range map[string]string{
		"java/mobile/Call.java":    "stream(byte[] question, Listener listener)",
		"java/mobile/Client.java":  "Client(byte[] config, Storage storage, Account account)",
		"java/mobile/Mobile.java":  "errorCode(String message)",
		"java/mobile/Answer.java":  "getReceipt()",
		"src/gobind/Mobile.objc.h": "@protocol MobileStorage",
	} {
		data, err := os.ReadFile(filepath.Join(out, file))
		if text := string(data); err != nil || !strings.Contains(text, want) || strings.Contains(text, "// skipped") {
			t.Errorf("%s: want %q and nothing skipped: %v\n%s", file, want, err, data)
		}
	}
}

func TestAPhotoJoinsAToolsResult(t *testing.T) {
	c := NewConversation()
	c.AddToolResult("call", "This box was recalled.")
	c.Attach([]byte("photo"))
	if got := string(c.Request()); !strings.Contains(got, `"content":[{"text":"This box was recalled.","type":"text"},{"image_url"`) || !strings.Contains(got, `"tool_call_id":"call"`) {
		t.Errorf("the request is %s", got)
	}
}
