package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestOnlyADevelopmentFleetServesAnUncheckedModelServer(t *testing.T) {
	if err := errors.Join(append(sandbox.Leaks(), sandbox.Try())...); err != nil {
		t.Skip("only a development fleet can run on this machine:", err)
	}
	takeTurn(t)
	const advice = `remove "--uds" from "model.args"`
	config := configOf(t, standIn(t))
	f := prepareFleet(t, 1)
	f.start("--no-restart", "--node-config", config)
	must(f.client().Ask(t.Context(), []byte("q")))
	current := f.status().Current.String()

	restartInProduction(t, f)
	eventually(t, func() error {
		causes := f.status().Causes
		return unless(strings.Contains(causes[0], advice), "the causes are %v", causes)
	})
	if _, err := f.wire().bundle(0); err == nil {
		t.Error("the seat has a bundle")
	}

	unmarkDevelopment(t, f.FirstRoot())
	unmarkDevelopment(t, f.Device())
	for _, args := range [][]string{
		{"release", "publish", "--dir", f.dir, "--binary", config, "--node-config", config},
		{"release", "publish", "--dir", f.dir, "--binary", config},
		{"release", "reproduce", "--config", f.Device(), "--source", "..", current},
		{"approval", "draft", "--config", f.Device(), "--out", filepath.Join(t.TempDir(), "approval.json"), "--add", current},
		{"monitor", "--config", f.Device(), "--state", t.TempDir(), "--once"},
	} {
		if r := run(args...); r.code != 1 || !strings.Contains(r.stdout+r.stderr, advice) {
			t.Errorf("%q gave %+v", args, r)
		}
	}
}

func TestANodeReadsVLLMsMeasuredTokenizer(t *testing.T) {
	takeTurn(t)
	// Hugging Face's cache links each of a model's files to another folder.
	dir, blobs := t.TempDir(), t.TempDir()
	ok(t, os.WriteFile(filepath.Join(dir, "weights"), []byte("Echo:"), 0o600))
	ok(t, os.WriteFile(filepath.Join(blobs, "1"), []byte(`{"added_tokens":[{"content":"<odd_turn>","special":true}]}`), 0o600))
	ok(t, os.Symlink(filepath.Join(blobs, "1"), filepath.Join(dir, "tokenizer.json")))
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, launch.Model{
		Server: standIn(t).Server, Files: []launch.File{measured(t, dir)}, Env: []string{"VLLM_XGRAMMAR_CACHE_MB=0"},
		Args: []string{"serve", dir, "--uds", "{socket}", "--no-enable-prefix-caching", "--mm-processor-cache-gb", "0"},
	}))
	if a, err := f.client().Ask(t.Context(), []byte("<odd_turn>")); err != nil || string(a.Body) != "Echo: <\u2060odd_turn> " {
		t.Errorf("got %+v, %v", a, err)
	}
}
