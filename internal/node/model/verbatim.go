package model

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// Under a template with reasoning, llama.cpp's chat endpoint trims an answer's start, whatever it is told. While it parts the reasoning,
// it also drops any ending that might have begun a mark, such as the answer "<", and the log probabilities of those tokens and of the marks.
// So where the node knows the marks, it has the server render the chat, and then go on from that prompt with no parser.

// A verbatim holds what llama.cpp would otherwise take from the chat's template and its own options.
type verbatim struct {
	thoughts *thoughtMarks
	// marks are the control tokens in the forms of reasoning and calls. The server leaves all others out of the text.
	marks []string
	// budget is how many tokens of reasoning the release allows.
	budget int
}

const noBudget = -1

func newVerbatim(thoughts *thoughtMarks, calls *callForm, controlTokens []string) *verbatim {
	return &verbatim{thoughts: thoughts, marks: controlMarks(thoughts, calls, controlTokens), budget: noBudget}
}

// controlMarks returns the control tokens in the forms of reasoning and calls, either of which may be nil.
func controlMarks(thoughts *thoughtMarks, calls *callForm, controlTokens []string) []string {
	var forms string
	if thoughts != nil {
		forms = thoughts.opener + thoughts.after
	}
	if calls != nil {
		forms += calls.sample() + calls.between
	}
	return slices.DeleteFunc(slices.Clone(controlTokens), func(token string) bool { return !strings.Contains(forms, token) })
}

type verbatimKey struct{}

// in returns a context in which llama.cpp's answer to a chat is all that its model wrote, with the marks.
func (v *verbatim) in(ctx context.Context) context.Context {
	return context.WithValue(ctx, verbatimKey{}, v)
}

// A rendered chat is a request to llama.cpp's /completion.
type rendered struct {
	streamed
	Prompt struct {
		Text  string   `json:"prompt_string"`
		Media [][]byte `json:"multimodal_data,omitempty"`
	} `json:"prompt"`
	// Turn is what the server's grammar, and its count of reasoning, must see of the prompt's end.
	Turn   string   `json:"generation_prompt"`
	Marks  []string `json:"preserved_tokens"`
	Budget int      `json:"reasoning_budget_tokens"`
	Opener string   `json:"reasoning_budget_start_tag"`
	Closer string   `json:"reasoning_budget_end_tag"`
	// LastFields keeps the last event from repeating the prompt and the grammar.
	LastFields []string `json:"response_fields"`
}

// call is server.call for a chat.
func (v *verbatim) call(ctx context.Context, s *server, request streamed) (*call, error) {
	prompt, err := render(ctx, s, chat.Encode(request, request.Size()))
	if err != nil {
		return nil, err
	}
	out := rendered{
		streamed: request, Marks: v.marks, LastFields: []string{"content", "stop_type", "timings"},
		Budget: v.budget, Opener: v.thoughts.opener, Closer: strings.TrimSpace(v.thoughts.after),
	}
	// At the budget's end the server forces the closing mark, and aborts if the grammar forbids it there. A question can bring that about.
	if request.Grammar != "" {
		out.Budget = noBudget
	}
	out.Prompt.Text, out.Prompt.Media = prompt, mediaOf(request.Messages)
	// Some tokenizers put a space before a text, and the server then drops the first token unless the text began with white space.
	if ctx.Value(prefilledKey{}) != nil {
		out.Turn = "\n" + v.thoughts.after + wordsOf(request.Messages[len(request.Messages)-1])
	} else if opening, may := v.thoughts.opening(prompt); may && opening == "" {
		out.Turn = "\n" + v.thoughts.opener + trailingSpace(prompt)
	}
	out.Request = new(*request.Request)
	out.Messages, out.Tools = nil, nil
	c, err := s.call(ctx, "/completion", chat.Encode(out, request.Size()))
	if err != nil {
		return nil, err
	}
	events := verbatimEvents{head: chat.Completion{ID: "chatcmpl-" + rand.Text(), Created: time.Now().Unix(), Model: string(request.Model)}}
	if strings.HasSuffix(prompt, out.Closer) {
		events.padding = &thoughtReader{stage: afterThought, padding: trailingSpace(v.thoughts.after)}
	}
	c.parse = events.parse
	return c, nil
}

// mediaOf returns a chat's photos and recordings, in their order.
func mediaOf(messages []chat.Message) (files [][]byte) {
	for _, m := range messages {
		if m.Content == nil {
			continue
		}
		for _, part := range m.Content.Parts {
			switch part.Type {
			case chat.ImagePart:
				files = append(files, part.ImageURL.URL.Data)
			case chat.AudioPart:
				files = append(files, part.InputAudio.Data)
			}
		}
	}
	return files
}

// verbatimEvents turns the events of /completion into those of one chat.
type verbatimEvents struct {
	head chat.Completion
	// padding is set if the prompt has closed the reasoning, and left it to the model to write the template's white space after that.
	padding *thoughtReader
}

func (v verbatimEvents) parse(data []byte) (*chat.Completion, error) {
	var in struct {
		Text     string           `json:"content"`
		Logprobs []jsontext.Value `json:"completion_probabilities"`
		End      string           `json:"stop_type"`
		Progress jsontext.Value   `json:"prompt_progress"`
		Error    jsontext.Value   `json:"error"`
	}
	if err := json.Unmarshal(data, &in, jsontext.AllowInvalidUTF8(true)); err != nil {
		return nil, err
	}
	event, choice := v.head, chat.Choice{Delta: new(chat.Output)}
	if in.Text != "" {
		choice.Delta.Content, choice.Logprobs = &in.Text, appendLogprobs(nil, in.Logprobs)
	}
	switch in.End {
	case "eos":
		choice.FinishReason, event.Usage = new("stop"), usageSoFar(data)
	case "limit":
		choice.FinishReason, event.Usage = new("length"), usageSoFar(data)
	}
	event.Choices, event.PromptProgress, event.Error = chat.List[chat.Choice]{choice}, in.Progress, in.Error
	v.padding.rewrite(&event)
	return &event, nil
}
