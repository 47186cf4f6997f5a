package e2e

import (
	"flag"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

var (
	vllmFolder = flag.String("vllm", "", "the absolute path of a Python environment that holds vLLM, built for the CPU")
	vllmModel  = flag.String("vllm-model", "", "the absolute path of a folder with SmolLM2-135M-Instruct, as its makers publish it")
)

func TestRealVLLMReusesEachChatAndNoOther(t *testing.T) {
	if *vllmFolder == "" {
		t.Skip("give -vllm and -vllm-model")
	}
	// vLLM takes minutes to start. This test is not parallel, so no other sees the change.
	defer func(usual time.Duration) { patience = usual }(patience)
	patience = 10 * time.Minute
	programs := filepath.Join(*vllmFolder, "bin")
	model := launch.Model{
		Server: measured(t, filepath.Join(programs, "vllm")), Files: []launch.File{measured(t, *vllmFolder), measured(t, *vllmModel)},
		Args: append([]string{"serve", *vllmModel}, strings.Fields(`--uds {socket} --mm-processor-cache-gb 0 --enable-prompt-tokens-details
			--enforce-eager --max-model-len 2048 --max-num-batched-tokens 256 --max-num-seqs 4`)...),
		Env: append(strings.Fields(`VLLM_XGRAMMAR_CACHE_MB=0 VLLM_NO_USAGE_STATS=1 HF_HUB_OFFLINE=1 VLLM_HOST_IP=127.0.0.1 GLOO_SOCKET_IFNAME=lo
			VLLM_CPU_KVCACHE_SPACE=1 VLLM_CPU_OMP_THREADS_BIND=nobind OMP_NUM_THREADS=1`), "PATH="+programs+":/usr/bin:/bin"),
		MaxTokens: 16, Test: launch.Test{MinTokensPerSecond: 0.01},
	}
	must(model.Check()) // so that the node holds the server to every check at its start
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, model))
	var chats [3]conversation
	var lastPrompt [3]int
	for i := range chats {
		chats[i] = conversation{client: &http.Client{Transport: f.client()}, base: "https://any.invalid/v1", maxTokens: 12}
		chats[i].add(chat.System, strings.Repeat("You are a helpful assistant. ", 60))
	}
	const block = 128 // vLLM reuses only whole ones
	for turn, question := range []string{"What is the capital of France?", "Which language do people speak in that country?"} {
		for i := range chats {
			got := chats[i].ask(t, question)
			ownOnly := lastPrompt[i]/block*block <= got.reused && got.reused <= lastPrompt[i]+turn*chats[i].maxTokens
			if !ownOnly || !strings.Contains(got.text, []string{"Paris", "French"}[turn]) {
				t.Fail()
			}
			t.Logf("turn %d of chat %d: %+v", turn, i, got)
			lastPrompt[i] = got.read + got.reused
		}
	}
}
