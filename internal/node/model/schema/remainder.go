package schema

import (
	"fmt"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// maxRemainderSteps bounds the work of Remainder to a fraction of a second. It is enough for a start of some tens of kilobytes.
const maxRemainderSteps = 1 << 20

// Remainder returns the grammar of what may follow a start under a grammar from [Grammar.Root]. It is for a server whose grammar sees nothing of the prompt.
// It returns no grammar, which leaves the answer to its check, if the start does not fit or takes too much work.
func Remainder(whole chat.Grammar, start string) chat.Grammar {
	if start == "" {
		return whole
	}
	m := newMachine(whole, maxRemainderSteps)
	ways := m.run(start)
	if len(ways) == 0 {
		return ""
	}
	// A stack that several ways share, and a rule that the parser has made up, are each written once.
	var rules strings.Builder
	stackNames, written := map[*stack]string{nil: Row()}, map[string]bool{}
	var spell func(s symbol) string
	spell = func(s symbol) string {
		if s.rule == "" {
			return spellClass(s.ranges)
		}
		if _, given := m.texts[s.rule]; !given && !written[s.rule] {
			written[s.rule] = true
			var rows []string
			for _, row := range m.rules[s.rule] {
				var pieces []string
				for _, item := range row {
					pieces = append(pieces, spell(item))
				}
				rows = append(rows, Row(pieces...))
			}
			fmt.Fprintf(&rules, "\n%s ::= %s", s.rule, strings.Join(rows, "|"))
		}
		return s.rule
	}
	var roots []string
	for _, way := range ways {
		var unnamed []*stack
		for s := way; stackNames[s] == ""; s = s.below {
			stackNames[s], unnamed = fmt.Sprint("s", len(stackNames)), append(unnamed, s)
		}
		for _, s := range unnamed {
			top := spell(*s.top)
			fmt.Fprintf(&rules, "\n%s ::= %s %s", stackNames[s], top, stackNames[s.below])
		}
		roots = append(roots, stackNames[way])
	}
	if _, others, has := strings.Cut(string(whole), "\n"); has {
		rules.WriteString("\n" + others)
	}
	return chat.Grammar("root ::= " + strings.Join(roots, "|") + rules.String())
}
