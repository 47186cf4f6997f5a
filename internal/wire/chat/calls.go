package chat

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Calls joins the pieces of a streamed answer's tool calls.
type Calls struct {
	Size  int // about how many bytes they take
	calls []*JoinedCall
}

// A JoinedCall is one call, as far as it has come.
type JoinedCall struct {
	index     *int // the server's, which may be missing or shared
	id, name  string
	arguments []byte
}

// Add takes the next event's pieces, and returns them as SDKs can join them: each call has an index of its own, and its ID and name come once.
func (g *Calls) Add(pieces []OutputCall) (mended []OutputCall) {
	for _, piece := range pieces {
		out, at := OutputCall{Function: piece.Function}, g.continued(piece)
		if at < 0 {
			at, out.ID, out.Type = len(g.calls), cmp.Or(piece.ID, "call_"+rand.Text()), "function"
			g.calls = append(g.calls, &JoinedCall{index: piece.Index, id: out.ID})
			g.Size += 128 + len(out.ID)
		}
		if out.Index = &at; g.calls[at].name != "" {
			out.Function.Name = ""
		}
		g.Size += g.calls[at].Add(out.Function)
		mended = append(mended, out)
	}
	return mended
}

// continued returns the call that a piece belongs to, or -1 if it begins one. Some servers give every call the same index,
// or none, and some repeat the ID or the name in each piece.
func (g *Calls) continued(piece OutputCall) int {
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

// Cut reports whether any call is.
func (g *Calls) Cut() bool { return slices.ContainsFunc(g.calls, (*JoinedCall).Cut) }

// List returns the calls so far.
func (g *Calls) List() (calls []OutputCall) {
	for _, c := range g.calls {
		calls = append(calls, OutputCall{ID: c.id, Type: "function", Function: c.Function()})
	}
	return calls
}

// Add takes the call's next piece, and returns that piece's size.
func (c *JoinedCall) Add(piece OutputFunction) int {
	c.name, c.arguments = cmp.Or(c.name, piece.Name), append(c.arguments, piece.Arguments...)
	return len(piece.Name) + len(piece.Arguments)
}

// Function returns the call so far.
func (c *JoinedCall) Function() OutputFunction { return OutputFunction{c.name, string(c.arguments)} }

// Cut reports whether the call lacks its name, or has arguments that are not one JSON value.
func (c *JoinedCall) Cut() bool { return c.name == "" || len(c.arguments) > 0 && !c.whole() }

func (c *JoinedCall) whole() bool { return jsontext.Value(c.arguments).IsValid(lenient) }
