package chat

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// The media types of an answer.
const (
	JSONType   = "application/json"
	StreamType = "text/event-stream"
)

// Done is the data of a stream's last event.
const Done = "[DONE]"

// A Completion is a whole answer, or one event of a streamed one.
type Completion struct {
	ID      string         `json:"id"`
	Object  string         `json:"object"`
	Created int64          `json:"created"`
	Model   string         `json:"model"`
	Choices List[Choice]   `json:"choices"`
	Usage   *Usage         `json:"usage,omitzero"`
	Error   jsontext.Value `json:"error,omitzero"`
	// PromptProgress is how llama.cpp shows that it is reading a long question.
	PromptProgress jsontext.Value `json:"prompt_progress,omitzero"`
	Tokens         int            `json:"-"` // how many a node has found in the event
	More           bool           `json:"-"` // the node's server has sent a further event already
}

// Failed reports whether the event says that the answer has failed.
func (c *Completion) Failed() bool { return len(c.Error) > 0 && c.Error.Kind() != 'n' }

// Usage counts an answer's tokens.
type Usage struct {
	PromptTokens     int `json:"prompt_tokens"`
	CompletionTokens int `json:"completion_tokens"`
	TotalTokens      int `json:"total_tokens"`
	PromptDetails    struct {
		CachedTokens int `json:"cached_tokens"`
	} `json:"prompt_tokens_details"`
}

// A Choice has a Message in a whole answer, and a Delta in an event.
type Choice struct {
	Index        int       `json:"index"`
	Message      *Output   `json:"message,omitzero"`
	Delta        *Output   `json:"delta,omitzero"`
	Logprobs     *Logprobs `json:"logprobs,omitzero"`
	FinishReason *string   `json:"finish_reason"`
}

// Output returns the choice's Message or Delta, whichever it has.
func (c *Choice) Output() Output { return *cmp.Or(c.Delta, c.Message, &Output{}) }

// Logprobs hold one entry for each token.
type Logprobs struct {
	Content []jsontext.Value `json:"content"`
}

// Output is what the model said, or the next piece of that.
type Output struct {
	Role             string           `json:"role,omitzero"`
	Content          *string          `json:"content,omitzero"`
	Refusal          string           `json:"refusal,omitzero"`
	ReasoningContent string           `json:"reasoning_content,omitzero"` // llama.cpp's name
	Reasoning        string           `json:"reasoning,omitzero"`         // vLLM's name
	ToolCalls        List[OutputCall] `json:"tool_calls,omitempty"`
	FunctionCall     *OutputFunction  `json:"function_call,omitzero"`
}

// Text returns the content, which may be missing.
func (o Output) Text() string { return *cmp.Or(o.Content, new("")) }

// Thought returns the model's reasoning, under either name.
func (o Output) Thought() string { return cmp.Or(o.ReasoningContent, o.Reasoning) }

// An OutputCall is a tool call, or the next piece of the one at Index.
type OutputCall struct {
	Index    *int           `json:"index,omitzero"`
	ID       string         `json:"id,omitzero"`
	Type     string         `json:"type,omitzero"`
	Function OutputFunction `json:"function"`
}

// An OutputFunction has its name in its first piece only.
type OutputFunction struct {
	Name      string `json:"name,omitzero"`
	Arguments string `json:"arguments"`
}

// ParseCompletion reads a whole answer, or the data of one event.
func ParseCompletion(data []byte) (*Completion, error) {
	c := new(Completion)
	if json.Unmarshal(data, c, lenient) != nil {
		return nil, errors.New("the answer is not a chat completion")
	}
	return c, nil
}

// AppendEvent appends a server-sent event that holds v.
func AppendEvent(dst []byte, v any) []byte {
	dst = append(dst, "data: "...)
	dst = append(dst, Encode(v, 0)...)
	return append(dst, "\n\n"...)
}

// EventData returns the data in one line of an event stream. Model servers write each event's data in a single line.
func EventData(line []byte) (data []byte, ok bool) {
	data, ok = bytes.CutPrefix(line, []byte("data:"))
	return bytes.TrimSpace(data), ok
}
