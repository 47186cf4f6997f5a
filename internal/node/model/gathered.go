package model

import (
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/chat/gather"
)

// regather makes a changed choice the whole of what has been gathered.
func regather(g *gather.Answer, choice chat.Choice) {
	*g = gather.Answer{}
	for at := range choice.Message.ToolCalls {
		choice.Message.ToolCalls[at].Index = &at // A server may have given two calls one ID.
	}
	g.Add(choice)
}

// keepFirstCall drops every later call, and reports whether there was one.
func keepFirstCall(g *gather.Answer) bool {
	choice := g.Choice()
	if len(choice.Message.ToolCalls) <= 1 {
		return false
	}
	choice.Message.ToolCalls = choice.Message.ToolCalls[:1]
	regather(g, choice)
	return true
}

// fillEmptyCalls gives an empty object to each call that has no arguments, if wanted takes its name. It returns those pieces, as Gathered.Add does.
func fillEmptyCalls(g *gather.Answer, wanted func(name string) bool) (pieces chat.Output) {
	choice, piece := g.Choice(), chat.OutputFunction{Arguments: "{}"}
	fill := func(f *chat.OutputFunction) bool {
		empty := f != nil && f.Arguments == "" && wanted(f.Name)
		if empty {
			f.Arguments = piece.Arguments
		}
		return empty
	}
	for at := range choice.Message.ToolCalls {
		if fill(&choice.Message.ToolCalls[at].Function) {
			pieces.ToolCalls = append(pieces.ToolCalls, chat.OutputCall{Index: &at, Function: piece})
		}
	}
	if fill(choice.Message.FunctionCall) {
		pieces.FunctionCall = &piece
	}
	if len(pieces.ToolCalls) > 0 || pieces.FunctionCall != nil {
		regather(g, choice)
	}
	return pieces
}
