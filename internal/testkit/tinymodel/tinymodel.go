// Package tinymodel writes a model of random weights that llama.cpp can run, so that tests need no download.
// Its answers are nonsense, but it takes every real path through the server: templates, grammars, photos and limits.
package tinymodel

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/gguf"
)

// Server returns the real path of llama.cpp's server, and skips the test if that is not on the PATH.
func Server(t testing.TB) string {
	path, err := exec.LookPath("llama-server")
	if err != nil {
		t.Skip("llama-server is not on the PATH; .ci/run shows how to install it")
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		t.Fatal(err)
	}
	return path
}

// Write writes a language model, and the projector that lets it see photos, to a temporary folder.
// The model has a "user-defined" token for each of marks.
func Write(t testing.TB, marks ...string) (model, projector string) {
	dir := t.TempDir()
	return language("llama", marks).write(t, dir, "tiny.gguf"), vision().write(t, dir, "projector.gguf")
}

// WriteBytePairs is Write for a model whose tokenizer is of the usual kind, and cuts a text into words as Mistral's does.
// Like SmolLM2, it has no token for the byte 0x04. It also returns how many tokens it has.
func WriteBytePairs(t testing.TB, marks ...string) (model, projector string, vocabulary int) {
	tokens, kinds := []string{"<|endoftext|>", "<|im_start|>", "<|im_end|>"}, []int32{control, control, control}
	// Such a vocabulary spells each byte that is not printable as a letter from U+0100 on.
	var printable []string
	for b, unprintable := rune(0), rune(0x100); b <= 0xff; b++ {
		spelled := b
		if b <= ' ' || b >= 0x7f && b <= 0xa0 || b == 0xad {
			spelled, unprintable = unprintable, unprintable+1
		}
		if b >= '!' && b <= '~' {
			printable = append(printable, string(spelled))
		} else if b != 0x04 {
			tokens, kinds = append(tokens, string(spelled)), append(kinds, normal)
		}
	}
	unwritten := len(tokens)
	for _, token := range append(printable, "ok") {
		tokens, kinds = append(tokens, token), append(kinds, normal)
	}
	for _, mark := range marks {
		tokens, kinds = append(tokens, mark), append(kinds, userDefined)
	}
	g := weights("llama", len(tokens), unwritten)
	g.Set("tokenizer.ggml.model", "gpt2")
	g.Set("tokenizer.ggml.pre", "tekken")
	g.Set("tokenizer.ggml.tokens", tokens)
	g.Set("tokenizer.ggml.token_type", kinds)
	g.Set("tokenizer.ggml.merges", []string{"o k"})
	g.Set("tokenizer.ggml.bos_token_id", uint32(0))
	g.Set("tokenizer.ggml.eos_token_id", uint32(2))
	dir := t.TempDir()
	return g.write(t, dir, "pairs.gguf"), vision().write(t, dir, "projector.gguf"), len(tokens)
}

// WriteWindowed writes a language model whose first layer attends only to a sliding window. llama.cpp keeps checkpoints for such a model.
func WriteWindowed(t testing.TB) string {
	g := language("gemma3", nil)
	g.Set("gemma3.attention.sliding_window", uint32(32))
	g.Set("gemma3.attention.sliding_window_pattern", uint32(2))
	for _, block := range []string{"blk.0.", "blk.1."} {
		g.tensor(block+"post_attention_norm.weight", width)
		g.tensor(block+"attn_q_norm.weight", width/2)
		g.tensor(block+"attn_k_norm.weight", width/2)
		g.tensor(block+"post_ffw_norm.weight", width)
	}
	return g.write(t, t.TempDir(), "windowed.gguf")
}

// WriteHybrid writes a language model whose first layer has a recurrent state, from which llama.cpp cannot take back a token.
func WriteHybrid(t testing.TB) string {
	g := language("lfm2", nil)
	g.Set("lfm2.shortconv.l_cache", uint32(3))
	g.tensor("blk.0.shortconv.conv.weight", 3, width)
	g.tensor("blk.0.shortconv.in_proj.weight", width, 3*width)
	g.tensor("blk.0.shortconv.out_proj.weight", width, width)
	g.tensor("blk.1.attn_q_norm.weight", width/2)
	g.tensor("blk.1.attn_k_norm.weight", width/2)
	return g.write(t, t.TempDir(), "hybrid.gguf")
}

const width = 64 // of a token's embedding

// The kinds of token.
const unknown, control, normal, userDefined, rawByte = 2, 3, 1, 4, 6

func language(architecture string, marks []string) *file {
	tokens, kinds := []string{"<unk>", "<s>", "</s>"}, []int32{unknown, control, control}
	for b := range 256 {
		tokens, kinds = append(tokens, fmt.Sprintf("<0x%02X>", b)), append(kinds, rawByte)
	}
	special := len(tokens)
	tokens, kinds = append(tokens, "▁"), append(kinds, normal)
	for c := '!'; c <= '~'; c++ {
		tokens, kinds = append(tokens, string(c)), append(kinds, normal)
	}
	for _, mark := range marks {
		tokens, kinds = append(tokens, mark), append(kinds, userDefined)
	}
	g := weights(architecture, len(tokens), special)
	g.Set("tokenizer.ggml.model", "llama")
	g.Set("tokenizer.ggml.tokens", tokens)
	g.Set("tokenizer.ggml.scores", make([]float32, len(tokens)))
	g.Set("tokenizer.ggml.token_type", kinds)
	return g
}

// weights returns a language model with no tokenizer. It does not choose its first few tokens by itself.
func weights(architecture string, tokens, unwritten int) *file {
	g := newFile(architecture)
	for key, value := range map[string]uint32{
		"context_length": 8192, "embedding_length": width, "block_count": 2, "feed_forward_length": 2 * width,
		"attention.head_count": 2, "rope.dimension_count": width / 2,
	} {
		g.Set(architecture+"."+key, value)
	}
	hybrid, lastNorm := architecture == "lfm2", "output_norm.weight"
	if hybrid {
		g.Set("lfm2.attention.head_count_kv", []int32{0, 2})
		lastNorm = "token_embd_norm.weight"
	} else {
		g.Set(architecture+".attention.head_count_kv", uint32(2))
	}
	g.Set(architecture+".attention.layer_norm_rms_epsilon", float32(1e-5))

	g.tensor("token_embd.weight", width, tokens)
	g.tensor(lastNorm, width)
	output := g.tensor("output.weight", width, tokens)
	clear(output[:unwritten*width]) // so that the model writes only printable text, and never ends by itself
	for i := range output {
		output[i] *= 6
	}
	for _, block := range []string{"blk.0.", "blk.1."} {
		g.tensor(block+"attn_norm.weight", width)
		g.tensor(block+"ffn_norm.weight", width)
		for _, part := range []string{"q", "k", "v", "output"} {
			if !hybrid || block != "blk.0." {
				g.tensor(block+"attn_"+part+".weight", width, width)
			}
		}
		g.tensor(block+"ffn_gate.weight", width, 2*width)
		g.tensor(block+"ffn_up.weight", width, 2*width)
		g.tensor(block+"ffn_down.weight", 2*width, width)
	}
	return g
}

func vision() *file {
	const inner, patch, patches = 32, 14, 4
	g := newFile("clip")
	g.Set("clip.has_vision_encoder", true)
	g.Set("clip.has_llava_projector", true)
	g.Set("clip.projector_type", "mlp")
	g.Set("clip.use_gelu", false)
	for key, value := range map[string]uint32{
		"image_size": patch * patches, "patch_size": patch, "embedding_length": inner, "feed_forward_length": 2 * inner,
		"projection_dim": width, "attention.head_count": 2, "block_count": 2,
	} {
		g.Set("clip.vision."+key, value)
	}
	g.Set("clip.vision.attention.layer_norm_epsilon", float32(1e-5))
	g.Set("clip.vision.image_mean", []float32{.5, .5, .5})
	g.Set("clip.vision.image_std", []float32{.5, .5, .5})

	layer := func(name string, shape ...int) {
		g.tensor(name+".weight", shape...)
		g.tensor(name+".bias", shape[len(shape)-1])
	}
	g.tensor("v.class_embd", inner)
	g.tensor("v.patch_embd.weight", patch, patch, 3, inner)
	g.tensor("v.position_embd.weight", inner, patches*patches+1)
	layer("v.pre_ln", inner)
	layer("mm.0", inner, width)
	layer("mm.2", width, width)
	for _, block := range []string{"v.blk.0.", "v.blk.1."} {
		for _, part := range []string{"q", "k", "v", "out"} {
			layer(block+"attn_"+part, inner, inner)
		}
		layer(block+"ln1", inner)
		layer(block+"ln2", inner)
		layer(block+"ffn_up", inner, 2*inner)
		layer(block+"ffn_down", 2*inner, inner)
	}
	return g
}

// A file is a model whose weights are the same each time.
type file struct {
	gguf.File
	random *rand.Rand
}

func newFile(architecture string) *file {
	g := &file{random: rand.New(rand.NewPCG(1, 1))}
	g.Set("general.architecture", architecture)
	return g
}

// tensor adds a tensor of small random weights, or of ones for a layer that only scales, and returns them.
func (g *file) tensor(name string, shape ...int) []float32 {
	count := 1
	for _, n := range shape {
		count *= n
	}
	weights := make([]float32, count)
	for i := range weights {
		weights[i] = float32(g.random.NormFloat64()) / 20
		if len(shape) == 1 && strings.HasSuffix(name, ".weight") {
			weights[i] = 1
		}
	}
	g.Add(name, gguf.F32, weights, shape...)
	return weights
}

func (g *file) write(t testing.TB, dir, name string) (path string) {
	path = filepath.Join(dir, name)
	if err := os.WriteFile(path, g.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}
