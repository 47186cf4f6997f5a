package schema

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode/utf16"

	"larchmere.example/blindlot/internal/wire/chat"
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
		piece, _ := g.Expression(e) // which fails only for vLLM
		asGrammar, inJSON := machineOf(t, g.Root(piece)), bound(t, string(schema))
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
		if parseAndCheck(withSchema(string(schema))) != nil {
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

func TestAPatternMayUseWhatGoReads(t *testing.T) {
	// The first text matches, and the second does not.
	for pattern, texts := range map[string][2]string{
		`^[\p{L} '-]+$`:                {"Zoë O'Néil 李𝒜", "R2"},
		`^\p{Script=Greek}\P{Letter}$`: {"α1", "αβ"},
		`^\u{1F600}$`:                  {"😀", "u"},
		`(?i)^(mg|µg|é)$`:              {"É", "kg"},
		`(?s)^a.b$`:                    {"a\nb", "ab"},
		`^a.b$`:                        {"a b", "a\rb"},
		`^(?<dose>\d+) (?P<unit>mg)$`:  {"5 mg", "5 g"},
		`^a$|^b$`:                      {"b", "ab"},
		`\Aa]}\z`:                      {"a]}", "a"},
		`^[[:alpha:].]\s$`:             {".\u00a0", "1 "},
	} {
		schema, _ := json.Marshal(map[string]string{"pattern": pattern})
		if err := parseAndCheck(withSchema(string(schema))); err != nil {
			t.Errorf("%s: %v", pattern, err)
			continue
		}
		grammar := bound(t, string(schema))
		for i, text := range texts {
			plain, _ := json.Marshal(text)
			escaped := ""
			for _, unit := range utf16.Encode([]rune(text)) {
				if escaped += string(rune(unit)); unit >= ascii || unit < ' ' {
					escaped = strings.TrimSuffix(escaped, string(rune(unit))) + fmt.Sprintf(`\u%04x`, unit)
				}
			}
			for _, written := range []string{string(plain), `"` + escaped + `"`} {
				if want := i == 0; grammar.matches(written) != want || (validate(t, string(schema), written) == nil) != want {
					t.Errorf("under %s, the grammar allows %s: %t, and the check gives %v", pattern, written, grammar.matches(written), validate(t, string(schema), written))
				}
			}
		}
	}
}

func TestAGrammarAllowsEachMatchOfAPatternWithAssertionsAnywhere(t *testing.T) {
	letters, matched := []rune("aAb \n"), 0
	var part func(random *rand.Rand, depth int) string
	part = func(random *rand.Rand, depth int) (text string) {
		for range 1 + random.IntN(3) {
			if depth > 0 && random.IntN(3) == 0 {
				text += pick(random, "(", "(?i:", "(?m:") + part(random, depth-1) + pick(random, "", "|"+part(random, depth-1)) + pick(random, ")", ")?", ")+")
			} else {
				text += pick(random, "a", "b", " ", "a*", "^", "$", `\b`, `\B`)
			}
		}
		return text
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 3))
		pattern := part(random, 2)
		schema, _ := json.Marshal(map[string]string{"pattern": pattern})
		meant, grammar, forVLLM := regexp.MustCompile(pattern), bound(t, string(schema)), boundForVLLM(t, string(schema))
		for range 50 {
			var text string
			for range random.IntN(5) {
				text += string(letters[random.IntN(len(letters))])
			}
			if quoted, _ := json.Marshal(text); meant.MatchString(text) {
				if matched++; !grammar.matches(string(quoted)) || !forVLLM.matches(string(quoted)) {
					t.Fatalf("the grammar of %s forbids %q", pattern, text)
				}
			}
		}
	}
	if matched < 5000 {
		t.Errorf("only %d texts matched", matched)
	}
}

func TestAToolThatIsNotStrictMayHaveAnyPattern(t *testing.T) {
	for _, pattern := range []string{`^(?!a).*$`, `^(a*)*$`, `^\p{Emoji}$`, `^{,3}$`, `(`, "^" + strings.Repeat("a?", 400) + "$", strings.Repeat("a", 3000)} {
		schema, _ := json.Marshal(map[string]string{"type": "string", "pattern": pattern})
		tool := func(strict string) string {
			return with(`"tools":[{"type":"function","function":{"name":"f","strict":` + strict + `,"parameters":{"properties":{"a":` + string(schema) + `}}}}]`)
		}
		if loose, strict := parseAndCheck(tool("false")), parseAndCheck(tool("true")); loose != nil || strict == nil || !bound(t, string(schema)).matches(`"any text"`) {
			t.Errorf("%.40s gives %v, and in a strict tool %v", pattern, loose, strict)
		}
	}
}

func BenchmarkCostliestPatterns(b *testing.B) {
	for name, pattern := range map[string]string{"classes": strings.Repeat(`\pL`, maxClassCost), "folded": "(?i)" + strings.Repeat(`[B-\x{1e942}]`, maxClassCost/3)} {
		schema, _ := json.Marshal(map[string]string{"pattern": pattern})
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := parseAndCheck(withSchema(string(schema))); err != nil {
					b.Fatal(err)
				}
				g := NewGrammar()
				g.Root(g.Value(chat.Schema(schema)))
			}
		})
	}
}

func boundForVLLM(t *testing.T, schema string) *machine {
	g := NewGrammar()
	g.LeavesLengths = true
	return machineOf(t, g.Root(g.Value(chat.Schema(schema))))
}

func TestVLLMIsGivenOnlyTheCharactersOfAPatternThatRepeatsWords(t *testing.T) {
	// Each text breaks its pattern. The grammar leaves the first to the check, and forbids the second.
	for pattern, texts := range map[string][2]string{
		`^(\w+\s?)+$`:               {"a  b", "a, b"},
		`^[A-Za-z]+(\s[A-Za-z]+)*$`: {"a b ", "a 1"},
		`^[a-z]+(-[a-z]+)*$`:        {"", "a--b"},
		`^(\d+ )+mg$`:               {"", "1  mg"},
	} {
		schema, _ := json.Marshal(map[string]string{"pattern": pattern})
		m := boundForVLLM(t, string(schema))
		if left := texts[0]; left != "" && (!m.matches(`"`+left+`"`) || bound(t, string(schema)).matches(`"`+left+`"`)) || m.matches(`"`+texts[1]+`"`) {
			t.Errorf("under %s, the grammar allows %q: %t, and %q: %t", pattern, left, m.matches(`"`+left+`"`), texts[1], m.matches(`"`+texts[1]+`"`))
		}
	}
}
