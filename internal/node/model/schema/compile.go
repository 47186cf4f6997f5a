package schema

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/wire/chat"
)

const (
	// maxPatternSize bounds the characters and classes in all of a request's compiled patterns, with their counts written out.
	maxPatternSize = 1 << 18
	// matchesPerStep is how many times a place in a pattern can be tried on a byte for one step.
	matchesPerStep = 4
)

// errWrongKind says that a keyword's value is not what the standard asks for. The compiler adds the keyword.
const errWrongKind = fault("has the wrong kind of value")

// A compiler makes the validators of one request. It keeps its first error, so a keyword's function need not stop at one.
type compiler struct {
	root object
	// known holds the validator of each schema that has been met, by identity, so that a schema can refer to itself.
	known map[uintptr]*Validator
	// keyword is the one that is being compiled.
	keyword string
	// rebased says that an "$id" around the schema has changed what its references mean.
	rebased bool
	// lenient says that the schemas need not be strict tools'. A keyword that cannot be checked is then no error.
	lenient     bool
	patterns    map[string]*pattern
	patternSize float64
	classCost   int
	err         error
}

// compile returns the validator of a schema that has passed its check, or names a keyword that cannot be checked.
func (c *compiler) compile(s chat.Schema) (*Validator, error) {
	root, err := decode(s)
	if err != nil {
		return nil, errors.New("the schema is not JSON")
	}
	return c.compileRoot(root)
}

func (c *compiler) compileRoot(root any) (*Validator, error) {
	c.root, _ = root.(object)
	c.known = map[uintptr]*Validator{}
	return c.validator(root), c.err
}

// compileLeniently returns the validator of any tool's schema that has passed its check, or nil for a tool with none.
func (c *compiler) compileLeniently(s chat.Schema) *Validator {
	v, _ := c.compile(s) // It fails only on a missing schema.
	return v
}

// decisive reports whether a keyword can say which type a value has. A lenient check that meets such a one, and cannot read it, gives up.
// It passes over any other, as apps' own validators do with a "format" or a keyword that they do not know.
func decisive(keyword string) bool {
	return slices.Contains(partKeywords, keyword) || slices.Contains(namedKeywords, keyword) ||
		slices.Contains([]string{"type", "enum", "const", "$ref", "$dynamicRef", "$recursiveRef"}, keyword)
}

func giveUp(run *Validation, _ any) bool {
	run.exhausted = true
	return false
}

func (c *compiler) fail(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
}

// need fails unless the keyword's value has been found to be of the right kind.
func (c *compiler) need(rightKind bool) {
	if !rightKind {
		c.fail("the schema's %q %w", c.keyword, errWrongKind)
	}
}

// as returns a keyword's value, or a part of that, which must be a T.
func as[T any](c *compiler, value any) T {
	typed, ok := value.(T)
	c.need(ok)
	return typed
}

// validator compiles an object, true or false. It returns nil for a schema that is missing.
func (c *compiler) validator(schema any) *Validator {
	switch schema {
	case nil, true:
		return nil
	case false:
		return &Validator{assertions: []assertion{{"", func(*Validation, any) bool { return false }}}} // the keyword around it is to blame
	}
	s := as[object](c, schema)
	if known := c.known[identity(s)]; known != nil || c.err != nil {
		return known
	}
	v := &Validator{nullable: s["nullable"] == true}
	c.known[identity(s)] = v
	defer func(keyword string, rebased bool) { c.keyword, c.rebased = keyword, rebased }(c.keyword, c.rebased)
	c.rebased = c.rebased || c.rebases(s)
	for _, c.keyword = range slices.SortedFunc(maps.Keys(s), cheapFirst) {
		compile, checked := keywords[c.keyword]
		var holds predicate
		switch {
		case c.lenient && c.keyword == "format":
		case s[c.keyword] == nil && c.keyword != "const": // serializers write null for a keyword that is not set
		case checked:
			holds = compile(c, s)
		case asksForSomething(c.keyword):
			c.fail(`the node cannot check the schema's keyword %.64q: remove it, or put "x-" before its name if it is only a note`, c.keyword)
		}
		if c.lenient && c.err != nil {
			if holds, c.err = nil, nil; decisive(c.keyword) {
				holds = giveUp
			}
		}
		if holds != nil {
			v.assertions = append(v.assertions, assertion{c.keyword, holds})
		}
	}
	return v
}

// cheapFirst orders keywords so that a value of the wrong type is dismissed at once.
func cheapFirst(a, b string) int {
	first := []string{"enum", "const", "required", "type"} // the last comes first
	return cmp.Or(slices.Index(first, b)-slices.Index(first, a), strings.Compare(a, b))
}

// rebases reports whether a schema is a document of its own within the root.
func (c *compiler) rebases(s object) bool {
	id, _ := s["$id"].(string)
	return id != "" && id[0] != '#' && identity(s) != identity(c.root)
}

// target compiles what a reference points to.
func (c *compiler) target(ref string) *Validator {
	if c.rebased {
		c.fail(`the node cannot check a "$ref" under an "$id" that is not the root's: remove that "$id"`)
	}
	target := resolve(c.root, ref)
	c.need(target != nil)
	defer func(rebased bool) { c.rebased = rebased }(c.rebased)
	steps := strings.Split(ref, "/")[1:]
	for i := range steps {
		c.rebased = c.rebased || c.rebases(descend(c.root, steps[:i]))
	}
	return c.validator(target)
}

func (c *compiler) validators(schemas any) (list []*Validator) {
	for _, schema := range as[[]any](c, schemas) {
		list = append(list, c.validator(schema))
	}
	return list
}

func (c *compiler) names(names any) (list []string) {
	for _, name := range as[[]any](c, names) {
		list = append(list, as[string](c, name))
	}
	return list
}

// A pattern is a compiled regular expression of a schema, which may match any part of a text.
type pattern struct {
	re *regexp.Regexp
	// width bounds the places in the pattern that are tried on one byte.
	width int
	// unspellable says why no grammar can lead a model to the texts that match, if that is so.
	unspellable error
}

func (c *compiler) pattern(source string) *pattern {
	if known := c.patterns[source]; known != nil || c.err != nil {
		return known
	}
	p, err := c.newPattern(source)
	if err != nil {
		c.fail("%w", err)
		return nil
	}
	c.patterns[source] = p
	return p
}

func (c *compiler) newPattern(source string) (*pattern, error) {
	if c.classCost += classCost(source); c.classCost > maxClassCost {
		return nil, errCostlyClasses
	}
	parsed, err := parseSchemaPattern(source)
	if err != nil {
		return nil, err
	}
	shape := shapeOf(parsed)
	if c.patternSize += shape.size; c.patternSize > maxPatternSize {
		return nil, fault("the schemas' patterns are too large in all, with their counts written out")
	}
	p := &pattern{width: int(shape.size)} // a match may start at any byte
	if parsed.Op == syntax.OpConcat && parsed.Sub[0].Op == syntax.OpBeginText {
		p.width = int(min(shape.size, max(shape.starts, shape.live, shape.moves)))
	}
	if p.re, err = regexp.Compile(parsed.String()); err != nil {
		return nil, fault("a pattern is too large") // the parser's own error quotes the pattern
	}
	_, p.unspellable = checkedTree(anywhere(parsed))
	return p, nil
}

func (p *pattern) matches(run *Validation, text string) bool {
	return run.spend(1+len(text)*(p.width+1)/matchesPerStep) && p.re.MatchString(text)
}
