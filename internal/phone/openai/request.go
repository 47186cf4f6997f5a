package openai

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A request is one of the Responses API.
type request struct {
	Model             chat.Name        `json:"model"`
	Input             input            `json:"input"`
	Instructions      string           `json:"instructions"`
	MaxOutputTokens   *int             `json:"max_output_tokens"`
	Temperature       *float64         `json:"temperature"`
	TopP              *float64         `json:"top_p"`
	Stream            bool             `json:"stream"`
	Tools             chat.List[tool]  `json:"tools"`
	ToolChoice        *chat.ToolChoice `json:"tool_choice"`
	ParallelToolCalls *bool            `json:"parallel_tool_calls"`
	Text              struct {
		Format *struct {
			chat.NamedSchema
			Type chat.Name `json:"type"`
		} `json:"format"`
		Other jsontext.Value `json:",embed"`
	} `json:"text"`
	Reasoning struct {
		Effort chat.Name `json:"effort"`
	} `json:"reasoning"`
	Store *bool `json:"store"`

	// These need a server that keeps conversations.
	PreviousResponseID string `json:"previous_response_id"`
	Background         bool   `json:"background"`

	TopLogprobs int `json:"top_logprobs"`

	Other jsontext.Value `json:",embed"`
}

// ignored fields ask for extras that no node gives, or say how OpenAI should run the request, and change nothing in the answer.
// The last two let a server shorten a long history. No node does, so it rejects one that does not fit.
var ignored = strings.Fields("access_programs background_options image storage_routing include stream_options max_tool_calls context_management truncation")

type tool struct {
	chat.Function
	Type string `json:"type"`
}

func (t *tool) Check() error { return (&chat.Tool{Type: t.Type, Function: t.Function}).Check() }

// input is a list of items, or a user's words alone.
type input struct{ items chat.List[item] }

func (i *input) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if in.PeekKind() != '"' {
		return i.items.UnmarshalJSONFrom(in)
	}
	i.items = chat.List[item]{{Type: messageItem, Role: chat.User}}
	return json.UnmarshalDecode(in, &i.items[0].Content.Text)
}

// The types of items.
const (
	messageItem   = "message"
	callItem      = "function_call"
	resultItem    = "function_call_output"
	reasoningItem = "reasoning"
	referenceItem = "item_reference"
)

type item struct {
	Type      string    `json:"type"`
	ID        chat.Name `json:"id"`
	Role      string    `json:"role"`
	Content   content   `json:"content"`
	CallID    string    `json:"call_id"`
	Name      chat.Name `json:"name"`
	Arguments content   `json:"arguments"`
	Output    content   `json:"output"`
	Summary   content   `json:"summary"`

	// These are a chat's fields, which an app may put here by mistake.
	ToolCalls    chat.List[struct{}] `json:"tool_calls"`
	FunctionCall *struct{}           `json:"function_call"`
	ToolCallID   string              `json:"tool_call_id"`
}

// Check refuses an item that lacks the field for its text. The app has then put that text elsewhere, and the model would not get it.
func (i *item) Check() error {
	switch {
	case i.Type == "" && i.Role != "":
		i.Type = messageItem
	case i.Type == "" && i.ID != "":
		i.Type = referenceItem
	}
	switch {
	case len(i.ToolCalls) > 0 || i.FunctionCall != nil:
		return chat.Fault(`"tool_calls" and "function_call" belong to chats: here each call is an item of the type function_call`)
	case !slices.Contains([]string{messageItem, callItem, resultItem, reasoningItem, referenceItem}, i.Type):
		return chat.Fault("an item must be a message, reasoning, a function_call or a function_call_output")
	case i.Type == messageItem && (i.Role == chat.ToolRole || i.Role == chat.FunctionRole):
		return chat.Fault(`the roles tool and function belong to chats: here each result is an item of the type function_call_output`)
	case i.Type == messageItem && i.Role != chat.Assistant && !i.Content.given:
		return chat.Fault(`it has no "content"`)
	case i.Type == callItem && (!i.Arguments.given || len(i.Arguments.Parts) > 0):
		return chat.Fault(`a function_call needs "arguments", as a string`)
	case i.Type == resultItem && !i.Output.given:
		return chat.Fault(`a function_call_output needs its result in "output"`)
	}
	return nil
}

// callID returns the ID that pairs a call and its result, from whichever field the app has put it in.
func (i *item) callID() string { return cmp.Or(i.CallID, i.ToolCallID, string(i.ID)) }

// content is a chat's content, read from this API's parts.
type content struct {
	chat.Content
	given bool // the item has the field, if only as null
}

func (c *content) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	*c = content{given: true}
	if in.PeekKind() == '"' {
		return json.UnmarshalDecode(in, &c.Text)
	}
	var parts chat.List[part]
	if err := parts.UnmarshalJSONFrom(in); err != nil {
		return err
	}
	for _, p := range parts {
		c.Parts = append(c.Parts, p.Part)
	}
	return nil
}

type part struct {
	chat.Part
	Detail chat.Name `json:"detail"`
}

func (p *part) Check() error {
	switch p.Type {
	case "input_text", "output_text", "reasoning_text", "summary_text":
		p.Type = chat.TextPart
	case "input_image":
		p.Type = chat.ImagePart
		if p.ImageURL != nil {
			p.ImageURL.Detail = p.Detail
		}
	}
	return p.Part.Check()
}

// chat returns the request as a chat's. It has not been cleaned.
func (r *request) chat(earlier *Memory, sender string) (*chat.Request, error) {
	if r.PreviousResponseID != "" || r.Background {
		return nil, errors.New(`no node keeps a conversation, so "previous_response_id" and "background" cannot work: send the earlier items in "input"`)
	}
	if r.TopLogprobs != 0 {
		return nil, errors.New(`"top_logprobs" is not supported in the Responses API: ask for a chat completion`)
	}
	if err := errors.Join(chat.RefuseUnknown(r.Other, ignored...), chat.RefuseUnknown(r.Text.Other)); err != nil {
		return nil, err
	}
	c := &chat.Request{
		Model: r.Model, MaxTokens: r.MaxOutputTokens, Temperature: r.Temperature, TopP: r.TopP, ParallelToolCalls: r.ParallelToolCalls,
		Stream: r.Stream, StreamOptions: chat.StreamOptions{IncludeUsage: r.Stream},
		ReasoningEffort: r.Reasoning.Effort, ToolChoice: r.ToolChoice,
	}
	if choice := c.ToolChoice; choice != nil {
		choice.Function.Name, choice.Name = choice.Name, ""
	}
	for _, t := range r.Tools {
		c.Tools = append(c.Tools, chat.Tool{Type: t.Type, Function: t.Function})
	}
	if err := c.ApplyAllowedTools(); err != nil {
		return nil, err
	}
	if format := r.Text.Format; format != nil && format.Type != "text" {
		c.ResponseFormat = &chat.ResponseFormat{Type: format.Type, Schema: format.Schema}
		if format.Type == "json_schema" {
			c.ResponseFormat = &chat.ResponseFormat{Type: format.Type, JSONSchema: &format.NamedSchema}
		}
	}
	h := history{callIDs: map[string]string{}}
	if r.Instructions != "" {
		h.messages = append(h.messages, chat.Message{Role: chat.System, Content: &chat.Content{Text: r.Instructions}})
	}
	recalled := 0
	for i, it := range r.Input.items {
		if it.Type == referenceItem {
			var ok bool
			it, ok = earlier.recall(sender, it.ID)
			recalled += it.size()
			if !ok || recalled > maxRemembered {
				return nil, fmt.Errorf(`input[%d] refers to an item that this device no longer holds: set "store" to false, and the SDK sends items whole`, i)
			}
		}
		h.add(it)
	}
	h.endAnswer()
	c.Messages = h.messages
	return c, nil
}

// A history turns items into messages. In a chat, an answer's reasoning and calls are part of its message.
type history struct {
	messages []chat.Message
	// reasoning waits for the message or call that it led to.
	reasoning []byte
	// callIDs maps both IDs of each call, its item's and its own, to the latter. Apps mix the two up, and a result with an unknown ID would count by its place.
	callIDs map[string]string
}

func (h *history) add(it item) {
	switch {
	case it.Type == reasoningItem:
		// Servers of open models put the whole of it in "content".
		text := it.Content.Append(nil)
		if len(text) == 0 {
			text = it.Summary.Append(nil)
		}
		h.reasoning = append(h.reasoning, text...)
	case it.Type == callItem:
		answer := h.answer()
		call := chat.ToolCall{ID: it.callID(), Type: "function", Function: chat.FunctionCall{Name: it.Name, Arguments: it.Arguments.Text}}
		if id := string(it.ID); id != "" && h.callIDs[id] != id {
			h.callIDs[id] = call.ID
		}
		h.callIDs[call.ID] = call.ID
		answer.ToolCalls = append(answer.ToolCalls, call)
	case it.Type == resultItem:
		h.endAnswer()
		h.messages = append(h.messages, chat.Message{Role: chat.ToolRole, ToolCallID: cmp.Or(h.callIDs[it.callID()], it.callID()), Content: &it.Output.Content})
	case it.Role == chat.Assistant:
		h.messages = append(h.messages, chat.Message{Role: it.Role, Content: &it.Content.Content})
		h.answer()
	default:
		h.endAnswer()
		h.messages = append(h.messages, chat.Message{Role: it.Role, Content: &it.Content.Content})
	}
}

// answer returns the assistant's message that ends the history, which it adds if there is none, with the reasoning that waited.
func (h *history) answer() *chat.Message {
	if len(h.messages) == 0 || h.messages[len(h.messages)-1].Role != chat.Assistant {
		h.messages = append(h.messages, chat.Message{Role: chat.Assistant})
	}
	last := &h.messages[len(h.messages)-1]
	last.ReasoningContent += string(h.reasoning)
	h.reasoning = nil
	return last
}

// endAnswer keeps reasoning that led to nothing, as when the user stopped it.
func (h *history) endAnswer() {
	if len(h.reasoning) > 0 {
		h.answer()
	}
}
