package model

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A server tokenizes all of a prompt before it looks at its length. That takes it over 100 bytes of memory for each of the text's,
// and a cancel does not stop it. So the node first makes these checks, each in one pass.

const (
	// charactersPerToken is over three times what prose has in any language. A text that has more for each token of the context cannot fit.
	charactersPerToken = 16
	// bytesPerToken is that bound for a whole chat, with the earlier reasoning, which most templates leave out.
	bytesPerToken = 128
)

// cannotFit reports whether a chat is far too long for a context of so many tokens. The server judges all others.
func cannotFit(r *chat.Request, contextTokens int) bool {
	shown, size := 0, 0
	for _, m := range r.Messages {
		words := wordsOf(m)
		size += len(words) + len(m.ReasoningContent) + len(m.Name) + len(m.ToolCallID)
		if m.Role == chat.Assistant { // Some apps send the reasoning back within the text.
			words = words[max(strings.LastIndex(words, "</think>"), 0):]
		}
		shown += utf8.RuneCountInString(words)
		for _, call := range m.ToolCalls {
			shown += utf8.RuneCountInString(call.Function.Arguments)
			size += len(call.ID) + len(call.Function.Name)
		}
	}
	for _, tool := range r.Tools {
		parameters := jsontext.Value(tool.Function.Parameters).Clone()
		_ = parameters.Compact() // as the server does. A tool need have none.
		shown += utf8.RuneCountInString(tool.Function.Description) + utf8.RuneCount(parameters)
	}
	return contextTokens > 0 && (shown > contextTokens*charactersPerToken || size > contextTokens*bytesPerToken)
}

// maxRun bounds a row of characters of one class. llama.cpp cuts the texts of many models into words by a regular expression
// that recurses at each character, and overflows its stack at about 26,000. One such word can span two rows.
const maxRun = 8000

// A class is a set of those that the expressions repeat. A character may be in several.
type class uint8

const (
	letters class = 1 << iota
	digits
	spaces
	symbols
	lineEnds // which follow symbols within one word
	ideographs
	classes = iota
)

func classOf(r rune) (c class) {
	switch {
	case unicode.IsLetter(r):
		c = letters
	case unicode.IsMark(r):
		c = letters | symbols
	case unicode.IsNumber(r):
		c = digits
	case unicode.IsSpace(r):
		c = spaces
	case unicode.Is(unicode.Cn, r): // The server may know a later version of Unicode, which gives it any class.
		c = 1<<classes - 1
	default:
		c = symbols
	}
	switch {
	case r == '\r' || r == '\n' || r == '/':
		c |= lineEnds
	case r >= 0x3040 && r <= 0x30ff || r >= 0x4e00 && r <= 0x9fff: // kana, with their punctuation, and Chinese
		c |= ideographs
	}
	return c
}

// runs holds the length of the row of each class with which some texts end.
type runs [classes]int

// exceed takes a further text, and reports whether a row in it is too long.
func (lengths *runs) exceed(text string) bool {
	for _, r := range text {
		of := classOf(r)
		for i := range lengths {
			if lengths[i]++; of&(1<<i) == 0 {
				lengths[i] = 0
			} else if lengths[i] > maxRun {
				return true
			}
		}
	}
	return false
}

func hasLongRun(text string) bool { return len(text) > maxRun && new(runs).exceed(text) }

// hasLongRunAsJSON is hasLongRun for what a server may parse, and write again without its escapes.
func hasLongRunAsJSON(text string) bool {
	return len(text) > maxRun && (hasLongRun(text) || strings.Contains(text, `\`) && hasLongRun(stringWithEscapes.ReplaceAllStringFunc(text, func(written string) string {
		plain, _ := jsontext.AppendUnquote(nil, `"`+written+`"`) // What is not JSON stays as it is, and has been judged.
		return string(plain)
	})))
}

func errLongRun(place string) error {
	return fmt.Errorf("%s holds over %d letters, digits, symbols or spaces in a row, which this model server cannot read: break that row, as with line breaks", place, maxRun)
}

// refuseLongRuns looks at all that becomes the prompt. It passes over where messages end, since they may be joined.
func refuseLongRuns(r *chat.Request, _ *terms) error {
	var joined runs
	for i, m := range r.Messages {
		words := wordsOf(m)
		found := joined.exceed("\n") || joined.exceed(words) || hasLongRun(m.ReasoningContent) || m.Role == chat.ToolRole && hasLongRunAsJSON(words)
		for _, call := range m.ToolCalls {
			found = found || hasLongRunAsJSON(call.Function.Arguments)
		}
		if found {
			return errLongRun(fmt.Sprintf("messages[%d]", i))
		}
	}
	for i, tool := range r.Tools {
		if hasLongRun(tool.Function.Description) || hasLongRunAsJSON(string(tool.Function.Parameters)) {
			return errLongRun(fmt.Sprintf("tools[%d]", i))
		}
	}
	return nil
}
