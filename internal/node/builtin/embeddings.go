package builtin

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// embed answers each text with the 32 bytes of its SHA-256, each divided by 256.
func embed(body []byte, a node.Answer) error {
	r, err := chat.ParseEmbeddings(body)
	if err != nil {
		return problem.New(problem.Rejected, "%v", err)
	}
	if r.Dimensions > sha256.Size {
		return problem.New(problem.Rejected, "the built-in engine's vectors have at most %d dimensions", sha256.Size)
	}
	var data []object
	used := 0
	for i, text := range r.Input {
		digest := sha256.Sum256([]byte(text))
		var vector []float32
		for _, b := range digest[:cmp.Or(r.Dimensions, sha256.Size)] {
			vector = append(vector, float32(b)/256)
		}
		item := object{"object": "embedding", "index": i, "embedding": vector}
		if r.EncodingFormat == "base64" {
			item["embedding"], _ = binary.Append(nil, binary.LittleEndian, vector) // floats always encode
		}
		data, used = append(data, item), used+tokens(len(text))
	}
	return reply(a, object{"object": "list", "data": data, "model": cmp.Or(r.Model, Model), "usage": object{"prompt_tokens": used, "total_tokens": used}})
}
