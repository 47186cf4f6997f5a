package chat

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Gathered joins the events of a streamed answer into a whole one.
type Gathered struct {
	content, refusal, reasoningContent, reasoning []byte

	calls    []*gatheredCall
	function *gatheredCall
	logprobs *Logprobs
	size     int
}

type gatheredCall struct {
	index     *int // the server's, which may be missing or shared
	id, name  string
	arguments []byte
}

// Add takes the choice of the next event. It returns that event's pieces of tool calls as SDKs can join them:
// each call has an index of its own, and its ID and name come once.
func (g *Gathered) Add(choice Choice) (pieces []OutputCall) {
	out := choice.Output()
	g.content = g.grow(g.content, out.Text())
	g.refusal = g.grow(g.refusal, out.Refusal)
	g.reasoningContent = g.grow(g.reasoningContent, out.ReasoningContent)
	g.reasoning = g.grow(g.reasoning, out.Reasoning)
	for _, piece := range out.ToolCalls {
		pieces = append(pieces, g.addCall(piece))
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
	return pieces
}

func (g *Gathered) addCall(piece OutputCall) OutputCall {
	out := OutputCall{Function: piece.Function}
	at := g.continued(piece)
	if at < 0 {
		at = len(g.calls)
		out.ID, out.Type = cmp.Or(piece.ID, "call_"+rand.Text()), "function"
		g.calls = append(g.calls, &gatheredCall{index: piece.Index, id: out.ID})
		g.size += 128 + len(out.ID)
	}
	if g.calls[at].name != "" {
		out.Function.Name = ""
	}
	g.addFunction(g.calls[at], piece.Function)
	out.Index = &at
	return out
}

// continued returns the call that a piece belongs to, or -1 if it begins one. Some servers give every call the same index,
// or none, and some repeat the ID or the name in each piece.
func (g *Gathered) continued(piece OutputCall) int {
	for at, c := range slices.Backward(g.calls) {
		if piece.Index != nil && c.index != nil && *piece.Index != *c.index || piece.ID != "" && piece.ID != c.id {
			continue
		}
		f := piece.Function
		if f.Name != "" && c.name != "" && (f.Name != c.name || strings.HasPrefix(f.Arguments, "{") && c.whole()) {
			return -1
		}
		return at
	}
	return -1
}

func (c *gatheredCall) whole() bool { return jsontext.Value(c.arguments).IsValid(lenient) }

// CallsWhole reports whether each call has a name, and arguments that are one JSON value or nothing.
func (g *Gathered) CallsWhole() bool {
	cut := func(c *gatheredCall) bool { return c != nil && (c.name == "" || len(c.arguments) > 0 && !c.whole()) }
	return !slices.ContainsFunc(g.calls, cut) && !cut(g.function)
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
