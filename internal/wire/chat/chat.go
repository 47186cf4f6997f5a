// Package chat is the allow-list of what may reach a model: the requests of the OpenAI chat and embeddings APIs, as types.
//
// A phone parses what its app wrote and seals the request encoded afresh, and the node does the same again before its model
// sees anything. So only known fields pass, in one spelling that does not give away the SDK. Schemas alone stay
// as the app wrote them, since a model writes its answer in their order. Fields that name a user are dropped, names and
// call IDs are numbered afresh, and photos lose their metadata. Parsing takes a small multiple of the request's size.
//
// Errors name a field and never quote a value.
package chat

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/photo"
)

// The paths at which a node takes requests.
const (
	Path           = "/v1/chat/completions"
	EmbeddingsPath = "/v1/embeddings"
)

// ContextExceeded is how a node rejects a question that is too long for its model. Frameworks shorten their history
// when an error has one of these phrases, and each looks for another. A phone of any release passes the words on.
const ContextExceeded = "the input exceeds the context window (context_length_exceeded): shorten it to fit this model's maximum context length"

// A Request asks for a chat completion. It has the fields of OpenAI's API that shape a text answer,
// and the sampling options of vLLM and llama.cpp.
type Request struct {
	ChatTemplateKwargs  *TemplateOptions   `json:"chat_template_kwargs,omitzero"`
	FrequencyPenalty    *float64           `json:"frequency_penalty,omitzero"`
	FunctionCall        *ToolChoice        `json:"function_call,omitzero"`
	Functions           List[Function]     `json:"functions,omitempty"`
	Grammar             Grammar            `json:"grammar,omitzero"`
	IgnoreEOS           bool               `json:"ignore_eos,omitzero"`
	JSONSchema          Schema             `json:"json_schema,omitzero"`
	LogitBias           Biases             `json:"logit_bias,omitempty"`
	Logprobs            bool               `json:"logprobs,omitzero"`
	MaxCompletionTokens *int               `json:"max_completion_tokens,omitzero"`
	MaxTokens           *int               `json:"max_tokens,omitzero"`
	Messages            List[Message]      `json:"messages"`
	MinP                *float64           `json:"min_p,omitzero"`
	MinTokens           int                `json:"min_tokens,omitzero"`
	Model               Name               `json:"model,omitzero"`
	N                   *int               `json:"n,omitzero"`
	ParallelToolCalls   *bool              `json:"parallel_tool_calls,omitzero"`
	PresencePenalty     *float64           `json:"presence_penalty,omitzero"`
	ReasoningEffort     Name               `json:"reasoning_effort,omitzero"`
	RepeatPenalty       *float64           `json:"repeat_penalty,omitzero"`
	RepetitionPenalty   *float64           `json:"repetition_penalty,omitzero"`
	ResponseFormat      *ResponseFormat    `json:"response_format,omitzero"`
	Seed                Integer            `json:"seed,omitzero"`
	Stop                Strings            `json:"stop,omitempty"`
	StopTokenIDs        List[uint32]       `json:"stop_token_ids,omitempty"`
	Stream              bool               `json:"stream,omitzero"`
	StreamOptions       StreamOptions      `json:"stream_options,omitzero"`
	StructuredOutputs   *StructuredOutputs `json:"structured_outputs,omitzero"`
	Temperature         *float64           `json:"temperature,omitzero"`
	ToolChoice          *ToolChoice        `json:"tool_choice,omitzero"`
	Tools               List[Tool]         `json:"tools,omitempty"`
	TopK                *int               `json:"top_k,omitzero"`
	TopLogprobs         *int               `json:"top_logprobs,omitzero"`
	TopP                *float64           `json:"top_p,omitzero"`
	TypicalP            *float64           `json:"typical_p,omitzero"`
}

// StreamOptions say what a streamed answer holds besides its text.
type StreamOptions struct {
	IncludeUsage bool `json:"include_usage,omitzero"`
}

// TemplateOptions are the switches of a model's chat template that are safe to set. Others can replace the template itself.
type TemplateOptions struct {
	EnableThinking  *bool `json:"enable_thinking,omitzero"`
	ReasoningEffort Name  `json:"reasoning_effort,omitzero"`
	Thinking        *bool `json:"thinking,omitzero"`
	// Other is empty in a parsed request.
	Other jsontext.Value `json:",embed"`
}

const (
	maxStops, maxStopSize = 16, 256
	maxLogprobs           = 20
	maxTools              = 128
)

// Parse reads a chat completion request, and cleans it. The result shares no memory with body.
func Parse(body []byte) (*Request, error) {
	r, _, err := ParseWithCaller(body)
	return r, err
}

// ParseWithCaller is Parse, and also returns what CallerIn makes of the fields that it has dropped.
func ParseWithCaller(body []byte) (*Request, Caller, error) {
	var in struct {
		Request
		Other jsontext.Value `json:",embed"`
	}
	if err := Decode(body, &in); err != nil {
		return nil, Caller{}, err
	}
	if err := RefuseUnknown(in.Other); err != nil {
		return nil, Caller{}, err
	}
	r := &in.Request
	return r, CallerIn(in.Other), r.Clean()
}

// Clean checks a request that was not parsed, and takes out what could identify its sender.
func (r *Request) Clean() error {
	for _, step := range []func() error{r.cleanMessages, r.ApplyAllowedTools, r.checkSampling, r.checkConstraints} {
		if err := step(); err != nil {
			return err
		}
	}
	r.N = nil
	return nil
}

func (r *Request) checkSampling() error {
	switch {
	case r.N != nil && *r.N != 1:
		return errors.New(`"n" must be 1, since one token pays for one answer`)
	case len(r.Stop) > maxStops || slices.ContainsFunc(r.Stop, func(s string) bool { return s == "" || len(s) > maxStopSize }):
		return fmt.Errorf(`"stop" may hold %d strings, of 1 to %d bytes each`, maxStops, maxStopSize)
	case r.ChatTemplateKwargs != nil && len(r.ChatTemplateKwargs.Other) > 0:
		return errors.New(`"chat_template_kwargs" may hold only "enable_thinking", "thinking" and "reasoning_effort"`)
	}
	const most = math.MaxInt32
	return errors.Join(
		within("frequency_penalty", r.FrequencyPenalty, -2, 2),
		within("presence_penalty", r.PresencePenalty, -2, 2),
		within("repeat_penalty", r.RepeatPenalty, 0.01, 10),
		within("repetition_penalty", r.RepetitionPenalty, 0.01, 10),
		within("temperature", r.Temperature, 0, 10),
		within("top_p", r.TopP, 0, 1),
		within("min_p", r.MinP, 0, 1),
		within("typical_p", r.TypicalP, 0, 1),
		within("top_logprobs", r.TopLogprobs, 0, maxLogprobs),
		within("min_tokens", &r.MinTokens, 0, most),
		within("max_tokens", r.MaxTokens, -1, most), // llama.cpp's apps write -1 for no limit of their own
		within("max_completion_tokens", r.MaxCompletionTokens, -1, most),
	)
}

func within[N int | float64](field string, value *N, least, most N) error {
	if value != nil && (*value < least || *value > most) {
		return fmt.Errorf("%q must lie between %v and %v", field, least, most)
	}
	return nil
}

// Encode returns the request in its one spelling. Parsing that gives the same request.
func (r *Request) Encode() []byte { return Encode(r, r.Size()) }

// ScrubAsk returns a plain question as it is sealed: text as it is, and a photo without its metadata. Any other file may name
// its author, place or device, so it is refused unless the app has allowed raw bytes. ScrubAsk does not change its argument.
func ScrubAsk(question []byte, allowText, allowRaw bool) ([]byte, error) {
	switch p, err := photo.Clean(question); {
	case !errors.Is(err, photo.ErrNotPhoto):
		return p.Data, err
	case allowRaw, allowText && photo.IsText(question) && !isDocument(question):
		return question, nil
	default:
		return nil, errors.New("a question must be UTF-8 text, and a file must be a photo, since no other file's metadata can be removed: send its words as text, a JPEG or PNG of it, or a recording as a chat's input_audio")
	}
}

// svgStart matches XML's declarations and comments, and then an SVG's first tag up to its namespace.
var svgStart = regexp.MustCompile(`^(<\?[^>]*>|<!--(-?[^-])*-->|<!DOCTYPE[^[>]*(\[[^]]*\]\s*)?>|\s)*<svg\s[^>]*www\.w3\.org/2000/svg`)

// isDocument reports whether a text is a PDF, RTF or SVG file, which may be all ASCII. Text that only speaks of them, or quotes an SVG, is text.
func isDocument(text []byte) bool {
	text = bytes.Trim(text, byteOrderMark+" \t\r\n")
	starts := func(mark string) bool { return bytes.HasPrefix(text, []byte(mark)) }
	svg := starts("<") && svgStart.Match(text) && bytes.Index(text, []byte("</svg>")) == len(text)-len("</svg>")
	return svg || starts("%PDF-") && bytes.Contains(text, []byte("%%EOF")) || starts(`{\rtf1\`)
}
