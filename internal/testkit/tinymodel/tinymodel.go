// Package tinymodel writes a model of random weights that llama.cpp can run, so that tests need no download.
// Its answers are nonsense, but it takes every real path through the server: templates, grammars, photos and limits.
package tinymodel

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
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
	model, projector = filepath.Join(dir, "tiny.gguf"), filepath.Join(dir, "projector.gguf")
	for path, file := range map[string]*gguf{model: language(marks), projector: vision()} {
		if err := os.WriteFile(path, file.bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return model, projector
}

const width = 64 // of a token's embedding

func language(marks []string) *gguf {
	const unknown, control, normal, userDefined, rawByte = 2, 3, 1, 4, 6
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
	g := newGGUF("llama")
	for key, value := range map[string]uint32{
		"context_length": 8192, "embedding_length": width, "block_count": 2, "feed_forward_length": 2 * width,
		"attention.head_count": 2, "attention.head_count_kv": 2, "rope.dimension_count": width / 2,
	} {
		g.set("llama."+key, value)
	}
	g.set("llama.attention.layer_norm_rms_epsilon", float32(1e-5))
	g.set("tokenizer.ggml.model", "llama")
	g.set("tokenizer.ggml.tokens", tokens)
	g.set("tokenizer.ggml.scores", make([]float32, len(tokens)))
	g.set("tokenizer.ggml.token_type", kinds)

	g.tensor("token_embd.weight", width, len(tokens))
	g.tensor("output_norm.weight", width)
	output := g.tensor("output.weight", width, len(tokens))
	clear(output[:special*width]) // so that the model writes only printable text, and never ends by itself
	for i := range output {
		output[i] *= 6
	}
	for _, block := range []string{"blk.0.", "blk.1."} {
		g.tensor(block+"attn_norm.weight", width)
		g.tensor(block+"ffn_norm.weight", width)
		for _, part := range []string{"q", "k", "v", "output"} {
			g.tensor(block+"attn_"+part+".weight", width, width)
		}
		g.tensor(block+"ffn_gate.weight", width, 2*width)
		g.tensor(block+"ffn_up.weight", width, 2*width)
		g.tensor(block+"ffn_down.weight", 2*width, width)
	}
	return g
}

func vision() *gguf {
	const inner, patch, patches = 32, 14, 4
	g := newGGUF("clip")
	g.set("clip.has_vision_encoder", true)
	g.set("clip.has_llava_projector", true)
	g.set("clip.projector_type", "mlp")
	g.set("clip.use_gelu", false)
	for key, value := range map[string]uint32{
		"image_size": patch * patches, "patch_size": patch, "embedding_length": inner, "feed_forward_length": 2 * inner,
		"projection_dim": width, "attention.head_count": 2, "block_count": 2,
	} {
		g.set("clip.vision."+key, value)
	}
	g.set("clip.vision.attention.layer_norm_epsilon", float32(1e-5))
	g.set("clip.vision.image_mean", []float32{.5, .5, .5})
	g.set("clip.vision.image_std", []float32{.5, .5, .5})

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

// A gguf is a file in llama.cpp's format, version 3, with 32-bit weights.
type gguf struct {
	random            *rand.Rand
	keys              int
	metadata, catalog []byte
	tensors           [][]float32
	size              int // of the tensors, with their padding
}

const alignment = 32

func newGGUF(architecture string) *gguf {
	g := &gguf{random: rand.New(rand.NewPCG(1, 1))}
	g.set("general.architecture", architecture)
	return g
}

func put(dst []byte, values ...any) []byte {
	for _, v := range values {
		if text, ok := v.(string); ok {
			dst = append(put(dst, uint64(len(text))), text...)
		} else {
			dst, _ = binary.Append(dst, binary.LittleEndian, v) // every value has a fixed size
		}
	}
	return dst
}

func (g *gguf) set(key string, value any) {
	const unsigned, signed, float, boolean, text, list uint32 = 4, 5, 6, 7, 8, 9
	g.keys++
	g.metadata = put(g.metadata, key)
	switch v := value.(type) {
	case uint32:
		g.metadata = put(g.metadata, unsigned, v)
	case float32:
		g.metadata = put(g.metadata, float, v)
	case bool:
		g.metadata = put(g.metadata, boolean, v)
	case string:
		g.metadata = put(g.metadata, text, v)
	case []int32:
		g.metadata = put(g.metadata, list, signed, uint64(len(v)), v)
	case []float32:
		g.metadata = put(g.metadata, list, float, uint64(len(v)), v)
	case []string:
		g.metadata = put(g.metadata, list, text, uint64(len(v)))
		for _, s := range v {
			g.metadata = put(g.metadata, s)
		}
	}
}

// tensor adds a tensor of small random weights, or of ones for a layer that only scales, and returns them.
func (g *gguf) tensor(name string, shape ...int) []float32 {
	count := 1
	g.catalog = put(g.catalog, name, uint32(len(shape)))
	for _, n := range shape {
		g.catalog, count = put(g.catalog, uint64(n)), count*n
	}
	g.catalog = put(g.catalog, uint32(0), uint64(g.size))
	weights := make([]float32, count)
	for i := range weights {
		weights[i] = float32(g.random.NormFloat64()) / 20
		if len(shape) == 1 && strings.HasSuffix(name, ".weight") {
			weights[i] = 1
		}
	}
	g.tensors = append(g.tensors, weights)
	g.size += (4*count + alignment - 1) &^ (alignment - 1)
	return weights
}

func (g *gguf) bytes() []byte {
	file := put([]byte("GGUF"), uint32(3), uint64(len(g.tensors)), uint64(g.keys), g.metadata, g.catalog)
	for _, weights := range g.tensors {
		file = put(append(file, make([]byte, -len(file)&(alignment-1))...), weights)
	}
	return file
}
