package model

import (
	"regexp"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A call that is not in its form reaches the reader as words. An app would show those, and its user might believe that the tool had run.

var (
	objectStart = regexp.MustCompile(`\{\s*["'}]`)
	anyLetter   = regexp.MustCompile(`\pL`)
)

// hidesCall reports whether an answer's words may hold a call that is not in the form, or not of an offered tool.
func (f *callForm) hidesCall(words string, tools []chat.Name) bool {
	switch dense := withoutSpace(words); {
	case f.mark == "":
		return false
	case f.hasPartOfCall(dense, tools):
		return true
	case f.bare:
		return f.hasBareCall(dense, tools)
	default:
		return f.hasMarkedCall(words)
	}
}

// hasPartOfCall reports whether words, less their white space, have an offered tool's name as a call writes it, or the end of an argument between tags.
func (f *callForm) hasPartOfCall(dense string, tools []chat.Name) bool {
	var parts []string
	for _, tool := range tools {
		switch named := string(tool) + f.named; {
		case f.tags == nil:
			parts = append(parts, named+`{"`, named+"{}")
		case f.afterMark() != "":
			parts = append(parts, f.afterMark()+named)
		default:
			parts = append(parts, named+f.tags.BeforeName, named+f.tags.End)
		}
	}
	if f.tags != nil {
		parts = append(parts, f.tags.AfterValue+f.tags.BeforeName, f.tags.AfterValue+f.tags.End)
	} else if bracketed.MatchString(f.named) {
		parts = append(parts, f.named+"{")
	}
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(dense, withoutSpace(part)) })
}

// hasBareCall reports whether words, less their white space, have JSON with a name, and either arguments or more after a tool's name.
func (f *callForm) hasBareCall(dense string, tools []chat.Name) bool {
	name := withoutSpace(f.afterMark())
	return strings.Contains(dense, name) &&
		(strings.Contains(dense, strings.TrimLeft(withoutSpace(f.named), `",`)) || slices.ContainsFunc(tools, func(tool chat.Name) bool {
			return strings.Contains(dense, name+string(tool)+`",`) || strings.Contains(dense, name+string(tool)+"{")
		}))
}

// hasMarkedCall reports whether arguments follow an opening mark or come before a closing one, or whether the two have a word between them.
func (f *callForm) hasMarkedCall(words string) bool {
	hasArguments := func(text string) bool {
		return objectStart.MatchString(text) || f.tags != nil && strings.Contains(text, f.tags.BeforeName)
	}
	ends := bracketed.FindAllString(f.close, -1)
	for i, stretch := range strings.Split(words, f.mark) {
		at, end := firstOf(stretch, ends...)
		opened, closed := i > 0, end != ""
		if opened && hasArguments(stretch) || closed && hasArguments(stretch[:at]) || opened && closed && anyLetter.MatchString(stretch[:at]) {
			return true
		}
	}
	return false
}
