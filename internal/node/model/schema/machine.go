package schema

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A machine runs the GBNF that a Grammar writes as llama.cpp does, with a stack for each way in which a text can go on.
type machine struct {
	// texts holds the grammar's rules as written. rules holds those that have been needed so far, and the ones made up for their groups and counts.
	texts  map[string]string
	rules  map[string][][]symbol
	stacks map[stack]*stack
	// steps is how much more work the machine may do, and ways the most stacks that it has had at once.
	steps, ways int
}

// A symbol is a rule, or else a class of characters.
type symbol struct {
	rule   string
	ranges []rune
}

// A stack holds the symbols that are still to be matched. The empty one is nil.
type stack struct {
	top   *symbol
	below *stack
}

var (
	gbnfToken = regexp.MustCompile(`"(?:\\.|[^"\\])*"|\[(?:\\.|[^\]\\])+\]|\{\d+(?:,\d*)?\}|\w+|\S`)
	gbnfPoint = regexp.MustCompile(`\\x..|\\u....|\\U........|\\.|.`)
	// gbnfCounts spells the operators of repetition as counts.
	gbnfCounts = map[string]string{"?": "{0,1}", "*": "{0,}", "+": "{1,}"}
)

func newMachine(grammar chat.Grammar, steps int) *machine {
	m := &machine{texts: map[string]string{}, rules: map[string][][]symbol{}, stacks: map[stack]*stack{}, steps: steps}
	for line := range strings.Lines(string(grammar)) {
		name, text, _ := strings.Cut(line, " ::= ")
		m.texts[name] = text
	}
	return m
}

// run returns the ways in which a text can go on, among them the empty stack if it is whole. It returns none if it runs out of steps.
func (m *machine) run(text string) []*stack {
	ways := m.expand([]*stack{{top: &symbol{rule: "root"}}})
	for _, r := range text {
		m.ways = max(m.ways, len(ways))
		var next []*stack
		for _, s := range ways {
			if s != nil && s.top.matches(r) {
				next = append(next, s.below)
			}
		}
		if ways = m.expand(next); len(ways) == 0 {
			break
		}
	}
	return ways
}

func (s *symbol) matches(r rune) bool {
	for pair := range slices.Chunk(s.ranges, 2) {
		if pair[0] <= r && r <= pair[1] {
			return true
		}
	}
	return false
}

// expand replaces the rule on top of each stack with its alternatives, until each stack is empty or has a class on top.
func (m *machine) expand(pending []*stack) (ways []*stack) {
	for seen := map[*stack]bool{}; len(pending) > 0; pending = pending[1:] {
		s := pending[0]
		if m.steps--; m.steps < 0 {
			return nil
		}
		if seen[s] {
			continue
		}
		if seen[s] = true; s == nil || s.top.rule == "" {
			ways = append(ways, s)
			continue
		}
		for _, row := range m.rule(s.top.rule) {
			next := s.below
			for i := range slices.Backward(row) {
				pushed := stack{&row[i], next}
				if m.stacks[pushed] == nil {
					m.stacks[pushed] = new(pushed)
				}
				next = m.stacks[pushed]
			}
			pending, m.steps = append(pending, next), m.steps-len(row)
		}
	}
	return ways
}

// rule returns a rule's alternatives.
func (m *machine) rule(name string) [][]symbol {
	if m.rules[name] == nil {
		tokens := gbnfToken.FindAllString(m.texts[name], -1)
		m.steps -= len(m.texts[name])
		m.rules[name] = m.parse(&tokens)
	}
	return m.rules[name]
}

// parse takes tokens up to the end of their group or rule, and returns the alternatives.
func (m *machine) parse(tokens *[]string) (rows [][]symbol) {
	var row, last []symbol
	for len(*tokens) > 0 && m.steps >= 0 {
		token := (*tokens)[0]
		*tokens = (*tokens)[1:]
		if count, isOperator := gbnfCounts[token]; isOperator {
			token = count
		}
		if token[0] == '{' {
			last = m.repeat(last, token)
			continue
		}
		row, last = append(row, last...), nil
		switch token[0] {
		case ')':
			return append(rows, row)
		case '|':
			rows, row = append(rows, row), nil
		case '(':
			last = m.add(m.parse(tokens)...)
		case '"':
			for _, written := range gbnfPoint.FindAllString(token[1:len(token)-1], -1) {
				last = append(last, symbol{ranges: []rune{readPoint(written), readPoint(written)}})
			}
		case '[':
			last = []symbol{{ranges: readClass(token)}}
		default:
			last = []symbol{{rule: token}}
		}
	}
	return append(rows, append(row, last...))
}

// repeat returns the symbols that match an item as often as a count such as {2,5} says.
func (m *machine) repeat(item []symbol, count string) []symbol {
	from, to, isRange := strings.Cut(strings.Trim(count, "{}"), ",")
	least, _ := strconv.Atoi(from) // The token's pattern allows only digits.
	most, _ := strconv.Atoi(to)
	m.steps -= max(least, most) * len(item)
	var rest []symbol
	if isRange && to == "" {
		rest = m.add()
		m.rules[rest[0].rule] = [][]symbol{slices.Concat(item, rest), nil}
	}
	for range most - least {
		rest = m.add(slices.Concat(item, rest), nil)
	}
	return append(slices.Repeat(item, least), rest...)
}

// add makes up a rule.
func (m *machine) add(rows ...[]symbol) []symbol {
	name := fmt.Sprint("m", len(m.rules))
	m.rules[name] = rows
	return []symbol{{rule: name}}
}

// readPoint undoes spellPoint.
func readPoint(written string) rune {
	if written == `\"` {
		return '"'
	}
	r, _, _, _ := strconv.UnquoteChar(written, 0) // A Grammar writes only escapes that Go has too.
	return r
}

// readClass undoes spellClass.
func readClass(written string) (ranges []rune) {
	body, negated := strings.CutPrefix(written[1:len(written)-1], "^")
	for points := gbnfPoint.FindAllString(body, -1); len(points) > 0; points = points[1:] {
		if ranges = append(ranges, readPoint(points[0])); len(points) > 2 && points[1] == "-" {
			points = points[2:]
		}
		ranges = append(ranges, readPoint(points[0]))
	}
	if negated {
		return without(everyCharacter, ranges...)
	}
	return ranges
}
