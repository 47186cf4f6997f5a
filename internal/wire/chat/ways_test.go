package chat

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp/syntax"
	"strings"
	"testing"
)

func TestOnlyExpressionsThatWouldHoldUpAServerAreRefused(t *testing.T) {
	regex := func(text string) any { return map[string]any{"structured_outputs": map[string]any{"regex": text}} }
	grammar := func(text string) any { return map[string]any{"grammar": text} }
	union := func(members int, pattern string) any {
		list := make([]any, members)
		for i := range list {
			list[i] = map[string]any{"type": "string", "pattern": pattern}
		}
		return map[string]any{"json_schema": map[string]any{"anyOf": list}}
	}
	var codes, words []string
	for i := range 400 {
		codes, words = append(codes, fmt.Sprintf("A%03d", i)), append(words, string([]rune{0x4e00 + rune(i), '痛'}))
	}
	for i, c := range []struct {
		fields any
		passes bool
	}{
		{grammar("root ::= " + strings.Repeat("b ", 140) + "\nb ::= " + strings.Repeat("c ", 100) + "\nc ::= [a-z]?"), false},
		{regex(strings.Repeat(".?", 1000)), false},
		{regex(strings.Repeat("(a|)", 500)), false},
		{regex(strings.Repeat(".{0,999}", 200)), false},
		{regex(strings.Repeat(".{1,999}a", 20)), false},
		{union(1, "^"+strings.Repeat("a?", 1000)+"$"), false},
		{union(100, "^"+strings.Repeat("a?", 100)+"$"), false},
		{union(100, `^\d{1,4} ?(mg|ml)$`), true},
		{union(1, "^("+strings.Join(codes, "|")+")$"), true},
		{regex(strings.Repeat(`.{0,999}\n`, 100)), true},
		{regex(`(\w{1,20} ?){1,50}`), true},
		{regex(`.{1,200}, .{1,200}: .{1,500}`), true},
		{regex(`[^@]{1,64}@.{1,255}\.[a-z]{2,63}`), true},
		{grammar(`root ::= "{" ` + strings.Repeat(`s ":" ws s "," ws `, 30) + `"}"` + "\n" + `s ::= "\"" [^"]{0,500} "\""` + "\nws ::= [ \\n]{0,20}"), true},
		{grammar(`root ::= "` + strings.Join(words, `" | "`) + `"`), true},
	} {
		fields, _ := json.Marshal(c.fields)
		_, err := Parse([]byte(`{"messages":[{"role":"user","content":"a"}],` + string(fields[1:])))
		if (err == nil) != c.passes || err != nil && !strings.Contains(err.Error(), "too many ways") {
			t.Errorf("case %d, %.80s: %v", i, fields, err)
		}
	}
	repeats := `{"pattern":"^(` + strings.Repeat("a|", 900) + `a){1000}$"}`
	if plain := Schema(repeats).Plain(); len(plain) > 100 {
		t.Errorf("the server would follow each of 900 equal alternatives: %.80s", plain)
	}
}

// Go's own machine for an expression has the same places, so running it shows whether a shape's counts are bounds.
func TestAShapeBoundsThePlacesThatATextReaches(t *testing.T) {
	letters := []rune("aaaAB1 .\"é\n")
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		pattern := aPattern(random, 2) + aPattern(random, 1)
		if checkExpression(pattern) != nil {
			continue
		}
		parsed, _ := parseExpression(pattern)
		s := shapeOf(parsed)
		machine, _ := syntax.Compile(parsed.Simplify())
		var follow func(at uint32, places map[uint32]bool)
		follow = func(at uint32, places map[uint32]bool) {
			switch step := machine.Inst[at]; step.Op {
			case syntax.InstAlt, syntax.InstAltMatch:
				follow(step.Out, places)
				follow(step.Arg, places)
			case syntax.InstCapture, syntax.InstNop, syntax.InstEmptyWidth:
				follow(step.Out, places)
			case syntax.InstMatch, syntax.InstFail:
			default:
				places[at] = true
			}
		}
		for range 30 {
			for live := []uint32{uint32(machine.Start)}; len(live) > 0; {
				next := map[uint32]bool{}
				for _, at := range live {
					follow(at, next)
				}
				if float64(len(live)) > max(s.live, 1) || float64(len(next)) > float64(len(live))*s.fan {
					t.Fatalf("%s: %d places lead to %d, but the bounds are %v and %v each", pattern, len(live), len(next), s.live, s.fan)
				}
				letter := letters[random.IntN(len(letters))]
				live = nil
				for at := range next {
					if step := machine.Inst[at]; step.MatchRune(letter) {
						live = append(live, step.Out)
					}
				}
				if random.IntN(40) == 0 {
					break
				}
			}
		}
	}
}
