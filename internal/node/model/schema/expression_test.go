package schema

import (
	"encoding/json"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func aPattern(random *rand.Rand, depth int) string {
	atoms := []string{"a", "B", `\d`, `\w`, `\s`, `\.`, `\-`, ".", `[Aa]`, `[^a]`, `[\d"]`, `\\`, `"`, `\u00e9`, "é"}
	var out strings.Builder
	for range 1 + random.IntN(2) {
		if depth > 0 && random.IntN(3) == 0 {
			out.WriteString("(" + aPattern(random, depth-1) + "|" + aPattern(random, depth-1) + []string{"", "|"}[random.IntN(2)] + ")")
		} else {
			out.WriteString(atoms[random.IntN(len(atoms))])
		}
		out.WriteString([]string{"", "", "", "?", "*", "+?", "{2}", "{0,2}", "{1,}"}[random.IntN(9)])
	}
	return out.String()
}

func pick(random *rand.Rand, texts ...string) string { return texts[random.IntN(len(texts))] }

func TestAPatternMeansTheSameInItsPlainSpellings(t *testing.T) {
	letters := []rune("aAB1 .-\"\\é\n")
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		pattern := "^" + aPattern(random, 2) + "$"
		if checkPattern(pattern) != nil {
			continue
		}
		e, _ := patternExpression(pattern)
		schema, _ := json.Marshal(map[string]string{"pattern": pattern})
		g := NewGrammar()
		meant, _ := e.Whole()
		asGrammar, inJSON := machineOf(t, g.Root(g.Expression(e))), bound(t, string(schema))
		for range 300 {
			var text string
			for range random.IntN(5) {
				text += string(letters[random.IntN(len(letters))])
			}
			quoted, _ := json.Marshal(text)
			if want := meant.MatchString(text); asGrammar.matches(text) != want || inJSON.matches(string(quoted)) != want {
				t.Fatalf("%s and its grammars differ on %q", pattern, text)
			}
		}
	}
}

func TestAPatternWithoutAnchorsAllowsTheSameTextsOnceItHasThem(t *testing.T) {
	letters, tried := []rune("aAB1 .-\"\\é\n$"), 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		pattern := pick(random, "", "^") + aPattern(random, 1) + pick(random, "", "", "|"+aPattern(random, 0)) + pick(random, "", "$", `\$`, `\\$`)
		schema, _ := json.Marshal(map[string]string{"pattern": pattern})
		if NewGrammar().check(schema) != nil {
			continue
		}
		tried++
		parsed, _ := parseExpression(pattern)
		meant, inJSON := regexp.MustCompile(parsed.String()), bound(t, string(schema))
		for range 300 {
			var text string
			for range random.IntN(6) {
				text += string(letters[random.IntN(len(letters))])
			}
			if quoted, _ := json.Marshal(text); inJSON.matches(string(quoted)) != meant.MatchString(text) {
				t.Fatalf("%s and its grammar differ on %q", pattern, text)
			}
		}
	}
	if tried < 200 {
		t.Errorf("only %d patterns passed the checks", tried)
	}
}
