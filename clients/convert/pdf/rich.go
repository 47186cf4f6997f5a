package pdf

import (
	"html"
	"regexp"
	"slices"
	"strings"

	"larchmere.example/blindlot/clients/convert/refusal"
)

var (
	errRichText = refusal.Rejected("has a field, typed mark or note whose formatting cannot be drawn: %s", advice)

	tagOrText = regexp.MustCompile(`<(/?)([?\w:]*)([^>]*)>|[^<]+`)
	shift     = regexp.MustCompile(`vertical-align\s*:\s*(super|sub|[-+]?[.0]*[1-9])`)
	// otherMeaning matches the styles that strike words out, hide them, or turn them into other signs.
	otherMeaning = regexp.MustCompile(`line-through|display\s*:\s*none|([:=,'"]|pt)\s*symbol|dings|dingbat`)
	plainTags    = []string{"?xml", "html", "body", "p", "div", "br", "span", "font", "a", "b", "i", "u", "em", "strong", "sup", "sub"}
)

// withRichText returns the words of a field or mark that may also have them as XHTML (ISO 32000-1, 12.7.3.4).
// Its plain text has 109 for 10⁹, so raised and lowered words are taken from the rich one, as in 10^(9) and O_(2).
func (d *document) withRichText(plain string, rich object) (string, error) {
	markup, err := d.textOf(rich)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	var endings []string // one for each open element
	shifted := false
	for _, part := range tagOrText.FindAllStringSubmatch(markup[:min(len(markup), maxText+1)], -1) {
		closes, element, attributes := part[1] != "", strings.ToLower(part[2]), strings.ToLower(part[3])
		switch {
		case len(markup) > maxText:
			return "", errText
		case part[0][0] != '<':
			text.WriteString(html.UnescapeString(part[0]))
		case !slices.Contains(plainTags, element) || otherMeaning.MatchString(attributes):
			return "", errRichText
		case element == "br":
			text.WriteString("\n")
		case closes && len(endings) > 0:
			text.WriteString(endings[len(endings)-1])
			endings = endings[:len(endings)-1]
		case !closes && !strings.HasSuffix(attributes, "/"):
			start, ending := marksOf(element, attributes)
			text.WriteString(start)
			endings, shifted = append(endings, ending), shifted || start != ""
		}
	}
	if !shifted && strings.TrimSpace(plain) != "" {
		return plain, nil
	}
	return strings.TrimSpace(lineBreaks.Replace(text.String())), nil
}

// marksOf returns what stands for an element's start and end in plain text.
func marksOf(element, attributes string) (start, ending string) {
	if element == "p" || element == "div" {
		return "", "\n"
	}
	by := shift.FindStringSubmatch(attributes)
	switch {
	case element == "sub" || by != nil && (by[1] == "sub" || by[1][0] == '-'):
		return "_(", ")"
	case element == "sup" || by != nil:
		return "^(", ")"
	}
	return "", ""
}
