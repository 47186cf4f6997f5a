package launch

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestVLLMKeepsItsMetrics(t *testing.T) {
	m := modelWith(soundVLLM + " --disable-log-stats")
	if _, err := m.Check(); err != nil || strings.Join(m.Servers()[0].Args, " ") != soundVLLM || len(m.Args) == len(m.Servers()[0].Args) {
		t.Errorf("%q became %q: %v", m.Args, m.Servers()[0].Args, err)
	}
}

func TestVLLMGetsAChunkOnlyWhereItCanServeWithOne(t *testing.T) {
	const llama, gemma = `{"model_type":"llama","max_position_embeddings":131072}`, `{"model_type":"gemma3","text_config":{}}`
	for _, c := range []struct{ config, args, want string }{
		{llama, "", "1280"},
		{llama, "--max-num-batched-tokens 8K", "1536"},
		{llama, "--max-num-batched-tokens=256", "160"},
		{llama, "--max-model-len 1.2k", "1200"},
		{llama, "--max-model-len auto", "1280"},
		{llama, "--long-prefill-token-threshold 512", "512"},
		{llama, "--long-prefill-token-threshold 0", "0"},
		{llama, "--runner pooling", ""},
		{`{"n_positions":1024}`, "", "1024"},
		{`{"text_config":{"max_position_embeddings":512}}`, "", "512"},
		{`{"max_position_embeddings":4096,"max_sequence_length":1024}`, "", "1024"},
		{`{"max_seq_length":1000}`, "", "1000"},
		{`{"seq_len":900}`, "", "900"},
		{`{"max_target_positions":448}`, "", "448"},
		{gemma, "", "1280"},
		{gemma, "--max-num-batched-tokens 1024", ""},
		{`{"text_config":{"use_bidirectional_attention":"vision"}}`, "--max-num-batched-tokens 1024", ""},
		{`{"model_type":"molmo2"}`, "", ""},
		{`{"model_type":"molmo2"}`, "--language-model-only", "1280"},
		{`{"vision_n_layers":2}`, "", ""},
		{llama[:20], "", ""},
	} {
		folder := t.TempDir()
		os.WriteFile(filepath.Join(folder, "config.json"), []byte(c.config), 0o600)
		m := modelWith(strings.TrimSpace(soundVLLM + " " + c.args))
		m.Args[1], m.Files = folder, append(m.Files, File{Path: folder})
		server := m.Servers()[0]
		if got := server.Option(chunkOption); got != c.want || m.PromptChunk() != sizeOf(got) || strings.Count(strings.Join(server.Args, " "), chunkOption) > 1 {
			t.Errorf("%s with %q gives the server %q and the node %d, want %q", c.config, c.args, server.Args, m.PromptChunk(), c.want)
		}
	}
}
