package schema

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// Shown returns a tool's schema as llama.cpp's template is to show it to the model. It is the app's own, with its long numbers quoted.
// Many templates show only the properties at the root, so it also lists there those that a reference or a union holds.
func (g *Grammar) Shown(s chat.Schema) chat.Schema {
	return g.rewrite(s, func(object, Parameters) {})
}

// A Template is what Unbound must know of a chat template.
type Template struct {
	// ShowsNotes says that it shows keywords that it does not know.
	ShowsNotes bool
	// WritesJSON says that it writes a call's arguments as one JSON object. The server then reads only the root's schema.
	WritesJSON bool
}

// anyArguments allows any object. llama.cpp's own rule for a text lacks the escape of a slash, but it copies a pattern into its grammar as it is.
// It follows no reference but the root's, so a list in a list gets its own rules.
const (
	anyButList   = `{"pattern":"^([^\"\\\\\\x00-\\x1F]|[\\\\][\"\\\\/bfnrtu])*$"},{"$ref":"#/x-any"},{"type":["number","boolean","null"]}`
	anyArguments = `{"type":"object","additionalProperties":{"anyOf":[` + anyButList + `,{"items":{"anyOf":[` + anyButList + `,{"type":"array"}]}}]}}`
)

// Unbound is Shown for a template whose calls only llama.cpp can read. That server makes its own grammar of what it shows, which
// would force values. It reads nothing beside a "$ref", so one to any value hides each schema from it, and not from the model.
func (g *Grammar) Unbound(s chat.Schema, t Template) chat.Schema {
	return g.rewrite(s, func(root object, p Parameters) {
		// Both allow any value. Between tags, the server reads the first as JSON, and the second as a text.
		const anyJSON, anyText = "#/x-any/additionalProperties", "#/x-any/x-text"
		hide := func(s object, ref string) {
			if s["$ref"] != nil {
				g.set(s, "x-ref", s["$ref"])
			}
			g.set(s, "$ref", ref)
		}
		if t.WritesJSON {
			hide(root, "#/x-any")
			g.set(root, "x-any", jsontext.Value(anyArguments))
			return
		}
		// Where it writes each argument by itself, it takes optional ones only after all that are required.
		properties, _ := root["properties"].(object)
		required, leading := g.texts(root["required"]), []any{}
		for i, name := range g.keys[identity(properties)] {
			if len(leading) == i && slices.Contains(required, name) {
				leading = append(leading, name)
			}
			own, _ := properties[name].(object)
			if own["type"] != "string" && own["type"] != "boolean" || !all(g.keys[identity(own)], func(name string) bool { return name == "type" || keywords[name] == nil }) {
				hidden := g.copyOf(own)
				if a, err := p.Argument(name); err == nil && typesOf(a.members)&stringType != 0 && typesOf(a.members) != anyType {
					hide(hidden, anyText)
				} else {
					hide(hidden, anyJSON)
				}
				if own["type"] == "object" && own["properties"] == nil { // Gemma's template would show each keyword as a property
					g.set(hidden, "properties", g.keep(object{}))
				}
				properties[name] = hidden
			}
		}
		if len(leading) < len(required) && t.ShowsNotes {
			g.set(root, "x-required", root["required"])
			root["required"] = leading
		}
		hide(root, "#/x-any")
		// The server resolves only the references that it finds from the root's.
		g.set(root, "x-any", jsontext.Value(`{"type":"object","additionalProperties":{"description":"any value"},`+
			`"x-text":{"type":["string","number","boolean","null","array","object"]},"x-uses":[{"$ref":"`+anyJSON+`"},{"$ref":"`+anyText+`"}]}`))
	})
}

// llama.cpp's own grammar allows 16 digits in a row, and none after an exponent's leading zero. It forbids a whole token that goes further.
var (
	// cutNumber matches where a model that writes one digit at a time is stopped.
	cutNumber = regexp.MustCompile(`\d{16}|[eE][+-]?0$`)
	// divertedNumber matches where a token of up to three digits may have been forbidden. Any exponent may stand in the place of "05".
	divertedNumber = regexp.MustCompile(`\d{14}|[eE]`)
)

// MayBeForced reports whether llama.cpp's own grammar may have changed a number in some JSON, as it makes 5e-0 of 5e-05.
// groupsDigits says that the model has tokens of several digits.
func MayBeForced(text string, groupsDigits bool) bool {
	forced := cutNumber
	if groupsDigits {
		forced = divertedNumber
	}
	return slices.ContainsFunc(textOrNumber.FindAllString(text, -1), func(token string) bool { return token[0] != '"' && forced.MatchString(token) })
}

// rewrite lists all of a tool's properties at its root, and makes a further change.
func (g *Grammar) rewrite(s chat.Schema, change func(root object, p Parameters)) chat.Schema {
	members := g.Parameters(s).members
	if len(s) == 0 {
		return s
	}
	root := g.copyOf(g.top)
	own, _ := root["properties"].(object)
	var found groups[any]
	seen := map[uintptr]bool{}
	for _, m := range members {
		for _, part := range m.parts {
			properties, _ := part["properties"].(object)
			for _, name := range g.keys[identity(properties)] {
				if _, listed := own[name]; !listed && !seen[identity(part)] {
					found.add(name, properties[name])
				}
			}
			seen[identity(part)] = true
		}
	}
	if properties := g.copyOf(own); len(own)+len(found.keys) > 0 {
		g.set(root, "properties", properties)
		for i, name := range found.keys {
			if g.set(properties, name, found.all[i][0]); len(found.all[i]) > 1 {
				properties[name] = g.keep(object{"anyOf": found.all[i]})
			}
		}
	}
	var required []any
	for _, name := range members[0].required {
		if all(members, func(m *member) bool { return g.spend(len(m.required)/16) && slices.Contains(m.required, name) }) {
			required = append(required, name)
		}
	}
	if len(required) > len(children(root["required"])) {
		g.set(root, "required", required)
	}
	change(root, Parameters{g, members})
	return chat.Schema(QuoteLongNumbers(string(g.encode(nil, root))))
}

func (r *reader) copyOf(o object) object {
	copied := r.keep(object{})
	maps.Copy(copied, o)
	r.keys[identity(copied)] = slices.Clone(r.keys[identity(o)])
	return copied
}

func (r *reader) set(o object, name string, value any) {
	if _, has := o[name]; !has {
		r.keys[identity(o)] = append(r.keys[identity(o)], name)
	}
	o[name] = value
}

// encode appends a value's JSON, with each object's names in their order.
func (r *reader) encode(out []byte, value any) []byte {
	switch v := value.(type) {
	case numeral:
		return append(out, v...)
	case []any:
		out = append(out, '[')
		for _, item := range v {
			out = append(r.encode(out, item), ',')
		}
		return append(out[:len(out)-min(len(v), 1)], ']')
	case object:
		out = append(out, '{')
		for _, name := range r.keys[identity(v)] {
			out = append(r.encode(append(r.encode(out, name), ':'), v[name]), ',')
		}
		return append(out[:len(out)-min(len(r.keys[identity(v)]), 1)], '}')
	default:
		return append(out, chat.Encode(v, 0)...)
	}
}

// textOrNumber matches a string or a number in JSON.
var textOrNumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*`)

// QuoteLongNumbers makes a string of each number in some JSON that llama.cpp's templates would print as another.
// They keep six digits, or six decimals, of any but an integer of 64 bits with a sign.
func QuoteLongNumbers(text string) string {
	if !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) {
		return text
	}
	return textOrNumber.ReplaceAllStringFunc(text, func(token string) string {
		if _, err := strconv.ParseInt(token, 10, 64); err == nil || token[0] == '"' {
			return token
		}
		number, err := strconv.ParseFloat(token, 64)
		survives := func(format byte) bool {
			printed, _ := strconv.ParseFloat(strconv.FormatFloat(number, format, 6, 64), 64) // what was just printed parses
			return printed == number
		}
		if err == nil && survives('g') && survives('f') && strings.ContainsAny(token, ".eE") {
			return token
		}
		return `"` + token + `"`
	})
}
