package schema

import (
	"regexp"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

const maxExpanded = 128 << 10

const errGrammar = fault("the grammar is not GBNF, or is too large")

// These match an escape and a class of GBNF.
const (
	escape = `\\(?:[dDwWsSnrt[:punct:] ]|x[[:xdigit:]]{2}|u[[:xdigit:]]{4})`
	class  = `\[\^?(?:` + escape + `|[^\\\[\]^[:cntrl:]])(?:` + escape + `|[^\\\[\][:cntrl:]])*\]`
)

// grammarToken matches white space, a comment, a string, a class, a count, a name with or without its ::=, or an operator.
var grammarToken = regexp.MustCompile(`^(?s:\s+|#[^\r\n]*|"(?:` + escape + `|[^"\\\x00])*"|` + class + `|\{\d+(?:,\d*)?\}|[a-zA-Z0-9-]+(?:[ \t]*::=)?|[()|*+?.])`)

// checkGrammar refuses a grammar that refers to itself, since a few such lines can make a server follow more parses than
// it has memory for. The rest are regular expressions in another spelling, and are checked as such.
func checkGrammar(g chat.Grammar) error {
	rules, err := rulesOf(g)
	if err != nil {
		return err
	}
	var all strings.Builder
	for name := range rules {
		if err := expand(&all, rules, name, 0); err != nil {
			return err
		}
	}
	if err := checkExpression(all.String()); err != nil || rules["root"] == nil {
		return err
	}
	root, err := grammarExpression(g)
	if err != nil {
		return err
	}
	return checkWays(expressionWays(asTree(root.parsed)))
}

// rulesOf returns the tokens of each rule.
func rulesOf(g chat.Grammar) (map[string][]string, error) {
	rules := map[string][]string{}
	current := ""
	for rest := string(g); rest != ""; {
		token := grammarToken.FindString(rest)
		rest = rest[len(token):]
		name, defines := strings.CutSuffix(token, "::=")
		switch {
		case token == "":
			return nil, errGrammar
		case token[0] == '#' || strings.TrimSpace(token) == "":
		case defines:
			current = strings.TrimSpace(name)
			if rules[current] != nil {
				return nil, errGrammar
			}
			rules[current] = []string{}
		case current == "":
			return nil, errGrammar
		default:
			rules[current] = append(rules[current], token)
		}
	}
	return rules, nil
}

// stringPiece matches an escape in a string, or the characters between escapes.
var stringPiece = regexp.MustCompile(escape + `|[^\\]+`)

// expand writes the regular expression that a rule stands for.
func expand(out *strings.Builder, rules map[string][]string, name string, depth int) error {
	if depth > maxNesting {
		return fault("the grammar refers to itself, or is nested too deeply: use a JSON schema for nested answers")
	}
	if rules[name] == nil {
		return errGrammar
	}
	out.WriteString("(")
	for _, token := range rules[name] {
		switch {
		case out.Len() > maxExpanded:
			return errGrammar
		case token == `""`:
			out.WriteString("()")
		case token[0] == '"' && (strings.Contains(token, `\x00`) || strings.Contains(token, `\u0000`)):
			return errUnwritable
		case token[0] == '"':
			out.WriteString("(?:" + stringPiece.ReplaceAllStringFunc(token[1:len(token)-1], quoteUnlessEscape) + ")")
		case token == ".":
			out.WriteString("(?s:.)")
		case strings.ContainsAny(token[:1], "[{()|*+?."):
			out.WriteString(token)
		default:
			if err := expand(out, rules, token, depth+1); err != nil {
				return err
			}
		}
	}
	out.WriteString(")")
	return nil
}

func quoteUnlessEscape(piece string) string {
	if piece[0] == '\\' {
		return piece
	}
	return regexp.QuoteMeta(piece)
}
