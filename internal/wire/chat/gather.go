package chat

import "slices"

// Gathered joins the events of a streamed answer into a whole one.
type Gathered struct {
	content, refusal, reasoningContent, reasoning []byte

	calls    []*gatheredCall
	function *gatheredCall
	logprobs *Logprobs
	size     int
}

type gatheredCall struct {
	index     int
	id, name  string
	arguments []byte
}

// Add takes the choice of the next event.
func (g *Gathered) Add(choice Choice) {
	out := choice.Output()
	g.content = g.grow(g.content, out.Text())
	g.refusal = g.grow(g.refusal, out.Refusal)
	g.reasoningContent = g.grow(g.reasoningContent, out.ReasoningContent)
	g.reasoning = g.grow(g.reasoning, out.Reasoning)
	for index, piece := range out.ToolCalls {
		if piece.Index != nil {
			index = *piece.Index
		}
		at := slices.IndexFunc(g.calls, func(c *gatheredCall) bool { return c.index == index })
		if at < 0 {
			at = len(g.calls)
			g.calls = append(g.calls, &gatheredCall{index: index, id: piece.ID})
			g.size += 128 + len(piece.ID)
		}
		g.addFunction(g.calls[at], piece.Function)
	}
	if out.FunctionCall != nil {
		if g.function == nil {
			g.function = new(gatheredCall)
		}
		g.addFunction(g.function, *out.FunctionCall)
	}
	if choice.Logprobs != nil {
		if g.logprobs == nil {
			g.logprobs = new(Logprobs)
		}
		for _, token := range choice.Logprobs.Content {
			g.logprobs.Content = append(g.logprobs.Content, token)
			g.size += len(token)
		}
	}
}

func (g *Gathered) grow(text []byte, more string) []byte {
	g.size += len(more)
	return append(text, more...)
}

func (g *Gathered) addFunction(call *gatheredCall, piece OutputFunction) {
	if call.name == "" {
		call.name = piece.Name
		g.size += len(piece.Name)
	}
	call.arguments = g.grow(call.arguments, piece.Arguments)
}

// Size returns about how many bytes have been gathered.
func (g *Gathered) Size() int { return g.size }

// Choice returns the answer so far, with no finish reason.
func (g *Gathered) Choice() Choice {
	message := &Output{
		Role: Assistant, Content: new(string(g.content)), Refusal: string(g.refusal),
		ReasoningContent: string(g.reasoningContent), Reasoning: string(g.reasoning),
	}
	for _, c := range g.calls {
		message.ToolCalls = append(message.ToolCalls, OutputCall{ID: c.id, Type: "function", Function: OutputFunction{c.name, string(c.arguments)}})
	}
	if g.function != nil {
		message.FunctionCall = &OutputFunction{g.function.name, string(g.function.arguments)}
	}
	return Choice{Message: message, Logprobs: g.logprobs}
}
