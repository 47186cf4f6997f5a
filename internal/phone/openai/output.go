package openai

import (
	"crypto/rand"
	"maps"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// This file writes the items of a Response's output, and their events. The memory follows each event, so that an app
// which stops an answer can refer to what it has got.

// An openItem is one whose text is still arriving.
type openItem struct {
	id    chat.Name
	index int
	text  strings.Builder
}

// open begins an item with an ID that has the given prefix.
func (r *Response) open(prefix string, it item) *openItem {
	it.ID = chat.Name(prefix + rand.Text())
	r.memory.keep(r.sender, it)
	r.output = append(r.output, nil)
	return &openItem{id: it.ID, index: len(r.output) - 1}
}

func (r *Response) extend(o *openItem, text string) {
	o.text.WriteString(text)
	r.calls.Size += len(text)
	r.memory.extend(o.id, text)
}

func (r *Response) announce(o *openItem, empty object) {
	r.event("response.output_item.added", object{"output_index": o.index, "item": empty})
}

func (r *Response) close(o *openItem, whole object) {
	r.output[o.index] = whole
	r.event("response.output_item.done", object{"output_index": o.index, "item": whole})
}

func (r *Response) itemEvent(o *openItem, kind string, fields object) {
	maps.Copy(fields, object{"item_id": o.id, "output_index": o.index})
	r.event(kind, fields)
}

func (r *Response) addText(text string) {
	if r.message == nil {
		r.message = r.open("msg_", item{Type: messageItem, Role: chat.Assistant})
		r.announce(r.message, messageOf(r.message, "in_progress"))
		r.itemEvent(r.message, "response.content_part.added", object{"content_index": 0, "part": textPart("")})
	}
	r.extend(r.message, text)
	r.itemEvent(r.message, "response.output_text.delta", object{"content_index": 0, "delta": text, "logprobs": []object{}})
}

func (r *Response) endMessage(status string) {
	if r.message == nil {
		return
	}
	text := r.message.text.String()
	r.itemEvent(r.message, "response.output_text.done", object{"content_index": 0, "text": text, "logprobs": []object{}})
	r.itemEvent(r.message, "response.content_part.done", object{"content_index": 0, "part": textPart(text)})
	r.close(r.message, messageOf(r.message, status, textPart(text)))
}

func messageOf(o *openItem, status string, parts ...object) object {
	return object{"type": messageItem, "id": o.id, "role": chat.Assistant, "status": status, "content": parts}
}

func textPart(text string) object {
	return object{"type": "output_text", "text": text, "annotations": []object{}}
}

// addReasoning gives the whole of the model's reasoning as its summary, the one field of such an item that every SDK sends back.
func (r *Response) addReasoning(text string) {
	if r.reasoning == nil {
		r.reasoning = r.open("rs_", item{Type: reasoningItem})
		r.announce(r.reasoning, reasoningOf(r.reasoning))
		r.itemEvent(r.reasoning, "response.reasoning_summary_part.added", object{"summary_index": 0, "part": summaryPart("")})
	}
	r.extend(r.reasoning, text)
	r.itemEvent(r.reasoning, "response.reasoning_summary_text.delta", object{"summary_index": 0, "delta": text})
}

func (r *Response) endReasoning() {
	if r.reasoning == nil {
		return
	}
	text := r.reasoning.text.String()
	r.itemEvent(r.reasoning, "response.reasoning_summary_text.done", object{"summary_index": 0, "text": text})
	r.itemEvent(r.reasoning, "response.reasoning_summary_part.done", object{"summary_index": 0, "part": summaryPart(text)})
	r.close(r.reasoning, reasoningOf(r.reasoning, summaryPart(text)))
	r.reasoning = nil
}

// reasoningOf has a placeholder as its "encrypted_content". With "store" set to false, SDKs drop an item that has none, and LangChain one whose is empty.
func reasoningOf(o *openItem, parts ...object) object {
	return object{"type": reasoningItem, "id": o.id, "summary": parts, "encrypted_content": "none"}
}

func summaryPart(text string) object { return object{"type": "summary_text", "text": text} }

// addCall writes one function call. A call is of no use before it is whole, so it is not streamed.
func (r *Response) addCall(call chat.OutputCall, status string) {
	name, arguments := call.Function.Name, call.Function.Arguments
	o := r.open("fc_", item{Type: callItem, CallID: call.ID, Name: chat.Name(name), Arguments: content{Content: chat.Content{Text: arguments}}})
	it := object{"type": callItem, "id": o.id, "call_id": call.ID, "name": name, "arguments": "", "status": "in_progress"}
	r.announce(o, it)
	r.itemEvent(o, "response.function_call_arguments.delta", object{"delta": arguments})
	r.itemEvent(o, "response.function_call_arguments.done", object{"name": name, "arguments": arguments})
	it["arguments"], it["status"] = arguments, status
	r.close(o, it)
}
