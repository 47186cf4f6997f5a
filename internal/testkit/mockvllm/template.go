package mockvllm

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

const callEnd = "}\n</tool_call>"

func callStart(name string) string { return "<tool_call>\n" + `{"name": "` + name + `", "arguments": ` }

// WriteModel fills a folder with all that a node reads of the model, which is the list of its control tokens.
func WriteModel(folder string) error {
	names := []string{"eot_id", "start_header_id", "end_header_id"}
	for i := range 253 {
		names = append(names, fmt.Sprint("reserved_special_token_", i))
	}
	for i, name := range names {
		names[i] = `{"content":"<|` + name + `|>","special":true}`
	}
	return os.WriteFile(filepath.Join(folder, "tokenizer.json"), []byte(`{"added_tokens":[`+strings.Join(names, ",")+`]}`), 0o644)
}

// A prompt is the part of a request that the chat template reads.
type prompt struct {
	Messages []json.RawMessage
	Tools    []struct{ Function struct{ Name string } }
	Begins   *bool `json:"add_generation_prompt"`
}

// render is the chat template. It has Llama 3's turns and Qwen's calls.
func (p *prompt) render() string {
	var text strings.Builder
	for _, t := range p.Tools {
		text.WriteString(t.Function.Name + "\n")
	}
	for _, raw := range p.Messages {
		var m struct {
			Role    string
			Content json.RawMessage
			Calls   []struct {
				Function struct{ Name, Arguments string }
			} `json:"tool_calls"`
		}
		var words string
		if json.Unmarshal(raw, &m) == nil && json.Unmarshal(m.Content, &words) != nil {
			words = string(m.Content) // which is in parts, or is none
		}
		text.WriteString("<|start_header_id|>" + m.Role + "<|end_header_id|>" + words)
		for i, c := range m.Calls {
			text.WriteString(strings.Repeat("\n", min(i, 1)) + callStart(c.Function.Name) + c.Function.Arguments + callEnd)
		}
		text.WriteString("<|eot_id|>")
	}
	if p.Begins == nil || *p.Begins {
		text.WriteString("<|start_header_id|>assistant<|end_header_id|>")
	}
	return text.String()
}

// lengths returns the prompt's tokens up to the end of each message.
func (p *prompt) lengths() (lengths []int) {
	n := 0
	for _, t := range p.Tools {
		n += countTokens([]byte(t.Function.Name))
	}
	for _, m := range p.Messages {
		n += countTokens(m)
		lengths = append(lengths, n)
	}
	return lengths
}

// countTokens takes six letters, or one other character, for a token.
func countTokens(text []byte) (n int) {
	run := 0
	for _, c := range text {
		switch {
		case c|32 >= 'a' && c|32 <= 'z':
			if run%6 == 0 {
				n++
			}
			run++
		case c == ' ':
			run = 0
		default:
			n, run = n+1, 0
		}
	}
	return n
}

// tokenize gives the right number of tokens. The first one names the rendering, by which detokenize finds it again.
func (s *Server) tokenize(w http.ResponseWriter, r *http.Request) {
	var p prompt
	if json.NewDecoder(r.Body).Decode(&p) != nil || len(p.Messages) == 0 {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	first, n := s.rendered.Add(1)%uint64(len(s.renderings)), p.lengths()[len(p.Messages)-1]
	s.renderings[first].Store(new(p.render()))
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(w, `{"count":%d,"max_model_len":%d,"tokens":[%d%s],"token_strs":null}`, n, contextTokens, first, strings.Repeat(",1", n-1))
}

func (s *Server) detokenize(w http.ResponseWriter, r *http.Request) {
	var in struct{ Tokens []uint64 }
	if json.NewDecoder(r.Body).Decode(&in) != nil || len(in.Tokens) == 0 || in.Tokens[0] >= uint64(len(s.renderings)) {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	writeJSON(w, map[string]*string{"prompt": s.renderings[in.Tokens[0]].Load()})
}
