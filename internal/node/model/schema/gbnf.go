package schema

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// A Grammar gathers the rules that bind one answer, in GBNF, which llama.cpp and vLLM both read. Its methods take schemas that have passed [Check], and return
// pieces of GBNF that the caller may put in a row.
//
// A model that a grammar keeps from a valid value writes another, which no check can tell from what it meant.
// So wherever a rule cannot be exact, or would cost too much, it is wider than its schema, and the check of the answer decides.
type Grammar struct {
	// LeavesLengths leaves a text's length over maxCountedLetters to the check of the answer. It is for vLLM, where a count of characters
	// that may be escaped costs up to 600 ms a token (journal/vllm-gets-the-nodes-grammar.md). llama.cpp counts them cheaply.
	// Of a pattern that repeats words, the grammar then keeps only the characters. It also keeps the grammar quick to compile, as weight.go says.
	LeavesLengths bool

	reader
	rules []string
	// wordClasses holds the rules that match one character of a JSON string, and so many that most tokens could be made of them.
	wordClasses map[string]jsonClass
	// names holds each rule's name under its text or key, so that it is written once.
	names   map[string]string
	pending []pendingRule
	// crowded says that the rule that is being written would have llama.cpp follow too many ways at once.
	crowded bool
	// weight is that of the rules so far.
	weight int
	// remembered is what objects have taken of maxRemembered.
	remembered int
	// begun holds the names, in their order, and gaps the white space of a start that the app has written.
	begun, gaps []string
	// scratch is the memory that each state of an object uses in turn.
	scratch scratch
	// lenient compiles the tools' schemas for [Parameters.Settle].
	lenient compiler
}

// NewGrammar returns a grammar with no rules.
func NewGrammar() *Grammar {
	return &Grammar{reader: newReader(), names: map[string]string{}, wordClasses: map[string]jsonClass{}, lenient: compiler{lenient: true, patterns: map[string]*pattern{}}}
}

// Root returns the whole grammar of an answer that must match a piece.
func (g *Grammar) Root(piece string) chat.Grammar {
	for ; len(g.pending) > 0; g.pending = g.pending[1:] {
		g.write(g.pending[0])
	}
	// The grammar lives as long as its answer, whose arguments it reads, so it lets go of what only writing needs.
	g.steps, g.pending, g.names, g.scratch = 0, nil, map[string]string{}, scratch{}
	size := len(piece) + 16
	for _, rule := range g.rules {
		size += len(rule) + 16
	}
	text := append(append(make([]byte, 0, size), "root ::= "...), piece...)
	for i, rule := range g.rules {
		text = append(append(strconv.AppendInt(append(text, "\nr"...), int64(i), 10), " ::= "...), rule...)
	}
	return chat.Grammar(text)
}

// Either returns the name of a rule that matches any of some pieces.
func (g *Grammar) Either(pieces ...string) string {
	text := strings.Join(pieces, "|")
	g.spend(len(text) / 16)
	return g.once(text, func() string {
		g.spend(4 + len(text)/2)
		return g.add(text)
	})
}

func (g *Grammar) add(rule string) (name string) {
	g.rules, g.weight = append(g.rules, rule), g.weight+1
	return "r" + strconv.Itoa(len(g.rules)-1)
}

// once returns the piece that write has made for a key.
func (g *Grammar) once(key string, write func() string) string {
	name := g.names[key]
	if name == "" {
		name = write()
		g.names[key] = name
	}
	return name
}

// later names a rule that may lead back to itself. It is written by exact, or by wider if that is not nil and exact costs too much.
// Rules are written in the order of their names, so the outer values of a vast schema stay exact.
func (g *Grammar) later(key string, exact, wider func() string) string {
	name := g.names[key]
	if name == "" {
		g.pending = append(g.pending, pendingRule{len(g.rules), len(key), exact, wider})
		name = g.add("")
		g.names[key] = name
	}
	return name
}

// A pendingRule has only a name so far.
type pendingRule struct {
	at, keySize  int
	exact, wider func() string
}

func (g *Grammar) write(p pendingRule) {
	var rule string
	if g.crowded = false; p.wider == nil { // it is small, and other rules fall back on it
		spent := g.steps
		g.steps = 0
		rule = p.exact()
		g.steps += spent
	} else if g.spend(16+p.keySize/4) && !g.tooHeavy() {
		rule = p.exact()
	}
	if p.wider != nil && (g.crowded || !g.spend(len(rule)/2) || g.tooHeavy()) {
		rule = p.wider()
	}
	g.rules[p.at] = rule
}

// Row returns the piece that matches some pieces, one after another.
func Row(pieces ...string) string { return cmp.Or(strings.TrimSpace(strings.Join(pieces, " ")), `""`) }

// tree matches any of some rows of pieces. Rows that start alike share that start, so that llama.cpp follows them as one way.
func (g *Grammar) tree(rows [][]string) string {
	var starts groups[[]string]
	for _, row := range rows {
		starts.add(Row(row[:min(len(row), 1)]...), row)
	}
	g.crowded = g.crowded || len(starts.keys) > maxBranches
	var branches []string
	for _, alike := range starts.all {
		shared := len(alike[0])
		for _, row := range alike[1:] {
			count := 0
			for count < min(shared, len(row)) && row[count] == alike[0][count] {
				count++
			}
			shared = count
		}
		branch := Row(alike[0][:shared]...)
		for i := range alike {
			alike[i] = alike[i][shared:]
		}
		if g.spend(len(alike) * (1 + shared)); slices.ContainsFunc(alike, func(rest []string) bool { return len(rest) > 0 }) {
			branch = Row(branch, g.tree(alike))
		}
		branches = append(branches, branch)
	}
	return g.Either(branches...)
}

// groups sorts items by a key, and keeps the order in which the keys first came.
type groups[T any] struct {
	keys   []string
	all    [][]T
	places map[string]int // nil up to fewKeys
}

const fewKeys = 6

func (s *groups[T]) add(key string, items ...T) {
	at, known := s.places[key]
	if s.places == nil {
		at = slices.Index(s.keys, key)
		known = at >= 0
	}
	if !known {
		at = len(s.keys)
		s.keys, s.all = append(slices.Grow(s.keys, max(fewKeys-at, 0)), key), slices.Grow(s.all, max(fewKeys-at, 1))[:at+1]
		s.all[at] = s.all[at][:0]
		if at == fewKeys {
			s.places = map[string]int{}
		}
		for i := len(s.places); s.places != nil && i <= at; i++ {
			s.places[s.keys[i]] = i
		}
	}
	s.all[at] = append(s.all[at], items...)
}

// reset empties the groups, and keeps their memory.
func (s *groups[T]) reset() *groups[T] {
	s.keys, s.all, s.places = s.keys[:0], s.all[:0], nil
	return s
}

// Literal matches just a text.
func Literal(text string) string {
	var out strings.Builder
	for _, r := range text {
		out.WriteString(spellPoint(r))
	}
	return `"` + out.String() + `"`
}

// AnyBut matches any text that lacks a character.
func AnyBut(r rune) string { return spellClass(without(everyCharacter, r, r)) + "*" }

// Space matches the white space that encoders and models put between tokens. It is bounded, since a model
// that may not write what it prefers often falls back on white space, and would never stop.
func (g *Grammar) Space() string {
	// These are up to 128 blanks. vLLM takes a millisecond to compile each place in a counted class, so they are counted in eights.
	indent := g.Either(`[ \t]{8}`) + `{0,15} [ \t]{0,8}`
	return g.Either(append([]string{Row(), `" "`, g.Either(`"\r"? "\n"`) + `{1,2} ` + indent}, g.gaps...)...)
}

// End matches the white space after a whole answer. It is short, since a model that may not go on would fill any that it is given.
func (g *Grammar) End() string { return g.Either(Row(), `" "`, g.Either(`"\r"? "\n"`)+`{1,2}`) }

var (
	usualSpace = regexp.MustCompile(`^( |(\r?\n){1,2}[ \t]{0,128})$`)
	// textOrSpace matches a string, with its colon if it is a name, or white space.
	textOrSpace = regexp.MustCompile(`("(?:[^"\\]|\\.)*"?)(?:([ \t\r\n]*)(:))?|([ \t\r\n]+)`)
)

// Admit has later rules take the white space and the order of names in a start of JSON that the app has written.
func (g *Grammar) Admit(start string) {
	const maxGaps, maxNames = 8, 1024
	for _, found := range textOrSpace.FindAllStringSubmatch(start, -1) {
		if space := found[2] + found[4]; space != "" && len(g.gaps) < maxGaps && !usualSpace.MatchString(space) && !slices.Contains(g.gaps, Literal(space)) {
			g.gaps = append(g.gaps, Literal(space))
		}
		if name, err := jsontext.AppendUnquote(nil, found[1]); found[3] != "" && err == nil && len(g.begun) < maxNames && !slices.Contains(g.begun, string(name)) {
			g.begun = append(g.begun, string(name))
		}
	}
}

// gap matches a place in a template's marks where a model may choose its own white space.
var gap = regexp.MustCompile(`\s*([{}]|"[:,])\s*|\s+`)

// Marks matches what a chat template writes around a thought or a call, with any white space in its gaps.
func (g *Grammar) Marks(text string) string {
	spaced := gap.ReplaceAllStringFunc(text, func(found string) string {
		if mark := strings.TrimSpace(found); mark != "}" {
			return found + " "
		}
		return " " + found
	})
	var pieces []string
	for i, word := range whiteSpace.Split(spaced, -1) {
		if i > 0 {
			pieces = append(pieces, g.Space())
		}
		pieces = append(pieces, Literal(word))
	}
	return Row(pieces...)
}

var whiteSpace = regexp.MustCompile(`\s+`)

// Through matches any text up to the end of the first mark in it, and then a piece. If the mark is optional, it also matches a text with none.
// If the piece has leads, a mark counts only where one of them comes next, with any white space before or in it. Any other is part of the text.
func (g *Grammar) Through(mark, then string, optional bool, leads ...string) string {
	// step matches a character and what follows it. Only some letters each have a sequel of their own.
	step := func(letters string, sequel func(string) string) string {
		var next []string
		others := everyCharacter
		for _, r := range slices.Compact(slices.Sorted(slices.Values([]rune(letters)))) {
			if others = without(others, r, r); sequel(string(r)) != "" {
				next = append(next, Row(Literal(string(r)), sequel(string(r))))
			}
		}
		if next = append(next, Row(spellClass(others), sequel("\x00"))); optional {
			next = append(next, Row())
		}
		return strings.Join(next, "|")
	}
	key := fmt.Sprintf("%q %s %t %q", mark, then, optional, leads)
	// after matches the rest of a text that ends in the start of the mark, and mention that of one which ends in the mark and the start of a lead.
	var after, mention func(start string) string
	after = func(start string) string {
		for !strings.HasPrefix(mark, start) {
			_, size := utf8.DecodeRuneInString(start)
			start = start[size:]
		}
		switch {
		case start == mark && leads == nil:
			return then
		case start == mark:
			return Row(`[ \t\r\n]*`, g.Either(then, mention("")))
		}
		return g.later("through "+key+start, func() string { return step(mark, func(r string) string { return after(start + r) }) }, nil)
	}
	mention = func(start string) string {
		letters, leadsOn := mark+" \t\r\n", false
		for _, lead := range leads {
			if rest, begun := strings.CutPrefix(lead, start); begun && rest != "" {
				letters, leadsOn = letters+string([]rune(rest)[0]), true
			}
		}
		switch {
		case slices.Contains(leads, start), start != "" && strings.TrimSpace(start) == "":
			return "" // the piece has the lead, and the white space was matched before
		case strings.TrimRight(start, " \t\r\n") != start:
			return mention(start[:len(start)-1])
		case !leadsOn:
			return after(start)
		}
		return g.later("mention "+key+start, func() string { return step(letters, func(r string) string { return mention(start + r) }) }, nil)
	}
	return after("")
}
