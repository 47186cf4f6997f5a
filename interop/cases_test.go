package interop

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	baseconfig "larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/phototest"
)

// A call is one chat completion that a client makes through its language's official SDK, with no retries.
type call struct {
	Config string `json:"config"` // calls with the same Config and State share one client
	State  string `json:"state"`
	Chat   string `json:"chat"`
	Answer string `json:"answer"` // its name
	Text   string `json:"text"`
	Image  string `json:"image"`
	Stream bool   `json:"stream"`
	// Then is what the app does once it has some text: "cancel" the answer, "abort" it as a deadline does and read on, or "kill" the client's Go side.
	Then string `json:"then"`
	// Only the clients that convert files take these. Part is the message's whole content, which Responses sends through that API.
	Part      object `json:"part"`
	Responses bool   `json:"responses"`
	// Recording is a file in base64, to be transcribed in place of a chat. If Then is "record", a browser first plays it into its recorder.
	Recording string `json:"recording"`
}

// An outcome is what the app saw.
type outcome struct {
	Text    string            `json:"text"`
	Whole   bool              `json:"whole"` // the app was led to believe so
	Code    blindlot.Code     `json:"code"`
	Message string            `json:"message"`
	Seat    uint32            `json:"seat"`
	Receipt *blindlot.Receipt `json:"receipt"`
	Timing  string            `json:"timing"`
}

// A device makes calls with one client and one state.
type device func(call) outcome

// A clientCase is what every client must do alike, for a streamed answer and for a whole one.
type clientCase struct {
	name    string
	builtin bool                             // on four nodes with no model, and not on one that echoes
	config  func(*testing.T, map[string]any) // changes device.json
	barred  bool                             // the device's account is one that the operator has barred
	// The call must fail with the code, or if there is none give the whole text.
	call call
	code blindlot.Code
	text string
	// A sequence takes the place of that one call.
	sequence func(t *testing.T, ask device, stream bool)
}

var clientCases = []clientCase{
	{name: "text stays text", call: call{Text: `<ß & "😷"> \n`}, text: `Echo: <ß & "😷"> \n `},
	{name: "a large photo", builtin: true, call: call{Text: "photo", Image: largePhoto}, text: builtinAnswer([]byte("photo" + largePhoto))},
	{name: "a remote photo", call: call{Text: "remote", Image: "https://photos.invalid/1.jpg"}, code: blindlot.Rejected},
	{name: "too large a question", call: call{Text: strings.Repeat("a", blindlot.MaxQuestion+1<<20)}, code: blindlot.TooLarge},
	{name: "a question that the model fails on", call: call{Text: "fail"}, code: blindlot.Rejected},
	{name: "a cut answer", sequence: aCutAnswerFails},
	{name: "a bad device.json", config: set("relays", 7), code: blindlot.InvalidConfig},
	{name: "a state that is no folder", call: call{State: os.DevNull}, code: blindlot.StorageFailed},
	{name: "a refused account", config: set("account_token", "eyJh.eyJi.c"), call: call{Text: "q"}, code: blindlot.Unauthorized},
	{name: "a barred account", barred: true, call: call{Text: "q"}, code: blindlot.Barred},
	{name: "a refusal", config: set("min_live_seats", 1000), call: call{Text: "q"}, code: blindlot.FleetTooSmall},
	{name: "no relay", call: call{Text: "q"}, code: blindlot.Unavailable, config: func(t *testing.T, config map[string]any) {
		config["relays"] = []string{"https://" + mtlstest.FreeAddr(t)}
	}},
	{name: "named chats", builtin: true, sequence: namedChatsKeepTheirSeats},
	{name: "unnamed chats", builtin: true, sequence: unnamedChatsKeepTheirSendersSeat},
	{name: "names that are required", builtin: true, config: set("require_chat_names", true), sequence: onlyNamedChatsAreSent},
	{name: "an answer that was read", builtin: true, sequence: theSameWordsDrawAgainOnceAnswered},
	{name: "cancelling", sequence: cancellingFreesTheNode},
	{name: "an abort while the app reads on", sequence: anAbortedAnswerFails},
	{name: "a killed Go side", sequence: aKillCutsOneAnswer},
	{name: "a named answer", sequence: aNamedAnswerOutlives("cancel")},
	{name: "a killed Go side with a named answer", sequence: aNamedAnswerOutlives("kill")},
	{name: "a call's times", sequence: aCallGivesItsTimes},
}

var largePhoto = phototest.URL(phototest.JPEG(strings.Repeat("\x01\xb0\xbe", 100_000)))

func set(key string, value any) func(*testing.T, map[string]any) {
	return func(_ *testing.T, config map[string]any) { config[key] = value }
}

// By chance, a client that ignores names passes once in 4^15 times, and a sound one fails as seldom.
func namedChatsKeepTheirSeats(t *testing.T, ask device, stream bool) {
	oneName, manyNames := map[uint32]bool{}, map[uint32]bool{}
	for i := range 16 {
		for name, seats := range map[string]map[uint32]bool{" Zoë's 😷\n": oneName, fmt.Sprint("chat ", i): manyNames} {
			text := fmt.Sprint("unlike any other ", i, name)
			got := ask(call{Chat: name, Text: text, Stream: stream})
			wantWhole(t, got, builtinAnswer([]byte(text)))
			seats[got.Seat] = true
		}
	}
	if len(oneName) != 1 || len(manyNames) == 1 {
		t.Errorf("one chat met the seats %v, and sixteen chats met %v", oneName, manyNames)
	}
}

// Only an unanswered request is held to its seat. A client that seemed to leave answers unread would send all such chats to one.
func theSameWordsDrawAgainOnceAnswered(t *testing.T, ask device, stream bool) {
	first := ask(call{Chat: "again", Text: "again", Stream: stream})
	for i := range 15 {
		got := ask(call{Chat: fmt.Sprint("again ", i), Text: "again", Stream: stream})
		if wantWhole(t, got, builtinAnswer([]byte("again"))); got.Seat != first.Seat {
			return
		}
	}
	t.Error("sixteen questions met one seat")
}

// By chance, a client that draws for each of them passes once in 4^15 times.
func unnamedChatsKeepTheirSendersSeat(t *testing.T, ask device, stream bool) {
	seats := map[uint32]bool{}
	for i := range 16 {
		text := fmt.Sprint("unlike any other ", i)
		got := ask(call{Text: text, Stream: stream})
		wantWhole(t, got, builtinAnswer([]byte(text)))
		seats[got.Seat] = true
	}
	if len(seats) != 1 {
		t.Errorf("one sender met the seats %v", seats)
	}
}

func onlyNamedChatsAreSent(t *testing.T, ask device, stream bool) {
	if got := ask(call{Text: "q", Stream: stream}); got.Code != blindlot.Rejected {
		t.Errorf("an unnamed chat got %+v", got)
	}
	wantWhole(t, ask(call{Chat: "a name", Text: "q", Stream: stream}), builtinAnswer([]byte("q")))
}

// A stream has shown some text by the cut. An answer that is not streamed has not, so its question merely went unanswered.
func aCutAnswerFails(t *testing.T, ask device, stream bool) {
	want := blindlot.Unavailable
	if stream {
		want = blindlot.Interrupted
	}
	if got := ask(call{Text: "cut" + strings.Repeat(" word", 200), Stream: stream}); got.Whole || got.Code != want || (got.Text != "") != stream {
		t.Errorf("got %+v", got)
	}
}

func cancellingFreesTheNode(t *testing.T, ask device, stream bool) {
	if got := ask(call{Text: "endless", Stream: true, Then: "cancel"}); got.Whole || got.Text == "" || got.Code != "" {
		t.Fatalf("got %+v", got)
	}
	waitFor(t, "the node to stop writing", func() bool { return ask(call{Text: "working", Stream: stream}).Text == "0 " })
}

func anAbortedAnswerFails(t *testing.T, ask device, stream bool) {
	if got := ask(call{Text: "endless", Stream: true, Then: "abort"}); got.Whole || got.Text == "" || got.Code != blindlot.Canceled {
		t.Fatalf("got %q, whole: %v, code %q, %s", got.Text, got.Whole, got.Code, got.Message)
	}
	waitFor(t, "the node to stop writing", func() bool { return ask(call{Text: "working", Stream: stream}).Text == "0 " })
}

func waitFor(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func aKillCutsOneAnswer(t *testing.T, ask device, stream bool) {
	if got := ask(call{Text: "endless", Stream: true, Then: "kill"}); got.Whole || got.Text == "" || got.Code != blindlot.Interrupted {
		t.Fatalf("got %+v", got)
	}
	wantWhole(t, ask(call{Text: "again", Stream: stream}), "Echo: again ")
}

// A receipt says when its question was sealed, and so whether the model was asked again.
func aNamedAnswerOutlives(then string) func(*testing.T, device, bool) {
	return func(t *testing.T, ask device, stream bool) {
		one := call{Chat: "chat", Answer: "Zoë's 1st", Text: strings.Repeat("word ", 100), Stream: stream}
		first := one
		if stream {
			first.Then = then
		}
		if got := ask(first); got.Text == "" {
			t.Fatalf("got %+v", got)
		}
		between := time.Now()
		for _, name := range []string{one.Answer, "another"} {
			again := one
			again.Answer = name
			got := ask(again)
			if wantWhole(t, got, "Echo: "+one.Text); got.Receipt.SealedAt.Before(between) != (name == one.Answer) {
				t.Errorf("the answer %q was sealed at %v, and the first call ended at %v", name, got.Receipt.SealedAt, between)
			}
		}
	}
}

var timingForm = regexp.MustCompile(`^device;dur=\d+, view;dur=\d+, token;dur=\d+, gateway;dur=\d+, model;dur=\d+, release;desc="([0-9a-f]{64})"$`)

func aCallGivesItsTimes(t *testing.T, ask device, stream bool) {
	answered, failed := ask(call{Text: "q", Stream: stream}), ask(call{Text: "fail", Stream: stream})
	wantWhole(t, answered, "Echo: q ")
	for _, got := range []outcome{answered, failed} {
		if found := timingForm.FindStringSubmatch(got.Timing); found == nil || found[1] != answered.Receipt.Measurement {
			t.Errorf("a call with the code %q has the times %q", got.Code, got.Timing)
		}
	}
}

func wantWhole(t *testing.T, got outcome, text string) {
	t.Helper()
	if !got.Whole || got.Text != text || got.Code != "" {
		t.Fatalf("got %q, whole: %v, %s; want %q", got.Text, got.Whole, got.Message, text)
	}
}

// A driverOf is how the cases reach one client.
type driverOf struct {
	start     func(*testing.T) device
	inProcess bool // the Go side is part of the app's own process, so it cannot be killed alone
}

// To add a client, add its driver here. See pipeDriver. TestSwift and TestAndroid play the cases too.
var drivers = map[string]driverOf{
	"go":           {start: goDriver, inProcess: true},
	"node":         {start: func(t *testing.T) device { return pipeDriver(t, node(t, "driver.js", "node")) }},
	"chromium":     {start: func(t *testing.T) device { return pipeDriver(t, chromium(t, "driver.js", "chromium")) }},
	"python":       {start: func(t *testing.T) device { return pipeDriver(t, python(t, "driver.py", "sync")) }},
	"python-async": {start: func(t *testing.T) device { return pipeDriver(t, python(t, "driver.py", "async")) }},
}

func TestEveryClientPassesTheSameCases(t *testing.T) {
	t.Parallel()
	for name, client := range drivers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playCases(t, client)
		})
	}
}

func playCases(t *testing.T, client driverOf) {
	states, echo := t.TempDir(), echoCluster(t)
	driver := client.start(t) // last, so that its clients end before their folders and their fleet do
	for i, c := range clientCases {
		for _, stream := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/stream=%v", c.name, stream), func(t *testing.T) {
				if client.inProcess && strings.HasPrefix(c.name, "a killed Go side") {
					t.Skip("the Go side is the app's own process")
				}
				fleet := echo
				if c.builtin {
					fleet = runningCluster(t)
				}
				c.play(t, driver, fleet, filepath.Join(states, fmt.Sprint(i, stream)), stream)
			})
		}
	}
}

func (c clientCase) play(t *testing.T, driver device, fleet *cluster, state string, stream bool) {
	var config map[string]any
	check(t, json.Unmarshal(must(os.ReadFile(fleet.Device)), &config))
	if c.config != nil {
		c.config(t, config)
	}
	if c.barred {
		check(t, run(fleet.Dir, binary(t), "account", "bar", "--dir", fleet.Dir, "mallory"))
		seed := must(baseconfig.Secret(baseconfig.Path(filepath.Join(fleet.Dir, "secrets", "app", "accounts.seed"))))
		config["account_token"] = must(account.NewMinter(seed).Mint("mallory", time.Now().Add(time.Hour)))
	}
	writeJSON(t, state+".json", config)
	ask := func(one call) outcome {
		one.Config, one.State = state+".json", cmp.Or(one.State, state)
		got := driver(one)
		if got.Whole && (got.Receipt == nil || got.Receipt.Seat != got.Seat || got.Receipt.Verify(must(blindlot.LoadConfig(fleet.Device))) != nil) {
			t.Errorf("an answer from seat %d has no receipt that holds: %+v", got.Seat, got.Receipt)
		}
		return got
	}
	if c.sequence != nil {
		c.sequence(t, ask, stream)
		return
	}
	c.call.Stream = stream
	got := ask(c.call)
	if c.code == "" {
		wantWhole(t, got, c.text)
	} else if got.Code != c.code || got.Whole || !stream && got.Text != "" {
		t.Errorf("got %q, whole: %v, code %q, %s; want the code %q", got.Text, got.Whole, got.Code, got.Message, c.code)
	}
}
