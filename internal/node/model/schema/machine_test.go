package schema

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

// machineOf fails the test unless each rule has a text, is made of characters, and names only rules that exist. Package model tries the real servers.
func machineOf(t testing.TB, grammar chat.Grammar) *machine {
	m := newMachine(grammar, math.MaxInt)
	for name, text := range m.texts {
		if strings.TrimSpace(text) == "" {
			t.Fatalf("the rule %s is empty", name)
		}
		for _, token := range gbnfToken.FindAllString(text, -1) {
			if !strings.ContainsAny(token[:1], `"[{()|?*+`) && m.texts[token] == "" {
				t.Fatalf("there is no rule %q", token)
			}
			if token[0] != '"' && token[0] != '[' {
				continue
			}
			for _, written := range gbnfPoint.FindAllString(token[1:len(token)-1], -1) {
				if _, _, _, err := strconv.UnquoteChar(written, 0); err != nil && written != `\"` {
					t.Fatalf("%q is no character", written)
				}
			}
		}
	}
	return m
}

func (m *machine) matches(text string) bool { return slices.Contains(m.run(text), nil) }

func TestARemainderMatchesWhatTheWholeGrammarDoesAfterItsStart(t *testing.T) {
	g := NewGrammar()
	whole := g.Root(g.Value(chat.Schema(`{"type":"object","required":["dose","note"],"properties":{"dose":{"type":"number"},
		"note":{"type":"string","maxLength":6},"unit":{"enum":["mg","ml",null]},"days":{"type":"array","items":{"type":"string","format":"date"}}}}`)))
	texts := map[string]bool{
		`{"dose": 5e-05, "note": "é\"\n", "unit": null}`:                  true,
		"{\n  \"days\": [\"2026-01-02\"],\n  \"dose\": 1,\"note\": \"\"}": true,
		`{"dose": 5, "note": "too long"}`:                                 false,
		`{"dose": 5, "unit": "g", "note": ""}`:                            false,
		`{"dose": 5}`:                                                     false,
	}
	for text, fits := range texts {
		for cut := range text {
			rest := Remainder(whole, text[:cut])
			if got := rest != "" && machineOf(t, rest).matches(text[cut:]); got != fits {
				t.Errorf("after %q, the remainder matches %q: %t", text[:cut], text[cut:], got)
			}
		}
	}
}

func TestTheWorkForARemainderIsBounded(t *testing.T) {
	g := NewGrammar()
	whole := g.Root(g.Value(chat.Schema(`{"type":"object"}`)))
	for size, bound := range map[int]bool{16 << 10: true, 4 << 20: false} {
		if got := Remainder(whole, `{"a":"`+strings.Repeat("a", size)); (got != "") != bound {
			t.Errorf("a start of %d bytes gave a grammar of %d", size, len(got))
		}
	}
}

func TestLengthsThatAreLeftToTheCheckOnlyWidenAGrammar(t *testing.T) {
	for schema, texts := range map[string]map[string]bool{
		`{"type":"string","minLength":3,"maxLength":8}`:   {`"a\"b\n"`: true, `"\na"`: true, `"far too long"`: true, `""`: false, `"a"b"`: false},
		`{"type":"string","maxLength":2}`:                 {`"\né"`: true, `"abc"`: false},
		`{"type":"string","pattern":"^[a-z/]{1,9}: .*$"}`: {`"mg\/ml: \"a\""`: true, `": a"`: false, `"MG: a"`: false},
	} {
		g := NewGrammar()
		g.LeavesLengths = true
		m := machineOf(t, g.Root(g.Value(chat.Schema(schema))))
		for text, want := range texts {
			if m.matches(text) != want {
				t.Errorf("under %s, %s matches: %t", schema, text, !want)
			}
		}
	}
}
