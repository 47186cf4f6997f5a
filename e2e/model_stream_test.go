package e2e

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/testkit/mockvllm"
	"larchmere.example/blindlot/internal/wire/launch"
)

// mockOfVLLM returns the configuration of a model server that writes 50 tokens a second.
func mockOfVLLM(t *testing.T) launch.Model {
	server, folder := filepath.Join(t.TempDir(), "server"), t.TempDir()
	ok(t, exec.Command("go", "build", "-o", server, "../internal/testkit/mockvllm/mockvllm").Run())
	ok(t, mockvllm.WriteModel(folder))
	return launch.Model{
		Server: measured(t, server), Files: []launch.File{measured(t, folder)}, Env: []string{"VLLM_XGRAMMAR_CACHE_MB=0"},
		Args: []string{"serve", folder, "--uds", "{socket}", "--mm-processor-cache-gb", "0", "--enable-prompt-tokens-details"},
	}
}

func TestPhonesAndNodesOfThisReleaseAndTheLastReadEachOthersStreams(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the last release")
	}
	takeTurn(t)
	programs, node := []string{buildCommit(t, lastRelease), filepath.Join(bin, "blindlot")}, configOf(t, mockOfVLLM(t))
	for _, servers := range programs {
		f := newFleet(t)
		f.startWith(exec.Command(servers, "up", "--dir", f.dir, "--nodes", "1", "--node-config", node))
		for seed, phone := range programs {
			c := conversation{client: http.DefaultClient, base: startProxyOf(t, phone, f.Device()), maxTokens: 100}
			order := mockvllm.Order{Tokens: 60, Seed: uint64(seed)}
			if got := c.ask(t, "Why?"+order.String()); got.text != order.Text() {
				t.Errorf("%s asked %s, and got %q, want %q", phone, servers, got.text, order.Text())
			}
		}
	}
}
