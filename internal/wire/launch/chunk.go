package launch

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

const (
	chunkOption = "--long-prefill-token-threshold"
	// largestChunk keeps a step near 80 ms on a large GPU. A short prompt waits for up to three steps, and smaller chunks slow long prompts (journal/filling-the-gpus.md).
	largestChunk = 1536
	// smallestBatch is the least of vLLM's defaults for the tokens of a step, which depend on the GPU.
	smallestBatch = 2048
	// gemmaPhoto is the most tokens that a Gemma makes of a photo, with its marks.
	gemmaPhoto = 1200
)

// PromptChunk returns the most tokens of one prompt that vLLM reads in a step, or zero if a prompt may take whole steps.
// With a chunk, short prompts are read beside a long one, and not after it.
//
// Unless the release gives one, it is five eighths of a step, since the rest must hold the open answers and most short prompts.
// That must stop no release that vLLM would otherwise serve,
// so PromptChunk reads the model's measured config.json, and gives none where that cannot show a chunk to be safe.
func (m *Model) PromptChunk() int {
	if given := m.Option(chunkOption); given != "" {
		return sizeOf(given)
	}
	if checked, err := m.Check(); err != nil || checked.Kind != VLLM || !m.Chats() {
		return 0
	}
	var model modelConfig
	data, err := os.ReadFile(filepath.Join(m.Args[1], "config.json"))
	if err != nil || json.Unmarshal(data, &model) != nil {
		return 0
	}
	batch := cmp.Or(sizeOf(m.Option("--max-num-batched-tokens")), smallestBatch)
	// vLLM does not start with a chunk that is longer than the context.
	chunk := min(largestChunk, batch*5/8, cmp.Or(sizeOf(m.Option("--max-model-len")), model.context()))
	if !slices.Contains(m.Args, "--language-model-only") && !model.readsPhotosIn(chunk) {
		return 0
	}
	return chunk
}

// A modelConfig is part of a config.json in Hugging Face's format.
type modelConfig struct {
	Type string       `json:"model_type"`
	Text *modelConfig `json:"text_config"`

	Positions    int `json:"max_position_embeddings"`
	NPositions   int `json:"n_positions"`
	MaxSeqLen    int `json:"max_seq_len"`
	SeqLength    int `json:"seq_length"`
	ModelLength  int `json:"model_max_length"`
	Targets      int `json:"max_target_positions"`
	MaxSequence  int `json:"max_sequence_length"`
	MaxSeqLength int `json:"max_seq_length"`
	SeqLen       int `json:"seq_len"`

	WholePhotos   bool `json:"is_mm_prefix_lm"`
	VisionLayers  int  `json:"vision_n_layers"`
	Bidirectional any  `json:"use_bidirectional_attention"`
}

// context returns the model's context, or largestChunk if that is less. vLLM assumes more of a model that names none.
func (c *modelConfig) context() int {
	c = cmp.Or(c.Text, c)
	least := largestChunk
	for _, tokens := range []int{c.Positions, c.NPositions, c.MaxSeqLen, c.SeqLength, c.ModelLength, c.Targets, c.MaxSequence, c.MaxSeqLength, c.SeqLen} {
		if tokens > 0 {
			least = min(least, tokens)
		}
	}
	return least
}

// readsPhotosIn reports whether vLLM can read the model's photos in such chunks. With some models it must read each photo in one step,
// and one that is larger than a chunk would wait for ever. These are the ones that vLLM 0.36 knows.
func (c *modelConfig) readsPhotosIn(chunk int) bool {
	if c.Type == "gemma3" || cmp.Or(c.Text, c).Bidirectional == "vision" {
		return chunk >= gemmaPhoto
	}
	return !c.WholePhotos && c.VisionLayers == 0 && !slices.Contains([]string{"bagel", "molmo2", "molmo3", "moondream3", "paligemma", "shieldgemma2"}, c.Type)
}

var vLLMSize = regexp.MustCompile(`^(\d{1,9}(?:\.\d+)?)([kKmM]?)$`)

// sizeOf reads a number as vLLM does, for which 2k is 2,000 and 2K is 2,048. It returns zero for anything else, such as "auto".
func sizeOf(text string) int {
	match := vLLMSize.FindStringSubmatch(text)
	if match == nil {
		return 0
	}
	number, _ := strconv.ParseFloat(match[1], 64) // the pattern has checked it
	return int(number * map[string]float64{"": 1, "k": 1e3, "K": 1 << 10, "m": 1e6, "M": 1 << 20}[match[2]])
}
