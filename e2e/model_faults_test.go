package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"image"
	"image/jpeg"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node/model"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestUpSaysWhyAModelServerWillNotStart(t *testing.T) {
	takeTurn(t)
	model, output := standIn(t), filepath.Join(t.TempDir(), "up.txt")
	model.Args[2] = "--typo"
	f := prepareFleet(t, 1)
	f.up = spawn(t, command(context.Background(), "up", "--dir", f.dir, "--node-config", configOf(t, model)), output)
	eventually(t, func() error {
		said := string(must(os.ReadFile(output)))
		return unless(strings.Contains(said, "exit status 2") && strings.Contains(said, "not defined: -typo") &&
			strings.Contains(said, "only a development fleet serves this model server"), "up says %q", said)
	})
}

func TestASeatWhoseModelAnswersNothingRestarts(t *testing.T) {
	takeTurn(t)
	model := standIn(t)
	model.Stall = config.Duration(3 * time.Second)
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, model))
	node := f.processes(mtls.Node)[0]
	ctx, cancel := context.WithCancel(t.Context())
	go f.client().Ask(ctx, []byte("hang"))
	eventually(t, func() error { return unless(!alive(node.PID), "the node still runs") })
	cancel()
	eventually(t, func() error {
		_, err := f.client().Ask(t.Context(), []byte("q"))
		return err
	})
}

func TestAQuestionsOwnFaultCostsNoRedrawAndNoSecondNode(t *testing.T) {
	takeTurn(t)
	f := prepareFleet(t, 3)
	f.start("--node-config", configOf(t, standIn(t)))
	f.awaitLive(3)
	client, nodes := f.client(), f.processes(mtls.Node)
	must(client.Ask(t.Context(), []byte("q")))
	before := must(client.Status())
	for range 11 {
		for question, want := range map[string]blindlot.Code{"fail": blindlot.Rejected, "fail inside": blindlot.ModelFailed, "limit": blindlot.Truncated, "think": blindlot.EmptyAnswer} {
			if a, err := client.Ask(t.Context(), []byte(question)); !errors.Is(err, want) {
				t.Fatalf("%q got %+v, %v", question, a, err)
			}
		}
	}
	for range 16 {
		client.Ask(t.Context(), []byte("fail"))
	}
	eventually(t, func() error {
		var metrics []byte
		for _, p := range f.processes(mtls.Platform) {
			metrics = append(metrics, must(f.admin(p.Name, "/metrics"))...)
		}
		return unless(regexp.MustCompile(`blindlot_model_answers_total{outcome="rejected",pool="",release="\w+"} [1-9]`).Match(metrics), "no metric counts the rejections")
	})

	if _, err := client.Ask(t.Context(), []byte("crash")); !errors.Is(err, blindlot.ModelFailed) {
		t.Errorf("a question that crashes the server got %v", err)
	}
	eventually(t, func() error {
		ended := 0
		for _, node := range nodes {
			if !alive(node.PID) {
				ended++
			}
		}
		return unless(ended == 1, "%d nodes have ended", ended)
	})
	if after := must(client.Status()); after.Redraws < before.Redraws || after.SteeringSuspected {
		t.Errorf("the device went from %+v to %+v", before, after)
	}
}

func TestTheFirstReleasesClientHearsOfAModelsFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the first release")
	}
	takeTurn(t)
	old, f := buildRelease(t), prepareFleet(t, 1)
	f.start("--node-config", configOf(t, standIn(t)))
	for question, want := range map[string]string{"q": "Echo: q", "fail": "ask: rejected", "fail inside": "ask: rejected", "think": "ask: rejected", "limit": "ask: unavailable"} {
		if out, _ := exec.Command(old, f.phone().args(question)...).CombinedOutput(); !strings.Contains(string(out), want) {
			t.Errorf("%q got %q, want %q", question, out, want)
		}
	}
}

func TestTheManualsModelExampleWorks(t *testing.T) {
	installed := llamaFolder(t)
	takeTurn(t)
	weights, projector := tinymodel.Write(t)
	example := regexp.MustCompile("(?s)```json\n(.*?)```").FindSubmatch(must(os.ReadFile("../docs/operations/models.md")))[1]
	paths := strings.NewReplacer("/opt/llama", installed, "/models/clinic.gguf", weights, "/models/projector.gguf", projector)
	var node struct {
		Slots int          `json:"slots"`
		Model launch.Model `json:"model"`
	}
	ok(t, json.Unmarshal([]byte(paths.Replace(string(example))), &node))
	node.Model.Server = measured(t, node.Model.Server.Path)
	for i, file := range node.Model.Files {
		node.Model.Files[i] = measured(t, file.Path)
	}
	if _, err := node.Model.Check(); err != nil {
		t.Error(err)
	}
	node.Model.Args = append(node.Model.Args, "--threads", "1") // the tests share their cores
	f := prepareFleet(t, 1)
	f.start("--node-config", writeTemp(t, must(json.Marshal(node))))

	var photo bytes.Buffer
	ok(t, jpeg.Encode(&photo, image.NewGray(image.Rect(0, 0, 64, 48)), nil))
	request := must(model.ChatOf(photo.Bytes()))
	request.Messages = append(request.Messages, chat.Message{Role: chat.User, Content: &chat.Content{Text: strings.Repeat("long ", 200)}})
	request.Model, request.MaxTokens = "blindlot", new(3000)
	resp := must((&http.Client{Transport: f.client()}).Post("https://any.invalid/v1/chat/completions", chat.JSONType, bytes.NewReader(request.Encode())))
	body := must(io.ReadAll(resp.Body))
	answer, err := chat.ParseCompletion(body)
	if err != nil || answer.Usage == nil || answer.Usage.PromptTokens < 1000 || answer.Usage.CompletionTokens != 1024 || *answer.Choices[0].FinishReason != "length" {
		t.Errorf("a long question with a photo, to a model that never stops, got %s", body)
	}
}
