package model

import (
	"cmp"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/wire/chat"
)

// Many chat templates show no IDs, so that a model can pair results with calls only by their order. Apps pair them by ID,
// and append each result when it is ready.

// A madeCall is a call of a tool in a chat.
type madeCall struct {
	chat.ToolCall
	// number is its place among all the chat's calls, and message the index of the one that made it.
	number, message int
	answered        bool
	// movedTo is the index of the message that holds the call once it is answered.
	movedTo int
}

// A pair is a call and its result, which may take several messages.
type pair struct {
	call   *madeCall
	result []chat.Message
}

// pairResults arranges a chat so that the nth result in a row answers the nth call of the message before that row.
// Results stay in their row. A call that an earlier message made moves to its result, and calls with none go last in their message.
func pairResults(r *chat.Request, _ *terms) error {
	var out []chat.Message
	var calls []*madeCall
	byID := map[string][]*madeCall{}
	latest := 0 // the number of the first call of the last message in out
	for rest := r.Messages; len(rest) > 0; {
		if m := rest[0]; m.Role != chat.ToolRole {
			latest = len(calls)
			for _, call := range m.ToolCalls {
				made := &madeCall{ToolCall: call, number: len(calls), message: len(out)}
				calls, byID[call.ID] = append(calls, made), append(byID[call.ID], made)
			}
			m.ToolCalls = nil
			out, rest = append(out, m), rest[1:]
			continue
		}
		row := rest[:leading(rest, chat.ToolRole)]
		rest = rest[len(row):]
		pairs, strays := pairRow(row, byID, calls[latest:])
		if len(pairs) > 0 && latest == len(calls) {
			out = append(out, chat.Message{Role: chat.Assistant, Name: out[pairs[0].call.message].Name})
		}
		caller := len(out) - 1
		for _, p := range pairs {
			out[caller].ToolCalls = append(out[caller].ToolCalls, p.call.ToolCall)
			p.call.movedTo = caller
			result := p.result[0]
			result.Content = contentOf(p.result...)
			out = append(out, result)
		}
		out = append(out, strays...)
	}
	emptied := map[int]bool{}
	for _, call := range calls {
		m := &out[call.message]
		if !call.answered {
			m.ToolCalls = append(m.ToolCalls, call.ToolCall)
		}
		emptied[call.message] = len(m.ToolCalls) == 0 && !says(*m)
	}
	// A message that has lost all its calls is left out, so its reasoning goes with the first of them.
	for _, call := range calls {
		if from, to := &out[call.message], &out[call.movedTo]; emptied[call.message] {
			to.ReasoningContent, from.ReasoningContent = reasoningOf(*from, *to), ""
		}
	}
	r.Messages = nil
	for i, m := range out {
		if !emptied[i] {
			r.Messages = append(r.Messages, m)
		}
	}
	return nil
}

// pairRow pairs a row of results with their calls, in the order of those, and returns apart the results that answer none.
// adjacent are the calls of the message that the row follows.
func pairRow(row []chat.Message, byID map[string][]*madeCall, adjacent []*madeCall) (pairs []pair, strays []chat.Message) {
	places := map[*madeCall]int{}
	for _, result := range row {
		call := nextToAnswer(byID[result.ToolCallID])
		if call == nil {
			strays = append(strays, result)
		} else if at, again := places[call]; again {
			pairs[at].result = append(pairs[at].result, result)
		} else {
			call.answered, places[call] = true, len(pairs)
			pairs = append(pairs, pair{call, []chat.Message{result}})
		}
	}
	// Some apps give results no ID, and rely on the order.
	for _, call := range adjacent {
		if !call.answered && len(strays) > 0 {
			call.answered = true
			pairs, strays = append(pairs, pair{call, strays[:1]}), strays[1:]
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return cmp.Compare(a.call.number, b.call.number) })
	return pairs, strays
}

// nextToAnswer picks among calls with one ID, as some servers give them: of the latest message's, the first with no result, or else the last.
func nextToAnswer(calls []*madeCall) *madeCall {
	if len(calls) == 0 {
		return nil
	}
	last := calls[len(calls)-1]
	at, _ := slices.BinarySearchFunc(calls, last.message, func(call *madeCall, message int) int {
		if call.message < message || call.answered {
			return -1
		}
		return 1
	})
	return calls[min(at, len(calls)-1)]
}

// identifyFunctions turns the older form of calls and results, which pairs them by the function's name, into the one with IDs.
func identifyFunctions(messages []chat.Message) error {
	var open []chat.ToolCall         // made since the user last spoke, and with no result yet
	latest := map[chat.Name]string{} // by name, and under no name the latest call of all
	madeBy := map[string]int{}       // the index of each call's message, from 1
	for i := range messages {
		m, fresh := &messages[i], fmt.Sprintf("func%05d", i)
		if m.FunctionCall != nil {
			m.ToolCalls, m.FunctionCall = append(m.ToolCalls, chat.ToolCall{ID: fresh, Type: "function", Function: *m.FunctionCall}), nil
		}
		for _, call := range m.ToolCalls {
			open, latest[call.Function.Name], latest[""] = append(open, call), call.ID, call.ID
			madeBy[call.ID] = i + 1
		}
		if m.Role == chat.FunctionRole && madeBy[m.ToolCallID] > 0 {
			m.Role = chat.ToolRole
		} else if m.Role == chat.FunctionRole {
			// Results with no name answer the latest message's calls in turn.
			answers := func(call chat.ToolCall) bool {
				return call.Function.Name == m.Name || m.Name == "" && madeBy[call.ID] == madeBy[latest[""]]
			}
			m.Role, m.ToolCallID = chat.ToolRole, cmp.Or(latest[m.Name], fresh)
			if at := slices.IndexFunc(open, answers); at >= 0 {
				m.ToolCallID = open[at].ID
			} else if m.ToolCallID == fresh && len(open) > 1 {
				return fmt.Errorf("messages[%d] is the result of a function that was not called, and would pass for that of another", i)
			}
		}
		if m.Role == chat.User || m.Role == chat.ToolRole {
			open = slices.DeleteFunc(open, func(call chat.ToolCall) bool { return m.Role == chat.User || call.ID == m.ToolCallID })
		}
	}
	return nil
}
