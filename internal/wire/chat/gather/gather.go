// Package gather joins the events of a streamed answer into a whole one. A phone needs only chat.Calls, and does not link it.
package gather

import "larchmere.example/blindlot/internal/wire/chat"

// An Answer holds what its events have said so far.
type Answer struct {
	content, refusal, reasoningContent, reasoning []byte

	calls    chat.Calls
	function *chat.JoinedCall
	logprobs *chat.Logprobs
	size     int // of all but the calls
}

// Add takes the choice of the next event. It returns that event's pieces of tool calls, as chat.Calls.Add does.
func (g *Answer) Add(choice chat.Choice) (pieces []chat.OutputCall) {
	out := choice.Output()
	g.content = g.grow(g.content, out.Text())
	g.refusal = g.grow(g.refusal, out.Refusal)
	g.reasoningContent = g.grow(g.reasoningContent, out.ReasoningContent)
	g.reasoning = g.grow(g.reasoning, out.Reasoning)
	if out.FunctionCall != nil {
		if g.function == nil {
			g.function = new(chat.JoinedCall)
		}
		g.size += g.function.Add(*out.FunctionCall)
	}
	if choice.Logprobs != nil {
		if g.logprobs == nil {
			g.logprobs = new(chat.Logprobs)
		}
		for _, token := range choice.Logprobs.Content {
			g.logprobs.Content = append(g.logprobs.Content, token)
			g.size += len(token)
		}
	}
	return g.calls.Add(out.ToolCalls)
}

func (g *Answer) grow(text []byte, more string) []byte {
	g.size += len(more)
	return append(text, more...)
}

// CallsWhole reports whether each call has a name, and arguments that are one JSON value or nothing.
func (g *Answer) CallsWhole() bool { return !g.calls.Cut() && (g.function == nil || !g.function.Cut()) }

// Size returns about how many bytes have been gathered.
func (g *Answer) Size() int { return g.size + g.calls.Size }

// Choice returns the answer so far, with no finish reason.
func (g *Answer) Choice() chat.Choice {
	message := &chat.Output{
		Role: chat.Assistant, Content: new(string(g.content)), Refusal: string(g.refusal),
		ReasoningContent: string(g.reasoningContent), Reasoning: string(g.reasoning), ToolCalls: g.calls.List(),
	}
	if g.function != nil {
		message.FunctionCall = new(g.function.Function())
	}
	return chat.Choice{Message: message, Logprobs: g.logprobs}
}
