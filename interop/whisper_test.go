package interop

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
)

var tools = flag.String("whisper", "", `the folder in which "make whisper-test" has installed vllm and whisper`)

func TestWhisperHearsADrugsNameThroughTheFabric(t *testing.T) {
	if *tools == "" {
		t.Skip(`"make whisper-test" runs this`)
	}
	// This test is not parallel, so no other sees the change.
	defer func(usual time.Duration) { upPatience = usual }(upPatience)
	upPatience = 15 * time.Minute
	base, whisper := must(filepath.EvalSymlinks(*tools+"/vllm/env")), must(filepath.EvalSymlinks(*tools+"/whisper"))
	config := filepath.Join(t.TempDir(), "node.json")
	writeJSON(t, config, object{"slots": 2, "model": object{
		"server": measured(t, whisper+"/env/bin/vllm"), "files": []any{measured(t, base), measured(t, whisper)}, "only_transcribes": true,
		"args": append([]string{"serve", whisper + "/model"}, strings.Fields(`--uds {socket} --mm-processor-cache-gb 0 --no-enable-prefix-caching
			--dtype float32 --enforce-eager --max-num-seqs 2 --max-num-batched-tokens 2048`)...),
		"env": append(strings.Fields(`VLLM_XGRAMMAR_CACHE_MB=0 VLLM_NO_USAGE_STATS=1 HF_HUB_OFFLINE=1 VLLM_HOST_IP=127.0.0.1 GLOO_SOCKET_IFNAME=lo
			VLLM_CPU_KVCACHE_SPACE=1 VLLM_CPU_OMP_THREADS_BIND=nobind OMP_NUM_THREADS=1`), "PATH="+base+"/bin:/usr/bin:/bin"),
		// The test is of words, and not of speed.
		"stall": "15m", "test": object{"min_tokens_per_second": 0.01, "first_token": "15m"},
	}})
	fleet, end, err := up(filepath.Join(t.TempDir(), "fleet"), "--nodes", "1", "--node-config", config)
	t.Cleanup(end)
	check(t, err)

	// Chromium plays the synthesised speech into its recorder, which writes WebM. Python sends the M4A that an iPhone would.
	for name, then := range map[string]string{"chromium": "record", "python": ""} {
		t.Run(name, func(t *testing.T) {
			state := t.TempDir()
			ask := drivers[name].start(t)
			got := ask(call{Config: fleet.Device, State: state, Recording: inBase64("note.m4a"), Then: then})
			if t.Log(got.Text); !got.Whole || !strings.Contains(strings.ToLower(got.Text), "insulin") {
				t.Errorf("got the code %q, %s", got.Code, got.Message)
			}
			if got := ask(call{Config: fleet.Device, State: state, Text: "hello"}); got.Code != blindlot.Rejected {
				t.Errorf("a chat got %+v", got)
			}
		})
	}
}
