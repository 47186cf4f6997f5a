package launch

import (
	"encoding/binary"
	"io"
	"os"
	"slices"
	"strings"
)

// plainArchitectures have neither a sliding window nor a recurrent state, so llama.cpp has no use for checkpoints of their slots.
// A model that is wrongly listed here only has more of its prompts read again.
var plainArchitectures = strings.Fields("llama qwen2 qwen2moe qwen3 qwen3moe glm4 glm4moe deepseek2 granite granitemoe smollm3")

// KeepsCheckpoints reports whether m's arguments let llama.cpp keep earlier states of a slot. The node must then have
// the model read a token before it restores a chat there, since nothing else drops the last chat's.
func (m *Model) KeepsCheckpoints() bool { return m.checkpoints() != "0" }

func (m *Model) checkpoints() string { return m.Option("--ctx-checkpoints", "-ctxcp") }

// WithoutCheckpoints returns a copy of m in which llama.cpp keeps none.
func (m *Model) WithoutCheckpoints() *Model {
	without := *m
	without.Args = slices.Concat(m.Args, []string{"--ctx-checkpoints", "0"})
	return &without
}

// architectureOf returns the first key's value in a GGUF file, if that names the architecture, as llama.cpp's own tools write it.
func architectureOf(path string) string {
	const key, ofString = "general.architecture", 8
	var head struct {
		Magic         [4]byte
		Version       uint32
		Tensors, Keys uint64
		KeySize       uint64
		Key           [len(key)]byte
		Type          uint32
		Size          uint64
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	if binary.Read(file, binary.LittleEndian, &head) != nil || head.KeySize != uint64(len(key)) || string(head.Key[:]) != key || head.Type != ofString {
		return ""
	}
	name, _ := io.ReadAll(io.LimitReader(file, int64(min(head.Size, 64)))) // llama.cpp will refuse a file that cannot be read
	return string(name)
}
