package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/launch"
)

func measured(t testing.TB, path string) launch.File {
	return launch.File{Path: path, SHA256: succeed(t, "release", "digest", path)}
}

// standIn returns the configuration of a model server that repeats each question. Its last argument names its weights.
func standIn(t *testing.T) launch.Model {
	dir := t.TempDir()
	server, weights := filepath.Join(dir, "server"), filepath.Join(dir, "weights")
	ok(t, exec.Command("go", "build", "-o", server, "../internal/testkit/testserver").Run())
	ok(t, os.WriteFile(weights, []byte("Echo:"), 0o600))
	return launch.Model{Server: measured(t, server), Files: []launch.File{measured(t, dir)}, Args: []string{"--uds", "{socket}", "--weights", weights}}
}

func configOf(t *testing.T, model launch.Model) string {
	return writeTemp(t, must(json.Marshal(map[string]launch.Model{"model": model})))
}

func TestANodeFrontsAMeasuredModelServer(t *testing.T) {
	takeTurn(t)
	model := standIn(t)
	weights := model.Args[len(model.Args)-1]
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, model))
	client, ctx := f.client(), context.Background()

	// "BM" is all of a bitmap's signature.
	for _, text := range []string{"is this safe", "BMI is 31. Is that obese?", "BMP shows potassium 6.1"} {
		if a, err := client.Ask(ctx, []byte(text)); err != nil || string(a.Body) != "Echo: "+text+" " {
			t.Fatalf("got %+v, %v", a, err)
		}
	}
	chat := `{"model": "echo", "stream": true, "messages": [{"role": "user", "content": "hello"}]}`
	resp := must((&http.Client{Transport: client}).Post("https://any.invalid/v1/chat/completions", "application/json", strings.NewReader(chat)))
	if events := string(must(io.ReadAll(resp.Body))); !strings.Contains(events, `"hello "`) || !strings.HasSuffix(events, "[DONE]\n\n") {
		t.Errorf("a chat gave %q", events)
	}
	const marker = "a-rash-on-my-left-elbow"
	for _, question := range []string{"fail " + marker, "cut " + marker + " short"} {
		if a, err := client.Ask(ctx, []byte(question)); err == nil || strings.Contains(err.Error(), marker) {
			t.Errorf("%q got %+v, %v", question, a, err)
		}
	}
	ok(t, filepath.WalkDir(f.dir, func(path string, d fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(marker)) {
			t.Errorf("%s holds a failed question", path)
		}
		return nil
	}))

	for range 16 {
		must(client.Ask(ctx, []byte("q")))
	}
	// The counts move 16 questions at a time, and of the first 16 one was rejected and "cut" failed twice.
	eventually(t, func() error {
		release := f.status().Releases[0]
		return unless(release.Answered == 13 && release.Failed == 2, "status does not show how the model did: %+v", release)
	})

	// The server says how many answers it is writing.
	wantWorking := func(count string) {
		eventually(t, func() error {
			a, err := client.Ask(ctx, []byte("working"))
			return unless(err == nil && strings.TrimSpace(string(a.Body)) == count, "others at work: %+v, %v", a, err)
		})
	}
	stream := must(client.Stream(ctx, []byte("endless words")))
	wantWorking("1")
	stream.Close()
	wantWorking("0")

	ok(t, os.WriteFile(weights, []byte("Tampered:"), 0o600))
	f.kill(f.processes(mtls.Node)[0].Name)
	eventually(t, func() error {
		said, _ := os.ReadFile(f.Path("logs", f.processes(mtls.Platform)[0].Name+".log"))
		return unless(bytes.Contains(said, []byte("and the release says")), "the platform has not refused the weights")
	})
	eventually(t, func() error {
		s := f.status()
		return unless(len(s.Failing) == 1 || s.NotLive[0] == api.NotReady, "the seat serves other weights: %+v", s)
	})
}

func TestACheckoutReproducesALoggedRelease(t *testing.T) {
	takeTurn(t)
	built := t.TempDir()
	if out, err := exec.Command("make", "-C", "..", "node", "COMMIT=0123abcd", "BIN="+built).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	f := prepareFleet(t, 1)
	f.start("--node-binary", filepath.Join(built, "blindlot-node"))

	checkout := t.TempDir()
	for _, dir := range []string{"cmd", "internal"} {
		ok(t, os.CopyFS(filepath.Join(checkout, dir), os.DirFS(filepath.Join("..", dir))))
	}
	for _, name := range []string{"go.mod", "go.sum"} {
		ok(t, os.WriteFile(filepath.Join(checkout, name), must(os.ReadFile(filepath.Join("..", name))), 0o600))
	}
	reproduce := []string{"release", "reproduce", "--config", f.Device(), "--source", checkout, f.status().Current.String()}
	if out := succeed(t, reproduce...); !strings.Contains(out, `"0123abcd"`) || !strings.Contains(out, "Reproduced") {
		t.Errorf("it says %q", out)
	}
	ok(t, os.WriteFile(filepath.Join(checkout, "cmd/blindlot-node/extra.go"), []byte("package main\n\nfunc init() { println() }\n"), 0o600))
	if r := run(reproduce...); r.code != 1 || !strings.Contains(r.stderr, "another binary") {
		t.Errorf("changed source gave %+v", r)
	}
}

func TestAFleetStartsThoughItsModelIsSlowToSayAWord(t *testing.T) {
	takeTurn(t)
	model := standIn(t)
	model.Args = append(model.Args, "--defect", "muses")
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, model))
	f.awaitLive(1)
}
