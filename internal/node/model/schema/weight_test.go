package schema

import (
	"fmt"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

func numbered(format string, count int) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, 0x2190+i)
	}
	return strings.Join(items, ",")
}

func TestVLLMGetsAPatternThatIsExactOnlyWhereThatIsCheap(t *testing.T) {
	for _, c := range []struct {
		pattern, match string
		// tooLong breaks only a count.
		tooLong string
		exact   bool
	}{
		{`[a-z ]{1,8}\.`, "a b.", "abcdefghi.", true},
		{`\d{1,900}`, "1", strings.Repeat("1", 901), true},
		{`([a-z]+ ){1,2}`, "a b ", "a b c ", true},
		{`[\p{L} ]{1,200}\.`, "é b.", strings.Repeat("a", 201) + ".", false},
		{`(\w+\s?){1,2}`, "a b", "a b c", false},
		{`([a-z]+,?){1,2}`, "a,b", "a,b,c", false},
		{`([a-z]\d[a-z]){1,2}`, "a1b", "a1ba1ba1b", true},
		{`(.|ab){0,3}`, "", "wxyz", false},
		{numbered("[a-z %c]{1,100}", 4), "a,b,c,d", "a,b,c," + strings.Repeat("d", 101), false},
	} {
		e, err := patternExpression(c.pattern)
		if err != nil {
			t.Fatal(err)
		}
		g := NewGrammar()
		g.LeavesLengths = true
		piece, err := g.Expression(e)
		if m := machineOf(t, g.Root(piece)); err != nil || !m.matches(c.match) || m.matches(c.tooLong) == c.exact {
			t.Errorf("%s takes %q: %t, and too much: %t, %v", c.pattern, c.match, m.matches(c.match), m.matches(c.tooLong), err)
		}
	}
}

func TestAPatternInASchemaIsWidenedIfOneTokenCanSpanItsGroups(t *testing.T) {
	for pattern, exact := range map[string]bool{`^([a-z]+,?)+$`: false, `^(1([a-z]+,?)+)?$`: false, `^([a-z]+,)+$`: true, `^([a-z]+,?)?$`: true} {
		g := NewGrammar()
		g.LeavesLengths = true
		root := g.Root(g.Value(chat.Schema(`{"type":"string","pattern":"` + pattern + `"}`)))
		if machineOf(t, root).matches(`",,"`) == exact {
			t.Errorf("%s is exact: %t", pattern, !exact)
		}
	}
}

func TestNoPatternOrSchemaGivesVLLMAVastGrammar(t *testing.T) {
	g := NewGrammar()
	g.LeavesLengths = true
	dots, _ := patternExpression(strings.Repeat(".", 2000))
	if _, err := g.Expression(dots); err != errHeavy { //nolint:errorlint // it is not wrapped
		t.Errorf("2,000 dots gave %v", err)
	}
	var objects []string
	for i := range 200 {
		objects = append(objects, fmt.Sprintf(`"%d":{"type":"object","additionalProperties":true,"properties":{%s}}`, i, numbered(fmt.Sprintf(`"%%dnameofthefield%d":{}`, i), 20)))
	}
	for _, schema := range []string{
		`{"type":"array","prefixItems":[` + strings.Repeat("{},", 60_000) + `{}]}`,
		`{"type":"object","properties":{` + strings.Join(objects, ",") + `}}`,
	} {
		g := NewGrammar()
		g.LeavesLengths = true
		if rules := strings.Count(string(g.Root(g.Value(chat.Schema(schema)))), "\n"); rules > maxWeight {
			t.Errorf("%.80s has %d rules", schema, rules)
		}
	}
}
