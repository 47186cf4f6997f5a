package schema

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A machine runs GBNF as llama.cpp does, with a stack for each way in which a text can go on. Package model tries the real server.
type machine struct {
	rules  map[string][][]symbol
	stacks map[stack]*stack
	// ways is the most stacks that there have been at once.
	ways int
}

// A symbol is a rule, or else a class of characters.
type symbol struct {
	rule   string
	ranges []rune
}

type stack struct {
	top   *symbol
	below *stack
}

var (
	gbnfToken = regexp.MustCompile(`"(?:\\.|[^"\\])*"|\[(?:\\.|[^\]\\])+\]|\{\d+(?:,\d*)?\}|\w+|\S`)
	gbnfPoint = regexp.MustCompile(`\\x..|\\u....|\\U........|\\.|.`)
)

func machineOf(t testing.TB, grammar chat.Grammar) *machine {
	m := &machine{rules: map[string][][]symbol{}, stacks: map[stack]*stack{}}
	add := func(rows ...[]symbol) []symbol {
		name := fmt.Sprint("-", len(m.rules))
		m.rules[name] = rows
		return []symbol{{rule: name}}
	}
	point := func(text string) rune {
		r, _, _, err := strconv.UnquoteChar(strings.Replace(text, `\"`, `"`, 1), 0)
		if err != nil {
			t.Fatalf("%q is no character", text)
		}
		return r
	}
	var tokens, used []string
	var alternatives func() [][]symbol
	alternatives = func() (rows [][]symbol) {
		var row, last []symbol
		for len(tokens) > 0 {
			token := tokens[0]
			tokens = tokens[1:]
			if count := strings.NewReplacer("?", "{0,1}", "*", "{0,}", "+", "{1,}").Replace(token[:1]) + token[1:]; count[0] == '{' {
				from, to, open := strings.Cut(strings.Trim(count, "{}"), ",")
				least, _ := strconv.Atoi(from)
				most, _ := strconv.Atoi(to)
				var rest []symbol
				if open && to == "" {
					rest = add()
					m.rules[rest[0].rule] = [][]symbol{slices.Concat(last, rest), nil}
				}
				for range most - least {
					rest = add(slices.Concat(last, rest), nil)
				}
				last = append(slices.Repeat(last, least), rest...)
				continue
			}
			row, last = append(row, last...), nil
			switch token[0] {
			case ')':
				return append(rows, row)
			case '|':
				rows, row = append(rows, row), nil
			case '(':
				last = add(alternatives()...)
			case '"':
				for _, p := range gbnfPoint.FindAllString(token[1:len(token)-1], -1) {
					last = append(last, symbol{ranges: []rune{point(p), point(p)}})
				}
			case '[':
				body, negated := strings.CutPrefix(token[1:len(token)-1], "^")
				var ranges []rune
				for points := gbnfPoint.FindAllString(body, -1); len(points) > 0; points = points[1:] {
					if ranges = append(ranges, point(points[0])); len(points) > 2 && points[1] == "-" {
						points = points[2:]
					}
					ranges = append(ranges, point(points[0]))
				}
				if negated {
					ranges = without(everyCharacter, ranges...)
				}
				last = []symbol{{ranges: ranges}}
			default:
				last, used = []symbol{{rule: token}}, append(used, token)
			}
		}
		return append(rows, append(row, last...))
	}
	for line := range strings.Lines(string(grammar)) {
		name, body, _ := strings.Cut(line, " ::= ")
		if tokens = gbnfToken.FindAllString(body, -1); len(tokens) == 0 {
			t.Fatalf("the rule %s is empty", name)
		}
		m.rules[name] = alternatives()
	}
	for _, name := range used {
		if m.rules[name] == nil {
			t.Fatalf("there is no rule %q", name)
		}
	}
	return m
}

func (m *machine) matches(text string) bool {
	var live []*stack
	seen := map[*stack]bool{}
	var advance func(s *stack)
	advance = func(s *stack) {
		if seen[s] {
			return
		}
		if seen[s] = true; s == nil {
			return
		} else if s.top.rule == "" {
			live = append(live, s)
		}
		for _, row := range m.rules[s.top.rule] {
			next := s.below
			for i := range slices.Backward(row) {
				pushed := stack{&row[i], next}
				if m.stacks[pushed] == nil {
					m.stacks[pushed] = &pushed
				}
				next = m.stacks[pushed]
			}
			advance(next)
		}
	}
	advance(&stack{top: &symbol{rule: "root"}})
	for _, r := range text {
		before := live
		m.ways, live = max(m.ways, len(live)), nil
		clear(seen)
		for _, s := range before {
			for pair := range slices.Chunk(s.top.ranges, 2) {
				if pair[0] <= r && r <= pair[1] {
					advance(s.below)
				}
			}
		}
	}
	return seen[nil]
}
